#pragma once

#include "profile/boot_profile.h"

namespace bootcache {

// Blocks in the order in which a desktop first read them. It only grows at its end, so each block
// has the same position on every host.
struct PlanBranch {
  // Every host derives this branch from the version's stored profile.
  static constexpr std::uint32_t kStoredId = 0;
  // What this host's boots have read, until the version's owner has received it.
  static constexpr std::uint32_t kUnsentId = 1;
  // Files and applications that several desktops have read besides their boots.
  static constexpr std::uint32_t kSharedId = 2;
  // A branch that boots have written has a random ID from this one on.
  static constexpr std::uint32_t kMinBootId = 16;

  static std::uint32_t make_boot_id(std::uint64_t random_bits) {
    return static_cast<std::uint32_t>(random_bits) | kMinBootId;
  }
  [[nodiscard]] bool is_replicated() const { return id >= kSharedId; }

  std::uint32_t id = 0;
  // The length of the prefix that a boot other than its writer has mostly read too.
  std::uint32_t confirmed_length = 0;
  BlockIndexes blocks;
};

// What one copy of a plan tells another: the state of each branch, and blocks that the other lacks.
struct PlanDelta {
  struct Branch {
    std::uint32_t id = 0;
    std::uint32_t length = 0;
    std::uint32_t confirmed_length = 0;
    BlockIndexes last_blocks;  // They end at `length`.

    bool operator==(const Branch&) const = default;
  };

  // Returns 0 for an unknown branch.
  [[nodiscard]] std::size_t get_branch_length(std::uint32_t branch_id) const;
  [[nodiscard]] bool has_blocks() const;
  bool operator==(const PlanDelta&) const = default;

  std::uint32_t boot_count = 0;
  std::vector<Branch> branches;
};

void write_plan_delta(ByteWriter& writer, const PlanDelta& delta);
// Returns kCorruption for invalid input, which includes more than a LoadPlan holds.
Result<PlanDelta> read_plan_delta(ByteReader& reader);

// What the desktops of one version read, in order (journal/load-plan.md). It is only a hint, and
// may name blocks outside the image.
//
// The first boot writes the first branch, and a boot that takes another path writes another. Every
// length and count only grows, so copies merge in any order, and any of them restores the others.
class LoadPlan {
 public:
  static constexpr std::size_t kMaxBranchCount = 64;
  static constexpr std::size_t kMaxBlockCount = 2 * BootProfile::kMaxBlockCount;
  // After this many boots, blocks that only their writer has read count as private.
  static constexpr std::uint32_t kSettledBootCount = 8;

  struct Location {
    std::uint32_t branch_index = 0;
    std::uint32_t position = 0;
  };

  // Returns the block's first occurrence. The shared branch counts last.
  [[nodiscard]] std::optional<Location> find_block(std::uint32_t block_index) const;
  // Returns whether a branch other than the shared one has the block.
  [[nodiscard]] bool is_boot_block(std::uint32_t block_index) const;
  [[nodiscard]] BlockIndexes remove_boot_blocks(std::span<const std::uint32_t> blocks) const;
  // The index of a branch never changes.
  [[nodiscard]] std::span<const PlanBranch> get_branches() const { return branches_; }
  [[nodiscard]] const PlanBranch* find_branch(std::uint32_t branch_id) const;
  // Returns the blocks of `branch` without those that have proved to be private.
  [[nodiscard]] std::span<const std::uint32_t> get_common_blocks(const PlanBranch& branch) const;
  // Returns the common blocks of all branches but the shared one.
  [[nodiscard]] BlockIndexes list_boot_blocks() const;
  // Returns the branch, apart from the shared one, with the most common blocks, or nullptr.
  [[nodiscard]] const PlanBranch* find_main_branch() const;

  // The boots that have ended, up to kSettledBootCount.
  [[nodiscard]] std::uint32_t get_boot_count() const { return boot_count_; }
  [[nodiscard]] bool is_settled() const { return boot_count_ == kSettledBootCount; }
  // Whether it covers a whole boot: one that has ended, or a stored profile.
  [[nodiscard]] bool has_complete_boot() const;
  // It grows with every change.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

  // Creates the branch if necessary. It drops what exceeds a limit.
  void append_blocks(std::uint32_t branch_id, std::span<const std::uint32_t> block_indexes);
  // Counts a boot that has ended, and confirms the branches that it followed but did not write.
  void confirm_boot(const BootProfile& boot, std::span<const std::uint32_t> written_branch_ids);

  // Describes the replicated branches, with up to `max_block_count` of the blocks that `peer`
  // lacks.
  [[nodiscard]] PlanDelta make_delta(const PlanDelta& peer = {},
                                     std::size_t max_block_count = SIZE_MAX) const;
  void merge_delta(const PlanDelta& delta);

 private:
  void raise_value(std::uint32_t& value, std::size_t new_value);

  std::vector<PlanBranch> branches_;
  boost::unordered_flat_map<std::uint32_t, Location> locations_;
  std::size_t block_count_ = 0;
  std::uint32_t boot_count_ = 0;
  std::uint64_t revision_ = 0;
};

}  // namespace bootcache
