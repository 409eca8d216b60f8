#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <memory>

#include "agent/prefetch/block_loader.h"
#include "profile/load_plan.h"

namespace bootcache {

// Follows one desktop through load plans, and loads the blocks ahead of it (journal/load-plan.md).
//
// A desktop can follow several branches, or several parts of one, at the same time. Each has a
// cursor, whose window opens as the desktop's reads confirm it. An isolated match loads nothing, so
// a wrong plan stops by itself.
class PlanFollower {
 public:
  enum class Match : std::uint8_t { kUnlisted, kListed, kPredicted };

  Match follow_block(const std::shared_ptr<const LoadPlan>& plan, std::uint32_t block_index);
  // Opens a window at the start of the main branch, before any read has confirmed it.
  void start_plan(const std::shared_ptr<const LoadPlan>& plan);

  // Loads the rest of each window, of at most `max_window_size` blocks, once the desktop has used
  // half of it. Returns how many blocks the desktop can read before the next call.
  std::size_t load_windows(BlockLoader& loader, std::size_t max_window_size);
  // Call it when the boot ends. A later one may read the blocks that this one has not reached.
  void release_windows(BlockLoader& loader) const;
  [[nodiscard]] bool is_loading() const {
    return std::ranges::any_of(cursors_, &Cursor::is_loading);
  }
  // Returns where in `plan` the desktop last followed a branch.
  [[nodiscard]] std::optional<LoadPlan::Location> find_location(const LoadPlan& plan) const;

 private:
  struct Cursor {
    [[nodiscard]] const PlanBranch& get_branch() const {
      return plan->get_branches()[branch_index];
    }

    std::shared_ptr<const LoadPlan> plan;
    std::uint32_t branch_index = 0;
    std::uint32_t read_position = 0;  // After the furthest match.
    std::size_t load_position = 0;    // After the blocks that have been requested.
    std::size_t match_count = 0;
    std::size_t window_size = 0;
    bool is_loading = false;  // Its last window had blocks that were neither cached nor in flight.
  };

  void add_cursor(Cursor cursor);

  boost::container::static_vector<Cursor, 8> cursors_;  // The most recently matched first.
};

}  // namespace bootcache
