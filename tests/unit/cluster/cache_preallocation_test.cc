#include "cluster/membership/cache_preallocation.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

class CachePreallocationTest : public testing::Test {
 protected:
  CachePreallocationTest() {
    for (const std::string name : {"host1", "host2", "host3", "host4"}) {
      catalog_.hosts[name] = {.name = name, .node_address = NetworkAddress{name, 1}};
    }
  }

  ImageVersion& add_version(const std::string& image_name, std::uint64_t size_bytes) {
    Image& image = catalog_.images[image_name];
    return image.versions[++image.last_published_version] = {.size_bytes = size_bytes};
  }

  [[nodiscard]] std::uint64_t estimate_bytes(DaemonRole role,
                                             std::uint64_t memory_bytes = 20 * kGiB) const {
    return estimate_working_set(catalog_, {"host1", role, memory_bytes});
  }

  Catalog catalog_;
};

TEST_F(CachePreallocationTest, CatalogWithoutBootableVersionNeedsNoMemory) {
  add_version("image", 40 * kGiB).is_retired = true;
  EXPECT_EQ(estimate_bytes(DaemonRole::kAgent), 0);
  EXPECT_EQ(estimate_bytes(DaemonRole::kNode), 0);
}

TEST_F(CachePreallocationTest, EachImageCountsOnceAndAtMostWithItsSize) {
  add_version("large", 40 * kGiB);
  add_version("large", 40 * kGiB);
  add_version("small", 64 * kMiB);
  EXPECT_EQ(estimate_bytes(DaemonRole::kAgent), (640 + 64) * kMiB);
  EXPECT_EQ(estimate_bytes(DaemonRole::kNode), (512 + 16) * kMiB);
}

TEST_F(CachePreallocationTest, DrainedNodeNeedsNoMemory) {
  add_version("image", 40 * kGiB);
  catalog_.hosts["host1"].is_drained = true;
  EXPECT_EQ(estimate_bytes(DaemonRole::kNode), 0);
}

TEST_F(CachePreallocationTest, ManyImagesStayWithinTheLimits) {
  for (int index = 0; index < 30; ++index) add_version(std::to_string(index), 40 * kGiB);
  for (const DaemonRole role : {DaemonRole::kAgent, DaemonRole::kNode}) {
    EXPECT_EQ(estimate_bytes(role), 4 * kGiB);
    EXPECT_EQ(estimate_bytes(role, /*memory_bytes=*/64 * kMiB), 64 * kMiB);
  }
}

}  // namespace
}  // namespace bootcache
