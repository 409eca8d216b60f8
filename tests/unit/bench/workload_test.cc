#include "bench/workload/workload.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "bench/replay/trace_schedule.h"
#include "bench/results/array_summary.h"
#include "bench/trace/trace_summary.h"
#include "common/byte_range.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

Workload build_tenth_scale(const std::string& name, std::uint32_t morning = 1) {
  WorkloadOptions options = get_scale_presets().at("tenth");
  options.name = name;
  options.morning = morning;
  return require_value(build_workload(options));
}

struct ReadaheadCounts {
  double blocking_reads = 0;
  double fetched_blocks = 0;
};

// Models a cache that fetches `depth` further blocks after each read that misses.
ReadaheadCounts simulate_readahead(const Trace& trace, std::uint64_t depth) {
  std::set<std::uint64_t> cached_blocks;
  ReadaheadCounts counts;
  for (const TraceRecord& record : trace) {
    const auto blocks = get_block_indexes({record.offset, record.length});
    if (!is_read(record) || std::all_of(blocks.begin(), blocks.end(), [&](std::uint64_t block) {
          return cached_blocks.contains(block);
        }))
      continue;
    const auto fetched = get_block_indexes({record.offset, record.length + depth * kBlockSize});
    cached_blocks.insert(fetched.begin(), fetched.end());
    ++counts.blocking_reads;
  }
  counts.fetched_blocks = cached_blocks.size();
  return counts;
}

// Returns the properties that decide a cache's performance, averaged over six boots.
std::map<std::string, double> measure_boots(const Workload& workload) {
  std::map<std::string, double> means;
  const auto desktops = std::span(workload.desktops).first(6);
  for (const DesktopPlan& desktop : desktops) {
    const auto trace = make_desktop_trace(workload, desktop);
    const auto add_value = [&](const std::string& name, double value) {
      means[name] += value / desktops.size();
    };
    const double read_bytes = count_bytes(*trace, Operation::kRead);
    const ReadaheadCounts on_demand = simulate_readahead(*trace, 0);
    add_value("bytes per read", read_bytes / std::ranges::count_if(*trace, is_read));
    add_value("bytes per distinct block", read_bytes / on_demand.fetched_blocks);
    for (const std::uint64_t depth : {1, 4, 16}) {
      const ReadaheadCounts counts = simulate_readahead(*trace, depth);
      add_value(fmt::format("blocking reads at depth {}", depth),
                counts.blocking_reads / on_demand.blocking_reads);
      add_value(fmt::format("fetches at depth {}", depth),
                counts.fetched_blocks / on_demand.fetched_blocks);
    }
    TraceSchedule schedule(*trace, 0s);
    while (!schedule.is_complete()) schedule.complete_request(schedule.issue_next_request(), 1s);
    add_value("share of serial requests", to_seconds(schedule.get_end_time()) / trace->size());
  }
  return means;
}

TEST(WorkloadTest, CampusBootsResembleRecordedBoots) {
  const auto campus = measure_boots(build_tenth_scale("campus"));
  for (const auto& [name, recorded] : measure_boots(build_tenth_scale("recorded"))) {
    fmt::print("{}: campus={:.3f} recorded={:.3f}\n", name, campus.at(name), recorded);
    EXPECT_NEAR(campus.at(name) / recorded, 1, 0.1) << name;
  }
}

TEST(WorkloadTest, CampusBootReads500MiBWithATenthInTheApplicationRegion) {
  const Workload workload = build_tenth_scale("campus");
  for (const DesktopPlan& desktop : std::span(workload.desktops).first(3)) {
    Trace trace = *make_desktop_trace(workload, desktop);
    EXPECT_TRUE(std::ranges::is_sorted(trace, {}, &TraceRecord::issue_us));
    EXPECT_NEAR(count_bytes(trace, Operation::kRead), 500 * kMiB, 5 * kMiB);
    EXPECT_GT(count_bytes(trace, Operation::kWrite), 15 * kMiB);
    const std::uint64_t region_start =
        workload.options.image_bytes - workload.options.application_bytes;
    std::erase_if(trace, [&](const TraceRecord& record) { return record.offset < region_start; });
    EXPECT_NEAR(count_bytes(trace, Operation::kRead), 50 * kMiB, 3 * kMiB);
  }
}

