#include <gtest/gtest.h>

#include "cluster/membership/ownership.h"
#include "common/async/async.h"
#include "common/log.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// Hosts 0 to 2 have a node and an agent. All durations are simulated time.
class ReadLivenessTest : public testing::Test, public SimulatedCluster {
 protected:
  using ReadFault = SimulatedArrayClient::ReadFault;
  static constexpr std::size_t kLabBlockCount = 256;
  static constexpr const char* kSourcePath = "/source.raw";

  ReadLivenessTest() : SimulatedCluster(/*seed=*/1) {
    set_log_level(LogLevel::kOff);
    AgentOptions agent_options;
    agent_options.prefetch = {.use_readahead = false, .use_profiles = false};
    for (int count = 0; count < 3; ++count) {
      add_host({.node = NodeOptions{.memory_bytes = 8 * kMiB, .use_preloading = false},
                .agent = agent_options});
    }
    lab_version = repository.publish_image("lab", lab_content);
    start_daemons();
  }

  void publish_no_copy_image(const Bytes& content, const std::string& name = "external",
                             const std::string& path = kSourcePath) {
    require_value(array_file_system.replace_file(path, content));
    MemoryImageSource source(content);
    require_value(publish_image(repository.get_writer(), source,
                                {.image_name = name, .external_data_object = path}));
  }

  // Also loads the fingerprint map, by reading the last block.
  SimulatedClient& boot_desktop(std::size_t host_index, const std::string& image_name = "lab") {
    const std::string id = fmt::format("desktop{}", clients.size());
    SimulatedHost& host = hosts[host_index];
    require_value(run_until_complete(
        loop,
        host.control.create_desktops({.ids = {id}, .settings = {.image = {.name = image_name}}})));
    SimulatedClient& client = clients.emplace_back(host.hypervisor, id);
    const std::uint64_t size_bytes = require_value(run_until_complete(loop, client.open_disk()));
    require_value(run_until_complete(loop, client.run_request({.range = {size_bytes - 1, 1}})));
    return client;
  }

  // The result is ready after the last of the blocks.
  Future<Result<DiskReply>> start_read(SimulatedClient& client, std::uint64_t block_index,
                                       std::uint64_t block_count = 1) {
    return start_task(
        loop, reads,
        client.run_request({.range = {block_index * kBlockSize, block_count * kBlockSize}}));
  }

  bool succeeds_within(const Future<Result<DiskReply>>& read, Duration timeout) {
    return clock.wait_until([&] { return read.is_ready(); }, timeout) && read.get_value();
  }

  SimulatedDaemon& get_owner(std::uint64_t block_index) {
    const Ownership ownership(list_owning_nodes(repository.get_catalog()));
    const Fingerprint fingerprint =
        compute_fingerprint(ByteSpan(lab_content).subspan(block_index * kBlockSize, kBlockSize));
    return *std::ranges::find(hosts, ownership.find_owner(fingerprint)->name, &SimulatedHost::name)
                ->node;
  }

  void cache_block_at_nodes(std::uint64_t block_index) {
    ASSERT_TRUE(succeeds_within(start_read(boot_desktop(/*host_index=*/2), block_index), 2s));
  }

  void set_array_hung(bool is_hung) {
    for (SimulatedDaemon* daemon : list_daemons()) daemon->set_array_hung(is_hung);
  }

  void set_nodes_paused(bool is_paused) {
    for (SimulatedHost& host : hosts) host.node->set_paused(is_paused);
  }

  void inject_read_fault(ReadFault fault, std::uint64_t read_count) {
    for (SimulatedDaemon* daemon : list_daemons()) {
      daemon->get_process()->array.inject_read_fault(fault, read_count);
    }
  }

  std::uint64_t get_array_read_count(std::uint64_t block_index) {
    return array.get_read_count(lab_version.data_object, block_index * kBlockSize);
  }

  // Unlike get_array_read_count, `read_count` excludes probes.
  void count_block_reads(int& read_count) {
    for (SimulatedDaemon* daemon : list_daemons()) {
      daemon->get_process()->array.set_read_observer([&read_count](const Block& block, bool) {
        if (block.get_size() == kBlockSize) ++read_count;
      });
    }
  }

  const Bytes lab_content = make_random_bytes(kLabBlockCount * kBlockSize, 1);
  ImageVersion lab_version;
  std::deque<SimulatedClient> clients;
  TaskScope reads;
};

