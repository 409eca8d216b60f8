#include "cluster/peer/peer.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kBackgroundHeartbeatInterval = 4 * kDemandHeartbeatInterval;
// A silence of this length makes a peer a suspect, and the other members are probed.
constexpr Duration kMinSuspectSilence = 300ms;
// Their timeout while the suspect fails, so that all peers behind a partition fail together.
constexpr Duration kPartitionTimeout = kMinHeartbeatTimeout - kMinSuspectSilence;
// The heartbeat timeout is this multiple of the usual silence, within its limits.
constexpr int kTimeoutFactor = 3;
// A longer silence was an outage, and says nothing about the usual delay.
constexpr Duration kMaxUsualSilence = kMaxHeartbeatTimeout / 2;
static_assert(kMaxUsualSilence > kMinHeartbeatTimeout, "a late reply must lengthen the timeout");

// A reply after this long needed a TCP retransmission, or came from an overloaded host.
constexpr Duration kMinLateReplyDelay = 200ms;
constexpr Duration kLateReplyLifetime = 1min;

// A path that drops only large packets completes every handshake, and delivers no block.
constexpr std::uint64_t kMaxReplacementsWithoutBlock = 3;

constexpr Duration kRestartPollInterval = 20ms;

constexpr int kMaxConsecutiveCorruptBlocks = 3;

// After a partition, TCP's retransmission backoff can keep an old connection silent for minutes.
constexpr Duration kMinReconnectDelay = 4s;
// An acknowledged channel is kept for this long.
constexpr Duration kAcknowledgedReconnectDelay = 1min;
constexpr Duration kNonMemberLifetime = 1min;

// From its third failure in a row within kFlapWindow of a readmission, a peer is quarantined.
constexpr int kFlapCount = 3;
constexpr Duration kFlapWindow = 30s;
constexpr Duration kMinQuarantine = 2s;
constexpr Duration kMaxQuarantine = 16s;

HandshakePriority get_handshake_priority(ReadClass read_class) {
  if (read_class == ReadClass::kPreload) return HandshakePriority::kWarmUp;
  return read_class == ReadClass::kPrefetch ? HandshakePriority::kPrefetch
                                            : HandshakePriority::kDemand;
}

}  // namespace

Peer::Peer(PeerContext& context, const NetworkAddress& address)
    : context_(context),
      quarantine_backoff_(kMinQuarantine, kMaxQuarantine),
      probe_backoff_(2 * kHealthCheckInterval, kFailoverTarget),
      reconnect_backoff_(kMinReconnectDelay, kMinReconnectDelay),
      client_(context.runtime.loop, context.network, address, this) {}

Task<Result<FetchedBlock>> Peer::fetch_block(MessageBody request, BlockRequest expected_block,
                                             Demand& demand) {
  if (demand.get_priority().is_preload()) co_await wait_for_preconnect(demand);
  // An older request has waited for the array, and would start that wait again after each restart.
  const TimePoint retry_deadline = get_time() + kFailoverTarget;
  // One lost connection does not show that the node is down, and a failover rereads the array.
  for (bool is_retry = false;; is_retry = true) {
    // The background probes of a stalled peer bound a cache-only request.
    if (state_ != State::kStalled || !std::holds_alternative<CacheOnlyRequest>(request)) {
      CO_TRY(admit_request());
    } else if (get_time() - heartbeat_time_ >= kDemandHeartbeatInterval) {
      send_heartbeat(HandshakePriority::kRetry);
    }
    const std::uint64_t old_block_count = received_block_count_;
    const std::uint64_t old_connect_count = connect_count_;
    const std::uint64_t old_replacement_count = replacement_count_;
    Result<MessageBody> body = co_await client_.send_request(request, demand);
    if (body) co_return verify_reply(body.take_value(), expected_block);
    const bool is_disconnect =
        state_ == State::kHealthy && body.error().code != ErrorCode::kTimeout;
    const bool may_restart = get_time() < restart_deadline_;
    if (is_disconnect && may_restart && get_time() < retry_deadline &&
        std::holds_alternative<FetchRequest>(request)) {
      co_await sleep_for(context_.runtime.loop, kRestartPollInterval);
      continue;
    }
    if (is_disconnect && !may_restart) {
      // A node that is short of memory closes working connections, even before their first reply.
      const bool is_serving = connect_count_ != old_connect_count && block_time_ &&
                              get_time() - *block_time_ < kReplyDeadline;
      if (!is_retry || received_block_count_ != old_block_count || is_serving ||
          replacement_count_ != old_replacement_count)
        continue;
      mark_disconnected(body.error());
    }
    co_return Failure(std::move(body.error()));
  }
}

