#include "profile/boot_profile.h"

#include <gmock/gmock.h>

#include <numeric>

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

TEST(BootProfileTest, StoredProfileKeepsThePrefixThatFitsOneBlock) {
  BlockIndexes blocks(20'000);
  std::iota(blocks.begin(), blocks.end(), 0);
  const BlockIndexes decoded =
      require_value(decode_stored_profile(encode_stored_profile(blocks).get_bytes()));
  blocks.resize(16'380);
  EXPECT_EQ(decoded, blocks);
  EXPECT_TRUE(
      has_error(decode_stored_profile(make_random_bytes(kBlockSize, 1)), ErrorCode::kUnsupported));
}

}  // namespace
}  // namespace bootcache
