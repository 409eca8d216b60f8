#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "agent/base_image/base_image.h"
#include "agent/prefetch/readahead.h"
#include "agent/prefetch/scan_detector.h"
#include "agent/prefetch/version_profile.h"

namespace bootcache {

// Divides the host cache's capacity for unread blocks among the boots in progress.
struct PrefetchBudget {
  std::size_t block_count = 0;
  std::size_t boot_count = 0;
};

// A version's owner grants the last two roles to one boot at a time, so that 2,000 identical boots
// pay for a few boots' mispredictions.
enum class BootRole : std::uint8_t {
  kFollower,  // Prefetches along the version's profile.
  kCoLeader,  // Has caught up with a leader, and reads ahead aggressively.
  kLeader,    // Also appends its blocks to the profile, for the followers on every host.
};

// What a host knows about a version's leaders.
struct LeadershipState {
  bool is_first_boot = false;
  std::uint32_t grant_count = 0;
};

// Predicts one desktop's reads from its earlier ones, on the main loop (journal/boot-profiles.md).
class BootPrefetcher {
 public:
  struct Dependencies {
    EventLoop& loop;
    PrefetchQueue& queue;
    VersionProfile& profile;
    PrefetchBudget& budget;
    PrefetchOptions options;
  };

  // A desktop's boot ends after this time, or earlier if it disconnects or starts a scan.
  static constexpr Duration kMaxBootDuration = 10min;

  explicit BootPrefetcher(const Dependencies& dependencies) : dependencies_(dependencies) {}

  // Without this call the desktop only gets conservative readahead. `on_finish` receives the
  // boot's blocks, without those of a sequential scan that ended it.
  void start_boot(Function<void(BlockIndexes)> on_finish);
  void finish_boot();

  void observe_reads(std::span<const ByteRange> reads);

  // Call it when the profile has everything that was shared before `exchange_time`.
  void review_unlisted_blocks(TimePoint exchange_time);
  // Returns the role that the boot's reads justify. A leader is the first boot of its version, or
  // reads many blocks that no profile lists.
  [[nodiscard]] BootRole select_role(const LeadershipState& state) const;
  void grant_role(BootRole role, std::uint32_t sequence_id, double readahead_bonus);
  [[nodiscard]] BootRole get_role() const { return boot_ ? boot_->role : BootRole::kFollower; }
  [[nodiscard]] bool is_booting() const { return boot_ != nullptr; }

  // How many blocks the desktop may read before it reports them. Thread-safe.
  [[nodiscard]] std::uint32_t get_report_interval() const {
    return report_interval_.load(std::memory_order_relaxed);
  }
  // Whether the desktop is reading far more than a boot does. Thread-safe.
  [[nodiscard]] bool is_scanning() const { return is_scanning_.load(std::memory_order_relaxed); }

 private:
  struct UnreviewedBlock {
    TimePoint read_time;
    std::uint32_t block_index;
    bool was_listed;
  };

  struct Boot {
    Function<void(BlockIndexes)> on_finish;
    TimePoint start_time;
    Timer end_timer;
    BootProfile recording;
    VersionProfile::Follower follower;
    BootRole role = BootRole::kFollower;
    std::uint32_t sequence_id = 0;
    // A follower cannot tell whether it is ahead until a leader's blocks have had time to arrive.
    std::deque<UnreviewedBlock> unreviewed_blocks;
    std::size_t listed_block_count = 0;
    // Blocks that the profile listed only after this boot had read them.
    std::size_t late_match_count = 0;
    // A cumulative sum (CUSUM) that detects a change from listed to unlisted blocks.
    double novelty = 0;
  };

  // Returns whether the profile lists every block of `range` that the boot had not read before.
  bool record_read(ByteRange range, TimePoint now);
  bool follow_profile(std::uint32_t block_index);
  void update_novelty(bool is_listed);
  void detect_scan(const ScanDetector::Read& read);
  [[nodiscard]] bool is_in_bulk_stream() const;
  [[nodiscard]] bool allows_cache_only_readahead() const;
  [[nodiscard]] Urgency get_readahead_class() const;
  // Returns whether any of `blocks` is missing from the host cache.
  bool read_ahead(Readahead& readahead, BlockRange blocks, bool is_cache_only);
  [[nodiscard]] std::size_t get_window_size() const;

  Dependencies dependencies_;
  Readahead readahead_;
  // Reaches further than readahead_. Its wrong guesses cost network time, but no array read.
  Readahead cache_only_readahead_;
  std::unique_ptr<Boot> boot_;
  ScanDetector scan_detector_;
  std::uint32_t reads_since_readahead_ = 0;
  std::atomic<std::uint32_t> report_interval_ = 1;
  std::atomic<bool> is_scanning_ = false;
};

}  // namespace bootcache
