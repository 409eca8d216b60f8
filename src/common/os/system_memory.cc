#include "common/os/system_memory.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <optional>

#include "common/units.h"

namespace bootcache {
namespace {

using Path = std::filesystem::path;

struct CgroupVersion {
  std::string_view controller;  // In /proc/self/cgroup, and the directory under /sys/fs/cgroup.
  std::array<const char*, 2> limit_files;
  const char* usage_file;
  std::string_view statistic_prefix;
};

constexpr auto kCgroupVersions = std::to_array<CgroupVersion>({
    {"", {"memory.max", "memory.high"}, "memory.current", ""},
    {"memory",
     {"memory.limit_in_bytes", "memory.limit_in_bytes"},
     "memory.usage_in_bytes",
     "total_"},
});

// Returns the number that follows the word `key`, or else the file's first word if `key` is empty.
std::optional<std::uint64_t> read_number(const Path& path, std::string_view key = "") {
  std::ifstream file(path);
  for (std::string word; word != key && file >> word;) continue;
  std::uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

void add_cgroup_pool(const Path& directory, const CgroupVersion& version,
                     std::vector<MemoryPool>& pools) {
  std::uint64_t limit_bytes = UINT64_MAX;
  for (const char* name : version.limit_files)
    limit_bytes = std::min(limit_bytes, read_number(directory / name).value_or(UINT64_MAX));
  if (limit_bytes >= pools.front().total_bytes) return;
  std::uint64_t used_bytes = read_number(directory / version.usage_file).value_or(0);
  for (const char* name : {"active_file", "inactive_file"}) {
    const std::string key = std::string(version.statistic_prefix) + name;
    used_bytes -= std::min(used_bytes, read_number(directory / "memory.stat", key).value_or(0));
  }
  pools.push_back({limit_bytes, limit_bytes - std::min(limit_bytes, used_bytes), true});
}

}  // namespace

std::vector<MemoryPool> read_memory_pools(const std::string& root_directory) {
  const auto total_kib = read_number(root_directory + "/proc/meminfo", "MemTotal:");
  const auto available_kib = read_number(root_directory + "/proc/meminfo", "MemAvailable:");
  if (!total_kib || !available_kib) return {};
  std::vector<MemoryPool> pools = {{*total_kib * kKiB, *available_kib * kKiB}};
  std::ifstream groups(root_directory + "/proc/self/cgroup");
  for (std::string id, controller, group; std::getline(groups, id, ':') &&
                                          std::getline(groups, controller, ':') &&
                                          std::getline(groups, group);) {
    const auto* version =
        std::ranges::find(kCgroupVersions, controller, &CgroupVersion::controller);
    if (version == kCgroupVersions.end()) continue;
    Path directory = Path(root_directory + "/sys/fs/cgroup") / controller;
    add_cgroup_pool(directory, *version, pools);
    for (const Path& name : Path(group).relative_path())
      add_cgroup_pool(directory /= name, *version, pools);
  }
  return pools;
}

bool has_spare_memory(const std::vector<MemoryPool>& pools) {
  return !pools.empty() && std::ranges::all_of(pools, [](const MemoryPool& pool) {
    return pool.available_bytes > pool.total_bytes / 4;
  });
}

std::int64_t compute_memory_headroom(const std::vector<MemoryPool>& pools) {
  std::int64_t headroom_bytes = kTiB;
  for (const MemoryPool& pool : pools) {
    headroom_bytes = std::min<std::int64_t>(
        headroom_bytes, pool.available_bytes - std::min(pool.total_bytes / 10, kGiB));
  }
  return headroom_bytes;
}

std::uint64_t read_own_resident_bytes() {
  // The program and its libraries. The kernel counts them together with shared memory.
  constexpr std::uint64_t kMaxCodeBytes = 24 * kMiB;
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::uint64_t shared_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count >>
      shared_page_count;
  const std::uint64_t page_size = ::getpagesize();
  return (resident_page_count - shared_page_count) * page_size +
         std::min(shared_page_count * page_size, kMaxCodeBytes);
}

}  // namespace bootcache
