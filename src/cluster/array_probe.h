#pragma once

#include <deque>
#include <optional>

#include "array/array.h"
#include "cluster/rpc/rpc.h"
#include "common/async/future.h"

// A node cannot tell a hung path to the array from an array that is slow or down for everyone, and
// failing over helps only in the first case. An agent tells them apart by probing other paths.

namespace bootcache {

// A node's method whose result is ArrayProbe::measure_latency, as a u64 of nanoseconds.
inline constexpr const char* kProbeArrayMethod = "probe_array";

// `array` outlives the method.
void add_array_probe_method(MethodTable& methods, EventLoop& loop, Array& array);

// Reads the first bytes of the catalog, which wait in the array's queue but repeat no block's read.
class ArrayProbe {
 public:
  ArrayProbe(EventLoop& loop, Array& array) : loop_(loop), array_(array) {}

  // Concurrent callers share one read.
  Task<Result<Duration>> measure_latency();

 private:
  Task<Result<Duration>> time_read();

  EventLoop& loop_;
  Array& array_;
  std::optional<Future<Result<Duration>>> latency_;
  TaskScope tasks_;
};

// An agent's evidence that the array answers. It probes only while it is being asked.
class ArrayMonitor {
 public:
  // Makes `call` to any healthy node.
  using NodeCaller = Function<Task<Result<std::string>>(MethodCall call)>;

  ArrayMonitor(EventLoop& loop, Array& array, NodeCaller call_any_node);

  // An ArrayCheck: returns true if a probe that started after `report_time` has succeeded, long
  // enough ago that an older read on a working path would have completed too.
  bool has_array_answered_since(TimePoint report_time);

 private:
  struct ProbeSuccess {
    TimePoint completion_time;
    Duration latency{};
  };

  void start_probes();
  Task<Result<Duration>> probe_through_node();
  void record_probe(const Result<Duration>& latency);

  EventLoop& loop_;
  ArrayProbe local_probe_;
  NodeCaller call_any_node_;
  TimePoint probe_time_;
  // Oldest first, and never empty. Each report uses the first that follows it, so later probes do
  // not delay it.
  std::deque<ProbeSuccess> successes_{ProbeSuccess{}};
  TimePoint failover_time_;  // When has_array_answered_since last returned true.
  TaskScope local_task_;
  TaskScope node_tasks_;
};

}  // namespace bootcache
