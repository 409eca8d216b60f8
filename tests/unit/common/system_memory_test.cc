#include "common/os/system_memory.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/units.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

class SystemMemoryTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text) {
    const std::filesystem::path path = directory.get_path() + "/" + name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  std::vector<MemoryPool> read_pools() { return read_memory_pools(directory.get_path()); }

  TemporaryDirectory directory;
};

TEST_F(SystemMemoryTest, SpareMemoryIsOverAQuarterOfTheTotal) {
  EXPECT_FALSE(has_spare_memory(read_pools()));
  write_file("proc/meminfo", "MemTotal:  4000 kB\nMemFree:  1 kB\nMemAvailable:  1001 kB\n");
  EXPECT_TRUE(has_spare_memory(read_pools()));
  write_file("proc/meminfo", "MemTotal:  4000 kB\nMemFree:  1 kB\nMemAvailable:  1000 kB\n");
  EXPECT_FALSE(has_spare_memory(read_pools()));
  EXPECT_EQ(compute_memory_headroom(read_pools()), 600 * kKiB);
}

TEST_F(SystemMemoryTest, LimitOfAParentCgroupApplies) {
  write_file("proc/meminfo", "MemTotal: 4000 kB\nMemAvailable: 4000 kB\n");
  write_file("proc/self/cgroup", "0::/system.slice/agent.service\n");
  write_file("sys/fs/cgroup/system.slice/agent.service/memory.max", "max\n");
  write_file("sys/fs/cgroup/system.slice/memory.max", "1000\n");
  write_file("sys/fs/cgroup/system.slice/memory.current", "990\n");
  write_file("sys/fs/cgroup/system.slice/memory.stat", "inactive_file 20\nactive_file 10\n");

  EXPECT_FALSE(has_spare_memory(read_pools()));
  EXPECT_EQ(compute_memory_headroom(read_pools()), 40 - 100);
}

TEST_F(SystemMemoryTest, LimitOfAVersion1CgroupApplies) {
  write_file("proc/meminfo", "MemTotal: 4000 kB\nMemAvailable: 4000 kB\n");
  write_file("proc/self/cgroup", "5:devices:/\n4:memory:/agent\n0::/\n");
  write_file("sys/fs/cgroup/memory/agent/memory.limit_in_bytes", "1000\n");
  write_file("sys/fs/cgroup/memory/agent/memory.usage_in_bytes", "700\n");
  write_file("sys/fs/cgroup/memory/agent/memory.stat", "active_file 1\ntotal_active_file 50\n");

  EXPECT_EQ(compute_memory_headroom(read_pools()), 350 - 100);
}

}  // namespace
}  // namespace bootcache
