#include "agent/prefetch/plan_follower.h"

#include <algorithm>

namespace bootcache {
namespace {

// Two boots of one image start their services in slightly different orders.
constexpr std::size_t kMinReorderDistance = 64;
constexpr std::size_t kInitialWindowSize = 64;
constexpr std::size_t kMaxWindowSize = 2560;

// A longer match is no coincidence, such as that of one popular file.
constexpr std::size_t kMinConfirmedMatchCount = 32;
// A short round is not postponed beyond this lead.
constexpr std::size_t kMinLeadSize = 128;

// A boot goes on along the main branch. In the shared branch, most files are followed by unrelated
// ones.
std::size_t compute_window_size(const LoadPlan& plan, const PlanBranch& branch,
                                std::size_t match_count) {
  if (branch.id == PlanBranch::kSharedId)
    return match_count - std::min(match_count, kMinConfirmedMatchCount);
  if (match_count >= kMinConfirmedMatchCount && &branch == plan.find_main_branch())
    return 32 * match_count;
  return 4 * (match_count - std::min<std::size_t>(match_count, 3));
}

}  // namespace

PlanFollower::Match PlanFollower::follow_block(const std::shared_ptr<const LoadPlan>& plan,
                                               std::uint32_t block_index) {
  const std::optional<LoadPlan::Location> location = plan->find_block(block_index);
  if (!location) return Match::kUnlisted;
  const std::uint32_t next_position = location->position + 1;
  const auto match = std::ranges::find_if(cursors_, [&](const Cursor& cursor) {
    const std::size_t distance = kMinReorderDistance + cursor.window_size / 4;
    return cursor.plan == plan && cursor.branch_index == location->branch_index &&
           next_position + distance > cursor.read_position &&
           next_position <= cursor.read_position + distance;
  });
  if (match != cursors_.end()) {
    std::rotate(cursors_.begin(), match, match + 1);
  } else {
    add_cursor({plan, location->branch_index, next_position, next_position});
  }
  Cursor& cursor = cursors_.front();
  cursor.read_position = std::max(cursor.read_position, next_position);
  if (cursor.window_size < kMaxWindowSize) {
    cursor.window_size =
        std::clamp(compute_window_size(*plan, cursor.get_branch(), ++cursor.match_count),
                   cursor.window_size, kMaxWindowSize);
  }
  return cursor.window_size > 0 ? Match::kPredicted : Match::kListed;
}

void PlanFollower::start_plan(const std::shared_ptr<const LoadPlan>& plan) {
  const PlanBranch* branch = plan->find_main_branch();
  if (branch == nullptr) return;
  add_cursor({.plan = plan,
              .branch_index = static_cast<std::uint32_t>(branch - plan->get_branches().data()),
              .window_size = kInitialWindowSize});
}

std::size_t PlanFollower::load_windows(BlockLoader& loader, std::size_t max_window_size) {
  std::size_t interval = 0;
  for (Cursor& cursor : cursors_) {
    const std::size_t window_size = std::min(cursor.window_size, max_window_size);
    if (window_size == 0) continue;
    const PlanBranch& branch = cursor.get_branch();
    // The desktop may yet read the blocks that it has only just passed.
    const std::size_t start = std::max(
        cursor.load_position,
        cursor.read_position -
            std::min<std::size_t>({cursor.read_position, kMinReorderDistance, window_size}));
    const std::size_t end = std::min(cursor.read_position + window_size, branch.blocks.size());
    // Rounds are as large as the lead allows, because their blocks have many owners.
    if (start < end &&
        start <=
            cursor.read_position + std::min(window_size / 2, std::max(end - start, kMinLeadSize))) {
      cursor.is_loading =
          loader.load_planned_blocks(std::span(branch.blocks).subspan(start, end - start));
      cursor.load_position = end;
    }
    interval = std::max(interval, cursor.is_loading ? std::min(window_size / 16, kMinLeadSize / 2)
                                                    : window_size / 3);
  }
  return interval;
}

void PlanFollower::release_windows(BlockLoader& loader) const {
  for (const Cursor& cursor : cursors_) {
    for (std::size_t position = cursor.read_position; position < cursor.load_position; ++position)
      loader.release_block(cursor.get_branch().blocks[position]);
  }
}

std::optional<LoadPlan::Location> PlanFollower::find_location(const LoadPlan& plan) const {
  for (const Cursor& cursor : cursors_) {
    if (cursor.plan.get() == &plan && cursor.window_size > 0)
      return LoadPlan::Location{cursor.branch_index, cursor.read_position};
  }
  return std::nullopt;
}

// A cursor that predicts nothing yet does not displace one that does.
void PlanFollower::add_cursor(Cursor cursor) {
  if (cursors_.size() == cursors_.capacity()) {
    const auto idle =
        std::ranges::find(cursors_.rbegin(), cursors_.rend(), 0U, &Cursor::window_size);
    cursors_.erase(std::prev(idle == cursors_.rend() ? cursors_.end() : idle.base()));
  }
  cursors_.insert(cursors_.begin(), std::move(cursor));
}

}  // namespace bootcache
