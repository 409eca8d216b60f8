#include "bench/results/summary.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "bench/results/array_summary.h"
#include "common/metrics.h"

namespace bootcache::bench {
namespace {

double compute_first_boot_time(const std::vector<BootRecord>& boots) {
  return compute_percentiles(select_first_boots(boots), &BootRecord::boot_time_s).p50;
}

// Returns whether the boot's version could have been current while the boot was connecting.
bool has_current_version(const BootRecord& boot, const std::vector<ActionRecord>& actions) {
  const auto find_action = [&](Action action) {
    constexpr double kNever = std::numeric_limits<double>::infinity();
    const auto record = std::ranges::find(actions, get_action_name(action), &ActionRecord::name);
    return record == actions.end() ? ActionRecord{.start_s = kNever, .end_s = kNever} : *record;
  };
  const ActionRecord publish = find_action(Action::kPublishPatch);
  const ActionRecord rollback = find_action(Action::kRollBackPatch);
  const double connected_s = boot.start_s + boot.connect_time_s;
  // Without a record of the publish, as in `replay`, either version is acceptable.
  if (boot.version_index < 0 || std::isinf(publish.start_s)) return true;
  if (boot.version_index == 0)
    return boot.start_s <= publish.end_s || connected_s >= rollback.start_s;
  return connected_s >= publish.start_s && boot.start_s <= rollback.end_s;
}

// Matches the records with the planned desktops. Returns each desktop's version index.
Result<std::vector<std::size_t>> check_boots(const StormResults& results, const Workload& workload,
                                             Summary& summary) {
  std::map<std::string_view, const BootRecord*> boots;
  for (const BootRecord& boot : results.replay.boots) {
    if (!boots.emplace(boot.desktop_id, &boot).second) {
      return make_error(ErrorCode::kInvalidArgument, "the results of host {} are included twice",
                        boot.host_index);
    }
  }
  std::vector<std::size_t> version_indexes;
  for (const DesktopPlan& desktop : workload.desktops) {
    const BootRecord boot = boots.contains(desktop.id) ? *boots[desktop.id] : BootRecord();
    const auto version_count =
        static_cast<int>(workload.images[desktop.image_index].versions.size());
    if (!boot.is_complete) ++summary.incomplete_desktops;
    if (version_count > 1 && !has_current_version(boot, results.actions))
      ++summary.wrong_version_boots;
    version_indexes.push_back(std::clamp(boot.version_index, 0, version_count - 1));
  }
  return version_indexes;
}

void summarize_replay(const ReplayResults& replay, Summary& summary) {
  summary.errors = replay.errors;
  for (const BootRecord& boot : replay.boots)
    summary.duration_s = std::max(summary.duration_s, boot.start_s + boot.boot_time_s);
  if (summary.duration_s > 0)
    summary.read_gib_per_second = replay.read_bytes / summary.duration_s / kGiB;
  summary.boot_time_s = compute_percentiles(replay.boots, &BootRecord::boot_time_s);
  summary.io_wait_s = compute_percentiles(replay.boots, get_io_wait);
  summary.first_boot_time_s = compute_first_boot_time(replay.boots);
  summary.stolen_cores = compute_percentiles(replay.stolen_cores);
  summary.connect_time_s = compute_percentiles(replay.boots, &BootRecord::connect_time_s);
  summary.replay_lag_s = compute_percentiles(replay.boots, &BootRecord::replay_lag_s);
  summary.read_latency_s = compute_percentiles(replay.read_latency);
  summary.write_latency_s = compute_percentiles(replay.write_latency);
  summary.flush_latency_s = compute_percentiles(replay.flush_latency);
  summary.background_latency_s = compute_percentiles(replay.background_latency);
  summary.bulk_latency_s = compute_percentiles(replay.bulk_latency);
  std::vector<BootRecord> bulk_boots = replay.boots;
  std::erase_if(bulk_boots, [](const BootRecord& boot) { return boot.bulk_time_s == 0; });
  summary.bulk_time_s = compute_percentiles(bulk_boots, &BootRecord::bulk_time_s);
  summary.timer_lag_s = compute_percentiles(replay.timer_lag);
}

ControlSummary summarize_control(const ReplayResults& control) {
  return {.boot_time_s = compute_percentiles(control.boots, &BootRecord::boot_time_s),
          .io_wait_s = compute_percentiles(control.boots, get_io_wait),
          .first_boot_time_s = compute_first_boot_time(control.boots)};
}

void summarize_daemons(const StormResults& results, Summary& summary) {
  double cpu_time_s = 0;
  double sent_bytes = 0;
  for (const DaemonUsage& daemon : results.daemons) {
    RoleSummary& role = summary.roles[daemon.role];
    ++role.daemon_count;
    role.cpu_time_s += daemon.cpu_time_s;
    role.memory_limit_bytes = std::max(role.memory_limit_bytes, daemon.memory_limit_bytes);
    role.max_initial_rss_bytes = std::max(role.max_initial_rss_bytes, daemon.initial_rss_bytes);
    role.max_peak_rss_bytes = std::max(role.max_peak_rss_bytes, daemon.peak_rss_bytes);
    if (daemon.has_crashed) ++summary.crashed_daemons;
    cpu_time_s += daemon.cpu_time_s;
    sent_bytes += sum_metric(daemon.counters, kNodeSentBytesMetric);
    summary.max_node_sent_bytes =
        std::max(summary.max_node_sent_bytes, sum_metric(daemon.counters, kNodeSentBytesMetric));
  }
  if (results.replay.read_bytes > 0)
    summary.daemon_cpu_s_per_gib = cpu_time_s * kGiB / results.replay.read_bytes;
  if (const auto nodes = summary.roles.find("node"); nodes != summary.roles.end()) {
    summary.mean_node_sent_bytes = sent_bytes / nodes->second.daemon_count;
  }
}

}  // namespace

Percentiles compute_percentiles(const LatencyHistogram& histogram) {
  if (histogram.sample_count == 0) return {};
  return {.count = histogram.sample_count,
          .mean = to_seconds(Duration(histogram.sum_ns)) / histogram.sample_count,
          .p50 = to_seconds(get_percentile(histogram, 0.5)),
          .p90 = to_seconds(get_percentile(histogram, 0.9)),
          .p99 = to_seconds(get_percentile(histogram, 0.99)),
          .max = to_seconds(Duration(histogram.maximum_ns))};
}

Percentiles compute_percentiles(std::vector<double> values) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  const auto get_ranked_value = [&](std::size_t percent) {
    return values[divide_rounding_up(values.size() * percent, 100) - 1];
  };
  return {.count = values.size(),
          .mean = std::reduce(values.begin(), values.end()) / values.size(),
          .p50 = get_ranked_value(50),
          .p90 = get_ranked_value(90),
          .p99 = get_ranked_value(99),
          .max = values.back()};
}

