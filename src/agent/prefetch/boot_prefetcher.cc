#include "agent/prefetch/boot_prefetcher.h"

#include "common/byte_range.h"

namespace bootcache {
namespace {

constexpr std::size_t kMinWindowSize = 8;
constexpr std::size_t kInitialWindowSize = 64;
constexpr std::size_t kMaxWindowSize = 2048;
constexpr std::size_t kMaxReportInterval = 128;

// An unlisted block adds 1 to a boot's novelty, and a listed one subtracts this. Novelty thus grows
// while over a fifth of the blocks are unlisted; a desktop's private reads are about a tenth.
constexpr double kListedBlockWeight = 0.25;
// This exceeds all of a boot's private reads, which every host would otherwise prefetch.
constexpr double kLeaderNovelty = 1024;
constexpr double kMaxNovelty = 1152;
// A boot that has overtaken a leader, or caught up with it, gains nothing from the profile.
constexpr double kCoLeaderNovelty = 128;
constexpr std::size_t kCoLeaderLateMatchCount = 32;
// The speculation of several boots coalesces on the common path, but not on their private reads.
constexpr std::uint32_t kMaxCoLeaderGrantCount = 4;
// The time that a leader's block needs to reach the version's owner.
constexpr Duration kSharingDelay = 120ms;

constexpr double kFollowerCacheOnlyBonus = 0.7;
constexpr double kLeaderCacheOnlyBonus = 2;

// A stream of this length may be the start of a scan.
constexpr std::uint64_t kMinBulkStreamLength = 8 * kMiB;

}  // namespace

void BootPrefetcher::start_boot(Function<void(BlockIndexes)> on_finish) {
  boot_ = std::make_unique<Boot>();
  boot_->start_time = dependencies_.loop.get_time();
  boot_->on_finish = std::move(on_finish);
  boot_->end_timer = dependencies_.loop.start_timer(kMaxBootDuration, [this] { finish_boot(); });
  ++dependencies_.budget.boot_count;
  cache_only_readahead_.start_aggressive_mode(kFollowerCacheOnlyBonus);
  dependencies_.profile.add_follower(boot_->follower, get_window_size());
}

void BootPrefetcher::finish_boot() {
  const std::unique_ptr<Boot> boot = std::move(boot_);
  if (!boot) return;
  --dependencies_.budget.boot_count;
  readahead_.stop_aggressive_mode();
  BlockIndexes blocks = boot->recording.get_blocks();
  if (is_scanning())
    blocks.resize(blocks.size() -
                  std::min(blocks.size(), readahead_.get_stream_length() / kBlockSize));
  boot->on_finish(std::move(blocks));
}

void BootPrefetcher::observe_reads(std::span<const ByteRange> reads) {
  const TimePoint now = dependencies_.loop.get_time();
  for (const ByteRange range : reads) {
    const BlockRange next_blocks = readahead_.observe_read(range);
    const BlockRange nearby_blocks = cache_only_readahead_.observe_read(range);
    const bool is_predicted = boot_ && record_read(range, now);
    detect_scan({now, range.length, readahead_.get_stream_length(), is_predicted});
    bool is_reading_ahead = false;
    if (!is_predicted && dependencies_.options.use_readahead) {
      is_reading_ahead = read_ahead(readahead_, next_blocks, /*is_cache_only=*/false);
      if (allows_cache_only_readahead())
        is_reading_ahead |=
            read_ahead(cache_only_readahead_, nearby_blocks, /*is_cache_only=*/true);
    }
    reads_since_readahead_ = is_reading_ahead ? 0 : reads_since_readahead_ + 1;
  }
  // Readahead is a few blocks deep, so it needs every read at once. A profile window does not,
  // least of all one that is already cached. Each report costs a wake-up of the main loop.
  const std::size_t reports_per_window = dependencies_.queue.has_pending_blocks() ? 16 : 2;
  const std::size_t max_interval =
      boot_ ? std::min(1 + get_window_size() / reports_per_window, kMaxReportInterval)
            : kMaxReportInterval;
  report_interval_.store(std::clamp<std::size_t>(reads_since_readahead_ / 16, 1, max_interval),
                         std::memory_order_relaxed);
}

void BootPrefetcher::review_unlisted_blocks(TimePoint exchange_time) {
  if (!boot_) return;
  std::deque<UnreviewedBlock>& blocks = boot_->unreviewed_blocks;
  for (UnreviewedBlock& block : blocks) {
    if (block.was_listed || !follow_profile(block.block_index)) continue;
    block.was_listed = true;
    ++boot_->late_match_count;
  }
  for (; !blocks.empty() && blocks.front().read_time + kSharingDelay <= exchange_time;
       blocks.pop_front()) {
    update_novelty(blocks.front().was_listed);
  }
}

BootRole BootPrefetcher::select_role(const LeadershipState& state) const {
  if (!boot_ || scan_detector_.has_booted() || is_in_bulk_stream()) return BootRole::kFollower;
  if (state.is_first_boot || boot_->novelty >= kLeaderNovelty) return BootRole::kLeader;
  const bool has_caught_up =
      boot_->novelty >= kCoLeaderNovelty || boot_->late_match_count >= kCoLeaderLateMatchCount;
  return has_caught_up && state.grant_count < kMaxCoLeaderGrantCount ? BootRole::kCoLeader
                                                                     : BootRole::kFollower;
}

void BootPrefetcher::grant_role(BootRole role, std::uint32_t sequence_id, double readahead_bonus) {
  boot_->role = role;
  readahead_.start_aggressive_mode(readahead_bonus);
  cache_only_readahead_.start_aggressive_mode(kLeaderCacheOnlyBonus);
  if (role != BootRole::kLeader) return;
  boot_->sequence_id = sequence_id;
  boot_->novelty = kMaxNovelty;
  boot_->late_match_count = 0;
  // The reviewed blocks that revealed the new path belong to it too.
  const std::span<const std::uint32_t> blocks = boot_->recording.get_blocks();
  const std::size_t recent_block_count =
      std::exchange(boot_->unreviewed_blocks, {}).size() + kMaxNovelty;
  for (const std::uint32_t block_index : blocks.last(std::min(blocks.size(), recent_block_count))) {
    dependencies_.profile.append_leader_block({block_index, sequence_id});
  }
}

bool BootPrefetcher::record_read(ByteRange range, TimePoint now) {
  bool is_predicted = true;
  for (const std::uint32_t index : get_block_indexes(range)) {
    if (!boot_->recording.append_block(index)) continue;
    const bool is_listed = follow_profile(index);
    is_predicted = is_predicted && is_listed && dependencies_.options.use_profiles;
    if (boot_->role == BootRole::kLeader) {
      dependencies_.profile.append_leader_block({index, boot_->sequence_id});
      update_novelty(is_listed);
    } else {
      boot_->unreviewed_blocks.push_back({now, index, is_listed});
    }
  }
  return is_predicted;
}

bool BootPrefetcher::follow_profile(std::uint32_t block_index) {
  const bool is_listed =
      dependencies_.profile.follow_block(boot_->follower, block_index, get_window_size());
  if (is_listed) ++boot_->listed_block_count;
  return is_listed;
}

void BootPrefetcher::update_novelty(bool is_listed) {
  boot_->novelty =
      std::clamp(boot_->novelty + (is_listed ? -kListedBlockWeight : 1), 0.0, kMaxNovelty);
  if (boot_->role == BootRole::kLeader && boot_->novelty == 0) {
    boot_->role = BootRole::kFollower;
    readahead_.stop_aggressive_mode();
  }
}

void BootPrefetcher::detect_scan(const ScanDetector::Read& read) {
  scan_detector_.observe_read(read);
  is_scanning_.store(scan_detector_.is_scanning(), std::memory_order_relaxed);
  if (boot_ && (is_scanning() || boot_->recording.is_full())) finish_boot();
}

bool BootPrefetcher::is_in_bulk_stream() const {
  return readahead_.get_stream_length() >= kMinBulkStreamLength;
}

bool BootPrefetcher::allows_cache_only_readahead() const {
  const PrefetchQueue& queue = dependencies_.queue;
  return boot_ && queue.are_nodes_warm() && !is_in_bulk_stream() &&
         (boot_->role != BootRole::kFollower || !queue.is_throttled());
}

// Nodes keep speculative blocks for the boots that follow, which a scan's blocks would displace.
Urgency BootPrefetcher::get_readahead_class() const {
  if (is_scanning()) return Urgency::kWarmUp;
  return is_in_bulk_stream() ? Urgency::kScan : Urgency::kSpeculation;
}

bool BootPrefetcher::read_ahead(Readahead& readahead, BlockRange blocks, bool is_cache_only) {
  const Priority priority{
      .urgency = get_readahead_class(),
      .sources = is_cache_only ? Sources::kCachesOrIdleArray : Sources::kAny,
      .boot_age = boot_ ? dependencies_.loop.get_time() - boot_->start_time : 0s};
  bool has_missing_block = false;
  for (std::uint64_t index = blocks.first; index < blocks.end; ++index) {
    if (!dependencies_.queue.is_block_missing(index)) continue;
    has_missing_block = true;
    if (readahead.try_charge_fetch(index)) dependencies_.queue.start_readahead(index, priority);
  }
  return has_missing_block;
}

// The window opens as the profile proves right, so a wrong one wastes at most the initial window.
std::size_t BootPrefetcher::get_window_size() const {
  if (!dependencies_.options.use_profiles) return 0;
  const PrefetchBudget& budget = dependencies_.budget;
  const std::size_t size = std::min(kInitialWindowSize + 8 * boot_->listed_block_count,
                                    budget.block_count / budget.boot_count);
  return std::clamp(size, kMinWindowSize, kMaxWindowSize);
}

}  // namespace bootcache
