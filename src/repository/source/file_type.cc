#include "repository/source/file_type.h"

#include <fmt/format.h>
#include <magic.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <memory>
#include <span>

#include "common/units.h"

namespace bootcache {
namespace {

// Terms in libmagic's descriptions of disks.
constexpr std::array kDiskTerms = {"filesystem", "file system", "boot sector", "disk label",
                                   "partition",  "driver map",  "LVM",         "RAID"};

// libmagic fails on some inputs, for example at its recursion limit. They have no known type.
std::string query_database(magic_set* database, int flags, std::string_view bytes) {
  magic_setflags(database, flags);
  const char* result = magic_buffer(database, bytes.data(), bytes.size());
  return result != nullptr ? result : "data";
}

// libmagic also gives a type to random bytes, from signatures of one or two bytes, and does not
// report a signature's length. This counts the nonzero bytes that cannot change without changing
// the type.
bool has_long_signature(magic_set* database, std::string_view header) {
  constexpr std::size_t kSearchLength = 64;
  constexpr std::size_t kMinSignatureLength = 4;
  std::string bytes(header.substr(0, 4 * kKiB));
  const auto query_type = [&] {
    const std::string description = query_database(database, MAGIC_NO_CHECK_TEXT, bytes);
    return description.substr(0, description.find_first_of(" ,"));
  };
  const std::string type = query_type();
  if (type == "data") return false;
  std::string signature;
  for (char& byte : std::span(bytes).first(std::min(bytes.size(), kSearchLength))) {
    const char original = byte;
    const auto changes_type = [&](int mask) {
      byte = static_cast<char>(original ^ mask);
      return query_type() != type;
    };
    if (original != 0 && std::ranges::all_of(std::array{0x02, 0x08, 0x10, 0x80}, changes_type))
      signature += original;
    byte = original;
  }
  // One repeated byte is a fill pattern.
  return signature.size() >= kMinSignatureLength &&
         signature.find_first_not_of(signature.front()) != std::string::npos;
}

}  // namespace

Result<std::optional<std::string>> detect_non_disk_type(std::string_view header) {
  const std::unique_ptr<magic_set, decltype(&magic_close)> database(magic_open(MAGIC_NONE),
                                                                    magic_close);
  if (!database || magic_load(database.get(), nullptr) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot load the file type database; install libmagic-mgc");
  }
  const std::string description = query_database(database.get(), MAGIC_NONE, header);
  const std::string mime_type = query_database(database.get(), MAGIC_MIME_TYPE, header);
  if (std::ranges::any_of(kDiskTerms,
                          [&](const char* term) { return boost::icontains(description, term); })) {
    return std::nullopt;
  }
  // Markup has no single signature. libmagic ignores trailing zeroes when it detects text.
  const bool is_document =
      mime_type != "text/plain" && mime_type != "application/octet-stream" &&
      query_database(database.get(), MAGIC_MIME_ENCODING,
                     header.substr(0, header.find_last_not_of('\0') + 1)) != "binary" &&
      (mime_type.starts_with("text/") || mime_type.ends_with("xml") || mime_type.ends_with("json"));
  if (!is_document && !has_long_signature(database.get(), header)) return std::nullopt;
  return fmt::format("{} ({})", description.substr(0, description.find(',')), mime_type);
}

}  // namespace bootcache
