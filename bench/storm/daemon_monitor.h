#pragma once

#include <sys/types.h>

#include <optional>

#include "bench/results/results.h"
#include "common/os/socket.h"

namespace bootcache::bench {

// Accumulates one daemon's CPU time, memory and Prometheus counters over measured intervals, each
// of which may be a different process.
class DaemonMonitor {
 public:
  // `usage` has the name, role and memory limit.
  DaemonMonitor(DaemonUsage usage, std::optional<NetworkAddress> metrics_address)
      : usage_(std::move(usage)), metrics_address_(std::move(metrics_address)) {}

  void begin_interval(pid_t pid);

  // Records a crash if the process has exited. Does nothing outside an interval.
  void end_interval();

  [[nodiscard]] const DaemonUsage& get_usage() const { return usage_; }

 private:
  [[nodiscard]] std::map<std::string, double> read_counters() const;

  DaemonUsage usage_;
  std::optional<NetworkAddress> metrics_address_;
  std::optional<pid_t> pid_;
  double initial_cpu_time_s_ = 0;
  std::map<std::string, double> initial_counters_;
};

}  // namespace bootcache::bench
