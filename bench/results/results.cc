#include "bench/results/results.h"

#include <algorithm>

namespace bootcache::bench {
namespace {

template <typename T>
void append_elements(std::vector<T>& total, const std::vector<T>& part) {
  total.insert(total.end(), part.begin(), part.end());
}

}  // namespace

void add_error_counts(ErrorCounts& total, const ErrorCounts& part) {
  for (const auto count : {&ErrorCounts::wrong_reads, &ErrorCounts::lost_writes,
                           &ErrorCounts::mixed_version_reads, &ErrorCounts::failed_requests}) {
    total.*count += part.*count;
  }
}

MachineSample sum_samples(const MachineRecord& machine, double start_s, double end_s) {
  MachineSample total;
  double time_s = 0;
  for (const MachineSample& sample : machine.samples) {
    const double sample_start_s = std::exchange(time_s, time_s + sample.duration_ms / 1e3);
    if (time_s > start_s && sample_start_s < end_s) add_sample(total, sample);
  }
  return total;
}

void add_sample(MachineSample& total, const MachineSample& part) {
  for (const auto field : kMachineSampleFields) total.*field += part.*field;
}

double get_rate(const MachineSample& sample, std::int64_t MachineSample::* field) {
  return static_cast<double>(sample.*field) / std::max<std::int64_t>(sample.duration_ms, 1);
}

void merge_replay_results(ReplayResults& total, const ReplayResults& part) {
  append_elements(total.machines, part.machines);
  append_elements(total.boots, part.boots);
  append_elements(total.stolen_cores, part.stolen_cores);
  add_error_counts(total.errors, part.errors);
  for (const auto count : {&ReplayResults::read_bytes, &ReplayResults::written_bytes,
                           &ReplayResults::read_back_bytes, &ReplayResults::reconnect_count,
                           &ReplayResults::cpu_time_ns, &ReplayResults::run_queue_time_ns}) {
    total.*count += part.*count;
  }
  for (const auto histogram : {&ReplayResults::read_latency, &ReplayResults::write_latency,
                               &ReplayResults::flush_latency, &ReplayResults::bulk_latency,
                               &ReplayResults::timer_lag, &ReplayResults::background_latency}) {
    merge_histogram(total.*histogram, part.*histogram);
  }
  total.seconds.resize(std::max(total.seconds.size(), part.seconds.size()));
  for (std::size_t index = 0; index < part.seconds.size(); ++index) {
    total.seconds[index].read_bytes += part.seconds[index].read_bytes;
    total.seconds[index].stalled_reads += part.seconds[index].stalled_reads;
  }
}

Status merge_storm_results(StormResults& total, const StormResults& part) {
  if (total.replay.boots.empty()) {
    total.workload = part.workload;
    total.system = part.system;
    total.cache_state = part.cache_state;
    total.start_unix_time_s = part.start_unix_time_s;
  } else if (!part.replay.boots.empty() && (total.workload != part.workload ||
                                            total.start_unix_time_s != part.start_unix_time_s)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the results of host {} have other workload options or another --start-at "
                      "than those of host {}",
                      part.replay.boots.front().host_index, total.replay.boots.front().host_index);
  }
  merge_replay_results(total.replay, part.replay);
  merge_replay_results(total.control, part.control);
  merge_replay_results(total.limit, part.limit);
  append_elements(total.arrays, part.arrays);
  append_elements(total.daemons, part.daemons);
  append_elements(total.actions, part.actions);
  for (const auto& [name, usage] : part.sources) {
    total.sources[name].bytes += usage.bytes;
    total.sources[name].wait_time_s += usage.wait_time_s;
  }
  return {};
}

}  // namespace bootcache::bench
