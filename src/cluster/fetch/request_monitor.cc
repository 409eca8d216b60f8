#include "cluster/fetch/request_monitor.h"

#include "cluster/rpc/failover_timing.h"
#include "cluster/transport/message_codec.h"

namespace bootcache {
namespace {

// Heartbeats find a stall of the whole node before this.
constexpr Duration kFirstQueryDelay = 1500ms;
constexpr Duration kQueryInterval = 500ms;
// Preloads can wait for idle array time for hours.
constexpr Duration kPreloadQueryInterval = 2s;
// No desktop waits, so a read that is merely slow need not be repeated.
constexpr Duration kMinPreloadDuration = 15s;
// Exceeds the time between two attempts at a node that refuses them.
constexpr Duration kRefusalLifetime = 2 * kFailoverTarget;
// The time that a node gets to answer, even after the read's deadline.
constexpr Duration kMinTransferDuration = 700ms;
static_assert(kQueryInterval < kMinTransferDuration);
// Leaves the time for a probe and for the next node.
constexpr Duration kRequestDeadline = kMaxFailoverDuration - kFailoverTarget;
// A read can need three map blocks and its data block after that deadline.
constexpr Duration kOverloadReplyTimeout = 200ms;
static_assert(kRequestDeadline + 4 * kOverloadReplyTimeout < kMaxFailoverDuration);

bool is_array_delay(ReadState state) {
  return state == ReadState::kSlowPath || state == ReadState::kOverdue;
}

}  // namespace

Status RequestMonitor::check_request(Duration failover_duration,
                                     const std::function<bool()>& has_faster_source) {
  wait_duration_ += kCheckInterval;
  query_age_ += kCheckInterval;
  transfer_duration_ += kCheckInterval;
  refusal_lifetime_ -= kCheckInterval;
  if (expects_overload_ && !has_reply_ && wait_duration_ >= kOverloadReplyTimeout) {
    has_failed_ = true;
    return make_error(ErrorCode::kTimeout, "no reply for {} s during an overload",
                      to_seconds(wait_duration_));
  }
  const bool is_refused = refusal_lifetime_ > 0s;
  const bool is_past_deadline =
      skips_grace_period_ || (failover_duration >= kMinTransferDuration &&
                              failover_duration + wait_duration_ >= kRequestDeadline);
  TRY(check_array_delay(!is_refused && !is_past_deadline));
  const Duration max_transfer_duration =
      std::max(kRequestDeadline - failover_duration, kMinTransferDuration);
  // A node without the method may be waiting for a saturated array.
  if ((!is_method_missing_ || failover_duration >= kFailoverTarget) &&
      transfer_duration_ >= max_transfer_duration && has_faster_source()) {
    has_failed_ = true;
    return make_error(ErrorCode::kUnavailable, "no reply within the failover deadline of {} s",
                      to_seconds(kMaxFailoverDuration));
  }
  // The node must have been asked before its time runs out.
  const Duration first_query_delay =
      std::min(kFirstQueryDelay, max_transfer_duration - kQueryInterval);
  const bool is_first_query = query_age_ == wait_duration_;
  const bool is_query_due = (is_past_deadline && wait_duration_ < kFirstQueryDelay) ||
                            query_age_ >= (is_first_query ? first_query_delay : kQueryInterval);
  if (is_query_due && !is_refused && !is_method_missing_ && query_.is_empty()) query_state();
  return {};
}

Status RequestMonitor::check_preload() {
  preload_duration_ += kCheckInterval;
  if (!skips_grace_period_ && preload_duration_ < kMinPreloadDuration) return {};
  TRY(check_array_delay(!skips_grace_period_));
  preload_query_age_ += kCheckInterval;
  if (preload_query_age_ >= (skips_grace_period_ ? kQueryInterval : kPreloadQueryInterval) &&
      !is_method_missing_ && query_.is_empty()) {
    preload_query_age_ = {};
    query_state(/*is_preload=*/true);
  }
  return {};
}

Status RequestMonitor::check_array_delay(bool needs_grace_period) {
  if (!is_array_delay(state_) || !is_readable_elsewhere(needs_grace_period)) return {};
  has_failed_ = true;
  return make_error(ErrorCode::kUnavailable, "its array read is late, and the block is readable");
}

bool RequestMonitor::has_array_delay() const { return is_array_delay(state_); }

void RequestMonitor::expect_overload(Duration failover_duration) {
  if (failover_duration < kMaxHeartbeatTimeout) return;
  expects_overload_ = true;
  query_state();
}

void RequestMonitor::record_refusal() {
  has_reply_ = true;
  query_.cancel_tasks();
  refusal_lifetime_ = kRefusalLifetime;
  record_state(ReadState::kOverdue, loop_.get_time());
}

void RequestMonitor::query_state(bool is_preload) {
  query_age_ = {};
  MethodCall call{.method = kReadStateMethod, .argument = encode_block_argument(*report_.block)};
  // The query must not hasten a preload's handshake.
  if (is_preload) call.read_class = ReadClass::kPreload;
  query_.spawn_task(
      peers_.call_method(report_.node_address, std::move(call)),
      [this, is_preload, query_time = loop_.get_time()](const Result<std::string>& reply) {
        has_reply_ |= reply || !is_outage(reply.error());
        if (reply) {
          const auto state = ByteReader(to_bytes(*reply)).read_value<ReadState>();
          // Probes for every queued preload would add to a slow array's load.
          const bool is_ignored = is_preload && state == ReadState::kSlowPath;
          record_state(is_ignored ? ReadState::kNormal : state, query_time);
        } else {
          is_method_missing_ = reply.error().code == ErrorCode::kUnsupported;
        }
      });
}

void RequestMonitor::record_state(ReadState state, TimePoint time) {
  // A slow probe says nothing about a read that was issued after it.
  const bool is_new_read = state == ReadState::kOverdue && state_ == ReadState::kSlowPath &&
                           !array_monitor_.find_success(report_, kMaxPromptProbeLatency);
  if (is_array_delay(state) && (!is_array_delay(state_) || is_new_read)) {
    report_.time = loop_.get_time();
    array_monitor_.find_success(report_);  // Starts a probe.
  }
  if (state != ReadState::kCached) transfer_duration_ = {};
  state_ = state;
  state_time_ = time;
}

bool RequestMonitor::is_readable_elsewhere(bool needs_grace_period) {
  const std::optional<ArrayMonitor::ProbeSuccess> success = array_monitor_.find_success(
      report_, state_ == ReadState::kSlowPath ? kMaxPromptProbeLatency : Duration::max());
  if (!success) return false;
  if (!needs_grace_period && !success->follows_outage) return true;
  // The first query after that time follows within kQueryInterval.
  return state_time_ >= success->get_grace_end_time(kMinGracePeriod - kQueryInterval);
}

}  // namespace bootcache
