#include "storm_simulation/report.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

#include "bench/results/array_summary.h"
#include "bench/results/text_report.h"

namespace bootcache {
namespace {

constexpr std::size_t kIntervalSeconds = 5;

std::string format_percentiles(std::string_view label, const bench::Percentiles& values) {
  return fmt::format("{:<18}mean {}, p50 {}, p99 {}, max {}\n", label,
                     bench::format_seconds(values.mean), bench::format_seconds(values.p50),
                     bench::format_seconds(values.p99), bench::format_seconds(values.max));
}

std::string format_wait_times(const StormSimulationReport& report) {
  std::vector<std::string> parts;
  for (const std::string_view source : kReadSourceNames) {
    const double wait_time_s = report.counters.at(
        fmt::format("agent bootcache_agent_read_wait_seconds_total{{source=\"{}\"}}", source));
    if (wait_time_s == 0) continue;
    parts.push_back(fmt::format(
        "{} {}", source, bench::format_seconds(wait_time_s / report.results.replay.boots.size())));
  }
  return fmt::format("{:<18}{}\n", "Wait per desktop", fmt::join(parts, ", "));
}

std::string format_host_fetches(const StormSimulationReport& report) {
  const double fetch_count = report.counters.at("agent bootcache_memory_misses_total");
  return fmt::format("{:<18}{:.0f} = {:.3f} x the {} blocks that hosts read\n", "Host fetches",
                     fetch_count, fetch_count / report.needed_host_block_count,
                     report.needed_host_block_count);
}

std::string format_rereads(const bench::ArraySummary& array) {
  if (array.blocks_read_twice == 0) return "";
  return fmt::format("{:<18}{}; {} of {} common blocks\n", "Blocks read twice",
                     array.blocks_read_twice, array.common_blocks_read_twice, array.common_blocks);
}

std::string format_interval(const StormSimulationReport& report, std::size_t start_s) {
  bench::LatencyHistogram boot_times;
  for (const bench::BootRecord& boot : report.results.replay.boots) {
    if (!boot.is_scan && boot.start_s >= start_s && boot.start_s < start_s + kIntervalSeconds)
      record_latency(boot_times, from_seconds(boot.boot_time_s));
  }
  auto read_counts = std::span(report.array_reads_by_second).subspan(start_s);
  read_counts = read_counts.first(std::min(read_counts.size(), kIntervalSeconds));
  return fmt::format("{:>8}{:>8}{:>10.1f}{:>10.1f}{:>15}\n", start_s, boot_times.sample_count,
                     to_seconds(get_percentile(boot_times, 0.5)),
                     to_seconds(Duration(boot_times.maximum_ns)),
                     std::reduce(read_counts.begin(), read_counts.end()) / read_counts.size());
}

}  // namespace

ArrayDemand compute_array_demand(std::span<const StormVersion> versions, double reads_per_second) {
  boost::unordered_flat_map<bench::ContentId, float> times_by_content;
  for (const StormVersion& version : versions) {
    for (std::size_t index = 0; index < version.layout.size(); ++index) {
      const float time_s = version.first_need_times_s[index];
      if (time_s == StormVersion::kNotNeeded) continue;
      float& first_time_s =
          times_by_content.try_emplace(version.layout[index], time_s).first->second;
      first_time_s = std::min(first_time_s, time_s);
    }
  }
  times_by_content.erase(bench::kZeroContent);
  std::map<float, std::uint64_t> block_counts_by_time;
  for (const auto& [content, time_s] : times_by_content) ++block_counts_by_time[time_s];
  ArrayDemand demand;
  for (const auto& [time_s, block_count] : block_counts_by_time) {
    demand.floor += block_count;
    demand.min_slowest_boot_time_s =
        std::max(demand.min_slowest_boot_time_s, demand.floor / reads_per_second - time_s);
  }
  return demand;
}

std::uint64_t count_needed_host_blocks(const bench::Workload& workload) {
  bench::Workload host_workload = workload;
  std::uint64_t block_count = 0;
  for (std::uint32_t index = 0; index < workload.options.host_count; ++index) {
    host_workload.desktops = workload.desktops;
    std::erase_if(host_workload.desktops,
                  [&](const bench::DesktopPlan& plan) { return plan.host_index != index; });
    block_count += count_floor_blocks(host_workload);
  }
  return block_count;
}

std::string format_report(const StormSimulationReport& report) {
  const bench::WorkloadOptions& workload = report.results.workload;
  return fmt::format("{:<18}{}, {}, {} desktops on {} hosts within {:g} s, seed {}\n",
                     "Simulated storm", workload.name, report.results.cache_state,
                     workload.desktop_count, workload.host_count, workload.window_s,
                     workload.seed) +
         format_percentiles("Boot time", report.summary.boot_time_s) +
         fmt::format("{:<18}{}\n", "First boot",
                     bench::format_seconds(report.summary.first_boot_time_s)) +
         format_percentiles("Read", report.summary.read_latency_s) +
         format_percentiles("Background read", report.summary.background_latency_s) +
         format_wait_times(report) + format_host_fetches(report) +
         fmt::format("{:<18}{} = {:.3f} x the floor of {}\n", "Array reads",
                     report.array_read_count,
                     static_cast<double>(report.array_read_count) / report.demand.floor,
                     report.demand.floor) +
         format_rereads(report.summary.array) +
         fmt::format("{:<18}with empty caches, the slowest boot takes at least {:.1f} s\n",
                     "Array bound", report.demand.min_slowest_boot_time_s) +
         fmt::format("{:<18}{} reads, {} boots\n", "Failures",
                     report.summary.errors.failed_requests, report.summary.incomplete_desktops);
}

std::string format_report_details(const StormSimulationReport& report) {
  std::string text =
      fmt::format("{:<18}{:.1f} s\n", "Preparation", to_seconds(report.preparation_time));
  text += "Time (s)   Boots   p50 (s)   max (s)  Array reads/s\n";
  for (std::size_t start_s = 0; start_s < report.array_reads_by_second.size();
       start_s += kIntervalSeconds) {
    text += format_interval(report, start_s);
  }
  for (const auto& [name, value] : report.counters) {
    if (value != 0) text += fmt::format("{} {:.0f}\n", name, value);
  }
  return text;
}

}  // namespace bootcache
