#pragma once

#include <vector>

#include "common/async/event_loop.h"
#include "profile/plan_protocol.h"

namespace bootcache {

// Decides when a boot that has caught up with the writer of a branch waits for it
// (journal/load-plan.md). It does so only in a herd: if many hosts requested the writer's next
// block at once, the writer would wait for all those copies, and each host would fetch the plan one
// block at a time.
//
// The boots that compute fastest are candidates. They read as far ahead as the writer instead, so
// that they overtake a slower one.
class PlanFrontier {
 public:
  static constexpr Duration kMaxWaitDuration = 500ms;

  explicit PlanFrontier(EventLoop& loop) : loop_(loop) {}

  // Call it after each exchange with the owner.
  void observe_plan(const LoadPlan& plan, std::uint32_t host_count);

  // Returns false if should_wait is false for every location.
  [[nodiscard]] bool may_delay_misses() const;
  [[nodiscard]] bool is_growing(std::size_t branch_index) const;
  [[nodiscard]] bool is_follower(LoadPlan::Location location) const;
  [[nodiscard]] bool should_wait(LoadPlan::Location location) const;
  [[nodiscard]] bool may_resume(LoadPlan::Location location) const;

 private:
  struct Branch {
    std::size_t length = 0;
    std::size_t growth_length = 1;  // At which growth_end_time advances.
    TimePoint growth_end_time = TimePoint::min();
  };

  [[nodiscard]] bool is_near_end(LoadPlan::Location location, std::size_t distance) const;

  EventLoop& loop_;
  std::vector<Branch> branches_;
  TimePoint growth_end_time_ = TimePoint::min();  // Of any branch.
  bool is_herd_ = false;
};

}  // namespace bootcache
