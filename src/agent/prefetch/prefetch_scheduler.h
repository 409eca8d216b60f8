#pragma once

#include <list>

#include "agent/prefetch/predictor.h"
#include "common/async/runtime.h"
#include "common/async/task.h"
#include "common/moving_average.h"

namespace bootcache {

// Decides which of a host's candidates is fetched next, and how many are in flight
// (journal/prefetch-scheduler.md). It belongs to the main loop, and outlives its sources.
//
// It has no queue: whenever the link has room, it takes the lowest rank that any predictor has at
// that moment. Demand reads bypass it, and find at most one window of blocks ahead of them.
class PrefetchScheduler {
 public:
  // Counts one fetch against the window, until it is destroyed.
  class Slot {
   public:
    explicit Slot(PrefetchScheduler& scheduler);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

   private:
    PrefetchScheduler& scheduler_;
    std::list<TimePoint>::iterator entry_;
  };

  // A predictor, with the means to fetch its candidates. Destroying it withdraws them.
  struct Source : IntrusiveListHook {
    Predictor& predictor;
    // Returns false if the candidate is cached, in flight or not worth a request. Otherwise it
    // starts a fetch, which holds a Slot and calls start_fetches when it has ended.
    Function<bool(const Candidate&)> try_start_fetch;
  };

  explicit PrefetchScheduler(EventLoop& loop) : loop_(loop) {}

  // Call it whenever `source` may have new candidates, and then call start_fetches.
  void activate_source(Source& source);
  void start_fetches();

  // Reports a fetch that a node served from its memory.
  void record_hit_latency(Duration latency);
  // Returns whether such fetches take much longer than they have at best.
  [[nodiscard]] bool is_congested() const;

 private:
  // Returns nullptr if no source has a candidate.
  Source* select_source();
  bool has_free_slot(const Candidate& candidate);

  EventLoop& loop_;
  IntrusiveList<Source> active_sources_;
  std::list<TimePoint> start_times_;  // Of the slots, oldest first.
  LatencyEstimator hit_latency_{/*max_sample_count=*/64};
  std::optional<Duration> min_hit_latency_;
  bool is_starting_ = false;
  Timer expiry_timer_;
};

}  // namespace bootcache
