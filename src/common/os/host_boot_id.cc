#include "common/os/host_boot_id.h"

#include <fstream>

namespace bootcache {

const std::string& get_host_boot_id() {
  static const std::string boot_id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  return boot_id;
}

}  // namespace bootcache
