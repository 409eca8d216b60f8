#pragma once

#include <algorithm>
#include <functional>

#include "bench/results/results.h"
#include "bench/workload/workload.h"

// The figures that a storm reports. docs/benchmarking.md defines them.

namespace bootcache::bench {

// Nearest-rank percentiles.
struct Percentiles {
  std::uint64_t count = 0;
  double mean = 0;
  double p50 = 0;
  double p90 = 0;
  double p99 = 0;
  double max = 0;
};

Percentiles compute_percentiles(const LatencyHistogram& histogram);
Percentiles compute_percentiles(std::vector<double> values);

// Ignores scans.
Percentiles compute_percentiles(const std::vector<BootRecord>& boots, const auto& get_value) {
  std::vector<double> values;
  for (const BootRecord& boot : boots) {
    if (!boot.is_scan) values.push_back(std::invoke(get_value, boot));
  }
  return compute_percentiles(std::move(values));
}

double get_io_wait(const BootRecord& boot);

// Returns the boots of each site by its name, or nothing without --satellite-hosts.
std::map<std::string, std::vector<BootRecord>> group_boots_by_site(
    const std::vector<BootRecord>& boots, const WorkloadOptions& options);

// Returns the earliest boot of each host.
std::vector<BootRecord> select_first_boots(std::vector<BootRecord> boots);

struct ArraySummary {
  double reads_per_second = 0;
  std::uint64_t reads = 0;  // image_reads + repository_reads.
  std::uint64_t image_reads = 0;
  std::uint64_t repository_reads = 0;
  std::uint64_t publisher_reads = 0;
  std::uint64_t floor = 0;
  double reads_per_floor = 0;
  double floor_time_s = 0;
  std::uint64_t unneeded_blocks = 0;  // Distinct blocks that were read, but by no desktop.
  std::uint64_t blocks_read_twice = 0;
  std::uint64_t duplicate_reads = 0;  // Reads of a distinct block after its first.
  std::uint64_t common_blocks = 0;
  std::uint64_t common_blocks_read_twice = 0;
  std::uint64_t peak_reads_per_second = 0;
  double busy_fraction = 0;
  std::uint64_t stalled_seconds = 0;
  double busy_fraction_while_stalled = 0;
  std::vector<ArraySecond> seconds;  // Over all array processes, from the start of the storm.
};

// The daemons of one role.
struct RoleSummary {
  std::uint64_t daemon_count = 0;
  double cpu_time_s = 0;
  std::uint64_t memory_limit_bytes = 0;
  std::uint64_t max_initial_rss_bytes = 0;
  std::uint64_t max_peak_rss_bytes = 0;
};

// All zero for a storm without a control.
struct ControlSummary {
  Percentiles boot_time_s;
  Percentiles io_wait_s;
  double first_boot_time_s = 0;
};

struct SiteSummary {
  Percentiles boot_time_s;
  Percentiles io_wait_s;
};

inline constexpr std::string_view kNodeSentBytesMetric = "bootcache_node_sent_bytes_total";

struct Summary {
  // No error, incomplete desktop, wrong version or crashed daemon, in the storm, control or limit.
  bool is_correct = false;
  ErrorCounts errors;
  std::uint64_t incomplete_desktops = 0;  // Desktops without a record included.
  std::uint64_t wrong_version_boots = 0;
  std::uint64_t crashed_daemons = 0;

  double duration_s = 0;
  double read_gib_per_second = 0;
  Percentiles boot_time_s;
  Percentiles io_wait_s;
  double first_boot_time_s = 0;  // The median, over hosts, of each host's earliest boot.
  ControlSummary control;
  std::map<std::string, SiteSummary> sites;  // Empty with one site.
  Percentiles bulk_time_s;
  Percentiles bulk_latency_s;
  Percentiles stolen_cores;  // Over machines.
  Percentiles connect_time_s;
  Percentiles read_latency_s;
  Percentiles write_latency_s;
  Percentiles flush_latency_s;
  Percentiles background_latency_s;
  Percentiles timer_lag_s;
  Percentiles replay_lag_s;
  Percentiles array_lag_s;

  ArraySummary array;
  std::map<std::string, RoleSummary> roles;
  double daemon_cpu_s_per_gib = 0;  // Per GiB that the desktops read, without the read-back.
  double mean_node_sent_bytes = 0;
  double max_node_sent_bytes = 0;
};

// Returns the latency of the slowest read, write or flush.
inline double get_longest_request_time(const Summary& summary) {
  return std::max({summary.read_latency_s.max, summary.write_latency_s.max,
                   summary.flush_latency_s.max, summary.bulk_latency_s.max});
}

// Returns kInvalidArgument if `results` has boots or array counts that do not belong to `workload`.
Result<Summary> summarize_results(const StormResults& results, const Workload& workload);

}  // namespace bootcache::bench