double get_io_wait(const BootRecord& boot) {
  return std::max(0.0, boot.boot_time_s - boot.think_time_s);
}

std::map<std::string, std::vector<BootRecord>> group_boots_by_site(
    const std::vector<BootRecord>& boots, const WorkloadOptions& options) {
  std::map<std::string, std::vector<BootRecord>> sites;
  if (options.satellite_host_count == 0) return sites;
  for (const BootRecord& boot : boots)
    sites[is_satellite_host(options, boot.host_index) ? "satellite" : "main"].push_back(boot);
  return sites;
}

std::vector<BootRecord> select_first_boots(std::vector<BootRecord> boots) {
  std::ranges::sort(boots, {}, &BootRecord::start_s);
  std::set<std::uint32_t> host_indexes;
  std::vector<BootRecord> first_boots;
  for (const BootRecord& boot : boots) {
    if (!boot.is_scan && host_indexes.insert(boot.host_index).second) first_boots.push_back(boot);
  }
  return first_boots;
}

Result<Summary> summarize_results(const StormResults& results, const Workload& workload) {
  Summary summary;
  const std::vector<std::size_t> version_indexes = TRY(check_boots(results, workload, summary));
  summarize_replay(results.replay, summary);
  for (const ReplayResults* reference : {&results.control, &results.limit}) {
    if (reference->boots.empty()) continue;
    TRY(check_boots({.replay = *reference}, workload, summary));
    add_error_counts(summary.errors, reference->errors);
  }
  summary.control = summarize_control(results.control);
  for (const auto& [name, boots] : group_boots_by_site(results.replay.boots, workload.options)) {
    summary.sites[name] = {compute_percentiles(boots, &BootRecord::boot_time_s),
                           compute_percentiles(boots, get_io_wait)};
  }
  summarize_daemons(results, summary);
  summary.array = TRY(summarize_array(results, workload, version_indexes, summary.duration_s));
  LatencyHistogram array_lag;
  for (const ArrayResults& array : results.arrays) merge_histogram(array_lag, array.reply_lag);
  summary.array_lag_s = compute_percentiles(array_lag);
  const ErrorCounts& errors = summary.errors;
  summary.is_correct = errors.wrong_reads + errors.lost_writes + errors.mixed_version_reads +
                           errors.failed_requests + summary.incomplete_desktops +
                           summary.wrong_version_boots + summary.crashed_daemons ==
                       0;
  return summary;
}

}  // namespace bootcache::bench
