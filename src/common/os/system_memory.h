#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace bootcache {

struct MemoryPool {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;  // Without swapping. It includes the page cache.
  bool is_cgroup = false;
};

// Returns the machine's memory, and that of each cgroup of this process that has a lower limit.
// `root_directory` contains proc/ and sys/.
std::vector<MemoryPool> read_memory_pools(const std::string& root_directory = "");

// Returns whether there is a pool, and over a quarter of each is available.
bool has_spare_memory(const std::vector<MemoryPool>& pools);

// Returns how much more the process may take, or must return if it is negative, so that a tenth of
// each pool, or 1 GiB if that is less, stays available.
std::int64_t compute_memory_headroom(const std::vector<MemoryPool>& pools);

// Returns the resident set size, without most of the guest memory that the process has mapped.
std::uint64_t read_own_resident_bytes();

}  // namespace bootcache
