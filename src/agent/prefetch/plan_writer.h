#pragma once

#include <deque>

#include "common/async/runtime.h"
#include "profile/plan_protocol.h"

namespace bootcache {

// Decides when one running boot extends its version's load plan (journal/load-plan.md). It does so
// when it is the first boot, when it has overtaken the writer of a branch, and when it has read
// more unlisted blocks than a desktop's private files explain.
class PlanWriter {
 public:
  // `boot` has the blocks that the desktop has read so far.
  explicit PlanWriter(const BootProfile& boot) : boot_(boot) {}

  // Call it after each block that is appended to `boot`.
  void add_block(bool is_listed);

  // Returns the blocks that `plan` has listed only after the boot read them, each once.
  BlockIndexes take_listed_blocks(const LoadPlan& plan);

  // Returns the blocks that the boot offers to `plan`, or nothing if it should not write.
  std::optional<PlanAppend> make_append(const LoadPlan& plan, Random& random);
  void handle_reply(const PlanAppend& append, bool is_accepted);

  [[nodiscard]] bool is_writing() const { return branch_id_.has_value(); }
  [[nodiscard]] std::span<const std::uint32_t> get_written_branch_ids() const {
    return written_branch_ids_;
  }

 private:
  // Returns the position in `boot_` after the last blocks of `branch`, if it has read those.
  [[nodiscard]] std::optional<std::size_t> find_branch_end(const PlanBranch& branch) const;
  [[nodiscard]] BlockIndexes list_unlisted_blocks(std::size_t start_position) const;

  const BootProfile& boot_;
  std::deque<std::size_t> unlisted_positions_;  // In `boot_`, ascending.
  std::uint32_t writer_id_ = 0;
  std::optional<std::uint32_t> branch_id_;
  std::size_t start_position_ = 0;  // Of the first block that belongs to branch_id_.
  // It rises with each listed block, and falls faster with each other one.
  std::size_t listed_score_ = 0;
  std::vector<std::uint32_t> written_branch_ids_;
};

}  // namespace bootcache
