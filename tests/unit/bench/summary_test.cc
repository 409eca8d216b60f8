#include "bench/results/summary.h"

#include "bench/array/array_model.h"
#include "bench/io/clock.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

// One desktop, which writes block 4 and then reads blocks 0 to 4.
class SummaryTest : public testing::Test {
 protected:
  static std::shared_ptr<const Trace> make_trace(std::uint64_t /*boot_number*/) {
    return std::make_shared<Trace>(
        require_value(parse_trace("0,0,write,262144,65536\n1,1,read,0,327680")));
  }

  Summary summarize_storm() { return require_value(summarize_results(results, workload)); }

  const ImageLayout layout = {1, 2, 1, kZeroContent, 3, 4};
  Workload workload = {
      .images = {{.name = "image", .versions = {layout}, .make_boot_trace = make_trace}},
      .desktops = {{.id = "desktop"}}};
  StormResults results = {
      .replay = {.boots = {{.desktop_id = "desktop", .is_complete = true, .boot_time_s = 1}}}};
};

TEST_F(SummaryTest, FloorAndDuplicatesAreCountedByContentAcrossArrayProcesses) {
  ArrayModel model({}, {{"image.v1", layout}});
  for (const std::uint64_t block : {0, 1, 2, 5}) {
    model.schedule_read(require_value(model.open_export("image.v1")), block * kBlockSize,
                        kBlockSize, get_steady_time());
    results.arrays.push_back(model.take_results());
  }
  const ArraySummary array = summarize_storm().array;
  EXPECT_EQ(array.reads, 4);
  EXPECT_EQ(array.floor, 2);
  EXPECT_EQ(array.blocks_read_twice, 1);
  EXPECT_EQ(array.common_blocks_read_twice, 1);
  EXPECT_EQ(array.unneeded_blocks, 1);

  workload.images[0].versions[0][0] = 9;
  EXPECT_TRUE(
      has_error(summarize_results(results, workload), ErrorCode::kInvalidArgument, "image.v1"));
}

TEST_F(SummaryTest, MissingDesktopOrCrashedDaemonFailsVerification) {
  EXPECT_TRUE(summarize_storm().is_correct);
  results.daemons = {{.has_crashed = true}};
  EXPECT_FALSE(summarize_storm().is_correct);
  results.daemons.clear();
  workload.desktops.push_back({.id = "unreported"});
  EXPECT_FALSE(summarize_storm().is_correct);
}

TEST_F(SummaryTest, FirstBootTimeIsTheMedianOfEachHostsEarliestBoot) {
  results.replay.boots = {{.desktop_id = "a", .host_index = 0, .start_s = 5, .boot_time_s = 1},
                          {.desktop_id = "b", .host_index = 0, .start_s = 2, .boot_time_s = 20},
                          {.desktop_id = "c", .host_index = 1, .start_s = 9, .boot_time_s = 30},
                          {.desktop_id = "d", .host_index = 1, .is_scan = true, .boot_time_s = 2},
                          {.desktop_id = "e", .host_index = 2, .start_s = 7, .boot_time_s = 10}};
  EXPECT_EQ(summarize_storm().first_boot_time_s, 20);
}

TEST_F(SummaryTest, ControlHasItsOwnTimesButItsErrorsFailVerification) {
  results.control = results.replay;
  results.control.boots[0].boot_time_s = 0.5;
  const Summary summary = summarize_storm();
  EXPECT_TRUE(summary.is_correct);
  EXPECT_EQ(summary.boot_time_s.max, 1);
  EXPECT_EQ(summary.control.boot_time_s.max, 0.5);
  results.control.errors.wrong_reads = 1;
  EXPECT_FALSE(summarize_storm().is_correct);
}

TEST_F(SummaryTest, BootMustSeeAVersionThatWasCurrentWhileItConnected) {
  workload.images[0].versions.push_back(layout);
  results.actions = {{"publish", 10, 12}, {"rollback", 20, 22}};
  const auto list_accepted_versions = [&](double start_s) {
    std::vector<int> accepted;
    for (const int version_index : {0, 1}) {
      results.replay.boots[0].start_s = start_s;
      results.replay.boots[0].version_index = version_index;
      if (summarize_storm().is_correct) accepted.push_back(version_index);
    }
    return accepted;
  };
  EXPECT_EQ(list_accepted_versions(5), std::vector({0}));
  EXPECT_EQ(list_accepted_versions(11), std::vector({0, 1}));
  EXPECT_EQ(list_accepted_versions(15), std::vector({1}));
  EXPECT_EQ(list_accepted_versions(25), std::vector({0}));
}

TEST(LatencyHistogramTest, MergedPercentilesAreSlightlyHighAndNeverLow) {
  std::array<LatencyHistogram, 2> parts;
  for (int value = 1; value <= 1000; ++value) record_latency(parts[value % 2], value * 1us);
  merge_histogram(parts[0], parts[1]);
  for (const int percent : {1, 50, 75, 99}) {
    const Duration actual = get_percentile(parts[0], percent / 100.0);
    EXPECT_GE(actual, percent * 10us);
    EXPECT_LE(actual, percent * 10320ns);
  }
  EXPECT_EQ(get_percentile(parts[0], 1), 1ms);
}

}  // namespace
}  // namespace bootcache::bench