Task<Result<std::string>> Peer::call_method(MethodCall call) {
  CO_TRY(admit_request());
  co_return co_await client_.call_method(std::move(call));
}

PeerHealth Peer::get_health() const {
  if (state_ == State::kHealthy) return PeerHealth::kHealthy;
  if (state_ == State::kStalled) {
    // Otherwise each read would wait for the cache of a node that has since fallen silent.
    const bool is_silent = client_.is_heartbeat_pending() &&
                           get_time() - heartbeat_time_ >= 2 * kDemandHeartbeatInterval;
    return is_silent ? PeerHealth::kFailed : PeerHealth::kStalled;
  }
  const bool can_retry = state_ == State::kDisconnected && get_time() >= retry_time_;
  return can_retry ? PeerHealth::kRetryable : PeerHealth::kFailed;
}

bool Peer::may_answer_late() const {
  return state_ == State::kSilent && late_reply_time_ &&
         get_time() - *late_reply_time_ < kLateReplyLifetime &&
         get_time() - failure_time_ < kReplyDeadline;
}

bool Peer::preconnect_channel() {
  if (state_ != State::kHealthy || (client_.has_channel() && !handshake_start_time_)) return false;
  request_handshake(has_handshake_failed_ ? HandshakePriority::kRetry
                                          : HandshakePriority::kPreconnect);
  return true;
}

void Peer::probe_health() {
  if (state_ != State::kHealthy) return;
  if (remaining_probe_attempts_ == 0) remaining_probe_attempts_ = 2;
  send_heartbeat(HandshakePriority::kProbe);
  if (!is_linked()) context_.monitor_peer(*this);
}

void Peer::expect_silence(Duration duration) {
  if (duration <= kMaxUsualSilence) usual_silence_.add_sample(duration, get_time());
}

std::optional<TimePoint> Peer::check_health(Duration elapsed_time) {
  if (!client_.is_heartbeat_pending()) {
    if (is_heartbeat_due()) send_heartbeat(HandshakePriority::kWarmUp);
    if (client_.has_requests()) return std::nullopt;
    unlink();
    close_channel_if_idle();
    return std::nullopt;
  }
  const ChannelActivity activity = client_.poll_activity();
  if (activity == ChannelActivity::kReceived) {
    end_silence();
    unanswered_duration_ = {};
  } else {
    apply_reply_deadline(elapsed_time);
  }
  if (activity != ChannelActivity::kSilent) return std::nullopt;

  silence_ += kHealthCheckInterval;
  if (replace_lossy_channel()) return std::nullopt;
  const Duration usual_silence = std::max(usual_silence_.get_estimate(heartbeat_time_),
                                          context_.common_silence.get_estimate(heartbeat_time_));
  const Duration scaled_timeout = std::min(kTimeoutFactor * usual_silence, kMaxHeartbeatTimeout);
  if (silence_ < std::max(scaled_timeout / 2, kMinSuspectSilence)) return std::nullopt;
  // Profile polls and preloading must not make an idle agent probe every node.
  const bool delays_boot = client_.has_boot_block_request();
  Duration min_timeout = kMinHeartbeatTimeout;
  if (delays_boot && silence_ >= std::max(scaled_timeout, min_timeout)) {
    context_.partition_end_time = get_time() + kPartitionTimeout;
  } else if (get_time() < context_.partition_end_time) {
    min_timeout = kPartitionTimeout;
  }
  if (delays_boot) min_timeout += kHealthCheckInterval;
  if (silence_ >= std::max(scaled_timeout, min_timeout)) {
    mark_failed(State::kSilent,
                {ErrorCode::kUnavailable,
                 fmt::format("{}: no heartbeat reply for {} s", get_name(), to_seconds(silence_))});
    schedule_probe(reconnect_backoff_.take_next_delay(context_.runtime.random));
  }
  return delays_boot ? std::optional(heartbeat_time_) : std::nullopt;
}

