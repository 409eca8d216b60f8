#include "simulation/simulation.h"

#include <gtest/gtest.h>

#include "common/log.h"
#include "simulation/faults.h"

namespace bootcache {
namespace {

class SimulationTest : public testing::Test {
 protected:
  void SetUp() override {
    if (__has_feature(thread_sanitizer)) GTEST_SKIP() << "the simulation has one thread";
    set_log_level(LogLevel::kOff);
  }
};

TEST_F(SimulationTest, PromisesHoldUnderEveryKindOfFault) {
  std::map<std::string, std::uint64_t> event_counts;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    SimulationReport report = run_simulation(seed);
    EXPECT_EQ(report.violation, std::nullopt)
        << "reproduce with: simulate --verbose --seed " << seed;
    event_counts.merge(report.event_counts);
  }
  for (const std::string& name : list_fault_event_names())
    EXPECT_TRUE(event_counts.contains(name)) << name;
}

TEST_F(SimulationTest, PromisesHoldWithRemoteSites) {
  std::map<std::string, std::uint64_t> event_counts;
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    SimulationReport report = run_simulation(seed, /*has_sites=*/true);
    EXPECT_EQ(report.violation, std::nullopt)
        << "reproduce with: simulate --sites --verbose --seed " << seed;
    event_counts.merge(report.event_counts);
  }
  for (const char* name : {"site_north", "site_south", "command_host_site", "fault_partition"})
    EXPECT_TRUE(event_counts.contains(name)) << name;
}

// See journal/bug-r10-degraded-node-deadline.md.
TEST_F(SimulationTest, RequestsMeetTheirLimitUnderOverlappingFaults) {
  for (const std::uint64_t seed :
       {209, 373, 493, 742, 1027, 1393, 1563, 1821, 2056, 2595, 4341, 4571, 8966, 10348})
    EXPECT_EQ(run_simulation(seed).violation, std::nullopt) << "seed " << seed;
  for (const std::uint64_t seed : {81, 520})
    EXPECT_EQ(run_simulation(seed, /*has_sites=*/true).violation, std::nullopt) << "seed " << seed;
}

TEST_F(SimulationTest, SeedDeterminesEveryEvent) {
  std::set<std::uint64_t> history_checksums;
  for (std::uint64_t seed = 51; seed <= 58; ++seed) {
    const SimulationReport report = run_simulation(seed);
    EXPECT_EQ(run_simulation(seed), report) << "seed " << seed;
    EXPECT_TRUE(history_checksums.insert(report.history_checksum).second);
  }
}

}  // namespace
}  // namespace bootcache
