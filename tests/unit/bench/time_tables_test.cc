#include "bench/report/time_tables.h"

#include <gmock/gmock.h>

#include "bench/results/slowest_boots.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

using testing::HasSubstr;

// Ten hosts on their own machines. Host N has one boot of 11 + N seconds.
class TimeTablesTest : public testing::Test {
 protected:
  TimeTablesTest() {
    for (std::uint32_t host = 0; host < 10; ++host) {
      replay.boots.push_back({.host_index = host,
                              .is_complete = true,
                              .boot_time_s = 11.0 + host,
                              .think_time_s = 10,
                              .flush_wait_s = 0.5});
      const MachineSample sample = {.duration_ms = 1000,
                                    .agent_ms = 300,
                                    .node_ms = 100,
                                    .replay_ms = 200,
                                    .busy_ms = 1000,
                                    .idle_ms = 1000,
                                    .received_kib = 10'000};
      replay.machines.push_back({.host_indexes = {host},
                                 .samples = std::vector(11 + host, sample),
                                 .needed_blocks = 100,
                                 .fetched_blocks = 150});
    }
  }

  std::string_view find_cause() { return find_slowest_boots(replay, {}).boots.at(0).cause; }

  StormReport report;
  ReplayResults& replay = report.results.replay;
};

TEST_F(TimeTablesTest, TablesShowTheStormBesideItsLimit) {
  report.results.limit.boots = {{.boot_time_s = 10}};
  replay.machines.back().samples.back().agent_ms = 1'000'000;  // After 90% of the hosts.
  const std::string text = format_time_tables(report);
  EXPECT_THAT(text,
              HasSubstr("| Storm | 10 | 15.50 | 15.00 | 19.00 | 20.00 | 20.00 | 2.00 | 15.50 |"));
  EXPECT_THAT(text, HasSubstr("| All requests | 15.00 / 19.00 / 20.00 | 10.00 / 10.00 / 10.00 |"));
  EXPECT_THAT(text, HasSubstr("| Storm | 30 | 10 | 20 | 40 | 0 | 100 | 0 | 10.2 | 0.0 |"));
  EXPECT_THAT(text, HasSubstr("fetched 150 blocks and needed 100, a ratio of 1.50"));
  EXPECT_THAT(text, HasSubstr("| Storm | 0.00 | 0.00 | 0.00 | 0.00 | 0.50 | 0.00 |"));
  EXPECT_THAT(text, HasSubstr("| 9 | 1 | 0.0 | 20.00 |"));
}

TEST_F(TimeTablesTest, CauseOfTheSlowestBootIsTheFirstThatApplies) {
  EXPECT_EQ(find_cause(), "no single cause");
  replay.boots[9].slow_read_wait_s = 6;
  EXPECT_EQ(find_cause(), "waiting for others");
  replay.boots.insert(replay.boots.end(), 4, {.host_index = 9, .boot_time_s = 19});
  EXPECT_EQ(find_cause(), "more work");
  replay.boots.resize(10);
  for (MachineSample& sample : replay.machines[9].samples) sample.steal_ms = 700;
  EXPECT_EQ(find_cause(), "a slower machine");
  replay.boots[9].reconnect_count = 1;
  EXPECT_EQ(find_cause(), "a fault");
}

}  // namespace
}  // namespace bootcache::bench
