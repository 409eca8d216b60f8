#include "agent/prefetch/desktop_prefetcher.h"

namespace bootcache {
namespace {

constexpr std::size_t kMinWindowLimit = 8;
// Of a deep window. Only these blocks are worth a read of a busy array.
constexpr std::uint32_t kAdjacentDepth = 4;
// While the host cache is thrashing, readahead is limited to this many blocks, or to this fraction
// of a long stream.
constexpr std::uint32_t kThrashingDepth = 8;
constexpr double kThrashingStreamFraction = 0.125;
constexpr std::uint32_t kMinHerdHostCount = 100;
// A new writer first has to fetch what its predecessor has read ahead, and a remote one waits
// longer.
constexpr double kWriterTimeFactor = 0.875;
constexpr double kRemoteTimeFactor = 4;
// A stream of this length may be the start of a scan.
constexpr std::uint64_t kMinBulkStreamLength = 8 * kMiB;
// A run of this many unpredicted blocks exceeds most private files.
constexpr std::size_t kMinDeepScore = 96;
// A run of this many exceeds nearly all files.
constexpr std::size_t kMinBulkScore = 512;
constexpr std::size_t kPredictedBlockWeight = 4;
constexpr std::size_t kMaxUnplannedReportInterval = 256;

std::size_t update_score(std::size_t score, bool is_predicted, std::size_t threshold) {
  return is_predicted ? score - std::min(score, kPredictedBlockWeight)
                      : std::min(score + 1, 2 * threshold);
}

}  // namespace

void DesktopPrefetcher::observe_reads(const ReadReport& report) {
  const TimePoint now = context_.runtime.loop.get_time();
  boot_age_ = report.boot_age;
  wait_time_ = report.wait_time;
  scan_detector_.set_max_boot_bytes(get_max_boot_bytes());
  for (const ByteRange range : report.reads) observe_read(range, now);
  phase_ = report.phase;
  // No plan predicts the first boot of a version.
  is_reading_in_bulk_.store(is_scanning() || (bulk_score_ >= kMinBulkScore && version_.plans.own &&
                                              version_.plans.own->get_plan()->get_boot_count() > 0),
                            std::memory_order_relaxed);
  set_recorded_phase(std::max(recorded_phase_, phase_));
  follow_plans();
}

void DesktopPrefetcher::start_plan() {
  if (!is_recording_boot() || last_block_index_) return;
  follower_.start_plan(version_.plans.select_replica().get_plan());
  follow_plans();
}

// A boot that keeps pace with a writer reads each block before it is listed.
void DesktopPrefetcher::review_plan() {
  if (is_recording_boot()) {
    const std::shared_ptr<const LoadPlan> plan = version_.plans.own->get_plan();
    for (const std::uint32_t index : writer_.take_listed_blocks(*plan))
      follower_.follow_block(plan, index);
  }
  follow_plans();
}

void DesktopPrefetcher::follow_plans() {
  const std::size_t share_count = context_.loading_boot_count + (is_loading_ ? 0 : 1);
  const std::size_t unread_block_capacity = context_.host_cache.get_probation_block_count() / 2;
  const std::size_t window_limit = std::max(kMinWindowLimit, unread_block_capacity / share_count);
  // Each report costs a wake-up of the main loop. Readahead and a writer need all of them.
  std::size_t interval = follower_.load_windows(version_.loader, window_limit);
  set_loading(is_recording_boot() && follower_.is_loading());
  if (interval == 0) interval = kMaxUnplannedReportInterval;
  if (blocks_since_fetch_ < kReadaheadBlockCount)
    interval =
        std::min(interval, is_predicted_ ? kReadaheadBlockCount / 4 : blocks_since_fetch_ / 8);
  if (is_writing()) interval = std::min<std::size_t>(interval, 8);
  report_interval_.store(std::max<std::size_t>(interval, 1), std::memory_order_relaxed);
}

void DesktopPrefetcher::set_loading(bool is_loading) {
  context_.loading_boot_count -= std::exchange(is_loading_, is_loading) ? 1 : 0;
  context_.loading_boot_count += is_loading ? 1 : 0;
}

std::optional<PlanAppend> DesktopPrefetcher::make_append() {
  if (!is_recording_boot() || !version_.plans.own ||
      (!writer_.is_writing() && readahead_.get_stream_length() >= kMinBulkStreamLength))
    return std::nullopt;
  return writer_.make_append(*version_.plans.own->get_plan(), context_.runtime.random);
}

bool DesktopPrefetcher::needs_plan_updates() const {
  const std::optional<LoadPlan::Location> location = find_location();
  return (is_recording_boot() && !is_predicted_) || is_writing() ||
         (location && version_.frontier.is_growing(location->branch_index));
}

bool DesktopPrefetcher::is_follower() const {
  const std::optional<LoadPlan::Location> location = find_location();
  return location && version_.frontier.is_follower(*location);
}

std::optional<FollowerReport> DesktopPrefetcher::make_follower_report() const {
  const std::optional<LoadPlan::Location> location = find_location();
  if (!location || !version_.frontier.is_follower(*location)) return std::nullopt;
  double block_time_us = (std::max<Duration>(boot_age_ - wait_time_, 0s) / 1us) /
                         (recording_.get_blocks().size() + 1.0);
  if (is_writing() || is_candidate_) block_time_us *= kWriterTimeFactor;
  if (context_.catalog.get_catalog().is_remote_host(context_.host_name))
    block_time_us *= kRemoteTimeFactor;
  return FollowerReport{
      .branch_id = version_.plans.own->get_plan()->get_branches()[location->branch_index].id,
      .microseconds_per_block =
          static_cast<std::uint32_t>(std::min<double>(block_time_us, UINT32_MAX))};
}

// A boot that follows no branch yet is at the start of the first.
std::optional<LoadPlan::Location> DesktopPrefetcher::find_location() const {
  if (!is_recording_boot() || !version_.plans.own) return std::nullopt;
  const auto location = follower_.find_location(*version_.plans.own->get_plan());
  return !location && recording_.get_blocks().size() < kReadaheadBlockCount ? LoadPlan::Location()
                                                                            : location;
}

void DesktopPrefetcher::observe_read(ByteRange range, TimePoint now) {
  readahead_.track_stream(range);
  std::optional<bool> is_predicted;
  for (const std::uint32_t index : get_block_indexes(range)) {
    if (std::exchange(last_block_index_, index) == index || recording_.find_position(index))
      continue;
    ++blocks_since_fetch_;
    version_.loader.release_block(index);
    const bool is_block_predicted = follow_block(index);
    if (!is_block_predicted && !version_.reader.is_block_cached(index)) blocks_since_fetch_ = 0;
    unpredicted_score_ = update_score(unpredicted_score_, is_block_predicted, kMinDeepScore);
    bulk_score_ = update_score(bulk_score_, is_block_predicted, kMinBulkScore);
    is_predicted = is_predicted.value_or(true) && is_block_predicted;
  }
  is_predicted_ = is_predicted.value_or(is_predicted_);
  scan_detector_.observe_read({now, range.length, readahead_.get_stream_length(),
                               /*is_expected=*/is_predicted_ || phase_ == BootPhase::kBoot});
  is_scanning_.store(scan_detector_.is_scanning(), std::memory_order_relaxed);
  if (is_scanning() || recording_.is_full()) stop_recording();
  if (is_predicted == false && context_.options.use_readahead &&
      blocks_since_fetch_ < kReadaheadBlockCount + range.length / kBlockSize)
    read_ahead(range);
}

// Records the block, and returns whether a plan has predicted it.
bool DesktopPrefetcher::follow_block(std::uint32_t block_index) {
  using Match = PlanFollower::Match;
  const auto& [own, inherited] = version_.plans;
  const std::shared_ptr<const LoadPlan> plan = own ? own->get_plan() : nullptr;
  if (recorded_phase_ != BootPhase::kSettled) recording_.append_block(block_index);
  if (is_recording_boot()) writer_.add_block(plan && plan->is_boot_block(block_index));
  Match match = plan ? follower_.follow_block(plan, block_index) : Match::kUnlisted;
  // A patch moves files, so an inherited plan lists blocks that no desktop reads.
  if (match == Match::kUnlisted && inherited)
    match = follower_.follow_block(inherited->get_plan(), block_index);
  return match == Match::kPredicted;
}

// Wrong guesses on every host would load the cluster that the writers depend on. So only they read
// deep, and ask the owners for a wider neighborhood.
void DesktopPrefetcher::read_ahead(ByteRange range) {
  const bool has_long_run = unpredicted_score_ >= kMinDeepScore && !is_scanning();
  const bool is_leader = is_writing() || (is_candidate_ && is_follower());
  // The guesses of a whole herd would delay the writer, which is about to list the right blocks.
  const bool is_in_herd = !is_leader && version_.frontier.get_host_count() >= kMinHerdHostCount;
  if (is_in_herd && is_follower()) return;
  const bool is_deep = is_leader || (has_long_run && !is_follower());
  Readahead::Window window = readahead_.select_window(range, is_deep);
  if (window.forward_depth == 0) return;
  // A wrong guess then leaves the cache before another desktop can use it.
  if (!is_leader && context_.host_cache.is_thrashing()) {
    const std::uint32_t stream_depth =
        kThrashingStreamFraction * readahead_.get_stream_length() / kBlockSize;
    window = {.forward_depth =
                  std::min(window.forward_depth, std::max(kThrashingDepth, stream_depth))};
  }
  const std::uint64_t first_index = range.offset / kBlockSize;
  const std::uint64_t end_index = divide_rounding_up(range.get_end(), kBlockSize);
  // Nothing has to overtake the blocks of a long stream.
  const bool is_paced =
      is_deep && !is_scanning() && readahead_.get_stream_length() < kMinBulkStreamLength;
  const ReadaheadQueue::Neighborhood neighborhood{first_index, end_index, window.backward_depth,
                                                  window.forward_depth,
                                                  get_readahead_priority(/*is_important=*/false)};
  if (is_paced) window = {.forward_depth = kAdjacentDepth};
  bool has_fetched = false;
  for (std::uint32_t distance = 0; distance < window.forward_depth; ++distance) {
    has_fetched |= version_.loader.read_ahead(
        end_index + distance, get_readahead_priority(is_deep && distance < kAdjacentDepth));
    if (distance < std::min<std::uint64_t>(window.backward_depth, first_index)) {
      has_fetched |= version_.loader.read_ahead(first_index - distance - 1,
                                                get_readahead_priority(/*is_important=*/false));
    }
  }
  if (is_paced) has_fetched |= version_.loader.read_neighborhood(neighborhood);
  if (has_fetched) blocks_since_fetch_ = 0;
  if (is_deep && !is_in_herd) version_.read_around.hint_neighbors(range);
}

void DesktopPrefetcher::set_recorded_phase(BootPhase phase) {
  if (phase == recorded_phase_) return;
  const std::span blocks(recording_.get_blocks());
  if (is_recording_boot()) {
    end_boot();
    session_start_position_ = blocks.size();
  } else if (version_.plans.own && !is_scanning()) {
    version_.plans.own->add_session(blocks.subspan(session_start_position_));
  }
  recorded_phase_ = phase;
  if (phase == BootPhase::kSettled) recording_ = {};
}

void DesktopPrefetcher::end_boot() {
  set_loading(false);
  follower_.release_windows(version_.loader);
  if (!version_.plans.own) return;
  if (!is_scanning()) {
    if (is_writing()) version_.final_append = make_append();
    return version_.plans.own->add_boot(recording_, writer_.get_written_branch_ids());
  }
  // The boot precedes a stream that has become a scan. Any other scan has no known start.
  const std::uint64_t stream_length = readahead_.get_stream_length();
  if (stream_length < ScanDetector::kMinStreamLength) return;
  const std::span blocks(recording_.get_blocks());
  BootProfile boot;
  boot.append_blocks(blocks.first(
      blocks.size() - std::min<std::size_t>(blocks.size(), stream_length / kBlockSize)));
  version_.plans.own->add_boot(boot, writer_.get_written_branch_ids());
}

Priority DesktopPrefetcher::get_readahead_priority(bool is_important) const {
  // Nodes keep speculative blocks for the boots that follow, which a scan's blocks would displace.
  if (is_scanning()) return {.read_class = ReadClass::kPreload};
  if (readahead_.get_stream_length() >= kMinBulkStreamLength)
    return {.is_scan = true, .boot_age = boot_age_};
  return {.read_class = ReadClass::kPrefetch,
          .admission = is_important ? Admission::kUnlessSaturated : Admission::kIdleOnly,
          .boot_age = boot_age_};
}

// Until several boots have ended, only the capacity of a plan limits their size.
std::uint64_t DesktopPrefetcher::get_max_boot_bytes() const {
  if (!version_.plans.own) return ScanDetector::kMaxExcessBytes;
  const std::shared_ptr<const LoadPlan> plan = version_.plans.own->get_plan();
  if (phase_ == BootPhase::kBoot && !plan->is_settled()) return BootProfile::kMaxByteCount;
  const PlanBranch* branch = plan->find_main_branch();
  return ScanDetector::kMaxExcessBytes +
         (branch == nullptr ? 0 : plan->get_common_blocks(*branch).size() * kBlockSize);
}

}  // namespace bootcache
