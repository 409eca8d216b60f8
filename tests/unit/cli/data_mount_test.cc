#include "cli/daemon/data_mount.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(DataMountTest, OnlyADirectoryOnAMissingAutomaticMountIsRefused) {
  const TemporaryDirectory directory;
  const std::string root = std::filesystem::canonical(directory.get_path());
  const std::string fstab_path = root + "/fstab";
  std::filesystem::create_directory(root + "/disk");
  std::filesystem::create_symlink("disk", root + "/disk-link");
  std::filesystem::create_symlink("/proc", root + "/mounted");
  std::ofstream(fstab_path) << fmt::format(
      "/dev/a / ext4 defaults 0 1\n/dev/b none swap sw 0 0\n/dev/c {0}/disk/ xfs nofail 0 2\n"
      "/dev/d {0}/manual xfs noauto 0 0\nproc {0}/mounted proc defaults 0 0\n",
      root);
  for (const char* name : {"/disk", "/disk/bootcache/agent", "/disk-link/agent"}) {
    EXPECT_TRUE(has_error(check_mounted(root + name, fstab_path), ErrorCode::kUnavailable)) << name;
  }
  for (const char* name : {"", "/disk2/agent", "/manual/agent", "/mounted/agent"}) {
    EXPECT_TRUE(check_mounted(root + name, fstab_path)) << name;
  }
  EXPECT_TRUE(check_mounted(root + "/disk", root + "/missing"));
}

TEST(DataMountTest, BindMountMustShowItsMountedSource) {
  const TemporaryDirectory directory;
  const std::string fstab_path = directory.get_path() + "/fstab";
  const auto check_source = [&](const std::string& source) {
    std::ofstream(fstab_path) << "/dev/a /missing-disk xfs nofail\n"
                              << source << " /proc none bind\n";
    return check_mounted("/proc/agent", fstab_path);
  };
  EXPECT_TRUE(check_source("/proc"));
  EXPECT_FALSE(check_source(directory.get_path()));
  EXPECT_FALSE(check_source("/missing-disk/bootcache"));
}

TEST(DataMountTest, LinesThatMountNothingAreIgnored) {
  const TemporaryDirectory directory;
  const std::string fstab_path = directory.get_path() + "/fstab";
  const auto check_line = [&](const char* line) {
    std::ofstream(fstab_path) << line << '\n';
    return check_mounted("/missing-disk/agent", fstab_path);
  };
  for (const char* line : {"\r", "/swapfile", "/dev/a /missing-disk", "/dev/a /missing-disk \r",
                           "/dev/a /missing-disk swap sw", "/dev/a /missing-disk xfs noauto\r"}) {
    EXPECT_TRUE(check_line(line)) << line;
  }
  EXPECT_FALSE(check_line("/dev/a /missing-disk xfs\r"));
}

}  // namespace
}  // namespace bootcache
