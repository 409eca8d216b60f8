#include "repository/source/source_checksum.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <sstream>

#include "repository/source/byte_stream.h"
#include "repository/source/ova_manifest.h"

namespace bootcache {
namespace {

bool is_sha256_digest(const std::string& word) {
  constexpr std::size_t kDigitCount = 64;
  return word.size() == kDigitCount && boost::all(word, boost::is_xdigit());
}

std::optional<std::string> find_sha256_digest(const std::string& line) {
  std::vector<std::string> words;
  boost::split(words, line, !boost::is_alnum());
  std::erase(words, "");
  if (words.empty()) return std::nullopt;
  // A file name can contain another digest. It either follows the digest, or is in parentheses.
  if (is_sha256_digest(words.front())) return words.front();
  if (line.find(')') != std::string::npos && is_sha256_digest(words.back())) return words.back();
  words.push_back(boost::join(words, ""));  // Bytes that spaces or colons separate.
  const auto digest = std::ranges::find_if(words, is_sha256_digest);
  return digest == words.end() ? std::nullopt : std::optional(*digest);
}

}  // namespace

Result<std::vector<std::string>> parse_sha256_digests(std::string_view text) {
  std::vector<std::string> digests;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    if (const auto digest = find_sha256_digest(line))
      digests.push_back(boost::to_lower_copy(*digest));
  }
  if (!digests.empty()) return digests;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid --sha256 '{}': expected 64 hexadecimal digits", text);
}

Status SourceChecksums::verify_source(ImageSource& source, const std::string& name) {
  if (options_.sha256_digests.empty() || TRY(match_file(source, name))) return {};
  return make_mismatch_error();
}

Status SourceChecksums::add_referenced_file(ImageSource& file, const std::string& name) {
  if (options_.sha256_digests.empty()) return {};
  if (unmatched_digests_.empty() || !TRY(match_file(file, name))) {
    options_.report_warning(fmt::format(
        "no --sha256 covers '{}', which is part of the disk; repeat the option for each file",
        name));
  }
  return {};
}

Status SourceChecksums::verify_all_matched() const {
  if (unmatched_digests_.empty()) return {};
  return make_mismatch_error();
}

Result<bool> SourceChecksums::match_file(ImageSource& file, const std::string& name) {
  constexpr const char* kAlgorithm = "SHA256";
  MemberHasher hasher(ManifestDigest{.algorithm = kAlgorithm});
  FileStream stream(file, *options_.gate, options_.report_progress);
  Bytes buffer(kChunkSize);
  while (const std::size_t length = TRY(stream.read_bytes(buffer)))
    hasher.add_bytes(std::span(buffer).first(length));
  const std::string digest = hasher.finish_digest(kAlgorithm);
  unmatched_digests_.erase(digest);
  if (options_.sha256_digests.contains(digest)) return true;
  mismatch_descriptions_.push_back(fmt::format("; '{}' has actual={}", name, digest));
  return false;
}

Failure SourceChecksums::make_mismatch_error() const {
  return make_error(ErrorCode::kFailedPrecondition,
                    "no file of the source has the --sha256 expected={}{}; copy it again, or check "
                    "that the digest is that of the file as it is stored, before any unpacking",
                    fmt::join(unmatched_digests_, ","), fmt::join(mismatch_descriptions_, ""));
}

}  // namespace bootcache
