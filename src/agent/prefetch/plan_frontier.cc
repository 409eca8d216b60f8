#include "agent/prefetch/plan_frontier.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxFollowerDistance = 256;
// A branch counts as growing while it gains this many blocks in this time.
constexpr std::size_t kMinGrowthBlockCount = 32;
constexpr Duration kGrowthDuration = 400ms;

}  // namespace

void PlanFrontier::observe_plan(const LoadPlan& plan, std::uint32_t host_count) {
  const TimePoint now = loop_.get_time();
  branches_.resize(plan.get_branches().size());
  for (std::size_t index = 0; const PlanBranch& branch : plan.get_branches()) {
    Branch& known = branches_[index++];
    known.length = branch.blocks.size();
    if (branch.id < PlanBranch::kMinBootId || known.length < known.growth_length) continue;
    known.growth_length = known.length + kMinGrowthBlockCount;
    known.growth_end_time = now + kGrowthDuration;
  }
  host_count_ = host_count;
}

bool PlanFrontier::is_growing(std::size_t branch_index) const {
  return branch_index < branches_.size() &&
         loop_.get_time() < branches_[branch_index].growth_end_time;
}

bool PlanFrontier::is_follower(LoadPlan::Location location) const {
  return is_growing(location.branch_index) &&
         location.position + kMaxFollowerDistance > branches_[location.branch_index].length;
}

}  // namespace bootcache
