#include "bench/report/plots.h"

#include <algorithm>
#include <cmath>

#include "bench/report/svg_chart.h"
#include "common/metrics.h"

namespace bootcache::bench {
namespace {

template <typename Projection = std::identity>
double find_maximum(const auto& items, Projection get_value = {}) {
  return items.empty() ? 0 : std::invoke(get_value, std::ranges::max(items, {}, get_value));
}

// Returns a chart over the storm's duration, with its faults and other actions marked.
SvgChart make_timeline(const StormReport& report, ChartHeading heading, const Axis& y_axis) {
  const double end_s = std::max(report.summary.duration_s,
                                find_maximum(report.results.actions, &ActionRecord::end_s));
  SvgChart chart(std::move(heading),
                 {.maximum = std::ceil(end_s), .label = "seconds since the start"}, y_axis);
  for (const ActionRecord& action : report.results.actions) {
    chart.add_vertical_marker(action.start_s, action.end_s, action.name, kRed);
  }
  return chart;
}

std::string draw_boot_times(const StormReport& report) {
  const Percentiles& boot_time_s = report.summary.boot_time_s;
  const double axis_maximum_s = 1.05 * boot_time_s.max;
  const double bin_width_s = choose_step(axis_maximum_s, 100);
  std::vector<Bar> bins(static_cast<std::size_t>(boot_time_s.max / bin_width_s) + 1);
  for (const BootRecord& boot : report.results.replay.boots) {
    if (boot.is_scan) continue;
    const auto index = static_cast<std::size_t>(std::max(0.0, boot.boot_time_s) / bin_width_s);
    bins[index].label =
        fmt::format("{:g} to {:g} s", index * bin_width_s, (index + 1) * bin_width_s);
    bins[index].value_text = fmt::format("{}", ++bins[index].value);
  }
  SvgChart chart(
      {"Boot time distribution", fmt::format("The slowest of {} boots took {}", boot_time_s.count,
                                             format_seconds(boot_time_s.max))},
      {.maximum = axis_maximum_s, .label = "boot time in seconds"},
      {.maximum = 1.25 * find_maximum(bins, &Bar::value),
       .label = "desktops",
       .is_integral = true});
  chart.add_bars(bins, bin_width_s);
  for (const auto& [label, time_s] :
       {std::pair("think time", report.results.workload.think_time_s),
        std::pair("p50", boot_time_s.p50), std::pair("p99", boot_time_s.p99)}) {
    chart.add_vertical_marker(time_s, time_s, fmt::format("{} {:.3g} s", label, time_s), kGray);
  }
  return chart.format_svg();
}

std::string draw_boot_timeline(const StormReport& report) {
  std::vector<Point> complete_boots;
  std::vector<Point> incomplete_boots;
  for (const BootRecord& boot : report.results.replay.boots) {
    if (!boot.is_scan)
      (boot.is_complete ? complete_boots : incomplete_boots)
          .push_back({boot.start_s, boot.boot_time_s});
  }
  const double think_time_s = report.results.workload.think_time_s;
  SvgChart chart = make_timeline(
      report,
      {"Boot time by power-on time",
       fmt::format("One point per desktop{}; the horizontal line is the think time",
                   incomplete_boots.empty() ? "" : ", red if incomplete")},
      {.maximum = std::max(report.summary.boot_time_s.max, think_time_s), .label = "seconds"});
  chart.add_points(complete_boots, kBlue);
  chart.add_points(incomplete_boots, kRed);
  chart.add_horizontal_marker(think_time_s);
  return chart.format_svg();
}

std::vector<double> list_array_rates(const ArraySummary& array, double units_per_read) {
  std::vector<double> rates(array.seconds.size());
  std::ranges::transform(array.seconds, rates.begin(),
                         [&](const ArraySecond& second) { return second.reads * units_per_read; });
  return rates;
}

std::string draw_array_reads(const StormReport& report) {
  const ArraySummary& array = report.summary.array;
  SvgChart chart = make_timeline(
      report,
      {"Array reads per second",
       fmt::format("{} reads for {} distinct blocks; {} blocks read more than once", array.reads,
                   array.floor, array.blocks_read_twice)},
      {.maximum = std::max<double>(array.reads_per_second, array.peak_reads_per_second),
       .label = "64 KiB reads/s"});
  chart.add_area(list_array_rates(array, 1), kOrange, "from the array");
  chart.add_horizontal_marker(array.reads_per_second, "array capacity");
  return chart.format_svg();
}

std::string draw_throughput(const StormReport& report) {
  constexpr double kGibPerRead = static_cast<double>(kBlockSize) / kGiB;
  const ArraySummary& array = report.summary.array;
  const ReplayResults& replay = report.results.replay;
  std::vector<double> desktop_rates(static_cast<std::size_t>(std::ceil(report.summary.duration_s)));
  for (std::size_t index = 0; index < std::min(desktop_rates.size(), replay.seconds.size());
       ++index) {
    desktop_rates[index] = static_cast<double>(replay.seconds[index].read_bytes) / kGiB;
  }
  const double capacity = array.reads_per_second * kGibPerRead;
  SvgChart chart = make_timeline(
      report,
      {"Read throughput",
       fmt::format("{} desktops read {}; the array served {}", replay.boots.size(),
                   format_size(replay.read_bytes), format_size(array.reads * kBlockSize))},
      {.maximum = std::max(capacity, find_maximum(desktop_rates)), .label = "GiB/s"});
  chart.add_area(desktop_rates, kBlue, "to the desktops");
  chart.add_area(list_array_rates(array, kGibPerRead), kOrange, "from the array");
  chart.add_horizontal_marker(capacity, "array capacity");
  return chart.format_svg();
}

// `get_value` selects a figure of SourceUsage. Sources at the array have the array's color.
std::string draw_sources(const StormResults& results, const ChartHeading& heading,
                         const auto& get_value, const auto& format_value) {
  double total = 0;
  for (const auto& [name, usage] : results.sources) total += get_value(usage);
  std::vector<Bar> bars;
  for (const auto& [name, usage] : results.sources) {
    const auto value = get_value(usage);
    if (value == 0) continue;
    bars.push_back(
        {.value = static_cast<double>(value),
         .label = name,
         .value_text = fmt::format("{} ({:.1f}%)", format_value(value), 100 * (value / total)),
         .color = name.starts_with("array") ? kOrange : kBlue});
    std::ranges::replace(bars.back().label, '_', ' ');
  }
  std::ranges::sort(bars, std::greater(), &Bar::value);
  return format_bar_list(heading, bars);
}

std::string draw_source_bytes(const StormResults& results) {
  return draw_sources(
      results, {"Bytes by source", "Where the desktops' reads found their blocks"},
      [](const SourceUsage& usage) { return usage.bytes; }, format_size);
}

std::string draw_source_wait(const StormResults& results) {
  return draw_sources(
      results, {"Read wait by source", "Mean per desktop, as the agents measured it"},
      [&](const SourceUsage& usage) { return usage.wait_time_s / results.replay.boots.size(); },
      format_seconds);
}

std::string draw_nodes(const StormResults& results, const std::string& title,
                       const std::string& unit, const auto& get_value) {
  std::vector<Bar> bars;
  double total = 0;
  for (const DaemonUsage& daemon : results.daemons) {
    if (daemon.role != "node") continue;
    const double value = std::invoke(get_value, daemon);
    bars.push_back({.value = value,
                    .label = daemon.name,
                    .value_text = fmt::format("{:.1f} {}", value, unit)});
    total += value;
  }
  const double mean = total / bars.size();
  const Bar busiest = std::ranges::max(bars, {}, &Bar::value);
  SvgChart chart(
      {title, fmt::format("The busiest, {}, is at {:.2f} × the mean (dashed)", busiest.label,
                          mean > 0 ? busiest.value / mean : 1)},
      {.maximum = static_cast<double>(bars.size()), .label = "cache nodes", .is_integral = true},
      {.maximum = busiest.value, .label = unit});
  chart.add_bars(bars, 1);
  chart.add_horizontal_marker(mean);
  return chart.format_svg();
}

double get_sent_mib(const DaemonUsage& node) {
  return sum_metric(node.counters, kNodeSentBytesMetric) / kMiB;
}

}  // namespace

std::vector<Plot> draw_plots(const StormReport& report) {
  const StormResults& results = report.results;
  std::vector<Plot> plots = {{"boot-times", draw_boot_times(report)},
                             {"boot-timeline", draw_boot_timeline(report)}};
  if (!results.arrays.empty()) {
    plots.push_back({"throughput", draw_throughput(report)});
    plots.push_back({"array-reads", draw_array_reads(report)});
  }
  if (!results.sources.empty()) {
    plots.push_back({"source-bytes", draw_source_bytes(results)});
    plots.push_back({"source-wait", draw_source_wait(results)});
  }
  if (report.summary.roles.contains("node")) {
    plots.push_back(
        {"node-bytes", draw_nodes(results, "Bytes sent per node", "MiB", get_sent_mib)});
    plots.push_back({"node-cpu", draw_nodes(results, "CPU time per node", "seconds",
                                            &DaemonUsage::cpu_time_s)});
  }
  return plots;
}

}  // namespace bootcache::bench
