#include <deque>

#include "cluster/peer/peer_client.h"
#include "cluster/rpc/rpc_client.h"
#include "support/memory_block_service.h"
#include "support/simulated_network.h"

namespace bootcache {
namespace {

class MissQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kSharedSlotCount = 8;

  struct Agent {
    Agent(MissQueueTest& test, const std::string& host)
        : process(test.clock),
          network(test.network.attach_process(process.loop, host)),
          client(make_peer_client(process.get_runtime(), *network)) {}

    SimulatedProcess process;
    std::unique_ptr<Network> network;
    std::unique_ptr<PeerClient> client;
    std::deque<Demand> demands;
    std::size_t received_block_count = 0;
    TaskScope tasks;
  };

  void send_misses(Agent& agent, std::size_t miss_count, Priority priority = {}) {
    priority.boot_age = 1s;
    for (std::size_t index = 0; index < miss_count; ++index) {
      Demand& demand = agent.demands.emplace_back(priority);
      const BlockRequest request = service.add_random_block(BlockOrigin::kArray, 64);
      agent.tasks.spawn_task(agent.client->fetch_block(address, request, demand),
                             [&agent](const Result<FetchedBlock>& result) {
                               if (result) ++agent.received_block_count;
                             });
    }
    clock.advance_time(2ms);
  }

  [[nodiscard]] std::size_t get_started_count() const {
    return service.get_miss_priorities().size();
  }

  SimulatedClock clock;
  SimulatedNetwork network{clock};
  SimulatedProcess node{clock};
  NetworkAddress address{"node", 7000};
  std::unique_ptr<Network> node_network = network.attach_process(node.loop, "node");
  MemoryBlockService service{node.loop};
  MethodTable methods;
  std::unique_ptr<RpcServer> server = require_value(start_rpc_server(
      node.get_runtime(), *node_network, address, methods, &service, kSharedSlotCount));
  Agent first_agent{*this, "first"};
  Agent second_agent{*this, "second"};
};

TEST_F(MissQueueTest, ExcessMissesWaitWithoutAFailover) {
  service.set_misses_paused(true);
  send_misses(first_agent, kMaxOutstandingRequests);
  clock.advance_time(1min);
  EXPECT_EQ(get_started_count(), kSharedSlotCount);
  EXPECT_EQ(node.metrics.export_values().at("bootcache_node_queued_misses"),
            kSharedRequestSlotCount - kSharedSlotCount);

  service.set_misses_paused(false);
  clock.advance_time(2ms);
  EXPECT_EQ(first_agent.received_block_count, kMaxOutstandingRequests);
  EXPECT_EQ(network.get_statistics().channel_count, 1);
}

TEST_F(MissQueueTest, EachConnectionHasReservedSlots) {
  service.set_misses_paused(true);
  send_misses(first_agent, 100);
  send_misses(second_agent, 100);
  EXPECT_EQ(get_started_count(), kSharedSlotCount + kSharedSlotCount / 2);
}

TEST_F(MissQueueTest, BootMissesDoNotWaitForScansOrBackgroundMisses) {
  service.set_misses_paused(true);
  send_misses(first_agent, 100, {.is_scan = true});
  send_misses(first_agent, 100, {ReadClass::kPrefetch});
  first_agent.demands.back().add_priority({.read_class = ReadClass::kDemand});
  clock.advance_time(2ms);
  EXPECT_EQ(get_started_count(), 2 * kSharedSlotCount + 1);
  send_misses(first_agent, 1);
  EXPECT_EQ(get_started_count(), 2 * kSharedSlotCount + 2);
}

TEST_F(MissQueueTest, ClosedConnectionReleasesItsSlots) {
  send_misses(second_agent, 1);
  service.set_misses_paused(true);
  {
    Agent closed_agent(*this, "closed");
    send_misses(closed_agent, 100);
  }
  clock.advance_time(2ms);
  send_misses(first_agent, 100);
  EXPECT_EQ(get_started_count(), 1 + 2 * kSharedSlotCount);
}

TEST_F(MissQueueTest, UnsentRepliesThrottleOnlyTheirOwnConnection) {
  service.set_misses_paused(true);
  send_misses(first_agent, 200);
  network.set_path_blocked("node", "first", true);
  service.set_misses_paused(false);
  send_misses(second_agent, 200);
  EXPECT_EQ(second_agent.received_block_count, 200);
  clock.advance_time(50ms);
  const std::size_t started_count = get_started_count();
  EXPECT_LE(started_count, 200 + 2 * kSharedSlotCount);
  clock.advance_time(100ms);
  EXPECT_GT(get_started_count(), started_count);

  network.set_path_blocked("node", "first", false);
  clock.advance_time(10ms);
  EXPECT_EQ(first_agent.received_block_count, 200);
}

}  // namespace
}  // namespace bootcache
