#pragma once

#include <vector>

#include "common/async/event_loop.h"
#include "profile/load_plan.h"

namespace bootcache {

// Knows which branches of a plan are growing, and how many hosts have caught up with their writers
// (journal/first-boots.md).
class PlanFrontier {
 public:
  explicit PlanFrontier(EventLoop& loop) : loop_(loop) {}

  // Call it after each exchange with the owner.
  void observe_plan(const LoadPlan& plan, std::uint32_t host_count);

  [[nodiscard]] bool is_growing(std::size_t branch_index) const;
  // Whether `location` is near the end of a growing branch.
  [[nodiscard]] bool is_follower(LoadPlan::Location location) const;
  [[nodiscard]] std::uint32_t get_host_count() const { return host_count_; }

 private:
  struct Branch {
    std::size_t length = 0;
    std::size_t growth_length = 1;  // At which growth_end_time advances.
    TimePoint growth_end_time = TimePoint::min();
  };

  EventLoop& loop_;
  std::vector<Branch> branches_;
  std::uint32_t host_count_ = 0;
};

}  // namespace bootcache
