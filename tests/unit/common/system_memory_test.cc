#include "common/os/system_memory.h"

#include <gtest/gtest.h>

#include "common/os/memory_file.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

bool check_meminfo(std::string_view text) {
  return has_spare_memory(get_descriptor_path(require_value(create_memory_file(text))));
}

TEST(SystemMemoryTest, SpareMemoryIsOverAQuarterOfTheTotal) {
  EXPECT_TRUE(check_meminfo("MemTotal:  4000 kB\nMemFree:  1 kB\nMemAvailable:  1001 kB\n"));
  EXPECT_FALSE(check_meminfo("MemTotal:  4000 kB\nMemFree:  1 kB\nMemAvailable:  1000 kB\n"));
  EXPECT_FALSE(check_meminfo(""));
}

}  // namespace
}  // namespace bootcache
