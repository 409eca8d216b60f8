#pragma once

#include <map>
#include <optional>

#include "array/array_layout.h"
#include "cluster/peer/peer_client.h"
#include "common/async/future.h"

// A node cannot tell a fault of its own path to the array from a block, a file or an array that is
// slow or down for everyone, and failing over helps only in the first case. An agent tells them
// apart by probing the same block over other paths.

namespace bootcache {

// A node's method whose result is ArrayProbe::measure_latency, as a u64 of nanoseconds.
inline constexpr const char* kProbeArrayMethod = "probe_array";

// A probe that takes longer may have waited for the array, and not only for its own path.
inline constexpr Duration kMaxPromptProbeLatency = 250ms;
// It covers a node's retry backoff and reconnection after an outage of the whole array.
inline constexpr Duration kMinGracePeriod = 2500ms;

// `array` and `layout` outlive the method.
void add_array_probe_method(MethodTable& methods, EventLoop& loop, Array& array,
                            ArrayLayout& layout);

// Reads the first bytes of a block, which wait in the array's queue but repeat no block's read.
class ArrayProbe {
 public:
  ArrayProbe(EventLoop& loop, Array& array, ArrayLayout& layout)
      : loop_(loop), array_(array), layout_(layout) {}

  // Without a `block`, it reads the catalog. It shares a pending read of at most `max_age`. It
  // fails at once if the block's file has left several probes unanswered.
  Task<Result<Duration>> measure_latency(std::optional<BlockRequest> block, Duration max_age);

 private:
  struct PendingRead {
    TimePoint start_time;
    Future<Result<Duration>> latency;
  };

  Task<Result<Duration>> time_read(std::optional<BlockRequest> block);
  Task<Status> probe_block(BlockRequest block);

  EventLoop& loop_;
  Array& array_;
  ArrayLayout& layout_;
  std::multimap<BlockAddress, PendingRead> pending_reads_;
  TaskScope tasks_;
};

// An agent's evidence that the array answers. It probes only while it is being asked.
class ArrayMonitor {
 public:
  // Makes `call` to any healthy node but `excluded_node`.
  using NodeCaller =
      Function<Task<Result<std::string>>(MethodCall call, const NetworkAddress& excluded_node)>;

  struct ProbeSuccess {
    TimePoint completion_time;
    Duration latency{};
    // Probes of the same file have failed or been slow just before, so nodes may need a retry.
    bool follows_outage = false;

    // Returns when an older read on a working path has completed too.
    [[nodiscard]] TimePoint get_grace_end_time(Duration recovery_duration) const;
  };

  ArrayMonitor(EventLoop& loop, Array& array, ArrayLayout& layout, NodeCaller call_any_node);

  // Returns the first probe of report.block that started after report.time and succeeded within
  // `max_latency`. Without one, it starts a probe, at a low rate while those of the file fail.
  std::optional<ProbeSuccess> find_success(const StallReport& report,
                                           Duration max_latency = Duration::max());

  // Returns whether this host's own path has answered its latest probes of the file of `address`.
  [[nodiscard]] bool is_readable_locally(const BlockAddress& address) const;

  // An ArrayCheck: returns true once the grace period of a result of find_success has ended.
  bool has_array_answered_since(const StallReport& report);

 private:
  struct BlockState {
    TimePoint use_time;
    bool is_probed = false;
    // Oldest first. Each report uses the first that follows it, so later probes do not delay it.
    std::vector<ProbeSuccess> successes;
  };
  struct FileState {
    TimePoint use_time;
    std::optional<TimePoint> probe_time;  // Of the latest probe, until one succeeds promptly.
    BlockAddress probed_address;
    bool has_probe_failed = false;
    std::map<BlockAddress, StallReport> deferred_reports;  // Probed in turn after that success.
    TimePoint recovery_end_time;
    bool is_local_probe_unanswered = false;
    TimePoint local_probe_time;  // Of the oldest unanswered one.
    bool has_local_success = false;
  };

  void start_probes(const StallReport& report, FileState& file);
  Task<Result<Duration>> probe_through_node(StallReport report);
  void record_probe(const BlockAddress& address, bool is_local, const Result<Duration>& latency);
  void erase_unused_states();

  EventLoop& loop_;
  ArrayProbe local_probe_;
  NodeCaller call_any_node_;
  std::map<BlockAddress, BlockState> blocks_;
  std::map<BlockAddress, FileState> files_;  // By the address of the first block.
  TimePoint sweep_time_;
  TimePoint failover_time_;  // When has_array_answered_since last returned true.
  TaskScope tasks_;
};

}  // namespace bootcache