void Peer::request_channel(ReadClass read_class) {
  request_handshake(get_handshake_priority(read_class));
}

void Peer::handle_connect(Duration network_delay) {
  const Duration duration = get_time() - std::exchange(handshake_start_time_, {}).value();
  has_handshake_failed_ = false;
  ++connect_count_;
  if (duration >= kMinLateReplyDelay) late_reply_time_ = get_time();
  cancel_queued_handshake();
  // The handshake ends the silence, but is no reply that would extend kReplyDeadline.
  client_.poll_activity();
  if (state_ == State::kHealthy) end_silence();
  // Slow handshakes reveal overloaded hosts before any heartbeat times out.
  if (state_ == State::kHealthy && duration > kDemandHeartbeatInterval)
    context_.common_silence.add_sample(this, std::min(duration, kMaxUsualSilence), get_time());
  context_.handshakes.finish_handshake(*this, duration - network_delay);
}

void Peer::handle_heartbeat(const HeartbeatReply& reply) {
  cancel_queued_handshake();
  remaining_probe_attempts_ = 0;
  if (state_ == State::kHealthy) {
    end_silence();
    if (reply.stall_duration < kMaxHeartbeatTimeout) return;
    mark_failed(State::kStalled, {ErrorCode::kUnavailable,
                                  fmt::format("{}: its main loop has made no progress for {:.1f} s",
                                              get_name(), to_seconds(reply.stall_duration))});
    return schedule_probe(kHealthCheckInterval);
  }
  if (state_ == State::kStalled && reply.stall_duration >= kFailoverTarget) {
    return schedule_probe(probe_backoff_.take_next_delay(context_.runtime.random));
  }
  // A reply soon after the timeout shows that the timeout is too short for this peer.
  const Duration delay = get_time() - heartbeat_time_;
  if (silence_ >= kPartitionTimeout && delay <= kMaxUsualSilence) {
    usual_silence_.add_sample(delay, get_time());
  } else if (get_time() < quarantine_end_time_ && !may_answer_late()) {
    silence_ = {};
    // Its cache is usable meanwhile, unless it has failed for sending wrong bytes.
    if (state_ == State::kSilent || consecutive_corrupt_count_ < kMaxConsecutiveCorruptBlocks)
      state_ = State::kStalled;
    return schedule_probe(quarantine_end_time_ - get_time());
  }
  log_info("peer_readmitted", "peer={}", get_name());
  mark_healthy();
}

void Peer::handle_server_stop() {
  // A node that keeps restarting must not delay a read each time.
  if (get_time() - restart_deadline_ >= kFailoverTarget)
    restart_deadline_ = get_time() + kMinHeartbeatTimeout;
}

void Peer::handle_disconnect(const Error& error) {
  connection_probe_.reset();
  cancel_queued_handshake();
  finish_failed_handshake();
  silence_ = {};
  if (state_ == State::kHealthy) {
    log_debug("peer_disconnected", "error=\"{}\"", error.message);
    if (get_time() < restart_deadline_) remaining_probe_attempts_ = 0;
    if (remaining_probe_attempts_ == 0) return;
    return --remaining_probe_attempts_ > 0 ? send_heartbeat(HandshakePriority::kProbe)
                                           : mark_disconnected(error);
  }
  failure_ = error;
  retry_time_ = get_time() + kHealthCheckInterval;
  schedule_probe(probe_backoff_.take_next_delay(context_.runtime.random));
}

void Peer::start_handshake() {
  if (client_.has_channel()) {
    client_.close_channel(failure_);
    client_.send_heartbeat();
  }
  handshake_start_time_ = get_time();
  if (client_.is_heartbeat_pending()) heartbeat_time_ = get_time();
  client_.open_channel();
}

void Peer::request_handshake(HandshakePriority priority) {
  if (!client_.has_channel()) context_.handshakes.request_handshake(*this, priority);
}

void Peer::finish_failed_handshake() {
  if (!std::exchange(handshake_start_time_, {})) return;
  has_handshake_failed_ = true;
  context_.handshakes.finish_handshake(*this, std::nullopt);
}

