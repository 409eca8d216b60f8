#include "cluster/peer/peer_client.h"
#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "support/memory_block_service.h"
#include "support/simulated_network.h"

namespace bootcache {
namespace {

struct SleepArgument {
  int seconds = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SleepArgument, seconds)

class RpcTest : public testing::Test {
 protected:
  struct Fetch {
    explicit Fetch(const Priority& priority) : demand(priority) {}

    Demand demand;
    std::optional<Result<FetchedBlock>> result;
    TaskScope task;
  };

  RpcTest() {
    methods["sleep"] = make_json_method<SleepArgument>(
        [this](SleepArgument argument) { return sleep_on_server(argument); });
  }

  Task<Result<int>> sleep_on_server(SleepArgument argument) {
    if (argument.seconds < 0) co_return make_error(ErrorCode::kFailedPrecondition, "negative");
    co_await sleep_for(node.loop, argument.seconds * 1s);
    co_return ++completed_sleep_count;
  }

  Result<std::string> call_server(MethodCall call) {
    return run_until_complete(agent.loop,
                              call_method(agent.loop, *agent_network, address, std::move(call)));
  }

  std::unique_ptr<Fetch> start_fetch(const BlockRequest& request, ReadClass read_class) {
    auto fetch = std::make_unique<Fetch>(Priority{.read_class = read_class});
    fetch->task.spawn_task(client->fetch_block(address, request, fetch->demand),
                           [&fetch = *fetch](auto result) { fetch.result = std::move(result); });
    clock.advance_time(2ms);
    return fetch;
  }