TEST(WorkloadTest, EveryHostBootsEveryImage) {
  std::map<std::pair<int, int>, int> desktop_counts;
  for (const DesktopPlan& desktop : build_tenth_scale("campus").desktops)
    ++desktop_counts[{desktop.host_index, desktop.image_index}];
  EXPECT_EQ(desktop_counts.size(), 15 * 3);
  for (const auto& [host_and_image, count] : desktop_counts) EXPECT_NEAR(count, 13.5, 0.5);
}

TEST(WorkloadTest, AnotherMorningKeepsTheImagesAndChangesTheTail) {
  const WorkloadImage first = build_tenth_scale("campus").images[0];
  const WorkloadImage second = build_tenth_scale("campus", 2).images[0];
  EXPECT_TRUE(first.versions == second.versions);
  EXPECT_TRUE(*first.make_boot_trace(1) != *second.make_boot_trace(1));
  EXPECT_TRUE(*first.make_boot_trace(1) ==
              *build_tenth_scale("campus").images[0].make_boot_trace(1));
}

TEST(WorkloadTest, HerdStartsAThirdOfTheDesktopsOnOneImageWithin200Milliseconds) {
  int herd_size = 0;
  for (const DesktopPlan& desktop : build_tenth_scale("herd").desktops) {
    EXPECT_TRUE(desktop.image_index == 0 ? desktop.start_s <= 0.2 : desktop.start_s >= 30);
    if (desktop.image_index == 0) ++herd_size;
  }
  EXPECT_EQ(herd_size, 200);
}

TEST(WorkloadTest, FullHerdHas46DesktopsOnTheBusiestHostAnd12OnTheMedian) {
  const Workload workload = require_value(build_workload({.name = "herd", .cutoff_s = 1}));
  ASSERT_EQ(workload.desktops.size(), 2000);
  std::vector<int> counts(150);
  for (const DesktopPlan& desktop : workload.desktops) ++counts.at(desktop.host_index);
  std::ranges::sort(counts);
  EXPECT_EQ(counts[75], 12);
  EXPECT_EQ(counts.back(), 46);
}

TEST(WorkloadTest, WriteHeavyIsAHerdInWhich35PercentOfTheRequestsAreWrites) {
  const Workload workload = build_tenth_scale("write-heavy");
  EXPECT_LE(workload.desktops[0].start_s, 0.2);
  const auto trace = make_desktop_trace(workload, workload.desktops[0]);
  EXPECT_TRUE(std::ranges::is_sorted(*trace, {}, &TraceRecord::issue_us));
  std::set<std::uint64_t> written_offsets;
  double write_count = 0;
  double reread_count = 0;
  for (const TraceRecord& record : *trace) {
    ASSERT_TRUE(is_valid_record(record));
    ASSERT_LE(record.offset + record.length, workload.options.image_bytes);
    if (is_read(record) && written_offsets.contains(record.offset)) ++reread_count;
    if (record.operation != Operation::kWrite) continue;
    written_offsets.insert(record.offset);
    ++write_count;
  }
  EXPECT_NEAR(write_count / trace->size(), 0.35, 0.01);
  EXPECT_GT(reread_count, write_count / 8);
}

TEST(WorkloadTest, HotSends80PercentOfAnImagesReadsTo1000Blocks) {
  const WorkloadImage image = build_tenth_scale("hot").images[0];
  std::vector<double> read_counts(image.versions[0].size());
  for (std::uint64_t boot_number = 1; boot_number <= 10; ++boot_number) {
    const auto trace = image.make_boot_trace(boot_number);
    for (const TraceRecord& record : *trace)
      read_counts[record.offset / kBlockSize] += is_read(record) ? 1 : 0;
  }
  std::ranges::sort(read_counts, std::greater());
  EXPECT_NEAR(std::reduce(read_counts.begin(), read_counts.begin() + 1000) /
                  std::reduce(read_counts.begin(), read_counts.end()),
              0.8, 0.06);
  EXPECT_GT(read_counts[0], 100 * read_counts[999]);
}

TEST(WorkloadTest, DesktopsBootEveryLiveVersionAndOnlyTheLastIsPatched) {
  WorkloadOptions options = get_scale_presets().at("small");
  options.name = "patch";
  options.desktop_count = 200;
  options.version_count = 4;
  const Workload workload = require_value(build_workload(options));
  std::set<std::string> references;
  for (const DesktopPlan& desktop : workload.desktops)
    references.insert(get_image_reference(workload.images[desktop.image_index]));
  EXPECT_EQ(references.size(), 3 * 4);
  EXPECT_TRUE(references.contains("image-2@3") && references.contains("image-2"));
  EXPECT_EQ(get_export_name(get_patched_image(workload), 1), "image-0.v5");
  for (const WorkloadImage& image : workload.images)
    EXPECT_EQ(image.versions.size(), &image == &get_patched_image(workload) ? 2 : 1);
}