void Peer::close_channel(const Error& error) {
  cancel_queued_handshake();
  client_.close_channel(error);
  finish_failed_handshake();
}

// Catalog reads and transfers would otherwise, over time, connect every daemon to every other.
void Peer::close_channel_if_idle() {
  if (is_member_ || state_ != State::kHealthy || is_linked()) return;
  const Duration remaining_time = request_time_ + kNonMemberLifetime - get_time();
  if (remaining_time <= 0s) return close_channel({ErrorCode::kUnavailable, "the channel is idle"});
  timer_ = context_.runtime.loop.start_timer(remaining_time, [this] { close_channel_if_idle(); });
}

Task<> Peer::wait_for_preconnect(Demand& demand) {
  WaitQueue& preconnect_end = context_.handshakes.get_preconnect_end();
  const Demand::Observer observer(demand, [&](const Priority&) { preconnect_end.notify_all(); });
  while (demand.get_priority().is_preload() && context_.handshakes.is_preconnecting())
    co_await preconnect_end.wait_for_notification();
}

void Peer::apply_reply_deadline(Duration elapsed_time) {
  unanswered_duration_ = client_.find_oldest_start_time(ReadClass::kDemand)
                             ? unanswered_duration_ + elapsed_time
                             : Duration{};
  if (unanswered_duration_ < kReplyDeadline) return;
  client_.fail_requests(
      {ErrorCode::kTimeout, fmt::format("{}: no reply for {} s while this host is overloaded",
                                        get_name(), kReplyDeadline / 1s)},
      ReadClass::kDemand);
  unanswered_duration_ = {};
}

bool Peer::replace_lossy_channel() {
  // Handshakes add to an overload, so they serve only to keep this agent from reading the array.
  if (silence_ < kMinLateReplyDelay || !is_member_ || !context_.is_last_healthy_member(*this)) {
    connection_probe_.reset();
    return false;
  }
  if (!connection_probe_) connection_probe_.emplace();
  if (!connection_probe_->has_succeeded()) {
    connection_probe_->add_attempt(context_.network, client_.get_endpoint());
    probed_silence_ = silence_;
    return false;
  }
  late_reply_time_ = get_time();
  // A node that has just resumed answers on both connections.
  if (silence_ < std::max(kMinHeartbeatTimeout, probed_silence_ + kDemandHeartbeatInterval) ||
      replacement_count_ - replacement_count_at_block_ >= kMaxReplacementsWithoutBlock) {
    return false;
  }
  ++replacement_count_;
  connection_probe_.reset();
  log_debug("peer_channel_replaced", "peer={}", get_name());
  close_channel({ErrorCode::kUnavailable, get_name() + ": the connection loses packets"});
  send_heartbeat(HandshakePriority::kDemand);
  return true;
}

Status Peer::admit_request() {
  request_time_ = get_time();
  const PeerHealth health = get_health();
  if (health > PeerHealth::kRetryable) return Failure(failure_);
  if (health == PeerHealth::kRetryable) send_heartbeat(HandshakePriority::kRetry);
  if (!is_linked()) context_.monitor_peer(*this);
  return {};
}

Result<FetchedBlock> Peer::verify_reply(MessageBody body, const BlockRequest& expected_block) {
  FetchedBlock fetched = TRY(take_reply<BlockReply>(std::move(body))).fetched;
  if (fetched.block.get_fingerprint() == expected_block.fingerprint) {
    consecutive_corrupt_count_ = 0;
    ++received_block_count_;
    block_time_ = get_time();
    return fetched;
  }
  const Error error = verify_block(expected_block, fetched.block, get_name()).error();
  context_.corrupt_block_count.Increment();
  log_warning("peer_block_corrupt", "error=\"{}\"", error.message);
  if (++consecutive_corrupt_count_ >= kMaxConsecutiveCorruptBlocks && state_ == State::kHealthy) {
    mark_disconnected({ErrorCode::kUnavailable, get_name() + ": it returns corrupt blocks"});
  }
  return Failure(error);
}

