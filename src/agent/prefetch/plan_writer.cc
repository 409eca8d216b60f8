#include "agent/prefetch/plan_writer.h"

#include <algorithm>
#include <ranges>

namespace bootcache {
namespace {

// A boot starts a branch once this many of its last kRecentBlockCount blocks are unlisted.
constexpr std::size_t kMinNewBranchBlockCount = 512;
constexpr std::size_t kRecentBlockCount = 768;
// It continues a branch once it has read most of that branch's last kEndBlockCount blocks, and
// then kMinLeadBlockCount unlisted ones.
constexpr std::size_t kEndBlockCount = 16;
// Any boot continues a plan this short, which a probe may have written.
constexpr std::size_t kMaxProbeBlockCount = 64;

// A writer stops when it follows the plan again.
constexpr std::size_t kUnlistedBlockWeight = 4;
constexpr std::size_t kMaxListedScore = 256;

}  // namespace

void PlanWriter::add_block(bool is_listed) {
  const std::size_t position = boot_.get_blocks().size() - 1;
  if (!is_listed) unlisted_positions_.push_back(position);
  listed_score_ =
      is_listed ? listed_score_ + 1 : listed_score_ - std::min(listed_score_, kUnlistedBlockWeight);
  if (listed_score_ > kMaxListedScore) branch_id_.reset();
}

BlockIndexes PlanWriter::take_listed_blocks(const LoadPlan& plan) {
  BlockIndexes listed_blocks;
  std::erase_if(unlisted_positions_, [&](std::size_t position) {
    const std::uint32_t index = boot_.get_blocks()[position];
    if (!plan.is_boot_block(index)) return false;
    listed_blocks.push_back(index);
    return true;
  });
  return listed_blocks;
}

std::optional<PlanAppend> PlanWriter::make_append(const LoadPlan& plan, Random& random) {
  const BlockIndexes& blocks = boot_.get_blocks();
  if (branch_id_) return PlanAppend{writer_id_, *branch_id_, list_unlisted_blocks(start_position_)};
  if (unlisted_positions_.empty()) return std::nullopt;

  const auto offer_blocks = [&](std::uint32_t branch_id, std::size_t start_position) {
    writer_id_ = random();
    start_position_ = start_position;
    return PlanAppend{writer_id_, branch_id, list_unlisted_blocks(start_position)};
  };
  const std::span branches = plan.get_branches();
  if (branches.empty()) return offer_blocks(PlanBranch::make_boot_id(random()), 0);
  for (const PlanBranch& branch : branches) {
    // What follows the end of a complete boot is an application, which gets its own branch.
    if (branch.id < PlanBranch::kMinBootId ||
        (plan.get_boot_count() > 0 && &branch == plan.find_main_branch()))
      continue;
    if (branches.size() == 1 && branch.blocks.size() < kMaxProbeBlockCount)
      return offer_blocks(branch.id, 0);
    const std::optional<std::size_t> end = find_branch_end(branch);
    if (!end) continue;
    const std::size_t lead_count = list_unlisted_blocks(*end).size();
    if (lead_count >= kMinLeadBlockCount && 2 * lead_count > blocks.size() - *end)
      return offer_blocks(branch.id, *end);
  }
  const std::size_t recent_position = blocks.size() - std::min(blocks.size(), kRecentBlockCount);
  if (list_unlisted_blocks(recent_position).size() < kMinNewBranchBlockCount) return std::nullopt;
  return offer_blocks(PlanBranch::make_boot_id(random()), recent_position);
}

void PlanWriter::handle_reply(const PlanAppend& append, bool is_accepted) {
  if (!is_accepted) return branch_id_.reset();
  if (std::exchange(branch_id_, append.branch_id) == append.branch_id) return;
  listed_score_ = 0;
  written_branch_ids_.push_back(append.branch_id);
}

std::optional<std::size_t> PlanWriter::find_branch_end(const PlanBranch& branch) const {
  std::vector<std::size_t> positions;
  for (const std::uint32_t index :
       branch.blocks | std::views::reverse | std::views::take(kEndBlockCount)) {
    if (const auto position = boot_.find_position(index)) positions.push_back(*position);
  }
  if (4 * positions.size() < 3 * kEndBlockCount) return std::nullopt;
  return std::ranges::max(positions) + 1;
}

BlockIndexes PlanWriter::list_unlisted_blocks(std::size_t start_position) const {
  BlockIndexes blocks;
  for (auto position = std::ranges::lower_bound(unlisted_positions_, start_position);
       position != unlisted_positions_.end() && blocks.size() < kMaxSyncBlockCount; ++position)
    blocks.push_back(boot_.get_blocks()[*position]);
  return blocks;
}

}  // namespace bootcache
