#include "repository/source/split_file.h"

#include <array>
#include <filesystem>
#include <regex>

#include "common/os/file_system.h"
#include "repository/source/disk_format.h"
#include "repository/source/source_file.h"

namespace bootcache {
namespace {

struct PartNaming {
  const char* pattern;  // The first group is common to all parts.
  const char* remedy;
};

constexpr const char* kJoinRemedy = "join the parts with `cat` first";

constexpr auto kPartNamings = std::to_array<PartNaming>({
    {R"((.*)-f\d{3}\.vmdk)", "publish the descriptor, the .vmdk file without a number in its name"},
    {R"((.*)\.z(ip|\d{2,3}))", "extract the disk with `7z x` first"},
    {R"((.*)\.(\d{2,3}|0\d+|a{1,4}[a-z]))", kJoinRemedy},
    {R"((.*)[._-](part|chunk)[._-]?(\d+|[a-z]{2,3})(\.img|\.raw)?)", kJoinRemedy},
    {R"((.*\.(?:img|raw))[._-]?(\d{1,3}|0\d+|a{0,3}[a-e][a-z]))", kJoinRemedy},
    {R"((.*)[._-](00\d+|a{1,4}[a-z])(\.img|\.raw)?)", kJoinRemedy},
    {R"((x)(\d{2}|[a-z]{2}))", kJoinRemedy},  // The default of `split`.
});

// Each part may have been compressed or archived by itself.
bool match_part_name(const std::string& name, std::smatch& match, const std::regex& expression) {
  static const std::regex kPackedName(R"((.*?)(\.(gz|bz2|xz|lz4?|zstd?|zip|7z|tar|t[gx]z))+)",
                                      std::regex::icase);
  std::smatch packed_match;
  return std::regex_match(name, match, expression) ||
         (std::regex_match(name, packed_match, kPackedName) &&
          std::regex_match(packed_match[1].first, packed_match[1].second, match, expression));
}

std::string_view read_file_signature(const std::string& path) {
  const Result<std::unique_ptr<SourceFile>> file = SourceFile::open_file(path);
  return file ? find_signature(read_padded_range(**file, {0, kSectorSize}).value_or("")) : "";
}

// Other parts must have `signature`, unless it is empty.
Status verify_no_other_part(const std::string& path, std::string_view signature) {
  const std::string name = std::filesystem::path(path).filename();
  for (const auto& [pattern, remedy] : kPartNamings) {
    const std::regex expression(pattern, std::regex::icase);
    std::smatch match;
    if (!match_part_name(name, match, expression)) continue;
    const auto names = get_posix_file_system().list_directory(get_parent_directory(path));
    for (const std::string& other_name : names.value_or(std::vector<std::string>())) {
      std::smatch other_match;
      if (!match_part_name(other_name, other_match, expression) || other_match[0] == match[0] ||
          other_match[1] != match[1]) {
        continue;
      }
      if (!signature.empty() &&
          read_file_signature(get_parent_directory(path) + "/" + other_name) != signature) {
        continue;
      }
      return make_error(ErrorCode::kUnsupported,
                        "'{}' is one part of a split file, like '{}'; {}, or rename it if it is "
                        "complete",
                        path, other_name, remedy);
    }
  }
  return {};
}

}  // namespace

Status verify_not_split(const std::string& path) { return verify_no_other_part(path, ""); }

Status verify_not_a_later_part(const std::string& path, std::string_view header) {
  if (has_disk_signature(header)) return {};
  TRY(verify_no_other_part(path, read_file_signature(path)));
  // Unlike the other names of parts, these are unlikely for a complete disk.
  static const std::regex kSuffixAfterExtension(
      R"(.*\.(img|raw|qcow2|vmdk|vhdx?|vdi|ova|tar|zip|7z|gz|xz|zst)[._-])"
      R"((0\d{1,2}|00\d+|a{1,4}[a-z]|(part|chunk)[._-]?(\d+|a{1,4}[a-z])))",
      std::regex::icase);
  const std::string name = std::filesystem::path(path).filename();
  if (std::smatch match; !match_part_name(name, match, kSuffixAfterExtension)) return {};
  return make_error(ErrorCode::kUnsupported,
                    "'{}' has the name of one part of a split file, and no partition table or "
                    "known file system; {}, or rename it if it is complete",
                    path, kJoinRemedy);
}

}  // namespace bootcache
