#include "profile/boot_profile.h"

#include <gmock/gmock.h>

#include "support/boot_blocks.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using testing::ElementsAre;

TEST(BootProfileTest, MergeDropsBlocksThatOnlyOneOfSeveralBootsRead) {
  const std::vector<BlockIndexes> boots = {{5, 90, 3}, {3, 5, 7, 91, 8}, {5, 8, 7, 92}};
  EXPECT_THAT(merge_boots(boots), ElementsAre(5, 3, 7, 8));
  EXPECT_THAT(merge_boots(std::span(boots).first(1)), ElementsAre(5, 90, 3));
}

TEST(BootProfileTest, TraceGivesEachReadBlockOnceInOrder) {
  const std::vector<Trace> traces = {
      {{.offset = 3 * kBlockSize - 1, .length = 2},
       {.offset = kBlockSize, .length = 512, .operation = Operation::kWrite},
       {.offset = 0, .length = kBlockSize},
       {.offset = 2 * kBlockSize, .length = 512}}};
  EXPECT_THAT(require_value(make_profile_from_traces(traces, {kMiB})), ElementsAre(2, 3, 0));
  EXPECT_TRUE(
      has_error(make_profile_from_traces(traces, {3 * kBlockSize}), ErrorCode::kInvalidArgument));
}

TEST(BootProfileTest, StoredProfileHoldsSixteenGiBInRoughlyTheirOrder) {
  // Extents of 1 to 19 blocks, in random order and spread over 64 GiB.
  BlockIndexes blocks;
  for (const std::uint32_t slot : make_scattered_blocks(0, 26'000)) {
    blocks =
        concatenate_blocks(std::move(blocks), make_sequential_blocks(20 * slot, 1 + slot % 19));
  }
  const auto store_blocks = [](std::span<const std::uint32_t> indexes) {
    return require_value(decode_stored_profile(encode_stored_profile(indexes).get_bytes()));
  };
  for (const std::size_t block_count : {16'380, 16'381, 65'536}) {
    const std::span prefix = std::span(blocks).first(block_count);
    EXPECT_TRUE(std::ranges::equal(store_blocks(prefix), prefix)) << block_count;
  }
  BootProfile stored;
  stored.append_blocks(store_blocks(blocks));
  ASSERT_EQ(stored.get_blocks().size(), blocks.size());
  for (std::size_t position = 0; position < blocks.size(); ++position)
    ASSERT_NEAR(stored.find_position(blocks[position]).value(), position, 16'384);
  EXPECT_TRUE(
      has_error(decode_stored_profile(make_random_bytes(kBlockSize, 1)), ErrorCode::kUnsupported));
}

}  // namespace
}  // namespace bootcache
