#include "cluster/fetch/transfer_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "common/async/future.h"
#include "support/failover_cluster.h"

namespace bootcache {
namespace {

using testing::ElementsAre;

class TransferQueueTest : public testing::Test {
 protected:
  struct Fetch {
    Demand demand;
    Future<> reply;
    bool has_started = false;
    TaskScope scope{};
  };

  // Returns the index of the first new fetch. Consecutive fetches have consecutive owners.
  std::size_t add_fetches(std::size_t fetch_count, std::size_t owner_count,
                          ReadClass read_class = ReadClass::kPrefetch, std::uint64_t version = 1) {
    for (std::size_t index = 0; index < fetch_count; ++index) {
      Fetch& fetch = *fetches.emplace_back(
          new Fetch{Demand({.read_class = read_class}), Future<>(process.loop)});
      fetch.scope.spawn_task(run_fetch(fetch, VersionDigest{{version}}, index % owner_count));
    }
    clock.advance_time(1us);
    return fetches.size() - fetch_count;
  }

  Task<> run_fetch(Fetch& fetch, VersionDigest digest, std::size_t owner_index) {
    TransferQueue::Entry entry(queue, digest, owner_index, fetch.demand);
    co_await entry.wait_for_start();
    fetch.has_started = true;
    co_await fetch.reply;
  }

  std::vector<std::size_t> list_pending_fetches() {
    clock.advance_time(1us);
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < fetches.size(); ++index) {
      if (fetches[index]->has_started && !fetches[index]->scope.is_empty())
        indexes.push_back(index);
    }
    return indexes;
  }

  void answer_pending_fetches() {
    for (const std::size_t index : list_pending_fetches()) fetches[index]->reply.set_value();
  }

  std::set<std::size_t> list_pending_owners(std::size_t owner_count) {
    std::set<std::size_t> owners;
    for (const std::size_t index : list_pending_fetches()) owners.insert(index % owner_count);
    return owners;
  }

  SimulatedClock clock;
  SimulatedProcess process{clock};
  TransferQueue queue{process.get_runtime()};
  std::vector<std::unique_ptr<Fetch>> fetches;
};

TEST_F(TransferQueueTest, StartsAllFetchesOfAnOwnerTogetherInTheOrderOfTheFirst) {
  add_fetches(/*fetch_count=*/1200, /*owner_count=*/100);
  EXPECT_THAT(list_pending_owners(100), ElementsAre(0, 1));
  EXPECT_EQ(list_pending_fetches().size(), 24);
  answer_pending_fetches();
  EXPECT_THAT(list_pending_owners(100), ElementsAre(2, 3));
}

TEST_F(TransferQueueTest, SplitsTheFetchesOfOneOwner) {
  add_fetches(100, 1);
  EXPECT_EQ(list_pending_fetches().size(), 2 * TransferQueue::kMaxTransferBlockCount);
}

TEST_F(TransferQueueTest, DesktopStartsItsTransferBeyondTheWindow) {
  add_fetches(1200, 100);
  fetches[750]->demand.add_priority({.read_class = ReadClass::kPrefetch, .boot_age = 1s});
  EXPECT_THAT(list_pending_owners(100), ElementsAre(0, 1));
  fetches[750]->demand.add_priority({.waiter_count = 1});
  EXPECT_THAT(list_pending_owners(100), ElementsAre(0, 1, 50));
}

TEST_F(TransferQueueTest, NewVersionDoesNotWaitForTheBacklogOfAnother) {
  add_fetches(1200, 100);
  const std::size_t index = add_fetches(1, 1, ReadClass::kPrefetch, /*version=*/2);
  answer_pending_fetches();
  EXPECT_THAT(list_pending_fetches(), testing::Contains(index));
}

TEST_F(TransferQueueTest, PreloadsWaitUntilNoBootHasAQueuedTransfer) {
  add_fetches(48, 4);
  const std::size_t index = add_fetches(1, 1, ReadClass::kPreload);
  add_fetches(24, 2, ReadClass::kPrefetch, /*version=*/2);
  for (int round = 0; round < 3; ++round) {
    EXPECT_FALSE(fetches[index]->has_started);
    answer_pending_fetches();
  }
  EXPECT_THAT(list_pending_fetches(), ElementsAre(index));
}

TEST_F(TransferQueueTest, HungVersionIsBoundedAndBlocksNoOther) {
  add_fetches(1000, 1);
  clock.advance_time(1min);
  EXPECT_EQ(list_pending_fetches().size(), TransferQueue::kMaxStartedBlockCount);
  const std::size_t index = add_fetches(1, 1, ReadClass::kPrefetch, /*version=*/2);
  EXPECT_TRUE(fetches[index]->has_started);
}

TEST_F(TransferQueueTest, CancelledFetchesFreeTheWindow) {
  add_fetches(48, 4);
  for (std::size_t index = 0; index < 48; ++index) {
    if (index % 4 != 3) fetches[index]->scope.cancel_tasks();
  }
  EXPECT_THAT(list_pending_owners(4), ElementsAre(3));
  answer_pending_fetches();
  const std::size_t index = add_fetches(1, 1);
  EXPECT_THAT(list_pending_fetches(), ElementsAre(index));
}

TEST(BulkDeliveryTest, EveryHostGetsEveryBlockWithOneArrayReadAlthoughANodeIsDown) {
  constexpr std::size_t kHostCount = 10;
  constexpr std::size_t kBlockCount = 400;
  FailoverCluster cluster(kHostCount, kBlockCount);
  cluster.nodes[3].reset();
  std::deque<Demand> demands;
  std::size_t intact_block_count = 0;
  TaskScope scope;
  for (const auto& agent : cluster.agents) {
    for (BlockRequest request : cluster.requests) {
      request.is_bulk = true;
      Demand& demand = demands.emplace_back(Priority{.read_class = ReadClass::kPrefetch});
      scope.spawn_task(agent->source->fetch_block(request, demand),
                       [&, request](const Result<FetchedBlock>& result) {
                         intact_block_count +=
                             result && result->block.get_fingerprint() == request.fingerprint;
                       });
    }
  }
  ASSERT_TRUE(cluster.clock.wait_until([&] { return scope.is_empty(); }, 10s));
  EXPECT_EQ(intact_block_count, kHostCount * kBlockCount);
  EXPECT_EQ(cluster.get_array_read_count(), kBlockCount);
  EXPECT_GT(cluster.sum_agent_metric("bootcache_cluster_bulk_blocks_total"),
            10 * cluster.sum_agent_metric("bootcache_cluster_bulk_transfers_total"));
}

}  // namespace
}  // namespace bootcache
