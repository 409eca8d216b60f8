#include <gtest/gtest.h>

#include "common/log.h"
#include "support/failover_cluster.h"

namespace bootcache {
namespace {

constexpr std::size_t kPolicyHostCount = 12;
constexpr std::size_t kPolicyBlockCount = 48;

using PathFault = void (*)(FailoverCluster&, SimulatedArrayClient& path, bool is_active);

void set_path_hung(FailoverCluster& /*cluster*/, SimulatedArrayClient& path, bool is_active) {
  path.set_hung(is_active);
}

void set_path_unavailable(FailoverCluster& /*cluster*/, SimulatedArrayClient& path,
                          bool is_active) {
  path.set_unavailable(is_active);
}

void set_path_unmounted(FailoverCluster& /*cluster*/, SimulatedArrayClient& path, bool is_active) {
  path.set_unmounted(is_active);
}

void set_path_slow(FailoverCluster& /*cluster*/, SimulatedArrayClient& path, bool is_active) {
  path.set_path_delay(is_active ? 4s : 0s);
}

template <ArrayReadFault kFault>
void set_read_fault(FailoverCluster& /*cluster*/, SimulatedArrayClient& path, bool is_active) {
  path.inject_read_fault(kFault, is_active ? SimulatedArrayClient::kAlways : 0);
}

template <std::uint64_t kMinLength>
void set_file_hung(FailoverCluster& cluster, SimulatedArrayClient& path, bool is_active) {
  const std::string& object = cluster.repository.get_catalog().list_versions()[0]->data_object;
  path.set_hung_object(is_active ? object : "", kMinLength);
}

struct PolicyCase {
  const char* name;
  PathFault set_fault;
  // The fault affects the paths of the first nodes and of the first agents.
  std::size_t node_count;
  std::size_t agent_count;
  // It starts `fault_count` times, with 300 ms between. Without a duration, it never ends.
  std::optional<Duration> fault_duration;
  int fault_count = 1;

  Duration max_read_duration;  // From the last end of the fault, if it ends.
  // Of the first host, which alone reads if its agent is the only reader with a working path.
  bool has_fallback_reads = false;
  std::size_t max_repeated_read_count = 0;
};

void PrintTo(const PolicyCase& row, std::ostream* output) { *output << row.name; }

constexpr std::size_t kAll = kPolicyHostCount;
constexpr PathFault kIoErrors = set_read_fault<ArrayReadFault::kIoError>;
constexpr PathFault kWrongBytes = set_read_fault<ArrayReadFault::kBitFlip>;
constexpr PathFault kHungFile = set_file_hung<0>;
constexpr PathFault kHungBlocks = set_file_hung<kBlockSize>;  // Probes still succeed.

const PolicyCase kPolicyCases[] = {
    // The owner delegates, and no agent notices.
    {"OneHostHangs", set_path_hung, 1, 1, {}, 1, 2500ms},
    {"OneHostIsUnavailable", set_path_unavailable, 1, 1, {}, 1, 2500ms},
    {"OneHostIsUnmounted", set_path_unmounted, 1, 1, {}, 1, 2500ms},
    {"OneHostGetsIoErrors", kIoErrors, 1, 1, {}, 1, 2500ms},
    {"OneHostGetsWrongBytes", kWrongBytes, 1, 1, {}, 1, 500ms},
    {"OneHostHasAHungFile", kHungFile, 1, 1, {}, 1, 2500ms},
    {"OneHostHasHungBlocks", kHungBlocks, 1, 1, {}, 1, 2500ms},
    // Only the reads that the slow path has issued are repeated.
    {"OneHostIsSlow", set_path_slow, 1, 1, {}, 1, 2500ms, false, kPolicyBlockCount / kAll + 4},
    {"HalfOfTheHostsHang", set_path_hung, 6, 6, {}, 1, 6s},
    {"HalfOfTheHostsHaveHungBlocks", kHungBlocks, 6, 6, {}, 1, 6s},
    {"AllButOneHostHang", set_path_hung, kAll - 1, kAll, {}, 1, 10s},
    {"AllButOneHostAreUnmounted", set_path_unmounted, kAll - 1, kAll, {}, 1, 6s},
    {"AllButOneHostGetWrongBytes", kWrongBytes, kAll - 1, kAll, {}, 1, 6s},
    // The agent is the last reader.
    {"EveryNodeHangs", set_path_hung, kAll, 0, {}, 1, 4s, true},
    {"EveryNodeGetsIoErrors", kIoErrors, kAll, 0, {}, 1, 4s, true},
    {"EveryNodeGetsWrongBytes", kWrongBytes, kAll, 0, {}, 1, 2s, true},
    {"EveryNodeHasHungBlocks", kHungBlocks, kAll, 0, {}, 1, 6s, true},
    // A fault of the whole array moves no read.
    {"ArrayPausesBriefly", set_path_hung, kAll, kAll, 1500ms, 1, 500ms},
    {"ArrayPauses", set_path_hung, kAll, kAll, 8s, 1, 500ms},
    {"ArrayPausesRepeatedly", set_path_hung, kAll, kAll, 4s, 3, 500ms},
    {"FilePauses", kHungFile, kAll, kAll, 8s, 1, 500ms},
    {"ArrayIsUnavailable", set_path_unavailable, kAll, kAll, 8s, 1, 1500ms},
    {"ArrayFailsRepeatedly", kIoErrors, kAll, kAll, 4s, 3, 1500ms},
    {"ArrayFailsEverySecond", kIoErrors, kAll, kAll, 950ms, 10, 1500ms},
};

class FailoverPolicyTest : public testing::TestWithParam<PolicyCase> {};

TEST_P(FailoverPolicyTest, ReadsMeetTheirLimits) {
  set_log_level(LogLevel::kOff);
  const PolicyCase& row = GetParam();
  FailoverCluster cluster(kPolicyHostCount, kPolicyBlockCount);
  cluster.clock.advance_time(1s);
  const auto set_fault = [&](bool is_active) {
    for (std::size_t index = 0; index < row.node_count; ++index)
      row.set_fault(cluster, cluster.nodes[index]->array, is_active);
    for (std::size_t index = 0; index < row.agent_count; ++index)
      row.set_fault(cluster, cluster.agents[index]->array, is_active);
  };
  std::map<Fingerprint, std::size_t> intact_read_counts;
  const auto count_read = [&](const Block& block, bool is_faulty) {
    if (!is_faulty && block.get_size() == kBlockSize) ++intact_read_counts[block.get_fingerprint()];
  };
  for (const auto& node : cluster.nodes) node->array.set_read_observer(count_read);
  for (const auto& agent : cluster.agents) agent->array.set_read_observer(count_read);

  set_fault(true);
  for (std::size_t host = 0; host < (row.has_fallback_reads ? 1 : kPolicyHostCount); ++host) {
    for (std::size_t block = 0; block < kPolicyBlockCount; ++block) cluster.start_read(host, block);
  }
  for (int index = 0; row.fault_duration && index < row.fault_count; ++index) {
    if (index > 0) cluster.clock.advance_time(300ms);
    set_fault(true);
    cluster.clock.advance_time(*row.fault_duration);
    set_fault(false);
  }
  const TimePoint start_time = cluster.clock.get_time();
  ASSERT_TRUE(
      cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 1min));
  const double seconds = to_seconds(cluster.clock.get_time() - start_time);
  RecordProperty("longest_read_seconds", fmt::format("{:.3f}", seconds));
  EXPECT_LE(seconds, to_seconds(row.max_read_duration));

