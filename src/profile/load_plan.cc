#include "profile/load_plan.h"

#include <algorithm>

namespace bootcache {
namespace {

// A shorter boot was aborted, unless it has read half of the main branch.
constexpr std::size_t kMinCompleteBootBlockCount = 1024;

// Returns the length of the prefix of `blocks` in which those of `boot` most outnumber the others.
std::size_t measure_followed_length(const BlockIndexes& blocks, const BootProfile& boot) {
  std::size_t best_length = 0;
  std::int64_t best_score = 0;
  std::int64_t score = 0;
  for (std::size_t position = 0; position < blocks.size(); ++position) {
    score += boot.find_position(blocks[position]) ? 1 : -1;
    if (score <= best_score) continue;
    best_score = score;
    best_length = position + 1;
  }
  return best_length;
}

}  // namespace

std::size_t PlanDelta::get_branch_length(std::uint32_t branch_id) const {
  const auto branch = std::ranges::find(branches, branch_id, &Branch::id);
  return branch == branches.end() ? 0 : branch->length;
}

bool PlanDelta::has_blocks() const {
  return std::ranges::any_of(branches,
                             [](const Branch& branch) { return !branch.last_blocks.empty(); });
}

void write_plan_delta(ByteWriter& writer, const PlanDelta& delta) {
  writer.write_value(delta.boot_count);
  writer.write_value(static_cast<std::uint8_t>(delta.branches.size()));
  for (const PlanDelta::Branch& branch : delta.branches) {
    writer.write_value(branch.id);
    writer.write_value(branch.length);
    writer.write_value(branch.confirmed_length);
    write_block_list(writer, branch.last_blocks);
  }
}

Result<PlanDelta> read_plan_delta(ByteReader& reader) {
  PlanDelta delta{.boot_count = reader.read_value<std::uint32_t>()};
  delta.branches.resize(reader.read_value<std::uint8_t>());
  std::size_t block_count = 0;
  for (PlanDelta::Branch& branch : delta.branches) {
    branch.id = reader.read_value<std::uint32_t>();
    branch.length = reader.read_value<std::uint32_t>();
    branch.confirmed_length = reader.read_value<std::uint32_t>();
    branch.last_blocks = TRY(read_block_list(reader));
    block_count += branch.length;
    if (branch.last_blocks.size() > branch.length || block_count > LoadPlan::kMaxBlockCount) {
      return make_error(ErrorCode::kCorruption, "invalid plan branch: length={} block_count={}",
                        branch.length, branch.last_blocks.size());
    }
  }
  if (reader.is_truncated()) return make_error(ErrorCode::kCorruption, "a load plan is truncated");
  return delta;
}

std::optional<LoadPlan::Location> LoadPlan::find_block(std::uint32_t block_index) const {
  const auto entry = locations_.find(block_index);
  return entry == locations_.end() ? std::nullopt : std::optional(entry->second);
}

bool LoadPlan::is_boot_block(std::uint32_t block_index) const {
  const std::optional<Location> location = find_block(block_index);
  return location && branches_[location->branch_index].id != PlanBranch::kSharedId;
}

BlockIndexes LoadPlan::remove_boot_blocks(std::span<const std::uint32_t> blocks) const {
  BlockIndexes remainder;
  std::ranges::remove_copy_if(blocks, std::back_inserter(remainder),
                              std::bind_front(&LoadPlan::is_boot_block, this));
  return remainder;
}

const PlanBranch* LoadPlan::find_branch(std::uint32_t branch_id) const {
  const auto branch = std::ranges::find(branches_, branch_id, &PlanBranch::id);
  return branch == branches_.end() ? nullptr : &*branch;
}

std::span<const std::uint32_t> LoadPlan::get_common_blocks(const PlanBranch& branch) const {
  const std::span blocks(branch.blocks);
  if (branch.id < PlanBranch::kMinBootId || !is_settled()) return blocks;
  return blocks.first(branch.confirmed_length);
}

BlockIndexes LoadPlan::list_boot_blocks() const {
  BootProfile boot;
  for (const PlanBranch& branch : branches_) {
    if (branch.id != PlanBranch::kSharedId) boot.append_blocks(get_common_blocks(branch));
  }
  return boot.get_blocks();
}

const PlanBranch* LoadPlan::find_main_branch() const {
  const auto count_boot_blocks = [this](const PlanBranch& branch) {
    return branch.id == PlanBranch::kSharedId ? 0 : get_common_blocks(branch).size();
  };
  const auto branch = std::ranges::max_element(branches_, {}, count_boot_blocks);
  return branch != branches_.end() && count_boot_blocks(*branch) > 0 ? &*branch : nullptr;
}

bool LoadPlan::has_complete_boot() const {
  return boot_count_ > 0 || find_branch(PlanBranch::kStoredId) != nullptr;
}

void LoadPlan::append_blocks(std::uint32_t branch_id,
                             std::span<const std::uint32_t> block_indexes) {
  if (block_indexes.empty()) return;
  auto branch = std::ranges::find(branches_, branch_id, &PlanBranch::id);
  if (branch == branches_.end()) {
    if (branch_id >= PlanBranch::kMinBootId && branches_.size() >= kMaxBranchCount) return;
    branch = branches_.insert(branch, {.id = branch_id});
  }
  const auto branch_index = static_cast<std::uint32_t>(branch - branches_.begin());
  for (const std::uint32_t block_index : block_indexes) {
    const auto position = static_cast<std::uint32_t>(branch->blocks.size());
    if (position == BootProfile::kMaxBlockCount || block_count_ == kMaxBlockCount) return;
    if (!is_boot_block(block_index)) locations_[block_index] = {branch_index, position};
    branch->blocks.push_back(block_index);
    ++block_count_;
    ++revision_;
  }
}

void LoadPlan::confirm_boot(const BootProfile& boot,
                            std::span<const std::uint32_t> written_branch_ids) {
  const PlanBranch* main_branch = find_main_branch();
  const std::size_t main_length = main_branch == nullptr ? 0 : main_branch->blocks.size();
  if (boot_count_ > 0 &&
      boot.get_blocks().size() < std::min(kMinCompleteBootBlockCount, main_length / 2))
    return;
  raise_value(boot_count_, std::min(boot_count_ + 1, kSettledBootCount));
  for (PlanBranch& branch : branches_) {
    if (branch.id >= PlanBranch::kMinBootId && branch.confirmed_length < branch.blocks.size() &&
        std::ranges::count(written_branch_ids, branch.id) == 0)
      raise_value(branch.confirmed_length, measure_followed_length(branch.blocks, boot));
  }
}

PlanDelta LoadPlan::make_delta(const PlanDelta& peer, std::size_t max_block_count) const {
  PlanDelta delta{.boot_count = boot_count_};
  for (const PlanBranch& branch : branches_) {
    if (!branch.is_replicated()) continue;
    const std::size_t start = std::min(peer.get_branch_length(branch.id), branch.blocks.size());
    const std::size_t count = std::min(branch.blocks.size() - start, max_block_count);
    max_block_count -= count;
    const std::span blocks = std::span(branch.blocks).subspan(start, count);
    delta.branches.push_back(
        {.id = branch.id,
         .length = static_cast<std::uint32_t>(count == 0 ? branch.blocks.size() : start + count),
         .confirmed_length = branch.confirmed_length,
         .last_blocks = {blocks.begin(), blocks.end()}});
  }
  return delta;
}

void LoadPlan::merge_delta(const PlanDelta& delta) {
  raise_value(boot_count_, std::min(delta.boot_count, kSettledBootCount));
  for (const PlanDelta::Branch& other : delta.branches) {
    if (other.id < PlanBranch::kSharedId) continue;
    const PlanBranch* known = find_branch(other.id);
    const std::size_t length = known == nullptr ? 0 : known->blocks.size();
    if (length < other.length && other.length - length <= other.last_blocks.size())
      append_blocks(other.id, std::span(other.last_blocks).last(other.length - length));
    const auto branch = std::ranges::find(branches_, other.id, &PlanBranch::id);
    if (branch == branches_.end()) continue;
    raise_value(branch->confirmed_length,
                std::min<std::size_t>(other.confirmed_length, branch->blocks.size()));
  }
}

void LoadPlan::raise_value(std::uint32_t& value, std::size_t new_value) {
  if (new_value <= value) return;
  value = new_value;
  ++revision_;
}

}  // namespace bootcache
