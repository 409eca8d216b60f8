#include "frontend/client_follower.h"

#include <algorithm>

namespace bootcache {
namespace {

// A serial reply adds 1 to the score. Following starts at the maximum and stops at 0.
constexpr int kMaxSerialScore = 16;
constexpr int kConcurrentReplyPenalty = 2;
// One match can be another thread's unrelated wake-up.
constexpr int kRequiredMatchScore = 2;

// A check reads three files of /proc. Its interval, in replies, doubles while the client stays.
constexpr int kMinCheckInterval = 16;
constexpr int kMaxCheckInterval = 64;
constexpr Duration kMaxUncheckedTime = 5ms;
// A slow round trip can mean that the client has left, so it counts as several replies.
constexpr Duration kSlowRoundTripTime = 70us;
constexpr int kSlowReplyWeight = 8;

// The cost of two wake-ups across the cores of a virtual machine.
constexpr Duration kSavedTimePerReply = 60us;
constexpr Duration kMigrationTime = 200us;
constexpr Duration kInitialSavedTime = 1ms;
constexpr Duration kMaxSavedTime = 10ms;

constexpr Duration kIdleTimeout = 100ms;
constexpr Duration kMinSuspension = 2ms;
constexpr Duration kMaxSuspension = 250ms;
// Limits the time that following can lose to the inverse of this factor.
constexpr int kSuspensionPerLostTime = 30;

}  // namespace

ClientFollower::ClientFollower(EventLoop& loop, std::unique_ptr<ThreadScheduler> scheduler)
    : loop_(loop), scheduler_(std::move(scheduler)), suspension_duration_(kMinSuspension) {}

void ClientFollower::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (!is_enabled) stop_following();
}

void ClientFollower::wake_client(bool is_serial, absl::FunctionRef<void()> send_reply) {
  if (!is_enabled_ || !scheduler_->is_on_server_thread()) return send_reply();
  const TimePoint now = loop_.get_time();
  const Duration round_trip_time = now - std::exchange(reply_time_, now);
  if (round_trip_time >= kIdleTimeout) serial_score_ = 0;
  serial_score_ =
      std::clamp(serial_score_ + (is_serial ? 1 : -kConcurrentReplyPenalty), 0, kMaxSerialScore);
  if (serial_score_ == 0) stop_following();

  if (pinned_core_) {
    scheduler_->set_idle_policy(true);
    send_reply();
    scheduler_->set_idle_policy(false);
    ++unchecked_reply_count_;
    unchecked_weight_ += round_trip_time >= kSlowRoundTripTime ? kSlowReplyWeight : 1;
    if (unchecked_weight_ >= check_interval_ || now - sample_.time >= kMaxUncheckedTime) {
      check_following();
    }
  } else if (serial_score_ == kMaxSerialScore && now >= resumption_time_) {
    probe_candidate(send_reply);
  } else {
    send_reply();
  }
}

// Neither a socket nor an eventfd identifies its waiter. That is the thread that a reply makes
// runnable. A thread that polls never matches, and has no wake-up to save.
void ClientFollower::probe_candidate(absl::FunctionRef<void()> send_reply) {
  if (candidates_.empty()) candidates_ = scheduler_->list_client_threads();
  if (candidates_.empty()) {
    send_reply();
    return suspend_following(kMaxSuspension);
  }
  const std::optional<ClientThreadState> before = scheduler_->read_client_state(candidates_.back());
  send_reply();
  const bool was_sleeping = before && !before->is_runnable && !before->is_real_time;
  const std::optional<ClientThreadState> after =
      was_sleeping ? scheduler_->read_client_state(candidates_.back()) : std::nullopt;
  if (after && after->is_runnable) {
    if (++match_score_ >= kRequiredMatchScore) start_following(after->core);
  } else if (--match_score_ < 0) {
    select_next_candidate();
  }
}

void ClientFollower::select_next_candidate() {
  match_score_ = 0;
  candidates_.pop_back();
  if (candidates_.empty()) suspend_following();
}

void ClientFollower::start_following(int core) {
  match_score_ = kRequiredMatchScore;
  if (!move_to_core(core)) return;
  sample_ = take_sample();
  unchecked_reply_count_ = unchecked_weight_ = 0;
  saved_time_ = kInitialSavedTime;
  start_idle_timer();
}

void ClientFollower::check_following() {
  const int reply_count = std::exchange(unchecked_reply_count_, 0);
  unchecked_weight_ = 0;
  const Sample previous = std::exchange(sample_, take_sample());
  // The thread that sends the requests runs at least once per reply.
  const std::optional<ClientThreadState> state = scheduler_->read_client_state(candidates_.back());
  if (!state || sample_.client_run_count < previous.client_run_count + reply_count / 2) {
    stop_following();
    return select_next_candidate();
  }

  const bool has_moved = state->core != pinned_core_;
  saved_time_ += has_moved ? -kMigrationTime : reply_count * kSavedTimePerReply;
  saved_time_ -= sample_.server_delay - previous.server_delay;
  if (saved_time_ < Duration::zero()) {
    return suspend_following(kSuspensionPerLostTime * -saved_time_);
  }
  if (saved_time_ >= kMaxSavedTime) {
    saved_time_ = kMaxSavedTime;
    suspension_duration_ = kMinSuspension;
  }
  check_interval_ = std::min(2 * check_interval_, kMaxCheckInterval);
  if (has_moved) move_to_core(state->core);
}

bool ClientFollower::move_to_core(int core) {
  if (!scheduler_->pin_server(core)) {
    suspend_following();
    return false;
  }
  pinned_core_ = core;
  check_interval_ = kMinCheckInterval;
  return true;
}

ClientFollower::Sample ClientFollower::take_sample() {
  return {.time = loop_.get_time(),
          .server_delay = scheduler_->read_server_delay(),
          .client_run_count = scheduler_->read_client_run_count(candidates_.back()).value_or(0)};
}

void ClientFollower::start_idle_timer() {
  idle_timer_ = loop_.start_timer(kIdleTimeout, [this] {
    if (loop_.get_time() - reply_time_ >= kIdleTimeout) return stop_following();
    start_idle_timer();
  });
}

void ClientFollower::stop_following() {
  if (!std::exchange(pinned_core_, std::nullopt)) return;
  scheduler_->unpin_server();
  idle_timer_.reset();
}

void ClientFollower::suspend_following(Duration min_duration) {
  stop_following();
  resumption_time_ = loop_.get_time() + std::max(suspension_duration_, min_duration);
  suspension_duration_ = std::min(2 * suspension_duration_, kMaxSuspension);
}

}  // namespace bootcache
