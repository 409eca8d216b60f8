#include "array/mount_table.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace bootcache {
namespace {

constexpr const char* kRootMountLine = "20 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n";

MountTable make_mount_table(int mount_id, std::string_view type) {
  return MountTable(fmt::format("{}{} 20 0:50 / /srv/my\\040array rw - {} source rw\n",
                                kRootMountLine, mount_id, type));
}

TEST(MountTableTest, ReplacedOrDetachedMountAffectsThePathsBelowIt) {
  const MountTable previous = make_mount_table(30, "xfs");
  for (const MountTable& current : {make_mount_table(31, "xfs"), MountTable(kRootMountLine)}) {
    EXPECT_TRUE(current.has_replaced_mount(previous, "/srv/my array/catalog"));
    EXPECT_FALSE(current.has_replaced_mount(previous, "/srv/my array2/catalog"));
  }
  EXPECT_FALSE(make_mount_table(30, "xfs").has_replaced_mount(previous, "/srv/my array/catalog"));
}

TEST(MountTableTest, ReplacedNetworkMountMayBeTheTargetOfALink) {
  const MountTable previous = make_mount_table(30, "nfs4");

  EXPECT_TRUE(make_mount_table(31, "nfs4").has_replaced_mount(previous, "/link/catalog"));
  EXPECT_FALSE(MountTable(kRootMountLine).has_replaced_mount(previous, "/link/catalog"));
}

TEST(MountTableTest, NewMountDoesNotChangeAResolvedPath) {
  for (const char* path : {"/srv/my array", "/srv/my array/", "/srv/my array/repository"}) {
    EXPECT_EQ(make_mount_table(30, "nfs4").resolve_local_links(path),
              MountTable(kRootMountLine).resolve_local_links(path));
  }
}

}  // namespace
}  // namespace bootcache
