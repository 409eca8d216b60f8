#include "frontend/nbd/block_status.h"

#include <gtest/gtest.h>

#include "common/async/async.h"
#include "support/memory_block_device.h"
#include "support/test_helpers.h"

namespace bootcache::nbd {
namespace {

using Extents = std::vector<AllocationExtent>;

// Like an overlay, it describes each byte.
class ByteAllocationDevice final : public MemoryBlockDevice {
 public:
  explicit ByteAllocationDevice(MemoryDisk& disk) : MemoryBlockDevice(disk), disk_(disk) {}

  Task<Result<Extents>> get_allocation(ByteRange range, std::stop_token /*stop_token*/) override {
    range.length = std::min(range.length, max_prefix_length);
    described_byte_count += range.length;
    Extents extents;
    for (const std::byte byte : disk_.get_range(range))
      append_extent(extents, {1, byte == std::byte{0}});
    co_return extents;
  }

  std::uint64_t max_prefix_length = UINT64_MAX;
  std::uint64_t described_byte_count = 0;

 private:
  MemoryDisk& disk_;
};

class BlockStatusTest : public testing::Test {
 protected:
  Extents query_extents(ByteRange range, bool needs_one_extent = false) {
    return require_value(
        run_until_complete(loop, query_block_status(device, range, needs_one_extent, {})));
  }

  AsioEventLoop loop;
  MemoryDisk disk{loop, Bytes(8 * kMiB)};
  ByteAllocationDevice device{disk};
};

TEST_F(BlockStatusTest, SectorWithAnyDataIsData) {
  disk.content[600] = disk.content[1535] = std::byte{1};
  EXPECT_EQ(query_extents({0, 4096}), (Extents{{512, true}, {1024}, {2560, true}}));
  EXPECT_EQ(query_extents({100, 2000}), (Extents{{412, true}, {1024}, {564, true}}));
  EXPECT_EQ(query_extents({590, 20}), (Extents{{20}}));
}

TEST_F(BlockStatusTest, PartlyDescribedSectorIsData) {
  device.max_prefix_length = 600;
  EXPECT_EQ(query_extents({0, 4096}), (Extents{{512, true}, {512}}));
}

TEST_F(BlockStatusTest, CostOfOneExtentDependsOnlyOnItsLength) {
  disk.content[100 * kKiB] = std::byte{1};
  EXPECT_EQ(query_extents({0, 8 * kMiB}, true).front(), (AllocationExtent{100 * kKiB, true}));
  EXPECT_LT(device.described_byte_count, kMiB);
}

}  // namespace
}  // namespace bootcache::nbd
