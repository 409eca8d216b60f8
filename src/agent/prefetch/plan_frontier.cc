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
constexpr std::uint32_t kCandidateHostCount = 4;
// Of fewer hosts, one in this many is a candidate, and at least one besides that of the writer.
constexpr std::uint32_t kMinHostsPerCandidate = 8;
constexpr Duration kCandidateDuration = 1s;

}  // namespace

void PlanFrontier::observe_plan(const LoadPlan& plan, std::uint32_t follower_count) {
  const TimePoint now = runtime_.loop.get_time();
  branches_.resize(plan.get_branches().size());
  for (std::size_t index = 0; const PlanBranch& branch : plan.get_branches()) {
    Branch& known = branches_[index++];
    known.length = branch.blocks.size();
    if (branch.id < PlanBranch::kMinBootId || known.length < known.growth_length) continue;
    known.growth_length = known.length + kMinGrowthBlockCount;
    growth_end_time_ = known.growth_end_time = now + kGrowthDuration;
  }
  if (now >= next_draw_time_) {
    next_draw_time_ = now + kCandidateDuration;
    draw_ = runtime_.random();
  }
  const std::uint32_t hosts_per_candidate =
      std::max(follower_count / kCandidateHostCount,
               std::min(std::max(follower_count, 2U) - 1, kMinHostsPerCandidate));
  is_candidate_ = draw_ % hosts_per_candidate == 0;
  is_herd_ = follower_count >= kMinHerdHostCount;
}

bool PlanFrontier::may_delay_misses() const {
  return may_wait() && runtime_.loop.get_time() < growth_end_time_;
}

bool PlanFrontier::is_growing(std::size_t branch_index) const {
  return branch_index < branches_.size() &&
         runtime_.loop.get_time() < branches_[branch_index].growth_end_time;
}

bool PlanFrontier::is_follower(LoadPlan::Location location) const {
  return is_near_end(location, 2 * kResumeDistance);
}

bool PlanFrontier::should_wait(LoadPlan::Location location) const {
  return may_wait() && is_near_end(location, kWaitDistance);
}

bool PlanFrontier::may_resume(LoadPlan::Location location) const {
  return !may_wait() || !is_near_end(location, kResumeDistance);
}

bool PlanFrontier::is_near_end(LoadPlan::Location location, std::size_t distance) const {
  return is_growing(location.branch_index) &&
         location.position + distance > branches_[location.branch_index].length;
}

}  // namespace bootcache