TEST_F(ReadLivenessTest, FallbackReadIsAnsweredWhenTheNodesReturn) {
  cache_block_at_nodes(5);
  SimulatedClient& client = boot_desktop(0);
  hosts[2].agent->set_paused(true);  // It has the block too.
  set_array_hung(true);
  set_nodes_paused(true);
  const auto read = start_read(client, 5);
  ASSERT_FALSE(succeeds_within(read, 2s));
  set_nodes_paused(false);
  EXPECT_TRUE(succeeds_within(read, 300ms));
}

TEST_F(ReadLivenessTest, ReadThatWaitsForTheSuccessorIsAnsweredWhenTheOwnerRestarts) {
  cache_block_at_nodes(5);
  SimulatedClient& client = boot_desktop(0);
  clock.advance_time(10s);  // The disk tier writes the block.
  set_array_hung(true);
  get_owner(5).kill_process();
  const auto read = start_read(client, 5);
  ASSERT_FALSE(succeeds_within(read, 2s));
  start_daemons();
  EXPECT_TRUE(succeeds_within(read, 500ms));
}

TEST_F(ReadLivenessTest, AgentsShareTheirArrayReadsWhileNoNodeIsHealthy) {
  for (std::size_t index = 0; index < hosts.size(); ++index) boot_desktop(index);
  int read_count = 0;
  count_block_reads(read_count);
  array.set_latency(300ms);
  set_nodes_paused(true);
  std::vector<Future<Result<DiskReply>>> concurrent_reads;
  concurrent_reads.reserve(clients.size());
  for (SimulatedClient& client : clients) concurrent_reads.push_back(start_read(client, 5));
  for (const auto& read : concurrent_reads) EXPECT_TRUE(succeeds_within(read, 2s));
  for (SimulatedClient& client : clients) EXPECT_TRUE(succeeds_within(start_read(client, 6), 1s));
  EXPECT_EQ(read_count, 2);
}

TEST_F(ReadLivenessTest, AgentsShareTheirArrayReadsAfterALongWaitAtTheNodes) {
  for (std::size_t index = 0; index < hosts.size(); ++index) boot_desktop(index);
  int read_count = 0;
  count_block_reads(read_count);
  for (SimulatedDaemon* daemon : list_daemons()) daemon->set_array_unavailable(true);
  std::vector<Future<Result<DiskReply>>> concurrent_reads;
  concurrent_reads.reserve(clients.size());
  for (SimulatedClient& client : clients) concurrent_reads.push_back(start_read(client, 5));
  clock.advance_time(5s);
  set_nodes_paused(true);
  clock.advance_time(2s);
  for (SimulatedDaemon* daemon : list_daemons()) daemon->set_array_unavailable(false);
  for (const auto& read : concurrent_reads) EXPECT_TRUE(succeeds_within(read, 2s));
  clock.advance_time(2s);
  EXPECT_EQ(read_count, 1);
}

TEST_F(ReadLivenessTest, HungOrPausedNeighborDelaysAFallbackOnlyBriefly) {
  SimulatedClient& client = boot_desktop(0);
  SimulatedClient& neighbor = boot_desktop(1);
  for (SimulatedHost& host : hosts) host.node->kill_process();
  hosts[1].agent->set_array_hung(true);
  hosts[2].agent->set_paused(true);
  ASSERT_FALSE(succeeds_within(start_read(neighbor, 5), 1s));
  EXPECT_TRUE(succeeds_within(start_read(client, 6), 200ms));
  EXPECT_TRUE(succeeds_within(start_read(client, 5), 1500ms));
}

TEST_F(ReadLivenessTest, SuccessorAbandonsItsArrayReadWhenTheOwnerReturns) {
  cache_block_at_nodes(5);
  SimulatedClient& client = boot_desktop(0);
  for (SimulatedDaemon* daemon : list_daemons()) daemon->set_array_unavailable(true);
  get_owner(5).set_paused(true);
  const auto read = start_read(client, 5);
  ASSERT_FALSE(succeeds_within(read, 2s));
  get_owner(5).set_paused(false);
  EXPECT_TRUE(succeeds_within(read, 500ms));
  clock.advance_time(1s);
  for (SimulatedDaemon* daemon : list_daemons()) daemon->set_array_unavailable(false);
  clock.advance_time(3s);
  EXPECT_EQ(get_array_read_count(5), 1);
}

TEST_F(ReadLivenessTest, SuccessorIsAskedForItsStateAfterALateFailureOfTheOwner) {
  SimulatedClient& client = boot_desktop(0);
  int read_count = 0;
  count_block_reads(read_count);
  array.set_latency(8s);
  const auto read = start_read(client, 5);
  ASSERT_FALSE(succeeds_within(read, 3s));
  get_owner(5).set_paused(true);
  EXPECT_TRUE(succeeds_within(read, 10s));
  clock.advance_time(10s);
  EXPECT_EQ(read_count, 2);  // By the owner and the successor.
}

