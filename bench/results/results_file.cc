#include "bench/results/results_file.h"

#include "common/json.h"
#include "common/os/file_system.h"

namespace bootcache::bench {

constexpr int kResultsFormatVersion = 1;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    WorkloadOptions, name, seed, morning, host_count, desktop_count, window_s, cutoff_s,
    think_time_s, array_reads_per_second, image_count, version_count, patched_fraction, image_bytes,
    boot_bytes, tail_fraction, application_bytes, zipf_exponent, is_incompressible, herd_fraction,
    hot_block_count, scan_bytes, fault, trace_files, satellite_host_count, desktop_scan_bytes,
    desktop_update_bytes, bulk_bytes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, bucket_counts, sample_count, sum_ns,
                                   maximum_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BootRecord, desktop_id, host_index, is_scan,
                                                is_complete, version_index, start_s, connect_time_s,
                                                boot_time_s, think_time_s, one_third_time_s,
                                                two_thirds_time_s, fast_read_wait_s,
                                                slow_read_wait_s, write_wait_s, flush_wait_s,
                                                replay_lag_s, reconnect_count, bulk_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MachineSample, duration_ms, agent_ms, node_ms,
                                                replay_ms, busy_ms, steal_ms, idle_ms, received_kib,
                                                sent_kib, disk_busy_ms, disk_read_kib,
                                                disk_written_kib, received_packets, sent_packets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineRecord, host_indexes, samples, needed_blocks,
                                   fetched_blocks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ErrorCounts, wrong_reads, lost_writes, mixed_version_reads,
                                   failed_requests)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplaySecond, read_bytes, stalled_reads)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReplayResults, boots, errors, read_bytes,
                                                written_bytes, read_back_bytes, reconnect_count,
                                                cpu_time_ns, run_queue_time_ns, stolen_cores,
                                                machines, read_latency, write_latency,
                                                flush_latency, bulk_latency, timer_lag,
                                                background_latency, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ArraySecond, reads, busy_fraction)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportReads, layout_checksum, block_runs)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArrayResults, reads_per_second, image_reads,
                                                repository_reads, publisher_reads, exports, seconds,
                                                reply_lag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DaemonUsage, name, role, has_crashed, cpu_time_s,
                                   memory_limit_bytes, initial_rss_bytes, peak_rss_bytes, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ActionRecord, name, start_s, end_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceUsage, bytes, wait_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StormResults, workload, system, cache_state,
                                                start_unix_time_s, replay, control, limit, arrays,
                                                daemons, actions, sources)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Percentiles, count, mean, p50, p90, p99, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ArraySummary, reads_per_second, reads, image_reads,
                                   repository_reads, publisher_reads, floor, reads_per_floor,
                                   floor_time_s, unneeded_blocks, blocks_read_twice,
                                   duplicate_reads, common_blocks, common_blocks_read_twice,
                                   peak_reads_per_second, busy_fraction, stalled_seconds,
                                   busy_fraction_while_stalled, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoleSummary, daemon_count, cpu_time_s, memory_limit_bytes,
                                   max_initial_rss_bytes, max_peak_rss_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ControlSummary, boot_time_s, io_wait_s, first_boot_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteSummary, boot_time_s, io_wait_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, is_correct, errors, incomplete_desktops,
                                   wrong_version_boots, crashed_daemons, duration_s,
                                   read_gib_per_second, boot_time_s, io_wait_s, first_boot_time_s,
                                   control, sites, bulk_time_s, bulk_latency_s, stolen_cores,
                                   connect_time_s, read_latency_s, write_latency_s, flush_latency_s,
                                   background_latency_s, timer_lag_s, replay_lag_s, array_lag_s,
                                   array, roles, daemon_cpu_s_per_gib, mean_node_sent_bytes,
                                   max_node_sent_bytes)

std::string format_results_json(const StormResults& results, const Summary* summary) {
  Json document = results;
  document["format_version"] = kResultsFormatVersion;
  if (summary != nullptr) document["summary"] = *summary;
  return encode_json(document) + "\n";
}

Status save_results(const std::string& path, const StormResults& results, const Summary* summary) {
  return get_posix_file_system().replace_file(path,
                                              to_bytes(format_results_json(results, summary)));
}

Result<StormResults> load_results(const std::string& path) {
  const Bytes content = TRY(get_posix_file_system().read_file(path));
  try {
    const auto document = Json::parse(to_text(content));
    if (const int version = document.at("format_version"); version != kResultsFormatVersion) {
      return make_error(ErrorCode::kUnsupported, "'{}' has format_version {}; expected {}", path,
                        version, kResultsFormatVersion);
    }
    return document.get<StormResults>();
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "'{}' is not a results file: {}", path,
                      exception.what());
  }
}

}  // namespace bootcache::bench