  cluster.clock.advance_time(5s);
  std::size_t repeated_read_count = 0;
  for (const auto& [fingerprint, count] : intact_read_counts) repeated_read_count += count - 1;
  EXPECT_LE(repeated_read_count, row.max_repeated_read_count);
  EXPECT_EQ(cluster.sum_agent_metric("bootcache_cluster_fallback_reads_total"),
            row.has_fallback_reads ? kPolicyBlockCount : 0);
  EXPECT_EQ(cluster.sum_agent_metric("bootcache_peer_failures_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, FailoverPolicyTest, testing::ValuesIn(kPolicyCases),
                         [](const auto& info) { return info.param.name; });

// Unlike a herd's reads, a single one has no other read that finds a working node for it.
TEST(SingleReadTest, ReachesTheOnlyNodeWithAWorkingPath) {
  set_log_level(LogLevel::kOff);
  for (const PathFault set_fault : {set_path_unavailable, set_path_unmounted, kIoErrors}) {
    for (std::size_t working_index = 1; working_index < kPolicyHostCount; ++working_index) {
      FailoverCluster cluster(kPolicyHostCount, kPolicyBlockCount);
      cluster.clock.advance_time(1s);
      set_fault(cluster, cluster.agents[0]->array, true);
      for (std::size_t index = 0; index < kPolicyHostCount; ++index)
        set_fault(cluster, cluster.nodes[index]->array, index != working_index);
      cluster.start_read(/*host_index=*/0, cluster.list_owned_blocks(0).at(0));
      EXPECT_TRUE(
          cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 6s))
          << "working_index=" << working_index;
    }
  }
}

TEST(SingleReadTest, OwnerReadsItsBlocksAgainOnceItsPathRecovers) {
  set_log_level(LogLevel::kOff);
  FailoverCluster cluster(/*host_count=*/3, kPolicyBlockCount);
  const std::vector<std::size_t> block_indexes = cluster.list_owned_blocks(1);
  const auto read_block = [&](std::size_t index) {
    cluster.start_read(/*host_index=*/0, block_indexes.at(index));
    ASSERT_TRUE(
        cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 3s));
  };
  SimulatedArrayClient& path = cluster.nodes[1]->array;
  path.set_hung(true);
  for (std::size_t index = 0; index < 4; ++index) read_block(index);
  path.set_hung(false);
  cluster.clock.advance_time(2s);
  std::size_t read_count = 0;
  path.set_read_observer([&](const Block& block, bool /*is_faulty*/) {
    if (block.get_size() == kBlockSize) ++read_count;
  });

