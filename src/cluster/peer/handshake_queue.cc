#include "cluster/peer/handshake_queue.h"

#include <algorithm>

namespace bootcache {
namespace {

// Half of the slots are reserved for kDemand.
constexpr std::size_t kHandshakeSlotCount = 32;
// Paused peers must not keep the slots. Their handshakes continue without one.
constexpr Duration kHandshakeSlotLifetime = 1s;
// An unreachable host costs no CPU time, so it yields its slot sooner when a boot may be waiting.
constexpr Duration kUnacknowledgedSlotLifetime = 25ms;

// Each process starts at a random member, so these also bound the mean rate at a node.
constexpr Duration kMinHandshakeInterval = 2ms;
constexpr Duration kMaxHandshakeInterval = 1s;
// The interval is this multiple of the last handshake's queueing delay beyond the minimum interval.
constexpr int kQueueingDelayFactor = 4;
// The retry budget: 25 failures per second, however many peers are down.
constexpr Duration kFailedRetryInterval = 40ms;

}  // namespace

void HandshakeQueue::request_handshake(Entry& entry, HandshakePriority priority) {
  if (entry.is_linked() && entry.priority_ <= priority) return;
  entry.unlink();
  entry.priority_ = priority;
  queues_[static_cast<std::size_t>(priority)].push_back(entry);
  start_handshakes();
}

void HandshakeQueue::finish_handshake(Entry& entry, std::optional<Duration> queueing_delay) {
  std::erase_if(slots_, [&](const Slot& slot) { return slot.entry == &entry; });
  if (queueing_delay) {
    queueing_delay_ = *queueing_delay;
  } else if (entry.priority_ == HandshakePriority::kRetry) {
    retry_failure_time_ = loop_.get_time();
  }
  start_handshakes();
}

bool HandshakeQueue::is_preconnecting() const {
  return !queues_[static_cast<std::size_t>(HandshakePriority::kPreconnect)].empty();
}

void HandshakeQueue::start_handshakes() {
  timer_.reset();
  const TimePoint now = loop_.get_time();
  for (EntryList& queue : queues_) {
    while (!queue.empty() && !timer_) {
      Entry& entry = queue.front();
      if (const TimePoint start_time = compute_start_time(entry.priority_); start_time > now) {
        timer_ = loop_.start_timer(start_time - now, [this] { start_handshakes(); });
      } else {
        queue.pop_front();
        slots_.push_back({&entry, now});
        last_start_time_ = now;
        entry.start_handshake();
      }
    }
  }
  if (!is_preconnecting()) preconnect_end_.notify_all();
}

TimePoint HandshakeQueue::compute_start_time(HandshakePriority priority) {
  const TimePoint now = loop_.get_time();
  TimePoint start_time;
  std::size_t slot_count = kHandshakeSlotCount;
  if (priority != HandshakePriority::kDemand) {
    slot_count /= 2;
    start_time = last_start_time_ +
                 std::clamp(kQueueingDelayFactor * (queueing_delay_ - kMinHandshakeInterval),
                            kMinHandshakeInterval, kMaxHandshakeInterval);
  }
  if (priority == HandshakePriority::kRetry)
    start_time = std::max(start_time, retry_failure_time_ + kFailedRetryInterval);
  if (start_time > now || slots_.size() < slot_count) return start_time;

  const bool may_delay_boot = priority <= HandshakePriority::kProbe;
  std::erase_if(slots_, [&](const Slot& slot) {
    const Duration age = now - slot.start_time;
    return age >= kHandshakeSlotLifetime ||
           (may_delay_boot && age >= kUnacknowledgedSlotLifetime && !slot.entry->is_acknowledged());
  });
  if (slots_.size() < slot_count) return now;
  return may_delay_boot ? now + kUnacknowledgedSlotLifetime
                        : slots_.front().start_time + kHandshakeSlotLifetime;
}

}  // namespace bootcache
