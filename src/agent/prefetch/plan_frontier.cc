#include "agent/prefetch/plan_frontier.h"

namespace bootcache {
namespace {

// A boot waits within the first distance of a branch's end, until it is the second one behind.
constexpr std::size_t kWaitDistance = 64;
constexpr std::size_t kResumeDistance = 128;
// A branch counts as growing while it gains this many blocks in this time. Nobody waits for a
// slower writer.
constexpr std::size_t kMinGrowthBlockCount = 32;
constexpr Duration kGrowthDuration = 400ms;
// With fewer hosts, their copies cost less than tying fast boots to a slow writer does.
constexpr std::size_t kMinHerdHostCount = 100;

}  // namespace

void PlanFrontier::observe_plan(const LoadPlan& plan, std::uint32_t host_count) {
  const TimePoint now = loop_.get_time();
  branches_.resize(plan.get_branches().size());
  for (std::size_t index = 0; const PlanBranch& branch : plan.get_branches()) {
    Branch& known = branches_[index++];
    known.length = branch.blocks.size();
    if (branch.id < PlanBranch::kMinBootId || known.length < known.growth_length) continue;
    known.growth_length = known.length + kMinGrowthBlockCount;
    growth_end_time_ = known.growth_end_time = now + kGrowthDuration;
  }
  is_herd_ = host_count >= kMinHerdHostCount;
}

bool PlanFrontier::may_delay_misses() const {
  return is_herd_ && loop_.get_time() < growth_end_time_;
}

bool PlanFrontier::is_growing(std::size_t branch_index) const {
  return branch_index < branches_.size() &&
         loop_.get_time() < branches_[branch_index].growth_end_time;
}

bool PlanFrontier::is_follower(LoadPlan::Location location) const {
  return is_near_end(location, 2 * kResumeDistance);
}

bool PlanFrontier::should_wait(LoadPlan::Location location) const {
  return is_herd_ && is_near_end(location, kWaitDistance);
}

bool PlanFrontier::may_resume(LoadPlan::Location location) const {
  return !is_herd_ || !is_near_end(location, kResumeDistance);
}

bool PlanFrontier::is_near_end(LoadPlan::Location location, std::size_t distance) const {
  return is_growing(location.branch_index) &&
         location.position + distance > branches_[location.branch_index].length;
}

}  // namespace bootcache
