#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/results/results.h"

namespace bootcache::bench {

// The processes whose CPU time a sample lists separately.
struct DaemonPids {
  std::vector<pid_t> agents;
  std::vector<pid_t> nodes;
};

// Measures this machine's CPU, network and disk use from /proc.
class MachineSampler {
 public:
  MachineSampler(DaemonPids pids, TimePoint storm_start)
      : pids_(std::move(pids)), storm_start_(storm_start) {}

  // Appends the use since the previous call. The first call appends an empty sample, which lasts
  // from the start of the storm.
  void take_sample();

  [[nodiscard]] const std::vector<MachineSample>& get_samples() const { return samples_; }

 private:
  // Cumulative values, for each device and once for the cores.
  using Counters = std::map<std::string, MachineSample>;

  [[nodiscard]] Counters read_counters() const;

  DaemonPids pids_;
  TimePoint storm_start_;
  std::optional<Counters> previous_counters_;
  std::vector<MachineSample> samples_;
};

}  // namespace bootcache::bench
