#pragma once

#include <functional>

#include "array/array_source.h"
#include "cluster/fetch/array_probe.h"

namespace bootcache {

// A node's method. Its argument is a block, and its result the ReadState of that block as a u8.
inline constexpr const char* kReadStateMethod = "get_read_state_v1";

// Decides when one request of a desktop leaves a node that answers heartbeats. Latency alone is no
// reason, because a saturated array delays every reader. It asks the node why the block is late,
// and needs evidence that another node would not be late for the same reason.
class RequestMonitor {
 public:
  static constexpr Duration kCheckInterval = 100ms;

  RequestMonitor(EventLoop& loop, PeerClient& peers, ArrayMonitor& array_monitor,
                 const NetworkAddress& node_address, const BlockRequest& request)
      : loop_(loop),
        peers_(peers),
        array_monitor_(array_monitor),
        report_{node_address, request, {}} {}

  // Call it every kCheckInterval while a desktop waits, whose read has already lost
  // `failover_duration` to other nodes. Returns an error if the request should leave.
  // `has_faster_source` tells a slow link of the node from a slow link of this host.
  Status check_request(Duration failover_duration, const std::function<bool()>& has_faster_source);

  // Call it instead for a preload, which leaves only if the node's read of its block is overdue.
  Status check_preload();

  // Returns whether a check has returned an error.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // Returns whether the node has last attributed the delay to its path to the array.
  [[nodiscard]] bool has_array_delay() const;

  // Other requests for the same file have already waited for this node.
  void skip_grace_period() { skips_grace_period_ = true; }

  // Call it before the request is sent, if another node has just left a request without any reply.
  // A read that has already lost `failover_duration` may then have no time for several more, so it
  // leaves with kTimeout unless the node promptly reports its state.
  void expect_overload(Duration failover_duration);

  // Returns whether the node has answered any query.
  [[nodiscard]] bool has_reply() const { return has_reply_; }

  // The node has replied that the block's --no-copy source is unavailable.
  void record_refusal();

 private:
  void query_state(bool is_preload = false);
  void record_state(ReadState state, TimePoint time);
  Status check_array_delay(bool needs_grace_period);
  bool is_readable_elsewhere(bool needs_grace_period);

  EventLoop& loop_;
  PeerClient& peers_;
  ArrayMonitor& array_monitor_;
  StallReport report_;  // Its time is that of the first state of the current array delay.
  // These are sums of kCheckInterval, so they exclude time in which this process did not run.
  Duration wait_duration_{};
  Duration query_age_{};
  Duration preload_duration_{};
  Duration preload_query_age_{};
  Duration refusal_lifetime_{};
  Duration transfer_duration_{};  // Since the node last reported that it lacks the block.

  ReadState state_ = ReadState::kNormal;
  TimePoint state_time_;
  bool is_method_missing_ = false;
  bool has_failed_ = false;
  bool has_reply_ = false;
  bool expects_overload_ = false;
  bool skips_grace_period_ = false;
  TaskScope query_;
};

}  // namespace bootcache
