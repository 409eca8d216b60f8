#pragma once

#include <memory>

#include "common/async/task.h"
#include "common/async/wait_queue.h"
#include "common/intrusive_list.h"

namespace bootcache {

// Keeps the misses of a host's scanning desktops from delaying those of its other desktops. The
// main loop, the connections and the nodes serve fetches in the order of their arrival, so bulk
// misses queue here instead (journal/overload.md). It belongs to the main loop.
class BulkMissLimiter {
 public:
  // The limit on running bulk misses holds for kLimitDuration after each other miss.
  static constexpr std::size_t kMaxRunningCount = 16;
  static constexpr Duration kLimitDuration = 1s;
  // A bulk miss then starts anyway, however long the queue is. This wait and the 4.2 s that detect
  // a slow link must fit into the 6 s for which a read waits for failing nodes.
  static constexpr Duration kMaxWaitDuration = 1s;
  // A running miss then stops counting, so those that hang in an outage do not delay the others.
  static constexpr Duration kMaxHoldDuration = 1s;

  struct Releaser {
    void operator()(BulkMissLimiter* limiter) const;
  };
  using Permit = std::unique_ptr<BulkMissLimiter, Releaser>;

  explicit BulkMissLimiter(EventLoop& loop) : loop_(loop) {}

  void observe_other_miss() { limit_end_time_ = loop_.get_time() + kLimitDuration; }
  Task<Permit> acquire_permit();

  template <typename T>
  Task<T> run_miss(Task<T> miss) {
    Permit permit = co_await acquire_permit();
    const Timer hold_timer = loop_.start_timer(kMaxHoldDuration, [&permit] { permit.reset(); });
    co_return co_await miss;
  }

 private:
  struct Waiter : IntrusiveListHook {
    WaitQueue permit_granted;
    Permit permit;
  };

  Permit make_permit();
  void grant_permits();

  EventLoop& loop_;
  TimePoint limit_end_time_;
  std::size_t running_count_ = 0;
  IntrusiveList<Waiter> waiters_;
};

}  // namespace bootcache
