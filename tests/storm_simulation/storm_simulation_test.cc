#include "storm_simulation/storm_simulation.h"

#include "bench/results/array_summary.h"
#include "common/log.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// All durations are simulated time.
class StormSimulationTest : public testing::Test {
 protected:
  StormSimulationTest() {
    set_log_level(LogLevel::kError);
    options.workload.host_count = 6;
  }

  [[nodiscard]] StormSimulationReport run_storm() const {
    StormSimulationReport report = require_value(simulate_storm(options));
    EXPECT_TRUE(report.summary.is_correct);
    return report;
  }

  StormSimulationOptions options{.workload = bench::get_scale_presets().at("small"),
                                 .costs = get_cost_presets().at("virtual")};
};

TEST_F(StormSimulationTest, FloorEqualsTheBenchmarksFloor) {
  const StormSimulationReport report = run_storm();
  EXPECT_EQ(report.demand.floor,
            count_floor_blocks(require_value(build_workload(options.workload))));
  EXPECT_GE(report.array_read_count, report.demand.floor);
}

TEST_F(StormSimulationTest, ThreadCountDoesNotChangeTheResultOfANodeLoss) {
  options.workload.name = "loss";
  const StormSimulationReport expected = run_storm();
  EXPECT_GT(expected.counters.at("agent bootcache_peer_failures_total"), 0);
  options.thread_count = 2;
  const StormSimulationReport actual = run_storm();
  EXPECT_EQ(actual.summary.boot_time_s.mean, expected.summary.boot_time_s.mean);
  EXPECT_EQ(format_report_details(actual), format_report_details(expected));
}

TEST_F(StormSimulationTest, SlowNodeDelaysBootsButAddsNoArrayRead) {
  const double boot_time_s = run_storm().summary.boot_time_s.mean;
  options.workload.name = "loss";
  options.workload.fault = "slow-node";
  const bench::Summary summary = run_storm().summary;
  EXPECT_GT(summary.boot_time_s.mean, boot_time_s);
  EXPECT_EQ(summary.array.blocks_read_twice, 0);
}

TEST_F(StormSimulationTest, VersionsShareUnchangedBlocks) {
  const std::uint64_t single_version_floor = run_storm().demand.floor;
  options.workload.version_count = 3;
  options.workload.patched_fraction = 0.2;
  const std::uint64_t floor = run_storm().demand.floor;
  EXPECT_GT(floor, single_version_floor);
  EXPECT_LT(floor, 2 * single_version_floor);
}

TEST_F(StormSimulationTest, ColdIsTheSlowestCacheState) {
  const double cold_boot_time_s = run_storm().summary.boot_time_s.mean;
  for (const char* cache_state : {"profiled", "warm", "image-warm", "prepared"}) {
    options.cache_state = cache_state;
    const StormSimulationReport report = run_storm();
    EXPECT_LT(report.summary.boot_time_s.mean, cold_boot_time_s) << cache_state;
    // The previous morning's speculation may have read all of the new tail blocks.
    if (options.cache_state == "warm") continue;
    EXPECT_EQ(report.array_read_count > 0, options.cache_state == "profiled") << cache_state;
  }
}

TEST_F(StormSimulationTest, WarmStormReadsItsNewTailBlocksFromTheArray) {
  // The previous morning's speculation covers only a part of this application region.
  options.workload.image_bytes = 1 * kGiB;
  options.workload.application_bytes = 512 * kMiB;
  const std::uint64_t cold_read_count = run_storm().array_read_count;
  options.cache_state = "warm";
  const std::uint64_t warm_read_count = run_storm().array_read_count;
  EXPECT_GT(warm_read_count, 0);
  EXPECT_LT(warm_read_count, cold_read_count);
}

TEST_F(StormSimulationTest, SlowArrayBoundsTheSlowestBoot) {
  options.workload.array_reads_per_second = 100;
  const StormSimulationReport report = run_storm();
  EXPECT_GT(report.demand.min_slowest_boot_time_s, 5);
  EXPECT_GE(report.summary.boot_time_s.max, report.demand.min_slowest_boot_time_s);
}

}  // namespace
}  // namespace bootcache
