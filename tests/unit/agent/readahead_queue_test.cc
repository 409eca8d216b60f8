#include "agent/prefetch/readahead_queue.h"

#include <gmock/gmock.h>

namespace bootcache {
namespace {

using testing::ElementsAre;

std::vector<std::uint64_t> pop_indexes(ReadaheadQueue& queue, std::size_t max_count,
                                       TimePoint now = {}) {
  std::vector<std::uint64_t> indexes;
  while (indexes.size() < max_count) {
    const auto neighbor = queue.pop_neighbor(now);
    if (!neighbor) break;
    indexes.push_back(neighbor->block_index);
  }
  return indexes;
}

// Returns the window after many fetches over a link that takes `block_time` for each block.
std::size_t measure_window(Duration round_trip_time, Duration block_time) {
  ReadaheadQueue queue;
  queue.record_latency(round_trip_time + block_time, /*fetch_count=*/0);
  int fetch_count = 0;
  for (int round = 0; round < 1000; ++round) {
    for (fetch_count = 0; queue.has_room(fetch_count);) ++fetch_count;
    queue.record_latency(std::max(round_trip_time + block_time, fetch_count * block_time),
                         fetch_count);
  }
  return fetch_count;
}

TEST(ReadaheadQueueTest, LatestReadGoesFirstAndAnEarlierOneResumes) {
  ReadaheadQueue queue;
  queue.push_neighborhood({100, 101, /*backward_depth=*/2, /*forward_depth=*/5, {}}, {});
  EXPECT_THAT(pop_indexes(queue, 4), ElementsAre(101, 102, 103, 99));
  queue.push_neighborhood({1, 3, /*backward_depth=*/8, /*forward_depth=*/1, {}}, {});
  EXPECT_THAT(pop_indexes(queue, 100), ElementsAre(3, 0, 104, 105, 98));
}

TEST(ReadaheadQueueTest, SequentialReadsDoNotDisplaceOtherNeighborhoods) {
  ReadaheadQueue queue;
  queue.push_neighborhood({5, 6, /*backward_depth=*/0, /*forward_depth=*/1, {}}, {});
  for (std::uint64_t index = 1000; index < 2000; ++index)
    queue.push_neighborhood({index, index + 1, /*backward_depth=*/0, /*forward_depth=*/1, {}}, {});
  EXPECT_THAT(pop_indexes(queue, 100), ElementsAre(2000, 6));
}

TEST(ReadaheadQueueTest, NeighborhoodsExpire) {
  ReadaheadQueue queue;
  queue.push_neighborhood({5, 6, /*backward_depth=*/4, /*forward_depth=*/4, {}}, {});
  EXPECT_THAT(pop_indexes(queue, 100, TimePoint() + 10s), testing::IsEmpty());
}

TEST(ReadaheadQueueTest, WindowFollowsTheLinkSpeedAndNotItsRoundTrip) {
  EXPECT_EQ(measure_window(200us, 30us), 32);
  EXPECT_EQ(measure_window(20ms, 30us), 32);
  EXPECT_NEAR(measure_window(2ms, 400us), 16, 1);
  EXPECT_EQ(measure_window(2ms, 3ms), 6);
}

}  // namespace
}  // namespace bootcache
