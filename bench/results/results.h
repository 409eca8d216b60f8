#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "bench/results/latency_histogram.h"
#include "bench/workload/workload_options.h"

// The raw measurements of a storm. Unless a comment says otherwise, times are seconds from the
// start of the storm. summary.h derives the reported figures.

namespace bootcache::bench {

struct BootRecord {
  std::string desktop_id;
  std::uint32_t host_index = 0;
  bool is_scan = false;
  // False if the boot failed to connect or was abandoned; boot_time_s is then a lower bound.
  bool is_complete = false;
  int version_index = -1;  // The image version that the reads matched, or -1 if undetermined.
  double start_s = 0;      // The scheduled power-on.
  double connect_time_s = 0;
  double boot_time_s = 0;
  double think_time_s = 0;  // The boot time on zero-latency storage.
  // From the power-on until a third, and two thirds, of the requests had completed.
  double one_third_time_s = 0;
  double two_thirds_time_s = 0;
  // The parts of boot_time_s after the connection, as in PathWaits.
  double fast_read_wait_s = 0;
  double slow_read_wait_s = 0;
  double write_wait_s = 0;
  double flush_wait_s = 0;
  double replay_lag_s = 0;
  std::uint32_t reconnect_count = 0;
  double bulk_time_s = 0;  // Of the scan and the update after the boot, if they ended.
};

// The use of the cores that the replay may run on, and of the busiest network interface and disk,
// in one interval of about a second. They are integers to keep the files small.
struct MachineSample {
  std::int64_t duration_ms = 0;
  std::int64_t agent_ms = 0;
  std::int64_t node_ms = 0;
  std::int64_t replay_ms = 0;
  std::int64_t busy_ms = 0;  // Of all processes and the kernel.
  std::int64_t steal_ms = 0;
  std::int64_t idle_ms = 0;
  std::int64_t received_kib = 0;
  std::int64_t sent_kib = 0;
  std::int64_t disk_busy_ms = 0;
  std::int64_t disk_read_kib = 0;
  std::int64_t disk_written_kib = 0;
  std::int64_t received_packets = 0;
  std::int64_t sent_packets = 0;
};

inline constexpr std::array kMachineSampleFields = {
    &MachineSample::duration_ms,      &MachineSample::agent_ms,
    &MachineSample::node_ms,          &MachineSample::replay_ms,
    &MachineSample::busy_ms,          &MachineSample::steal_ms,
    &MachineSample::idle_ms,          &MachineSample::received_kib,
    &MachineSample::sent_kib,         &MachineSample::disk_busy_ms,
    &MachineSample::disk_read_kib,    &MachineSample::disk_written_kib,
    &MachineSample::received_packets, &MachineSample::sent_packets};

// One machine, from the start of the storm to the end of its last desktop.
struct MachineRecord {
  std::vector<std::uint32_t> host_indexes;
  std::vector<MachineSample> samples;
  // The distinct non-zero blocks that each host's desktops read, and the blocks that its agent
  // fetched, both summed over the hosts. They are zero without the agents' metrics.
  std::uint64_t needed_blocks = 0;
  std::uint64_t fetched_blocks = 0;
};

struct ErrorCounts {
  std::uint64_t wrong_reads = 0;
  std::uint64_t lost_writes = 0;
  std::uint64_t mixed_version_reads = 0;
  std::uint64_t failed_requests = 0;  // Failed connections included.
};

struct ReplaySecond {
  std::uint64_t read_bytes = 0;
  // The mean number of outstanding reads that took longer than kStalledReadLatency.
  double stalled_reads = 0;
};

inline constexpr Duration kStalledReadLatency = 50ms;

struct ReplayResults {
  std::vector<BootRecord> boots;
  ErrorCounts errors;
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t read_back_bytes = 0;  // Read after the boots, to check their writes.
  std::uint64_t reconnect_count = 0;
  // The replay's threads, running and waiting for a core. Either can delay the receipt of a reply.
  std::uint64_t cpu_time_ns = 0;
  std::uint64_t run_queue_time_ns = 0;
  // Per machine: the mean number of cores that its hypervisor withheld during the replay.
  std::vector<double> stolen_cores;
  std::vector<MachineRecord> machines;
  LatencyHistogram read_latency;
  LatencyHistogram write_latency;
  LatencyHistogram flush_latency;
  LatencyHistogram bulk_latency;  // The requests of the scans and updates after the boots.
  LatencyHistogram timer_lag;
  LatencyHistogram background_latency;
  std::vector<ReplaySecond> seconds;
};

struct ArraySecond {
  std::uint64_t reads = 0;  // Without the background client's.
  double busy_fraction = 0;
};

// The reads of one image version, as the array counted them.
struct ExportReads {
  std::uint64_t layout_checksum = 0;
  // Runs of (block count, number of requests that overlapped each of those blocks).
  std::vector<std::pair<std::uint32_t, std::uint32_t>> block_runs;
};

// The counts of one array process. A read is one started 64 KiB of a request.
struct ArrayResults {
  double reads_per_second = 0;  // Its share of the rating, which is 0 for --repository-server.
  std::uint64_t image_reads = 0;
  std::uint64_t repository_reads = 0;
  std::uint64_t publisher_reads = 0;  // Of `image publish` and `image verify` during the storm.
  std::map<std::string, ExportReads> exports;
  std::map<std::int64_t, ArraySecond> seconds;  // Keyed by Unix time.
  LatencyHistogram reply_lag;  // How much later than the model's time each reply was sent.
};

struct DaemonUsage {
  std::string name;
  std::string role;  // Such as "agent" or "node".
  bool has_crashed = false;
  double cpu_time_s = 0;
  std::uint64_t memory_limit_bytes = 0;  // 0 if unknown.
  std::uint64_t initial_rss_bytes = 0;
  std::uint64_t peak_rss_bytes = 0;
  // The increase of each Prometheus counter during the storm, keyed by name{labels}.
  std::map<std::string, double> counters;
};

struct ActionRecord {
  std::string name;
  double start_s = 0;
  double end_s = 0;
};

// What the agents attribute to one source of blocks, such as the host cache.
struct SourceUsage {
  std::uint64_t bytes = 0;
  double wait_time_s = 0;
};

// A whole storm, or the part of it that one `array`, `replay` or `background` process measured.
struct StormResults {
  WorkloadOptions workload;  // Meaningful only with boots.
  std::string system = "bootcache";
  std::string cache_state = "cold";
  std::int64_t start_unix_time_s = 0;
  ReplayResults replay;
  ReplayResults control;  // The same boots again on the running daemons. It may have no boots.
  ReplayResults limit;    // The same boots from local files. It may have no boots.
  std::vector<ArrayResults> arrays;
  std::vector<DaemonUsage> daemons;
  std::vector<ActionRecord> actions;
  std::map<std::string, SourceUsage> sources;
};

void add_error_counts(ErrorCounts& total, const ErrorCounts& part);

// Returns the sum of the samples that overlap the time from `start_s` to `end_s`.
MachineSample sum_samples(const MachineRecord& machine, double start_s = 0,
                          double end_s = std::numeric_limits<double>::infinity());

void add_sample(MachineSample& total, const MachineSample& part);

// Returns `field` divided by the duration, such as a number of cores for a CPU time.
double get_rate(const MachineSample& sample, std::int64_t MachineSample::* field);

void merge_replay_results(ReplayResults& total, const ReplayResults& part);

// Returns kInvalidArgument if both have boots, but of different workloads or start times.
Status merge_storm_results(StormResults& total, const StormResults& part);

}  // namespace bootcache::bench
