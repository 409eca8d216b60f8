#include "cluster/peer.h"

#include "common/log.h"

namespace bootcache {
namespace {

// A silent peer delays a read by kDemandHeartbeatInterval plus kMinTimeout, which leaves 200 ms of
// the one-second target for the next source. Other peers are probed after kMinSuspicionDelay, with
// a timeout that is shorter by as much, so all peers behind a partition fail together.
constexpr Duration kDemandHeartbeatInterval = 100ms;
constexpr Duration kBackgroundHeartbeatInterval = 400ms;
constexpr Duration kMinSuspicionDelay = 100ms;
constexpr Duration kMinTimeout = 700ms;
constexpr Duration kMinProbeTimeout = kMinTimeout - kMinSuspicionDelay;
constexpr Duration kMaxTimeout = 3s;
// The timeout is this multiple of the usual silence, within the limits above.
constexpr int kTimeoutFactor = 3;
// A longer silence was an outage, and says nothing about the usual delay.
constexpr Duration kMaxUsualSilence = 1500ms;

constexpr Duration kMinStallDuration = 1s;
constexpr int kMaxConsecutiveCorruptBlocks = 3;

constexpr Duration kMinProbeDelay = 50ms;
constexpr Duration kMaxProbeDelay = 1s;
// Limits a process to about 25 refused connections per second, however many nodes are down. A
// request finds a restarted node without waiting for the probe.
constexpr Duration kProbeDelayPerUnhealthyPeer = 50ms;
// After a partition, TCP's retransmission backoff can keep an old connection silent for minutes.
constexpr Duration kProbeReconnectInterval = 4s;
constexpr Duration kNonMemberProbeDuration = 1min;

// Disconnects count as a crash loop while each follows a readmission within this time.
constexpr Duration kCrashLoopWindow = 30s;

// Returns how long a peer gets no request after its `disconnect_count`th recent disconnect.
Duration compute_quarantine(int disconnect_count) {
  constexpr int kCrashLoopCount = 3;
  constexpr int kMaxDoublingCount = 4;
  if (disconnect_count < kCrashLoopCount) return kMinProbeDelay;
  return 1s * (1 << std::min(disconnect_count - kCrashLoopCount, kMaxDoublingCount));
}

}  // namespace

Peer::Peer(PeerContext& context, const NetworkAddress& address)
    : context_(context),
      probe_backoff_(2 * kMinProbeDelay, kMaxProbeDelay),
      client_(context.runtime.loop, context.network, address, this) {}

Task<Result<FetchedBlock>> Peer::fetch_block(MessageBody request, BlockRequest expected_block,
                                             Demand& demand) {
  // One lost connection does not show that the node is down, and a failover rereads the array.
  for (bool is_retry = false;; is_retry = true) {
    // The background probes of a stalled peer bound a cache-only request.
    if (state_ != State::kStalled || !std::holds_alternative<CacheOnlyRequest>(request)) {
      CO_TRY(admit_request());
    }
    Result<MessageBody> body = co_await client_.send_request(request, demand);
    if (body) co_return verify_reply(body.take_value(), expected_block);
    if (state_ == State::kHealthy) {
      if (!is_retry) continue;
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
  if (state_ == State::kStalled) return PeerHealth::kStalled;
  const bool can_retry = state_ == State::kDisconnected && get_time() >= retry_time_;
  return can_retry ? PeerHealth::kRetryable : PeerHealth::kFailed;
}

bool Peer::try_open_channel() {
  if (state_ != State::kHealthy || !client_.try_open_channel()) return false;
  send_heartbeat();
  return true;
}

void Peer::probe_health() {
  if (state_ != State::kHealthy) return;
  if (remaining_probe_attempts_ == 0) remaining_probe_attempts_ = 2;
  send_heartbeat();
  min_timeout_ = std::min(min_timeout_, silence_ + kMinProbeTimeout);
  if (!is_linked()) context_.monitor_peer(*this);
}

void Peer::expect_silence(Duration duration) {
  if (duration <= kMaxUsualSilence) usual_silence_.add_sample(duration, get_time());
}

std::optional<TimePoint> Peer::check_health() {
  if (!client_.is_heartbeat_pending()) {
    if (!client_.has_requests()) unlink();
    if (is_heartbeat_due()) send_heartbeat();
    return std::nullopt;
  }
  const ChannelActivity activity = client_.poll_activity();
  if (activity == ChannelActivity::kReceived) end_silence();
  if (activity != ChannelActivity::kSilent) return std::nullopt;

  if (check_stall()) return std::nullopt;
  silence_ += kHealthCheckInterval;
  const Duration usual_silence = std::max(usual_silence_.get_estimate(heartbeat_time_),
                                          context_.common_silence.get_estimate(heartbeat_time_));
  const Duration scaled_timeout = std::min(kTimeoutFactor * usual_silence, kMaxTimeout);
  if (silence_ < std::max(scaled_timeout / 2, kMinSuspicionDelay)) return std::nullopt;
  // Profile polls and preloading must not make an idle agent probe every node.
  const bool delays_boot = client_.has_boot_block_request();
  if (silence_ >= std::max(scaled_timeout, min_timeout_)) {
    mark_failed(State::kSilent,
                {ErrorCode::kTimeout,
                 fmt::format("{}: no heartbeat reply for {} s", get_name(), to_seconds(silence_))});
    schedule_probe(kProbeReconnectInterval);
  }
  return delays_boot ? std::optional(heartbeat_time_) : std::nullopt;
}

void Peer::handle_heartbeat(const HeartbeatReply& reply) {
  remaining_probe_attempts_ = 0;
  record_stall(reply.stall_duration);
  if (state_ == State::kHealthy) {
    end_silence();
    check_stall();
    return;
  }
  if (state_ == State::kStalled && stall_) {
    return schedule_probe(probe_backoff_.take_next_delay(context_.runtime.random));
  }
  // A reply soon after the timeout shows that the timeout is too short for this peer.
  const Duration delay = get_time() - heartbeat_time_;
  if (silence_ >= min_timeout_ && delay <= kMaxUsualSilence) {
    usual_silence_.add_sample(delay, get_time());
  }
  log_info("peer_readmitted", "peer={}", get_name());
  mark_healthy();
}

void Peer::handle_disconnect(const Error& error) {
  silence_ = {};
  if (state_ == State::kHealthy) {
    log_debug("peer_disconnected", "error=\"{}\"", error.message);
    if (remaining_probe_attempts_ == 0) return;
    return --remaining_probe_attempts_ > 0 ? send_heartbeat() : mark_disconnected(error);
  }
  failure_ = error;
  retry_time_ = get_time() + kMinProbeDelay;
  const double delay_factor = state_ == State::kDisconnected
                                  ? std::max(1.0, context_.unhealthy_peer_count.Value() *
                                                      kProbeDelayPerUnhealthyPeer / kMaxProbeDelay)
                                  : 1;
  schedule_probe(std::chrono::duration_cast<Duration>(
      delay_factor * probe_backoff_.take_next_delay(context_.runtime.random)));
}

Status Peer::admit_request() {
  request_time_ = get_time();
  const PeerHealth health = get_health();
  if (health > PeerHealth::kRetryable) return Failure(failure_);
  if (health == PeerHealth::kRetryable) send_heartbeat();
  if (!is_linked()) context_.monitor_peer(*this);
  return {};
}

Result<FetchedBlock> Peer::verify_reply(MessageBody body, const BlockRequest& expected_block) {
  FetchedBlock fetched = TRY(take_reply<BlockReply>(std::move(body))).fetched;
  if (fetched.block.get_fingerprint() == expected_block.fingerprint) {
    consecutive_corrupt_count_ = 0;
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

// Requests that are answered within one check interval need no heartbeat.
bool Peer::is_heartbeat_due() const {
  const TimePoint now = get_time();
  if (now - heartbeat_time_ < kDemandHeartbeatInterval) return false;
  const bool includes_background = now - heartbeat_time_ >= kBackgroundHeartbeatInterval;
  const std::optional<TimePoint> start_time =
      client_.find_oldest_start_time(includes_background ? Urgency::kWarmUp : Urgency::kScan);
  return start_time && now - *start_time >= kHealthCheckInterval;
}

void Peer::send_heartbeat() {
  if (client_.is_heartbeat_pending()) return;
  client_.poll_activity();  // Discards activity from before the heartbeat.
  client_.send_heartbeat();
  heartbeat_time_ = get_time();
  min_timeout_ = kMinTimeout;
  silence_ = {};
}

void Peer::end_silence() {
  const Duration silence = std::exchange(silence_, {});
  if (silence == Duration{}) return;
  if (silence > kMinSuspicionDelay) {
    log_debug("peer_heartbeat_late", "peer={} seconds={}", get_name(), to_seconds(silence));
  }
  usual_silence_.add_sample(std::min(silence, kMaxUsualSilence), get_time());
  context_.common_silence.add_sample(this, std::min(silence, kMaxUsualSilence), get_time());
}

void Peer::record_stall(Duration stall_duration) {
  if (stall_duration < kMinStallDuration) return stall_.reset();
  // The node measured it after heartbeat_time_. The reply's arrival can be seconds later.
  const TimePoint start_time = heartbeat_time_ - stall_duration;
  if (!stall_ || stall_->first_report_time < start_time) {
    log_debug("peer_stall_reported", "peer={} seconds={:.1f}", get_name(),
              to_seconds(stall_duration));
    stall_ = Stall{.first_report_time = get_time()};
  }
  stall_->last_report_time = get_time();
  stall_->duration = stall_duration;
}

bool Peer::check_stall() {
  // A report stays valid while the next reply is late, so the stall and silence timeouts overlap.
  if (!stall_ || get_time() - stall_->last_report_time > kMaxTimeout ||
      !context_.has_array_answered_since(stall_->first_report_time)) {
    return false;
  }
  mark_failed(State::kStalled,
              {ErrorCode::kUnavailable, fmt::format("{}: its I/O has made no progress for {:.1f} s",
                                                    get_name(), to_seconds(stall_->duration))});
  schedule_probe(kMinProbeDelay);
  return true;
}

void Peer::mark_failed(State state, const Error& error) {
  if (state_ == State::kHealthy) {
    context_.unhealthy_peer_count.Increment();
    context_.failure_count.Increment();
    log_warning("peer_failed", "error=\"{}\"", error.message);
  }
  state_ = state;
  failure_ = error;
  unlink();
  client_.fail_requests(error);
}

void Peer::mark_disconnected(const Error& error) {
  if (get_time() - readmission_time_ > kCrashLoopWindow) recent_failure_count_ = 0;
  const Duration quarantine = compute_quarantine(++recent_failure_count_);
  retry_time_ = get_time() + quarantine;
  mark_failed(State::kDisconnected, error);
  client_.close_channel(error);
  schedule_probe(quarantine);
}

void Peer::mark_healthy() {
  context_.unhealthy_peer_count.Decrement();
  state_ = State::kHealthy;
  readmission_time_ = get_time();
  silence_ = {};
  probe_timer_.reset();
  probe_backoff_.reset_delay();
}

void Peer::schedule_probe(Duration delay) {
  probe_timer_ = context_.runtime.loop.start_timer(delay, [this] { probe_failed_peer(); });
}

void Peer::probe_failed_peer() {
  if (client_.is_heartbeat_pending() && get_time() - heartbeat_time_ >= kProbeReconnectInterval) {
    client_.close_channel(failure_);
  }
  if (!is_member_ && get_time() - request_time_ > kNonMemberProbeDuration) return mark_healthy();
  send_heartbeat();
  schedule_probe(kProbeReconnectInterval);
}

}  // namespace bootcache