TEST_F(ReadLivenessTest, SlowFallbackReadsABlockOnceForTwoVersions) {
  Bytes patched_content = lab_content;
  patched_content.front() = ~patched_content.front();
  repository.publish_image("patched", patched_content);
  SimulatedClient& client = boot_desktop(0);
  SimulatedClient& patched_client = boot_desktop(0, "patched");
  int read_count = 0;
  count_block_reads(read_count);
  for (SimulatedHost& host : hosts) host.node->kill_process();
  array.set_latency(2s);
  const auto read = start_read(client, 5);
  EXPECT_TRUE(succeeds_within(start_read(patched_client, 5), 3s));
  EXPECT_TRUE(succeeds_within(read, 1s));
  clock.advance_time(5s);
  EXPECT_EQ(read_count, 1);
}

TEST_F(ReadLivenessTest, RestartsOfAnOwnerWithAFailedPathDoNotExtendTheWait) {
  SimulatedClient& client = boot_desktop(0);
  get_owner(5).set_array_unavailable(true);
  const auto read = start_read(client, 5);
  for (int count = 0; count < 3 && !succeeds_within(read, 1800ms); ++count)
    get_owner(5).restart_gracefully();
  EXPECT_TRUE(succeeds_within(read, 500ms));
}

TEST_F(ReadLivenessTest, ReadThatWaitsForTheOwnerIsAnsweredFromTheSuccessorsCache) {
  SimulatedClient& client = boot_desktop(0);
  get_owner(5).kill_process();
  cache_block_at_nodes(5);
  start_daemons();
  clock.advance_time(1h);  // The owner no longer asks previous owners.
  set_array_hung(true);
  EXPECT_TRUE(succeeds_within(start_read(client, 5), 1100ms));
}

TEST_F(ReadLivenessTest, FallbackReadOnAHungPathIsAnsweredByANodeThatHasToReadTheArray) {
  SimulatedClient& client = boot_desktop(0);
  hosts[0].agent->set_array_hung(true);
  for (SimulatedHost& host : hosts) host.node->kill_process();
  const auto read = start_read(client, 5);
  ASSERT_FALSE(succeeds_within(read, 1min));
  start_daemons();
  EXPECT_TRUE(succeeds_within(read, 2100ms));
  EXPECT_EQ(get_array_read_count(5), 1);
}

TEST_F(ReadLivenessTest, StalledNodeStillServesItsCache) {
  cache_block_at_nodes(5);
  SimulatedClient& client = boot_desktop(0);
  get_owner(5).set_array_hung(true);
  ASSERT_TRUE(succeeds_within(start_read(client, 10, 30), 10s));
  set_array_hung(true);
  EXPECT_TRUE(succeeds_within(start_read(client, 5), 1100ms));
}

TEST_F(ReadLivenessTest, CachedBlockIsServedWhileMissesOfItsVersionOccupyEverySlot) {
  publish_no_copy_image(make_random_bytes(1100 * kBlockSize, 2));
  ASSERT_TRUE(succeeds_within(start_read(boot_desktop(2, "external"), 0), 1s));
  SimulatedClient& client = boot_desktop(0, "external");
  set_array_hung(true);
  start_read(client, 1, 1000);
  clock.advance_time(1s);
  EXPECT_TRUE(succeeds_within(start_read(client, 0), 3100ms));
}

TEST_F(ReadLivenessTest, ReadsOutlastAControllerFailover) {
  SimulatedClient& client = boot_desktop(0);
  std::uint64_t block_index = 0;
  for (const auto fault : {ReadFault::kBitFlip, ReadFault::kShortReply, ReadFault::kIoError}) {
    inject_read_fault(fault, SimulatedArrayClient::kAlways);
    const auto read = start_read(client, block_index++);
    clock.advance_time(59s);
    inject_read_fault(fault, 0);
    EXPECT_TRUE(succeeds_within(read, 2100ms));
  }
}

TEST_F(ReadLivenessTest, ReadsSucceedWithoutNodesWhileHalfOfTheArrayReadsFail) {
  SimulatedClient& client = boot_desktop(0);
  for (SimulatedHost& host : hosts) host.node->kill_process();
  array.set_block_generator([this](const ArrayExtent& extent) -> Result<Block> {
    if (random() % 2 == 0) return make_error(ErrorCode::kIoError, "injected error");
    return array.read_file_block(extent);
  });
  EXPECT_TRUE(succeeds_within(start_read(client, 0, kLabBlockCount), 1min));
}

