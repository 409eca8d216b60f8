#include "bench/report/time_tables.h"

#include <fmt/ranges.h>

#include <cmath>
#include <ranges>
#include <set>

#include "bench/results/slowest_boots.h"

namespace bootcache::bench {
namespace {

constexpr double kEarlyBootSeconds = 5;
constexpr std::size_t kMaxSlowHostCount = 8;

struct NamedRun {
  std::string name;
  const ReplayResults& replay;
};

struct BootGroup {
  std::string name;
  std::vector<BootRecord> boots;
};

void append_header(std::string& text, const std::vector<std::string>& titles) {
  text += fmt::format("\n| {} |\n|---|", fmt::join(titles, " | "));
  for (std::size_t index = 1; index < titles.size(); ++index) text += "--:|";
  text += '\n';
}

Percentiles compute_boot_times(const std::vector<BootRecord>& boots) {
  return compute_percentiles(boots, &BootRecord::boot_time_s);
}

// Returns when each host's last boot ended.
Percentiles compute_host_end_times(const ReplayResults& replay) {
  std::map<std::uint32_t, double> end_times_s;
  for (const BootRecord& boot : replay.boots) {
    double& end_s = end_times_s[boot.host_index];
    if (!boot.is_scan) end_s = std::max(end_s, boot.start_s + boot.boot_time_s);
  }
  const auto values = std::views::values(end_times_s);
  return compute_percentiles(std::vector(values.begin(), values.end()));
}

// A machine stops sampling after its last boot, so each is weighted by the time that it sampled.
MachineSample sum_machines(const ReplayResults& replay, double start_s, double end_s) {
  MachineSample total;
  for (const MachineRecord& machine : replay.machines)
    add_sample(total, sum_samples(machine, start_s, end_s));
  return total;
}

// Returns how long after the storm's start the last machine began its replay.
double get_latest_start(const ReplayResults& replay) {
  std::int64_t delay_ms = 0;
  for (const MachineRecord& machine : replay.machines) {
    if (!machine.samples.empty()) delay_ms = std::max(delay_ms, machine.samples[0].duration_ms);
  }
  return delay_ms / 1e3;
}

BootGroup select_early_boots(const ReplayResults& replay) {
  BootGroup group = {fmt::format("Its boots of the first {:g} s", kEarlyBootSeconds), replay.boots};
  std::erase_if(group.boots,
                [](const BootRecord& boot) { return boot.start_s > kEarlyBootSeconds; });
  return group;
}

void append_times(std::string& text, const std::string& name, const Percentiles& times) {
  text += fmt::format("| {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |", name, times.count,
                      times.mean, times.p50, times.p90, times.p99, times.max);
}

void append_boot_times(std::string& text, const std::vector<NamedRun>& runs,
                       const ReplayResults& limit) {
  text += "\n## How long it took\n";
  append_header(text, {"Boot time, s", "Boots", "Mean", "p50", "p90", "p99", "Last", "p99 / limit",
                       "CPU s per boot", "Latest start"});
  const double limit_p99_s = compute_boot_times(limit.boots).p99;
  for (const auto& [name, replay] : runs) {
    const Percentiles times = compute_boot_times(replay.boots);
    append_times(text, name, times);
    MachineSample use;
    for (const MachineRecord& machine : replay.machines) add_sample(use, sum_samples(machine));
    text += fmt::format(" {} | {:.2f} | {:.1f} |\n",
                        limit_p99_s > 0 ? fmt::format("{:.2f}", times.p99 / limit_p99_s) : "",
                        use.busy_ms / 1e3 / replay.boots.size(), get_latest_start(replay));
    const BootGroup early = select_early_boots(replay);
    if (early.boots.empty() || early.boots.size() == replay.boots.size()) continue;
    append_times(text, early.name, compute_boot_times(early.boots));
    text += " | | |\n";
  }
  text += limit.boots.empty()
              ? "\nThe limit was not measured.\n"
              : "\nThe limit is the same replay from a local file in the page cache, with `pread` "
                "and one `fdatasync` per flush.\n";
}

void append_sites(std::string& text, const std::vector<NamedRun>& runs,
                  const WorkloadOptions& options) {
  if (options.satellite_host_count == 0) return;
  append_header(text, {"I/O wait, s", "Boots", "Mean", "p50", "p90", "p99", "Last"});
  for (const NamedRun& run : runs) {
    for (const auto& [site, boots] : group_boots_by_site(run.replay.boots, options)) {
      append_times(text, fmt::format("{}, {} site", run.name, site),
                   compute_percentiles(boots, get_io_wait));
      text += '\n';
    }
  }
}

void append_phases(std::string& text, const std::vector<NamedRun>& runs) {
  text +=
      "\n## Phases\n\nSeconds until half of the hosts, 90% and the last had finished. The first "
      "four rows count from the power-on of each host's first boot.\n";
  std::vector<std::string> titles = {"Phase"};
  for (const NamedRun& run : runs) titles.push_back(run.name);
  append_header(text, titles);
  const auto append_cells = [&](std::string_view title, const auto& format_cell) {
    text += fmt::format("| {} |", title);
    for (const NamedRun& run : runs) text += fmt::format(" {} |", format_cell(run.replay));
    text += '\n';
  };
  const auto format_times = [](const Percentiles& times) {
    return fmt::format("{:.2f} / {:.2f} / {:.2f}", times.p50, times.p90, times.max);
  };
  for (const auto& phase : {std::pair("Open the disk", &BootRecord::connect_time_s),
                            std::pair("A third of the requests", &BootRecord::one_third_time_s),
                            std::pair("Two thirds", &BootRecord::two_thirds_time_s),
                            std::pair("All requests", &BootRecord::boot_time_s)}) {
    append_cells(phase.first, [&](const ReplayResults& replay) {
      return format_times(compute_percentiles(select_first_boots(replay.boots), phase.second));
    });
  }
  append_cells("The host's last boot, from the storm's start", [&](const ReplayResults& replay) {
    return format_times(compute_host_end_times(replay));
  });
  for (const auto& request : {std::pair("read", &ReplayResults::read_latency),
                              std::pair("write", &ReplayResults::write_latency),
                              std::pair("flush", &ReplayResults::flush_latency),
                              std::pair("timer's lag", &ReplayResults::timer_lag)}) {
    append_cells(fmt::format("One {}, p50 / p99, ms", request.first),
                 [&](const ReplayResults& replay) {
                   const Percentiles latency = compute_percentiles(replay.*request.second);
                   return fmt::format("{:.3f} / {:.3f}", 1e3 * latency.p50, 1e3 * latency.p99);
                 });
  }
}

void append_machine_row(std::string& text, const std::string& name, MachineSample use) {
  // The kernel samples busy_ms at its ticks, whereas the processes' times are exact.
  use.busy_ms = std::max<std::int64_t>(use.busy_ms - use.agent_ms - use.node_ms - use.replay_ms, 0);
  text += fmt::format("| {} |", name);
  for (const auto field :
       {&MachineSample::agent_ms, &MachineSample::node_ms, &MachineSample::replay_ms,
        &MachineSample::busy_ms, &MachineSample::steal_ms, &MachineSample::idle_ms,
        &MachineSample::disk_busy_ms}) {
    text += fmt::format(" {:.0f} |", 100 * get_rate(use, field));
  }
  constexpr double kMegabytesPerSecondPerKibPerMs = 1.024;
  for (const auto field : {&MachineSample::received_kib, &MachineSample::sent_kib,
                           &MachineSample::disk_read_kib, &MachineSample::disk_written_kib}) {
    text += fmt::format(" {:.1f} |", kMegabytesPerSecondPerKibPerMs * get_rate(use, field));
  }
  for (const auto field : {&MachineSample::received_packets, &MachineSample::sent_packets})
    text += fmt::format(" {:.0f} |", 1e3 * get_rate(use, field));
  text += '\n';
}

void append_block_counts(std::string& text, const NamedRun& run) {
  std::vector<double> ratios;
  double host_count = 0;
  double needed_blocks = 0;
  double fetched_blocks = 0;
  for (const MachineRecord& machine : run.replay.machines) {
    if (machine.needed_blocks == 0) continue;
    host_count += machine.host_indexes.size();
    needed_blocks += machine.needed_blocks;
    fetched_blocks += machine.fetched_blocks;
    ratios.push_back(static_cast<double>(machine.fetched_blocks) / machine.needed_blocks);
  }
  if (ratios.empty()) return;
  text += fmt::format(
      "\n{}: a host fetched {:.0f} blocks and needed {:.0f}, a ratio of {:.2f}; the highest "
      "machine's was {:.2f}.\n",
      run.name, fetched_blocks / host_count, needed_blocks / host_count,
      fetched_blocks / needed_blocks, std::ranges::max(ratios));
}

void append_machines(std::string& text, const std::vector<NamedRun>& runs) {
  text +=
      "\n## What the machines did\n\nMeans per machine, until 90% of the hosts had finished. CPU "
      "time is in percent of one core. *Other* is all other busy time, such as the network's.\n";
  append_header(text, {"Run", "Agent", "Node", "Replay", "Other", "Steal", "Idle", "Disk busy, %",
                       "Received, MB/s", "Sent", "Disk read", "Disk written", "Packets received/s",
                       "Packets sent/s"});
  for (const NamedRun& run : runs) {
    const double end_s = compute_host_end_times(run.replay).p90;
    append_machine_row(text, run.name, sum_machines(run.replay, 0, end_s));
    if (&run != &runs.front() || end_s <= kEarlyBootSeconds) continue;
    // The margin excludes the samples that only touch an interval.
    constexpr double kMarginSeconds = 0.5;
    for (int start_s = 0, next_s = 5; start_s + 1 < end_s; start_s = next_s, next_s *= 2) {
      const double interval_end_s = std::min<double>(next_s, std::ceil(end_s));
      append_machine_row(
          text, fmt::format("Its seconds {} to {:g}", start_s, interval_end_s),
          sum_machines(run.replay, start_s + kMarginSeconds, interval_end_s - kMarginSeconds));
    }
  }
  for (const NamedRun& run : runs) append_block_counts(text, run);
}

void append_waits(std::string& text, const std::vector<NamedRun>& runs,
                  const SlowestBoots& slowest) {
  text +=
      "\n## What a boot waited for\n\nMean seconds on its critical path, besides think time. "
      "*Timer lag* is the wait for a core after think time.\n";
  append_header(text, {"Run", "Open", "Reads under 2 ms", "Reads over 2 ms", "Writes", "Flushes",
                       "Timer lag"});
  std::vector<BootGroup> groups;
  for (const NamedRun& run : runs) {
    groups.push_back({run.name, run.replay.boots});
    if (&run != &runs.front()) continue;
    if (BootGroup early = select_early_boots(run.replay);
        early.boots.size() < run.replay.boots.size())
      groups.push_back(std::move(early));
    BootGroup& group = groups.emplace_back(BootGroup{.name = "Its slowest 1%"});
    for (const BootConditions& conditions : slowest.boots) group.boots.push_back(conditions.boot);
  }
  for (const auto& [name, boots] : groups) {
    text += fmt::format("| {} |", name);
    for (const auto wait :
         {&BootRecord::connect_time_s, &BootRecord::fast_read_wait_s, &BootRecord::slow_read_wait_s,
          &BootRecord::write_wait_s, &BootRecord::flush_wait_s, &BootRecord::replay_lag_s}) {
      text += fmt::format(" {:.2f} |", compute_percentiles(boots, wait).mean);
    }
    text += '\n';
  }
}

void append_slowest_boots(std::string& text, const SlowestBoots& slowest) {
  std::map<std::string_view, int> counts_by_cause;
  std::map<std::uint32_t, int> counts_by_host;
  for (const BootConditions& conditions : slowest.boots) {
    ++counts_by_cause[conditions.cause];
    ++counts_by_host[conditions.boot.host_index];
  }
  text += fmt::format("\n## Why the last ones were last\n\nThe slowest 1% (boots: {}, hosts: {})",
                      slowest.boots.size(), counts_by_host.size());
  for (const auto& [cause, count] : counts_by_cause) text += fmt::format("; {}: {}", cause, count);
  text += ".\nA row has a host's slowest boot, and the host's load meanwhile.\n";
  append_header(text, {"Host", "Boots in the 1%", "Power-on, s", "Boot time, s", "Concurrent boots",
                       "Steal, cores", "Idle, cores", "Reads over 2 ms, s", "Cause"});
  const auto format_load = [](const BootConditions& conditions) {
    return fmt::format("{:.1f} | {:.2f} | {:.2f}", conditions.concurrent_boots,
                       conditions.stolen_cores, conditions.idle_cores);
  };
  std::set<std::uint32_t> listed_hosts;
  for (const BootConditions& conditions : slowest.boots) {
    const BootRecord& boot = conditions.boot;
    if (listed_hosts.size() == kMaxSlowHostCount || !listed_hosts.insert(boot.host_index).second)
      continue;
    text += fmt::format("| {} | {} | {:.1f} | {:.2f}{} | {} | {:.2f} | {} |\n", boot.host_index,
                        counts_by_host[boot.host_index], boot.start_s, boot.boot_time_s,
                        boot.is_complete ? "" : " (abandoned)", format_load(conditions),
                        boot.slow_read_wait_s, conditions.cause);
  }
  text += fmt::format("| Mean of all boots | | | | {} | | |\n", format_load(slowest.mean));
}

}  // namespace

std::string format_time_tables(const StormReport& report) {
  const StormResults& results = report.results;
  std::vector<NamedRun> runs = {{"Storm", results.replay}};
  if (!results.control.boots.empty()) runs.push_back({"Control", results.control});
  if (!results.limit.boots.empty()) runs.push_back({"Limit", results.limit});
  std::string text = fmt::format(
      "# Where the time goes: `{}` on {}, {}\n\nMachines: {}. Incomplete or missing boots: {}. "
      "Verification {}.\n",
      results.workload.name, results.system, describe_conditions(results),
      results.replay.machines.size(), report.summary.incomplete_desktops,
      report.summary.is_correct ? "passed" : "FAILED");
  const SlowestBoots slowest = find_slowest_boots(results.replay, results.actions);
  append_boot_times(text, runs, results.limit);
  append_sites(text, runs, results.workload);
  append_phases(text, runs);
  append_machines(text, runs);
  append_waits(text, runs, slowest);
  append_slowest_boots(text, slowest);
  return text;
}

}  // namespace bootcache::bench
