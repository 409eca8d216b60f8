#include "repository/source/ova_manifest.h"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <sstream>

namespace bootcache {
namespace {

constexpr std::array kManifestAlgorithms = {"SHA1", "SHA256", "SHA512"};

}  // namespace

std::map<std::string, ManifestDigest> parse_ova_manifest(std::string_view text) {
  std::map<std::string, ManifestDigest> digests;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {  // ALGORITHM(NAME)= DIGEST
    const std::size_t name_start = line.find('(');
    const std::size_t name_end = line.rfind(')');
    if (name_end == std::string::npos || name_start > name_end) continue;
    // OpenSSL 3 writes SHA2-256. A byte order mark can precede the name.
    std::string label = boost::to_upper_copy(boost::trim_copy(line.substr(0, name_start)));
    boost::replace_all(label, "SHA2-", "SHA");
    boost::erase_all(label, "-");
    for (const char* algorithm : kManifestAlgorithms) {
      if (!label.ends_with(algorithm)) continue;
      digests[line.substr(name_start + 1, name_end - name_start - 1)] = {
          algorithm, boost::trim_copy(boost::erase_all_copy(line.substr(name_end + 1), "="))};
    }
  }
  return digests;
}

MemberHasher::MemberHasher(const std::optional<ManifestDigest>& digest) {
  for (const char* algorithm : kManifestAlgorithms) {
    if (digest && digest->algorithm != algorithm) continue;
    Context context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    if (context && EVP_DigestInit(context.get(), EVP_get_digestbyname(algorithm)) == 1)
      contexts_.emplace(algorithm, std::move(context));
  }
}

void MemberHasher::add_bytes(ByteSpan bytes) {
  for (const auto& [algorithm, context] : contexts_)
    EVP_DigestUpdate(context.get(), bytes.data(), bytes.size());
}

std::string MemberHasher::finish_digest(const std::string& algorithm) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned length = 0;
  if (const auto entry = contexts_.find(algorithm); entry != contexts_.end())
    EVP_DigestFinal(entry->second.get(), digest.data(), &length);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(length), ""));
}

Status MemberHasher::verify_digest(const ManifestDigest& expected, const std::string& member_name) {
  const std::string actual = finish_digest(expected.algorithm);
  if (boost::iequals(actual, expected.hex_text)) return {};
  return make_error(ErrorCode::kCorruption,
                    "'{}' is damaged: it fails the {} checksum of the archive's manifest, "
                    "expected={} actual={}; copy the archive again",
                    member_name, expected.algorithm, expected.hex_text, actual);
}

}  // namespace bootcache
