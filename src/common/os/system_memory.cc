#include "common/os/system_memory.h"

#include <cstdint>
#include <fstream>

namespace bootcache {

bool has_spare_memory(const std::string& meminfo_path) {
  std::uint64_t total_kib = 0;
  std::uint64_t available_kib = 0;
  std::ifstream meminfo(meminfo_path);
  for (std::string word; meminfo >> word;) {
    if (word == "MemTotal:") meminfo >> total_kib;
    if (word == "MemAvailable:") meminfo >> available_kib;
  }
  return available_kib > total_kib / 4;
}

}  // namespace bootcache
