#pragma once

#include <cmath>

#include "common/async/runtime.h"
#include "common/async/task.h"
#include "common/async/wait_queue.h"
#include "image/block_source.h"

namespace bootcache {

// Decides when a remote node's fetches start, so that they queue here and not in the link's router,
// where they would delay the reads that desktops wait for. See journal/sites.md.
//
// Urgent fetches, the other fetches of boots, and preloads each have a window. Like
// LEDBAT (RFC 6817), each window follows the link's queueing delay, so the nodes of a site need
// neither the link's rate nor each other's state, and yield to the link's other users.
class LinkScheduler {
 public:
  // Completes after one round trip over the link, and returns whether it has succeeded.
  using Probe = Function<Task<bool>()>;

  // The queueing delays at which the windows stop growing. Speculation stops at the last. The first
  // keeps a saturated link far from the miss policy's deadlines, whose retries would add to its
  // load.
  static constexpr Duration kDemandTargetDelay = 100ms;
  static constexpr Duration kBootTargetDelay = 10ms;
  static constexpr Duration kPreloadTargetDelay = 5ms;

 private:
  struct Lane;

 public:
  // One fetch. Destroy it when the fetch ends or is cancelled.
  class Entry : public IntrusiveListHook {
   public:
    Entry(LinkScheduler& scheduler, Demand& demand);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Returns kDeclined for a speculative fetch that cannot start at once.
    Task<Status> wait_for_start();

   private:
    friend class LinkScheduler;

    LinkScheduler& scheduler_;
    Demand& demand_;
    Lane* started_lane_ = nullptr;
    WaitQueue change_;
  };

  LinkScheduler(Runtime runtime, Probe probe_link);

 private:
  struct Lane {
    Duration target_delay;
    double min_window = 1;
    double max_window = 256;  // Fills 1 Gbit/s at a round trip of 50 ms.
    double window = 0;        // In blocks.
    bool is_limited = false;  // A fetch has found the window full since the last probe.
    std::size_t started_count = 0;
    IntrusiveList<Entry> queue;
  };

  [[nodiscard]] bool has_room(const Lane& lane) const;
  void start_fetch(Entry& entry, Lane& lane);
  void start_queued_fetches();
  Task<> measure_delays();
  void update_window(Lane& lane) const;

  EventLoop& loop_;
  Probe probe_link_;
  Gauge& round_trip_gauge_;
  // Waiting desktops keep a share of a link whose queue another user fills.
  // Fetches that hang cause no delay, so this window outgrows any number of them.
  Lane demands_{.target_delay = kDemandTargetDelay, .min_window = 4, .max_window = HUGE_VAL};
  Lane boots_{.target_delay = kBootTargetDelay};
  Lane preloads_{.target_delay = kPreloadTargetDelay};
  Duration queueing_delay_{};
  TimePoint fetch_time_;  // When the last fetch arrived.
  TaskScope measurement_;
};

}  // namespace bootcache
