#include "bench/results/comparison.h"

#include <algorithm>
#include <functional>
#include <set>

namespace bootcache::bench {
namespace {

using Runs = std::vector<const StormReport*>;

std::string format_count(double count) { return fmt::format("{:.0f}", count); }
std::string format_byte_count(double count) {
  return format_size(static_cast<std::uint64_t>(count));
}
std::string format_throughput(double gib_per_second) {
  return fmt::format("{:.2f} GiB/s", gib_per_second);
}

std::string format_core_share(double cores) { return fmt::format("{:.0f}%", 100 * cores); }

constexpr std::string_view kNotMeasured = "-";

struct Figure {
  std::string_view label;
  double value = 0;
  std::string (*format_value)(double) = nullptr;
  bool is_measured = true;
};

std::vector<Figure> list_figures(const StormReport& report) {
  const Summary& summary = report.summary;
  const ReplayResults& replay = report.results.replay;
  const ControlSummary& control = summary.control;
  const bool has_control = control.boot_time_s.count > 0;
  return {
      {"Boot time p50", summary.boot_time_s.p50, format_seconds},
      {"Boot time p99", summary.boot_time_s.p99, format_seconds},
      {"I/O wait p50", summary.io_wait_s.p50, format_seconds},
      {"I/O wait p99", summary.io_wait_s.p99, format_seconds},
      {"First boot", summary.first_boot_time_s, format_seconds},
      {"Control boot time p99", control.boot_time_s.p99, format_seconds, has_control},
      {"Control I/O wait p99", control.io_wait_s.p99, format_seconds, has_control},
      {"Control first boot", control.first_boot_time_s, format_seconds, has_control},
      {"Longest request", get_longest_request_time(summary), format_seconds},
      {"Array reads", static_cast<double>(summary.array.reads), format_count},
      {"Distinct blocks needed", static_cast<double>(summary.array.floor), format_count},
      {"Blocks read twice", static_cast<double>(summary.array.blocks_read_twice), format_count},
      {"Background read p99", summary.background_latency_s.p99, format_seconds,
       summary.background_latency_s.count > 0},
      {"Read throughput", summary.read_gib_per_second, format_throughput},
      {"Daemon CPU per GiB", summary.daemon_cpu_s_per_gib, format_seconds, !summary.roles.empty()},
      {"Steal time, of a core", summary.stolen_cores.mean, format_core_share,
       summary.stolen_cores.count > 0},
      {"Bytes checked", static_cast<double>(replay.read_bytes + replay.read_back_bytes),
       format_byte_count}};
}

std::vector<Runs> group_runs(std::span<const StormReport> reports) {
  const auto get_key = [](const StormReport& report) {
    return std::tie(report.results.system, report.results.workload, report.results.cache_state);
  };
  std::vector<Runs> groups;
  for (const StormReport& report : reports) {
    const auto group = std::ranges::find_if(
        groups, [&](const Runs& runs) { return get_key(*runs.front()) == get_key(report); });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(&report);
  }
  return groups;
}

std::string format_median_and_range(const Runs& runs, std::size_t figure_index) {
  std::vector<Figure> figures;
  for (const StormReport* run : runs) figures.push_back(list_figures(*run)[figure_index]);
  std::erase_if(figures, std::not_fn(&Figure::is_measured));
  if (figures.empty()) return std::string(kNotMeasured);
  std::ranges::sort(figures, {}, &Figure::value);
  const auto format_value = figures.front().format_value;
  std::string median = format_value(
      (figures[(figures.size() - 1) / 2].value + figures[figures.size() / 2].value) / 2);
  const std::string minimum = format_value(figures.front().value);
  const std::string maximum = format_value(figures.back().value);
  return minimum == maximum ? median : fmt::format("{} ({} to {})", median, minimum, maximum);
}

// Returns the label and value of each row.
std::vector<std::pair<std::string, std::string>> list_cells(const Runs& runs) {
  const StormResults& results = runs.front()->results;
  std::vector<std::pair<std::string, std::string>> cells = {
      {"System",
       runs.size() == 1 ? results.system : fmt::format("{}, {} runs", results.system, runs.size())},
      {"Workload", fmt::format("{}, {}", results.workload.name, describe_conditions(results))},
      {"Desktops / hosts",
       fmt::format("{} / {}", results.workload.desktop_count, results.workload.host_count)},
      {"Think time", format_seconds(results.workload.think_time_s)}};
  for (std::size_t index = 0; const Figure& figure : list_figures(*runs.front())) {
    cells.emplace_back(figure.label, format_median_and_range(runs, index++));
  }
  const bool is_correct =
      std::ranges::all_of(runs, [](const StormReport* run) { return run->summary.is_correct; });
  cells.emplace_back("Verification", is_correct ? "passed" : "FAILED");
  return cells;
}

}  // namespace

std::string format_comparison(std::span<const StormReport> reports) {
  std::vector<std::string> lines;
  std::set<std::size_t> measured_rows;
  for (const Runs& runs : group_runs(reports)) {
    const auto cells = list_cells(runs);
    std::size_t width = 0;
    for (const auto& [label, value] : cells) width = std::max(width, value.size());
    for (std::size_t index = 0; const auto& [label, value] : cells) {
      if (index == lines.size()) lines.push_back(fmt::format("{:<22}", label));
      if (value != kNotMeasured) measured_rows.insert(index);
      lines[index++] += fmt::format("   {:>{}}", value, width);
    }
  }
  std::string text;
  for (const std::size_t index : measured_rows) text += lines[index] + '\n';
  return text;
}

}  // namespace bootcache::bench