  for (std::size_t index = 4; index < 8; ++index) read_block(index);

  EXPECT_EQ(read_count, 4);
}

TEST(SingleReadTest, FollowerTakesBlocksFromTheReplacementOfAnIsolatedOwner) {
  set_log_level(LogLevel::kOff);
  FailoverCluster cluster(/*host_count=*/5, /*block_count=*/200);
  cluster.clock.advance_time(1s);
  for (const auto& agent : cluster.agents) agent->array.set_hung(true);
  cluster.nodes[0]->array.set_hung(true);
  // It still reaches the hosts of both readers, but cannot delegate to their nodes.
  for (const std::size_t index : {1, 2}) cluster.nodes[index].reset();
  for (const std::size_t index : {3, 4}) {
    cluster.network.set_path_blocked(FailoverCluster::get_host_name(0),
                                     FailoverCluster::get_host_name(index), true);
  }
  const std::vector<std::size_t> block_indexes = cluster.list_owned_blocks(0);
  ASSERT_GT(block_indexes.size(), 20);
  const auto measure_reads = [&](std::size_t host_index) {
    const TimePoint start_time = cluster.clock.get_time();
    for (const std::size_t block_index : block_indexes) {
      cluster.start_read(host_index, block_index);
      EXPECT_TRUE(
          cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 6s));
    }
    return to_seconds(cluster.clock.get_time() - start_time);
  };
  EXPECT_LE(measure_reads(1), 10);
  EXPECT_LE(measure_reads(2), 10);
}

TEST(SingleReadTest, FollowerSkipsTheSuccessorsOnceTheOwnerDelivers) {
  set_log_level(LogLevel::kOff);
  FailoverCluster cluster(/*host_count=*/4, /*block_count=*/200);
  cluster.clock.advance_time(1s);
  for (const auto& agent : cluster.agents) agent->array.set_hung(true);
  cluster.nodes[0]->array.set_hung(true);
  for (const std::size_t index : {1, 2}) cluster.nodes[index].reset();
  const std::string successor_name = FailoverCluster::get_host_name(3);
  cluster.network.set_path_blocked(FailoverCluster::get_host_name(0), successor_name, true);
  const std::vector<std::size_t> block_indexes = cluster.list_owned_blocks(0);
  const auto measure_read = [&](std::size_t host_index, std::size_t index) {
    cluster.start_read(host_index, block_indexes.at(index));
    EXPECT_TRUE(
        cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 6s));
    return to_seconds(cluster.take_longest_read());
  };
  measure_read(/*host_index=*/1, /*index=*/0);
  measure_read(/*host_index=*/2, /*index=*/0);
  cluster.nodes[0]->array.set_hung(false);
  cluster.network.set_send_delay(successor_name, 200ms);

  EXPECT_GE(measure_read(/*host_index=*/2, /*index=*/1), 0.2);
  EXPECT_LT(measure_read(/*host_index=*/2, /*index=*/2), 0.1);
}

// Each hung node may delay the first reads of its blocks, but not every later one.
TEST(SingleReadTest, OwnersSkipTheNodesThatAnswerNoProbe) {
  set_log_level(LogLevel::kOff);
  for (const std::size_t hung_count : {4, 8}) {
    FailoverCluster cluster(kPolicyHostCount, /*block_count=*/400);
    cluster.clock.advance_time(1s);
    cluster.agents[0]->array.set_hung(true);
    for (std::size_t index = 0; index < hung_count; ++index)
      cluster.nodes[index]->array.set_hung(true);
    const TimePoint start_time = cluster.clock.get_time();
    for (std::size_t block_index = 0; block_index < cluster.requests.size(); ++block_index) {
      cluster.start_read(/*host_index=*/0, block_index);
      ASSERT_TRUE(
          cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 6s));
    }
    EXPECT_LE(to_seconds(cluster.clock.get_time() - start_time), 6 * hung_count);
  }
}

// Like nodes of release 0.4.0, the first three delegate no read.
TEST(SingleReadTest, AgentReturnsToAWorkingNodeAfterItsOwnArrayRead) {
  set_log_level(LogLevel::kOff);
  FailoverCluster cluster(/*host_count=*/6, /*block_count=*/400);
  cluster.clock.advance_time(1s);
  cluster.nodes[5].reset();  // Only the agent of this host reaches every node.
  for (const std::size_t index : {0, 1, 2}) {
    cluster.nodes[index]->array.set_hung(true);
    for (const std::size_t working_index : {3, 4}) {
      cluster.network.set_path_blocked(FailoverCluster::get_host_name(index),
                                       FailoverCluster::get_host_name(working_index), true);
    }
  }
  for (std::size_t block_index = 0; block_index < cluster.requests.size(); ++block_index) {
    cluster.start_read(/*host_index=*/5, block_index);
    ASSERT_TRUE(
        cluster.clock.wait_until([&] { return cluster.get_pending_read_count() == 0; }, 6s));
  }
  EXPECT_LE(cluster.sum_agent_metric("bootcache_cluster_fallback_reads_total"), 20);
}

}  // namespace
}  // namespace bootcache