TEST_F(ReadLivenessTest, DamagedBlockFailsAfterTheRetryTimeoutWithFewReadsPerAgent) {
  std::vector<SimulatedClient*> readers;
  for (std::size_t index = 0; index < 20; ++index) add_host({.node = std::nullopt});
  start_daemons();
  for (std::size_t index = 3; index < hosts.size(); ++index)
    readers.push_back(&boot_desktop(index));
  inject_read_fault(ReadFault::kBitFlip, SimulatedArrayClient::kAlways);
  std::vector<Future<Result<DiskReply>>> results;
  results.reserve(readers.size());
  for (SimulatedClient* reader : readers) results.push_back(start_read(*reader, 5));
  clock.advance_time(60s);
  for (const auto& result : results) EXPECT_FALSE(result.is_ready());
  clock.advance_time(40s);
  for (const auto& result : results) {
    ASSERT_TRUE(result.is_ready());
    EXPECT_TRUE(
        has_error(result.get_value(), ErrorCode::kCorruption, "version=lab@1 block_index=5"));
  }
  // Each of two nodes reads it twice a second, and each agent in its first and last round.
  EXPECT_LE(get_array_read_count(5), 2 * 2 * 100 + 8 * readers.size());

  const auto second_read = start_read(*readers.front(), 5);
  clock.advance_time(2s);
  ASSERT_TRUE(second_read.is_ready());
  EXPECT_FALSE(second_read.get_value());
  inject_read_fault(ReadFault::kBitFlip, 0);
  EXPECT_TRUE(succeeds_within(start_read(*readers.front(), 5), 1s));
}

class HungSourceTest : public ReadLivenessTest, public testing::WithParamInterface<bool> {
 protected:
  // The parameter selects whether the nodes run.
  void hang_source() {
    if (!GetParam()) {
      for (SimulatedHost& host : hosts) host.node->kill_process();
    }
    array.set_object_hung(kSourcePath, true);
  }
};

TEST_P(HungSourceTest, OtherImageIsServed) {
  publish_no_copy_image(make_random_bytes(1100 * kBlockSize, 2));
  SimulatedClient& external_client = boot_desktop(0, "external");
  SimulatedClient& lab_client = boot_desktop(0);
  hang_source();
  const auto hung_read = start_read(external_client, 0, 1024);
  clock.advance_time(100ms);
  // The hung reads keep their permits until they are overdue.
  ASSERT_TRUE(succeeds_within(start_read(lab_client, 0), 600ms));
  for (std::uint64_t block_index = 1; block_index < 200; ++block_index) {
    clock.advance_time(500ms);
    ASSERT_TRUE(succeeds_within(start_read(lab_client, block_index), 20ms)) << block_index;
    EXPECT_EQ(get_array_read_count(block_index), 1);
  }
  if (GetParam()) {
    const auto metrics = hosts[0].agent->get_process()->metrics.export_values();
    EXPECT_EQ(metrics.at("bootcache_peer_failures_total"), 0);
  }
  EXPECT_FALSE(hung_read.is_ready());
  array.set_object_hung(kSourcePath, false);
  EXPECT_TRUE(succeeds_within(hung_read, 3s));
}

TEST_P(HungSourceTest, BlockThatAnotherImageContainsIsServedToBoth) {
  publish_no_copy_image(Bytes(lab_content.begin(), lab_content.begin() + 16 * kBlockSize));
  SimulatedClient& external_client = boot_desktop(0, "external");
  SimulatedClient& lab_client = boot_desktop(0);
  hang_source();
  const auto external_read = start_read(external_client, 5);
  clock.advance_time(10ms);
  EXPECT_TRUE(succeeds_within(start_read(lab_client, 5), 3300ms));
  EXPECT_TRUE(succeeds_within(external_read, 1ms));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutNodes, HungSourceTest, testing::Bool());

TEST_F(ReadLivenessTest, NoCopySourceThatHangsOnlyForTheNodesIsReadByTheAgent) {
  publish_no_copy_image(make_random_bytes(16 * kBlockSize, 2));
  SimulatedClient& client = boot_desktop(0, "external");
  for (SimulatedHost& host : hosts) host.node->set_array_hung(true);
  EXPECT_TRUE(succeeds_within(start_read(client, 0), 7s));
}

