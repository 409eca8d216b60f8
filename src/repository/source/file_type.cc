#include "repository/source/file_type.h"

#include <magic.h>

#include <algorithm>
#include <array>
#include <memory>

#include "common/units.h"

namespace bootcache {
namespace {

// libmagic also gives a type to random bytes, from signatures of one or two bytes. It reports the
// types with these prefixes only for longer signatures.
constexpr auto kReliableMimeTypes = std::to_array<std::string_view>({
    "application/json",
    "application/pdf",
    "application/vnd.debian.binary-package",
    "application/vnd.ms-cab-compressed",
    "application/vnd.oasis.",
    "application/vnd.openxmlformats-",
    "application/x-7z-compressed",
    "application/x-archive",
    "application/x-bittorrent",
    "application/x-executable",
    "application/x-lrzip",
    "application/x-lzop",
    "application/x-ms-wim",
    "application/x-pie-executable",
    "application/x-rar",
    "application/x-rpm",
    "application/x-sharedlib",
    "application/x-xar",
    "image/gif",
    "image/png",
    "image/svg+xml",
    "text/html",
    "text/xml",
    "video/mp4",
});

// These have signatures of two or three bytes, so they count only if the size is no disk's either.
constexpr auto kProbableMimeTypes =
    std::to_array<std::string_view>({"application/x-compress", "application/x-lzma"});

}  // namespace

Result<std::optional<std::string>> detect_non_disk_type(std::string_view header,
                                                        std::uint64_t size_bytes) {
  const std::unique_ptr<magic_set, decltype(&magic_close)> database(magic_open(MAGIC_MIME_TYPE),
                                                                    magic_close);
  if (!database || magic_load(database.get(), nullptr) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot load the file type database; install libmagic-mgc");
  }
  // libmagic fails on some inputs, for example at its recursion limit. They have no known type.
  const char* result = magic_buffer(database.get(), header.data(), header.size());
  std::string type = result != nullptr ? result : "application/octet-stream";
  const bool is_reliable = std::ranges::any_of(
      kReliableMimeTypes, [&](std::string_view prefix) { return type.starts_with(prefix); });
  // libmagic ignores trailing zeroes, which a text file has only in UTF-16.
  const bool is_text = type.starts_with("text/") && (header.starts_with("\xff\xfe") ||
                                                     header.find('\0') == std::string_view::npos);
  const bool is_probable = is_text || std::ranges::count(kProbableMimeTypes, type) > 0;
  if (is_reliable || (is_probable && size_bytes % kSectorSize != 0)) return type;
  if (size_bytes > 0 && size_bytes < kSectorSize) return type + " and less than one sector";
  return std::nullopt;
}

}  // namespace bootcache