// A block shows that the node is alive, but only a heartbeat reports a stall.
bool Peer::is_heartbeat_due() const {
  const TimePoint now = get_time();
  const auto has_waited = [&](ReadClass last_class, Duration duration) {
    return now - client_.find_oldest_start_time(last_class).value_or(now) >= duration;
  };
  const TimePoint contact_time = std::max(heartbeat_time_, block_time_.value_or(TimePoint()));
  return (now - contact_time >= kDemandHeartbeatInterval &&
          has_waited(ReadClass::kDemand, kHealthCheckInterval)) ||
         (now - heartbeat_time_ >= kBackgroundHeartbeatInterval &&
          has_waited(ReadClass::kPreload, kBackgroundHeartbeatInterval));
}

void Peer::send_heartbeat(HandshakePriority priority) {
  if (!client_.is_heartbeat_pending()) {
    client_.poll_activity();  // Discards activity from before the heartbeat.
    client_.send_heartbeat();
    context_.heartbeat_count.Increment();
    heartbeat_time_ = get_time();
    silence_ = unanswered_duration_ = {};
  }
  request_handshake(priority);
}

void Peer::end_silence() {
  const Duration silence = std::exchange(silence_, {});
  connection_probe_.reset();
  if (silence == Duration{}) return;
  if (silence + kDemandHeartbeatInterval >= kMinLateReplyDelay) late_reply_time_ = get_time();
  if (silence > kDemandHeartbeatInterval) {
    log_debug("peer_heartbeat_late", "peer={} seconds={}", get_name(), to_seconds(silence));
  }
  usual_silence_.add_sample(std::min(silence, kMaxUsualSilence), get_time());
  context_.common_silence.add_sample(this, std::min(silence, kMaxUsualSilence), get_time());
}

void Peer::mark_failed(State state, const Error& error) {
  if (state_ == State::kHealthy) {
    context_.unhealthy_peer_count.Increment();
    context_.failure_count.Increment();
    log_warning("peer_failed", "error=\"{}\"", error.message);
    if (get_time() - readmission_time_ > kFlapWindow) {
      recent_failure_count_ = 0;
      quarantine_backoff_.reset_delay();
    }
    failure_time_ = quarantine_end_time_ = get_time();
    // A disconnect costs a read one round trip, whereas the other failures cost it a timeout.
    if (++recent_failure_count_ >= kFlapCount) {
      quarantine_end_time_ += (state == State::kDisconnected ? 1 : 2) *
                              quarantine_backoff_.take_next_delay(context_.runtime.random);
    }
  }
  state_ = state;
  failure_ = error;
  connection_probe_.reset();
  unlink();
  client_.fail_requests(error);
}

void Peer::mark_disconnected(const Error& error) {
  mark_failed(State::kDisconnected, error);
  retry_time_ = std::max(quarantine_end_time_, get_time() + kHealthCheckInterval);
  close_channel(error);
  // During a quarantine, its cache may be the only source of a block.
  schedule_probe(std::min(retry_time_ - get_time(), kMaxFetchRetryDelay));
}

void Peer::mark_healthy() {
  context_.unhealthy_peer_count.Decrement();
  state_ = State::kHealthy;
  readmission_time_ = get_time();
  silence_ = {};
  timer_.reset();
  probe_backoff_.reset_delay();
  reconnect_backoff_.reset_delay();
  close_channel_if_idle();
}

void Peer::schedule_probe(Duration delay) {
  timer_ = context_.runtime.loop.start_timer(delay, [this] { probe_failed_peer(); });
}

void Peer::probe_failed_peer() {
  if (client_.has_channel() && client_.is_heartbeat_pending()) {
    const Duration reconnect_delay =
        is_acknowledged() ? kAcknowledgedReconnectDelay : kMinReconnectDelay / 2;
    // A host that has restarted resets the connection only when it receives something.
    client_.send_keepalive();
    // The old channel may still answer until start_handshake replaces it.
    if (get_time() - heartbeat_time_ >= reconnect_delay)
      context_.handshakes.request_handshake(*this, HandshakePriority::kRetry);
  }
  if (!is_member_ && get_time() - request_time_ > kNonMemberLifetime) return mark_healthy();
  send_heartbeat(HandshakePriority::kRetry);
  schedule_probe(reconnect_backoff_.take_next_delay(context_.runtime.random));
}

}  // namespace bootcache
