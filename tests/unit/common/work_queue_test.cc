#include "common/async/work_queue.h"

#include <gmock/gmock.h>

#include "common/async/async.h"
#include "support/simulated_event_loop.h"

namespace bootcache {
namespace {

// Has started the first two of five tasks, each of which takes 2 s.
class WorkQueueTest : public testing::Test {
 protected:
  WorkQueueTest() {
    for (int item = 0; item < 5; ++item) queue.enqueue_item(item);
  }

  Task<> process_item(int item) {
    started_items.push_back(item);
    co_await sleep_for(loop, 2s);
  }

  SimulatedClock clock;
  SimulatedEventLoop loop{clock};
  std::vector<int> started_items;
  WorkQueue<int> queue{2, [this](int item) { return process_item(item); }};
};

TEST_F(WorkQueueTest, StartsItemsInOrderWithinTheLimit) {
  EXPECT_THAT(started_items, testing::ElementsAre(0, 1));
  clock.advance_time(3s);
  EXPECT_THAT(started_items, testing::ElementsAre(0, 1, 2, 3));
  clock.advance_time(1min);
  queue.enqueue_item(5);
  EXPECT_THAT(started_items, testing::ElementsAre(0, 1, 2, 3, 4, 5));
}

}  // namespace
}  // namespace bootcache