Workload build_dense_workload(const std::string& scale) {
  WorkloadOptions options = get_scale_presets().at(scale);
  select_workload(options, "dense");
  return require_value(build_workload(options));
}

TEST(WorkloadTest, DenseBootReads2560MiBOfThePatchedVersionWith35PercentWrites) {
  const Workload workload = build_dense_workload("full");
  EXPECT_EQ(std::ranges::count(workload.desktops, 39, &DesktopPlan::host_index), 150);
  for (const DesktopPlan& desktop : std::span(workload.desktops).first(3)) {
    const auto trace = make_desktop_trace(workload, desktop);
    const double write_count =
        std::ranges::count(*trace, Operation::kWrite, &TraceRecord::operation);
    EXPECT_EQ(desktop.think_time_s, 20);
    EXPECT_TRUE(std::ranges::is_sorted(*trace, {}, &TraceRecord::issue_us));
    EXPECT_NEAR(count_bytes(*trace, Operation::kRead), 2560 * kMiB, 32 * kMiB);
    EXPECT_NEAR(write_count / trace->size(), 0.35, 0.01);

    const WorkloadImage& image = workload.images[desktop.image_index];
    ASSERT_TRUE(image.is_late_patch);
    const ImageLayout& previous_layout = workload.images[desktop.image_index - 1].versions[0];
    const std::vector<std::uint64_t> blocks = list_needed_blocks(workload, desktop);
    const double patched_count = std::ranges::count_if(blocks, [&](std::uint64_t block) {
      return image.versions[0][block] != previous_layout[block];
    });
    EXPECT_NEAR(patched_count / blocks.size(), 0.3, 0.03);
  }
}

TEST(WorkloadTest, PilotBootsAreSharedAmongHostsAndSkipLatePatches) {
  const Workload pilot = make_pilot_workload(build_dense_workload("small"), 0, 3);
  std::set<std::uint32_t> host_indexes;
  for (const DesktopPlan& desktop : pilot.desktops) {
    EXPECT_EQ(pilot.images[desktop.image_index].version_number, 1);
    host_indexes.insert(desktop.host_index);
  }
  EXPECT_EQ(pilot.desktops.size(), 3);
  EXPECT_EQ(host_indexes.size(), 3);
}

TEST(WorkloadTest, BulkTraceScansNonZeroBlocksAndEndsItsUpdateWithAFlush) {
  Workload workload = build_dense_workload("small");
  const DesktopPlan& desktop = workload.desktops[0];
  EXPECT_TRUE(make_bulk_trace(workload, desktop).empty());
  workload.options.desktop_scan_bytes = kTiB;
  workload.options.desktop_update_bytes = 20 * kMiB;
  const Trace trace = make_bulk_trace(workload, desktop);
  const ImageLayout& layout = workload.images[desktop.image_index].versions[0];
  const std::size_t data_block_count = layout.size() - std::ranges::count(layout, kZeroContent);
  EXPECT_EQ(count_bytes(trace, Operation::kRead), data_block_count * kBlockSize);
  EXPECT_EQ(count_bytes(trace, Operation::kWrite), 20 * kMiB);
  EXPECT_EQ(trace.back().operation, Operation::kFlush);
  EXPECT_GE(list_needed_blocks(workload, desktop).size(), data_block_count);
}

TEST(WorkloadTest, ContradictorySizesAreRefusedWithTheOptionToChange) {
  EXPECT_TRUE(has_error(build_workload({.image_bytes = kGiB}), ErrorCode::kInvalidArgument,
                        "--application-size"));
  EXPECT_TRUE(
      has_error(build_workload({.boot_bytes = kGiB}), ErrorCode::kInvalidArgument, "--boot-size"));
  EXPECT_TRUE(has_error(build_workload({.image_bytes = 256 * kMiB, .application_bytes = kMiB}),
                        ErrorCode::kInvalidArgument, "--image-size"));
}

}  // namespace
}  // namespace bootcache::bench
