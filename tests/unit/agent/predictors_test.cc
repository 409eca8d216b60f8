#include <gmock/gmock.h>

#include <numeric>

#include "agent/prefetch/profile_follower.h"
#include "agent/prefetch/readahead.h"

namespace bootcache {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

BlockIndexes pop_candidates(Predictor& predictor, std::size_t max_count = SIZE_MAX) {
  BlockIndexes indexes;
  for (auto candidate = predictor.peek_candidate(); candidate && indexes.size() < max_count;
       candidate = predictor.peek_candidate()) {
    indexes.push_back(candidate->index);
    predictor.pop_candidate();
  }
  return indexes;
}

bool read_block(Readahead& readahead, std::uint64_t block_index) {
  const ByteRange range{block_index * kBlockSize, kBlockSize};
  readahead.track_stream(range);
  return readahead.open_window(range, /*depth_scale=*/1);
}

// Returns a Readahead whose reads have been local, and that has no candidate.
Readahead make_active_readahead() {
  Readahead readahead;
  for (std::uint64_t index = 0; index < 40; index += 2) read_block(readahead, 900'000 + index);
  pop_candidates(readahead);
  return readahead;
}

std::shared_ptr<BootProfile> make_sequence(std::uint32_t first_index, std::size_t block_count) {
  BlockIndexes blocks(block_count);
  std::iota(blocks.begin(), blocks.end(), first_index);
  auto sequence = std::make_shared<BootProfile>();
  sequence->append_blocks(blocks);
  return sequence;
}

void follow_blocks(ProfileFollower& follower, const BlockSequence& sequence,
                   std::uint32_t first_index, std::uint32_t block_count) {
  for (std::uint32_t index = first_index; index < first_index + block_count; ++index)
    follower.follow_block(sequence, index, /*max_window_size=*/2048);
}

TEST(ReadaheadTest, LatestReadsNearestBlocksComeFirstAndBothSidesFollow) {
  Readahead readahead = make_active_readahead();
  read_block(readahead, 1000);
  read_block(readahead, 5000);
  EXPECT_THAT(pop_candidates(readahead, 3), ElementsAre(5001, 5002, 5003));
  EXPECT_THAT(pop_candidates(readahead), testing::IsSupersetOf({999, 1001, 4999}));
}

TEST(ReadaheadTest, NearbyBlockIsRepeatedOnlyOnceItIsMuchNearer) {
  Readahead readahead = make_active_readahead();
  read_block(readahead, 0);
  EXPECT_THAT(pop_candidates(readahead), testing::IsSupersetOf({7, 15}));
  read_block(readahead, 6);
  EXPECT_EQ(readahead.peek_candidate().value_or(Candidate{}).kind, CandidateKind::kAdjacent);
  EXPECT_THAT(pop_candidates(readahead), testing::AllOf(Contains(7), Not(Contains(15))));
}

TEST(ReadaheadTest, RandomReadsStopItUntilReadsAreLocalAgain) {
  Readahead readahead;
  for (std::uint64_t index = 0; index < 30; ++index) read_block(readahead, index * 1000);
  EXPECT_THAT(pop_candidates(readahead), IsEmpty());
  for (std::uint64_t index = 0; index < 30; index += 2) read_block(readahead, 500 + index);
  EXPECT_THAT(pop_candidates(readahead), Contains(529));
}

TEST(ProfileFollowerTest, IsolatedMatchesPredictNothing) {
  ProfileFollower follower;
  const BlockSequence sequence = make_sequence(0, 10000);
  for (std::uint32_t index = 0; index < 10000; index += 100)
    EXPECT_EQ(follower.follow_block(sequence, index, 2048), ProfileFollower::Match::kListed);
  EXPECT_THAT(pop_candidates(follower), IsEmpty());
}

TEST(ProfileFollowerTest, FollowsTwoPartsOfASequenceAtOnceWithinTheLimit) {
  ProfileFollower follower;
  const BlockSequence sequence = make_sequence(0, 10000);
  follow_blocks(follower, sequence, 100, 10);
  follow_blocks(follower, sequence, 5000, 10);
  follower.limit_windows(20);
  const BlockIndexes candidates = pop_candidates(follower);
  EXPECT_THAT(candidates, testing::IsSupersetOf({110, 129, 5010, 5029}));
  EXPECT_THAT(candidates, Not(Contains(testing::AnyOf(130, 5030))));
}

TEST(ProfileFollowerTest, WindowCoversBlocksThatAreAppendedLater) {
  ProfileFollower follower;
  const std::shared_ptr<BootProfile> sequence = make_sequence(0, 10);
  follow_blocks(follower, sequence, 0, 10);
  pop_candidates(follower);
  sequence->append_block(777);
  EXPECT_THAT(pop_candidates(follower), ElementsAre(777));
}

}  // namespace
}  // namespace bootcache
