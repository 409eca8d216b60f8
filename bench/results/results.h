#pragma once

#include <cstdint>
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
  double replay_lag_s = 0;  // The part of boot_time_s by which the replay itself was late.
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
  LatencyHistogram read_latency;
  LatencyHistogram write_latency;
  LatencyHistogram flush_latency;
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
  double reads_per_second = 0;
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
  std::vector<ArrayResults> arrays;
  std::vector<DaemonUsage> daemons;
  std::vector<ActionRecord> actions;
  std::map<std::string, SourceUsage> sources;
};

void add_error_counts(ErrorCounts& total, const ErrorCounts& part);

void merge_replay_results(ReplayResults& total, const ReplayResults& part);

// Returns kInvalidArgument if both have boots, but of different workloads or start times.
Status merge_storm_results(StormResults& total, const StormResults& part);

}  // namespace bootcache::bench