  SimulatedClock clock;
  SimulatedNetwork network{clock};
  SimulatedProcess node{clock};
  SimulatedProcess agent{clock};
  NetworkAddress address{"node", 7000};
  std::unique_ptr<Network> node_network = network.attach_process(node.loop, "node");
  std::unique_ptr<Network> agent_network = network.attach_process(agent.loop, "agent");
  int completed_sleep_count = 0;
  MemoryBlockService service{node.loop};
  MethodTable methods;
  std::unique_ptr<RpcServer> server = require_value(
      start_rpc_server(node.get_runtime(), *node_network, address, methods, &service));
  std::unique_ptr<PeerClient> client = make_peer_client(agent.get_runtime(), *agent_network);
};

TEST_F(RpcTest, JsonMethodReturnsItsResultOrError) {
  EXPECT_EQ(require_value(run_until_complete(
                agent.loop, call_json_method<int>(agent.loop, *agent_network, address, "sleep",
                                                  SleepArgument{2}))),
            1);
  EXPECT_TRUE(has_error(call_server({"sleep", R"({"seconds": -1})"}),
                        ErrorCode::kFailedPrecondition, "negative"));
  EXPECT_TRUE(has_error(call_server({"unknown", ""}), ErrorCode::kUnsupported, "'unknown'"));
}

TEST_F(RpcTest, MalformedJsonIsAnError) {
  for (const std::string& argument :
       std::vector<std::string>{"{", "\xff", "[1]", R"({"seconds": "one"})",
                                std::string(100'000, '[') + std::string(100'000, ']')}) {
    EXPECT_TRUE(has_error(call_server({"sleep", argument}), ErrorCode::kInvalidArgument, "JSON"));
  }
}

TEST_F(RpcTest, MethodCompletesAfterItsCallerTimesOut) {
  EXPECT_TRUE(has_error(call_server({"sleep", R"({"seconds": 10})", 1s}), ErrorCode::kTimeout,
                        "node:7000"));
  clock.advance_time(10s);
  EXPECT_EQ(completed_sleep_count, 1);
}

TEST_F(RpcTest, CancellableMethodEndsWithItsChannel) {
  methods["sleep"] = Method::make_cancellable(std::move(methods["sleep"]));
  EXPECT_TRUE(has_error(call_server({"sleep", R"({"seconds": 10})", 1s}), ErrorCode::kTimeout));
  clock.advance_time(10s);
  EXPECT_EQ(require_value(call_server({"sleep", "{}"})), "1");
}

TEST_F(RpcTest, OnlyANonMemberLosesItsIdleChannel) {
  const BlockRequest request = service.add_random_block();
  const auto count_channels_after = [&](Duration idle_duration) {
    clock.advance_time(idle_duration);
    EXPECT_TRUE(start_fetch(request, ReadClass::kDemand)->result.value());
    return network.get_statistics().channel_count;
  };
  EXPECT_EQ(count_channels_after(0s), 1);
  EXPECT_EQ(count_channels_after(50s), 1);
  EXPECT_EQ(count_channels_after(50s), 1);
  EXPECT_EQ(count_channels_after(70s), 2);
  client->set_members({address});
  EXPECT_EQ(count_channels_after(1h), 2);
}

TEST_F(RpcTest, CacheOnlyRequestNeverStartsAMiss) {
  const BlockRequest request = service.add_random_block(BlockOrigin::kNodeDisk);
  EXPECT_EQ(require_value(run_until_complete(
                              agent.loop, client->fetch_cached_block(address, request.fingerprint)))
                .origin,
            BlockOrigin::kNodeDisk);
  EXPECT_TRUE(has_error(run_until_complete(agent.loop, client->fetch_cached_block(address, {{1}})),
                        ErrorCode::kNotFound));
  EXPECT_TRUE(service.get_miss_priorities().empty());
  EXPECT_EQ(node.metrics.export_values().at("bootcache_node_sent_bytes_total"), kBlockSize);
}

TEST_F(RpcTest, PromotionsReachTheNodeWhenTheWaiterCountDoubles) {
  const BlockRequest request = service.add_random_block(BlockOrigin::kArray);
  service.set_misses_paused(true);
  const auto fetch = start_fetch(request, ReadClass::kPrefetch);
  for (int index = 0; index < 40; ++index)
    fetch->demand.add_priority(
        {.read_class = ReadClass::kDemand, .waiter_count = 1, .boot_age = 3s});
  clock.advance_time(2ms);
  EXPECT_EQ(service.get_miss_priorities().at(request.fingerprint),
            (Priority{.read_class = ReadClass::kDemand,
                      .retention = Retention::kCommon,
                      .waiter_count = 32,
                      .boot_age = 3s}));
  EXPECT_EQ(network.get_statistics().message_count, 7);
}

TEST_F(RpcTest, BackgroundRequestsLeaveCapacityForDemand) {
  const BlockRequest hit = service.add_random_block();
  service.set_misses_paused(true);
  std::vector<std::unique_ptr<Fetch>> fetches(2 * kMaxOutstandingRequests);
  for (auto& fetch : fetches) {
    fetch = start_fetch(service.add_random_block(BlockOrigin::kArray, 64), ReadClass::kPrefetch);
  }
  EXPECT_EQ(service.get_miss_priorities().size(), kMaxOutstandingRequests / 2);
  EXPECT_TRUE(start_fetch(hit, ReadClass::kDemand)->result);
  fetches.back()->demand.add_priority({.read_class = ReadClass::kDemand});
  clock.advance_time(2ms);
  EXPECT_EQ(service.get_miss_priorities().size(), kMaxOutstandingRequests / 2 + 1);

  service.set_misses_paused(false);
  clock.advance_time(10ms);
  for (const auto& fetch : fetches) ASSERT_TRUE(fetch->result.value());
}

TEST_F(RpcTest, CancelledRequestsNeitherExceedTheLimitNorAffectOthers) {
  const BlockRequest request = service.add_random_block(BlockOrigin::kArray);
  service.set_misses_paused(true);
  const auto first_fetch = start_fetch(request, ReadClass::kDemand);
  for (std::size_t index = 0; index < 2 * kMaxOutstandingRequests; ++index) {
    start_fetch(request, ReadClass::kDemand).reset();
  }
  const auto last_fetch = start_fetch(request, ReadClass::kDemand);
  service.set_misses_paused(false);
  clock.advance_time(100ms);
  EXPECT_TRUE(first_fetch->result.value());
  EXPECT_TRUE(last_fetch->result.value());
  EXPECT_EQ(network.get_statistics().channel_count, 1);
}

TEST_F(RpcTest, FastRequestsAndIdleChannelsNeedNoHeartbeat) {
  const BlockRequest request = service.add_random_block();
  for (int index = 0; index < 1000; ++index)
    ASSERT_TRUE(start_fetch(request, ReadClass::kDemand)->result);
  clock.advance_time(1h);
  EXPECT_EQ(network.get_statistics().heartbeat_count, 0);
}

TEST_F(RpcTest, ProbesOfAFailedNonMemberEnd) {
  server.reset();
  EXPECT_TRUE(has_error(start_fetch(service.add_random_block(), ReadClass::kDemand)->result.value(),
                        ErrorCode::kUnavailable));
  clock.advance_time(2min);
  const std::uint64_t channel_count = network.get_statistics().channel_count;
  clock.advance_time(1h);
  EXPECT_EQ(network.get_statistics().channel_count, channel_count);
}

TEST_F(RpcTest, MethodCallsThatTimedOutLeaveSlotsForBlocks) {
  const BlockRequest request = service.add_random_block();
  const MethodCall call{.method = "sleep", .argument = R"({"seconds": 3600})", .timeout = 10ms};
  for (std::size_t count = 0; count < kMaxOutstandingRequests; ++count)
    EXPECT_FALSE(run_until_complete(agent.loop, client->call_method(address, call)));
  EXPECT_TRUE(start_fetch(request, ReadClass::kDemand)->result);
}

}  // namespace
}  // namespace bootcache
