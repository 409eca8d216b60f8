#include "bench/results/comparison.h"

#include <gmock/gmock.h>

namespace bootcache::bench {
namespace {

StormReport make_report(const std::string& system, double boot_time_s, bool is_correct = true) {
  return {.results = {.system = system},
          .summary = {.is_correct = is_correct, .boot_time_s = {.p99 = boot_time_s}}};
}

TEST(ComparisonTest, RunsOfOneSystemShowTheirMedianRangeAndAnyFailure) {
  const std::vector reports = {make_report("first", 30), make_report("second", 5),
                               make_report("first", 10, false), make_report("first", 11)};
  const std::string text = format_comparison(reports);
  EXPECT_THAT(text, testing::ContainsRegex("System +first, 3 runs +second\n"));
  EXPECT_THAT(text,
              testing::ContainsRegex(R"(Boot time p99 +11.00 s \(10.00 s to 30.00 s\) +5.00 s)"));
  EXPECT_THAT(text, testing::ContainsRegex("Verification +FAILED +passed\n"));
}

TEST(ComparisonTest, UnmeasuredFigureIsADashOrHasNoRow) {
  std::vector reports = {make_report("no-cache", 30), make_report("bootcache", 5)};
  reports[1].summary.roles["agent"] = {};
  reports[1].summary.daemon_cpu_s_per_gib = 2;
  const std::string text = format_comparison(reports);
  EXPECT_THAT(text, testing::ContainsRegex("Daemon CPU per GiB +- +2.00 s\n"));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("Control")));
}

}  // namespace
}  // namespace bootcache::bench
