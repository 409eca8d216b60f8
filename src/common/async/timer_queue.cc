#include "common/async/timer_queue.h"

namespace bootcache {

Timer TimerQueue::add_timer(TimePoint deadline, Callback callback) {
  auto entry = std::make_unique<Entry>(deadline, std::move(callback));
  entries_.insert(*entry);
  return entry;
}

std::optional<TimePoint> TimerQueue::get_next_deadline() const {
  if (entries_.empty()) return std::nullopt;
  return entries_.begin()->deadline;
}

bool TimerQueue::run_expired_timer(TimePoint time) {
  if (entries_.empty() || entries_.begin()->deadline > time) return false;
  // The callback may destroy its entry.
  Callback callback = std::move(entries_.begin()->callback);
  entries_.erase(entries_.begin());
  callback();
  return true;
}

}  // namespace bootcache