TEST_F(ReadLivenessTest, NoCopySourceOfAnUnmountedNodeIsReadByItsSuccessor) {
  publish_no_copy_image(make_random_bytes(32 * kBlockSize, 2));
  SimulatedClient& client = boot_desktop(0, "external");
  hosts[2].node->set_array_unmounted(true);
  EXPECT_TRUE(succeeds_within(start_read(client, 0, 31), 1s));
}

TEST_F(ReadLivenessTest, NoCopySourceOfTwoUnmountedHostsIsReadByTheThird) {
  publish_no_copy_image(make_random_bytes(16 * kBlockSize, 2));
  SimulatedClient& client = boot_desktop(0, "external");
  for (const std::size_t index : {0, 1}) {
    for (SimulatedDaemon* daemon : hosts[index].list_daemons()) daemon->set_array_unmounted(true);
  }
  for (std::uint64_t index = 0; index < 15; ++index) {
    ASSERT_TRUE(succeeds_within(start_read(client, index), 10s)) << index;
    clock.advance_time(31s);  // The agent forgets the nodes' late reads.
  }
}

TEST_F(ReadLivenessTest, ReadWaitsForAMissingNoCopySource) {
  const Bytes content = make_random_bytes(16 * kBlockSize, 2);
  publish_no_copy_image(content);
  SimulatedClient& client = boot_desktop(0, "external");
  require_value(array_file_system.remove_file(kSourcePath));
  const auto read = start_read(client, 0);
  clock.advance_time(5min);
  require_value(array_file_system.replace_file(kSourcePath, content));
  EXPECT_TRUE(succeeds_within(read, 1100ms));
}

TEST_F(ReadLivenessTest, ReadThatJoinsAnAbandonedFetchWaitsForAMissingSource) {
  const Bytes content = make_random_bytes(64 * kBlockSize, 2);
  publish_no_copy_image(content);
  for (int block_index = 0; block_index < 30; ++block_index) {
    SimulatedClient& client = boot_desktop(0, "external");
    SimulatedClient& leaving_client = boot_desktop(0, "external");
    require_value(array_file_system.remove_file(kSourcePath));
    start_read(leaving_client, block_index);
    clock.advance_time(3s);
    reads.cancel_tasks();
    clients.pop_back();
    clock.advance_time(block_index * 50ms);
    const auto read = start_read(client, block_index);
    clock.advance_time(5s);
    require_value(array_file_system.replace_file(kSourcePath, content));
    EXPECT_TRUE(succeeds_within(read, 3s)) << "block_index=" << block_index;
  }
}

TEST_F(ReadLivenessTest, PauseOfANoCopySourceCausesNoSecondRead) {
  publish_no_copy_image(make_random_bytes(16 * kBlockSize, 2));
  for (std::size_t index = 0; index < hosts.size(); ++index) boot_desktop(index, "external");
  int block_read_count = 0;
  array.set_block_generator([&](const ArrayExtent& extent) {
    if (extent.object == kSourcePath && extent.length == kBlockSize) ++block_read_count;
    return array.read_file_block(extent);
  });
  array.set_object_hung(kSourcePath, true);
  for (SimulatedClient& client : clients) start_read(client, 0, 15);
  clock.advance_time(20s);
  array.set_object_hung(kSourcePath, false);
  clock.advance_time(5s);
  EXPECT_TRUE(reads.is_empty());
  EXPECT_EQ(block_read_count, 15);
}

TEST_F(ReadLivenessTest, ChangedMissingAndHungClonesDoNotAffectTheOriginal) {
  const Bytes content = make_random_bytes(16 * kBlockSize, 2);
  publish_no_copy_image(content, "clone-a", "/missing.raw");
  publish_no_copy_image(content, "clone-b", "/hung.raw");
  publish_no_copy_image(content);
  publish_no_copy_image(content, "clone-c", "/changed.raw");
  SimulatedClient& client = boot_desktop(0, "external");
  require_value(array_file_system.remove_file("/missing.raw"));
  array.set_object_hung("/hung.raw", true);
  require_value(array_file_system.replace_file("/changed.raw", Bytes(content.size())));
  EXPECT_TRUE(succeeds_within(start_read(client, 0, 15), 4s));
}

TEST_F(ReadLivenessTest, RepublishAnswersAReadOfAHungSource) {
  const Bytes content = make_random_bytes(16 * kBlockSize, 2);
  publish_no_copy_image(content);
  SimulatedClient& client = boot_desktop(0, "external");
  array.set_object_hung(kSourcePath, true);
  const auto read = start_read(client, 0);
  clock.advance_time(30s);
  repository.publish_image("copy", content);
  EXPECT_TRUE(succeeds_within(read, 4s));
}

}  // namespace
}  // namespace bootcache
