#include "repository/source/split_file.h"

#include <array>
#include <filesystem>
#include <regex>

#include "common/os/file_system.h"

namespace bootcache {
namespace {

struct PartNaming {
  const char* pattern;  // The first group is common to all parts.
  const char* remedy;
};

constexpr auto kPartNamings = std::to_array<PartNaming>({
    {R"((.*)-f\d{3}\.vmdk)", "publish the descriptor, the .vmdk file without a number in its name"},
    {R"((.*)\.z(ip|\d{2,3}))", "extract the disk with `7z x` first"},
    {R"((.*)\.(part[._-]?)?(\d{2,3}|a[a-z]))", "join the parts with `cat` first"},
});

}  // namespace

Status verify_not_split(const std::string& path) {
  const std::string name = std::filesystem::path(path).filename();
  for (const auto& [pattern, remedy] : kPartNamings) {
    const std::regex expression(pattern, std::regex::icase);
    std::smatch match;
    if (!std::regex_match(name, match, expression)) continue;
    const auto names = get_posix_file_system().list_directory(get_parent_directory(path));
    for (const std::string& other_name : names.value_or(std::vector<std::string>())) {
      std::smatch other_match;
      if (other_name == name || !std::regex_match(other_name, other_match, expression) ||
          other_match[1] != match[1]) {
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

}  // namespace bootcache
