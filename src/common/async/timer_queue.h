#pragma once

#include <boost/intrusive/set.hpp>
#include <optional>

#include "common/async/event_loop.h"

namespace bootcache {

// A loop's timers in the order of their deadlines, and then of their start. Most are timeouts that
// never expire, so starting and cancelling one needs no system call and wakes no thread.
class TimerQueue {
 public:
  // The result may outlive the queue.
  [[nodiscard]] Timer add_timer(TimePoint deadline, Callback callback);

  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;

  // Runs the first timer if its deadline is not after `time`, and returns whether it did.
  bool run_expired_timer(TimePoint time);

 private:
  struct Entry final : EventLoop::ScheduledCall,
                       boost::intrusive::set_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Entry(TimePoint deadline, Callback callback)
        : deadline(deadline), callback(std::move(callback)) {}
    bool operator<(const Entry& other) const { return deadline < other.deadline; }

    TimePoint deadline;
    Callback callback;
  };

  boost::intrusive::multiset<Entry, boost::intrusive::constant_time_size<false>> entries_;
};

}  // namespace bootcache
