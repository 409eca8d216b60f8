#include "profile/profile_learner.h"

#include <algorithm>
#include <bit>
#include <map>

namespace bootcache {
namespace {

using Recordings = std::deque<BlockIndexes>;
using ReadCounts = boost::unordered_flat_map<std::uint32_t, std::uint32_t>;

// Anything shorter is a probe of the partition table.
constexpr std::size_t kMinBootBlockCount = 32;
// A shorter recording can be an inspection of the file system, if a much longer one follows.
constexpr std::size_t kMaxInspectionBlockCount = 128;
// The extents of real boots average about ten blocks.
constexpr std::size_t kMinSequentialExtentBlocks = 64;
// A test guest may boot by reading this much sequentially.
constexpr std::size_t kMaxSequentialBootBlockCount = 1024;

constexpr std::size_t kMaxRetainedBootCount = 32;
constexpr std::size_t kMaxRetainedRemainderCount = 256;
constexpr std::size_t kMaxRetainedBlockCount = 6 * BootProfile::kMaxBlockCount;  // Of each kind.

// One in this many boots must read a block of boot_blocks, or of application_blocks.
constexpr std::size_t kBranchShareDivisor = 8;
constexpr std::size_t kApplicationShareDivisor = 128;

bool is_sequential(BlockIndexes blocks) {
  std::ranges::sort(blocks);
  std::size_t extent_count = 1;
  for (std::size_t position = 1; position < blocks.size(); ++position)
    extent_count += blocks[position] != blocks[position - 1] + 1 ? 1 : 0;
  return blocks.size() >= kMinSequentialExtentBlocks * extent_count;
}

std::size_t count_listed_blocks(std::span<const std::uint32_t> blocks, const BootProfile& profile) {
  return std::ranges::count_if(
      blocks, [&](std::uint32_t index) { return profile.find_position(index).has_value(); });
}

std::size_t count_retained_blocks(const Recordings& recordings) {
  std::size_t block_count = 0;
  for (const BlockIndexes& blocks : recordings) block_count += blocks.size();
  return block_count;
}

void add_read_counts(ReadCounts& read_counts, const Recordings& recordings) {
  for (const BlockIndexes& blocks : recordings) {
    for (const std::uint32_t index : blocks) ++read_counts[index];
  }
}

void append_frequent_blocks(BootProfile& profile, const BlockIndexes& blocks,
                            const ReadCounts& read_counts, std::size_t min_read_count) {
  for (const std::uint32_t index : blocks) {
    if (read_counts.at(index) >= min_read_count) profile.append_block(index);
  }
}

// Whether two boots have nearly the same length and mostly the same blocks, so that they are whole.
bool has_similar_boots(const Recordings& boots) {
  for (auto boot = boots.begin(); boot != boots.end(); ++boot) {
    BootProfile profile;
    profile.append_blocks(*boot);
    const auto is_similar = [&](const BlockIndexes& other) {
      const std::size_t max_size = std::max(boot->size(), other.size());
      return 20 * std::min(boot->size(), other.size()) >= 19 * max_size &&
             4 * count_listed_blocks(other, profile) >= 3 * max_size;
    };
    if (std::any_of(boots.begin(), boot, is_similar)) return true;
  }
  return false;
}

// Returns the first boot, extended by each later one that starts like it. Any of them may be the
// only complete one.
BootProfile merge_unconfirmed_boots(const Recordings& boots) {
  BootProfile profile;
  for (const BlockIndexes& boot : boots) {
    const std::size_t size = profile.get_blocks().size();
    const std::span start = std::span(boot).first(std::min(boot.size(), 2 * size));
    if (size < kMaxInspectionBlockCount && 8 * size < boot.size()) {
      profile = {};
    } else if (2 * count_listed_blocks(start, profile) < size) {
      continue;
    }
    profile.append_blocks(boot);
  }
  return profile;
}

// Returns the blocks that most boots read, in the order of the most typical boot.
BootProfile select_common_blocks(const Recordings& boots, const ReadCounts& read_counts) {
  const std::size_t majority = boots.size() / 2 + 1;
  const auto compute_typicality = [&](const BlockIndexes& boot) {
    std::int64_t typicality = 0;
    for (const std::uint32_t index : boot) typicality += read_counts.at(index) >= majority ? 1 : -1;
    return typicality;
  };
  BootProfile profile;
  append_frequent_blocks(profile, *std::ranges::max_element(boots, {}, compute_typicality),
                         read_counts, majority);
  for (const BlockIndexes& boot : boots)
    append_frequent_blocks(profile, boot, read_counts, majority);
  return profile;
}

// Returns the blocks outside `boot_blocks` that enough of `recordings` have.
BlockIndexes select_application_blocks(std::span<const BlockIndexes* const> recordings,
                                       const ReadCounts& read_counts,
                                       const BootProfile& boot_blocks) {
  const std::size_t min_read_count = 2 + recordings.size() / kApplicationShareDivisor;
  ReadCounts candidates = read_counts;
  for (const std::uint32_t index : boot_blocks.get_blocks()) candidates.erase(index);
  // The classes of popularity are coarse, so that the blocks of one file stay together.
  std::map<int, BlockIndexes, std::greater<>> blocks_by_class;
  for (const BlockIndexes* blocks : recordings) {
    for (const std::uint32_t index : *blocks) {
      const std::uint32_t read_count = read_counts.at(index);
      if (read_count >= min_read_count && candidates.erase(index) > 0)
        blocks_by_class[std::bit_width(read_count)].push_back(index);
    }
  }
  BlockIndexes selected;
  for (const auto& [popularity, blocks] : blocks_by_class)
    selected.insert(selected.end(), blocks.begin(), blocks.end());
  return selected;
}

}  // namespace

bool is_informative_recording(const BlockRecording& recording) {
  const BlockIndexes& blocks = recording.blocks;
  const bool is_boot = recording.phase == BlockRecording::Phase::kBoot;
  return blocks.size() >= (is_boot ? kMinBootBlockCount : 1) &&
         (blocks.size() <= kMaxSequentialBootBlockCount || !is_sequential(blocks));
}

bool ProfileLearner::add_recording(BlockRecording recording) {
  BootProfile distinct_blocks;
  distinct_blocks.append_blocks(recording.blocks);
  recording.blocks = distinct_blocks.get_blocks();
  if (!is_informative_recording(recording)) return false;

  if (recording.phase == BlockRecording::Phase::kSession) {
    remainders_.push_back(std::move(recording.blocks));
  } else {
    // Sequential recordings count as boots only while there are no others.
    const bool has_only_sequential_boots = std::ranges::all_of(boots_, is_sequential);
    if (is_sequential(recording.blocks)) {
      if (!has_only_sequential_boots) return false;
    } else if (has_only_sequential_boots && boot_count_ < kSettledBootCount) {
      boots_.clear();
      common_blocks_ = {};
    }
    if (is_aborted_boot(recording.blocks)) return false;
    boots_.push_back(std::move(recording.blocks));
    ++boot_count_;
  }
  discard_old_recordings();
  return true;
}

void ProfileLearner::add_earlier_profile(const LearnedProfile& profile) {
  // Two copies confirm a block.
  const std::size_t copy_count = std::min<std::size_t>(profile.boot_count, 2);
  boots_.insert(boots_.begin(), copy_count, profile.boot_blocks);
  remainders_.insert(remainders_.begin(), 2, profile.application_blocks);
  boot_count_ = std::max(boot_count_, profile.boot_count);
  if (common_blocks_.get_blocks().empty()) common_blocks_.append_blocks(profile.boot_blocks);
  discard_old_recordings();
}

LearnedProfile ProfileLearner::build_profile() {
  ReadCounts read_counts;
  add_read_counts(read_counts, boots_);
  const bool is_settled =
      boots_.size() >= kSettledBootCount || boot_count_ >= 4 * kSettledBootCount;
  BootProfile boot_blocks;
  if (boots_.size() > 1 && (is_settled || has_similar_boots(boots_))) {
    boot_blocks = common_blocks_ = select_common_blocks(boots_, read_counts);
    const std::size_t min_read_count =
        std::max<std::size_t>(2, divide_rounding_up(boots_.size(), kBranchShareDivisor));
    for (const BlockIndexes& boot : boots_)
      append_frequent_blocks(boot_blocks, boot, read_counts, min_read_count);
  } else {
    boot_blocks = common_blocks_ = merge_unconfirmed_boots(boots_);
  }

  add_read_counts(read_counts, remainders_);
  std::vector<const BlockIndexes*> recordings;
  recordings.reserve(remainders_.size() + boots_.size());
  for (const BlockIndexes& blocks : remainders_) recordings.push_back(&blocks);
  for (const BlockIndexes& boot : boots_) {
    recordings.push_back(&boot);
    // A pilot boot's applications count at once, unless they are most of what it read.
    if (is_settled || 2 * count_listed_blocks(boot, boot_blocks) < boot.size()) continue;
    for (const std::uint32_t index : boot) ++read_counts[index];
  }
  BlockIndexes application_blocks = select_application_blocks(recordings, read_counts, boot_blocks);
  application_blocks.resize(std::min(application_blocks.size(), kMaxApplicationBlockCount));
  return {boot_count_, boot_blocks.get_blocks(), std::move(application_blocks)};
}

// If all boots become that short, they are not aborted.
bool ProfileLearner::is_aborted_boot(const BlockIndexes& blocks) {
  const bool is_short = 2 * blocks.size() < common_blocks_.get_blocks().size() &&
                        2 * count_listed_blocks(blocks, common_blocks_) > blocks.size();
  consecutive_aborted_count_ = is_short ? consecutive_aborted_count_ + 1 : 0;
  return is_short && consecutive_aborted_count_ <= kMaxRetainedBootCount;
}

void ProfileLearner::discard_old_recordings() {
  while (boots_.size() > kMaxRetainedBootCount ||
         count_retained_blocks(boots_) > kMaxRetainedBlockCount) {
    BlockIndexes& remainder = remainders_.emplace_back(std::move(boots_.front()));
    boots_.pop_front();
    std::erase_if(remainder, [this](std::uint32_t index) {
      return common_blocks_.find_position(index).has_value();
    });
    remainder.shrink_to_fit();
  }
  while (remainders_.size() > kMaxRetainedRemainderCount ||
         count_retained_blocks(remainders_) > kMaxRetainedBlockCount) {
    remainders_.pop_front();
  }
}

}  // namespace bootcache
