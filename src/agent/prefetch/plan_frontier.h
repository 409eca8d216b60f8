#pragma once

#include <vector>

#include "common/async/runtime.h"
#include "profile/load_plan.h"

namespace bootcache {

// Decides when a boot that has caught up with the writer of a branch waits for it
// (journal/load-plan.md). It does so only in a herd: if many hosts requested the writer's next
// block at once, the writer would wait for all those copies, and each host would fetch the plan one
// block at a time.
//
// A few candidate hosts, which change every second, read as deep as the writer instead, so that a
// faster one can replace a slow writer.
class PlanFrontier {
 public:
  static constexpr Duration kMaxWaitDuration = 500ms;

  explicit PlanFrontier(Runtime runtime) : runtime_(runtime) {}

  // Call it after each exchange with the owner.
  void observe_plan(const LoadPlan& plan, std::uint32_t follower_count);

  // Returns false if should_wait is false for every location.
  [[nodiscard]] bool may_delay_misses() const;
  [[nodiscard]] bool is_growing(std::size_t branch_index) const;
  [[nodiscard]] bool is_follower(LoadPlan::Location location) const;
  [[nodiscard]] bool should_wait(LoadPlan::Location location) const;
  [[nodiscard]] bool may_resume(LoadPlan::Location location) const;
  // For a follower. `has_long_run` tells whether its unpredicted reads exceed a private file.
  [[nodiscard]] bool should_read_deep(bool has_long_run) const {
    return is_candidate_ && (is_herd_ || has_long_run);
  }

 private:
  struct Branch {
    std::size_t length = 0;
    std::size_t growth_length = 1;  // At which growth_end_time advances.
    TimePoint growth_end_time = TimePoint::min();
  };

  [[nodiscard]] bool may_wait() const { return is_herd_ && !is_candidate_; }
  [[nodiscard]] bool is_near_end(LoadPlan::Location location, std::size_t distance) const;

  Runtime runtime_;
  std::vector<Branch> branches_;
  TimePoint growth_end_time_ = TimePoint::min();  // Of any branch.
  std::uint32_t draw_ = 0;                        // A random number that selects the candidates.
  bool is_candidate_ = false;
  bool is_herd_ = false;
  TimePoint next_draw_time_ = TimePoint::min();
};

}  // namespace bootcache
