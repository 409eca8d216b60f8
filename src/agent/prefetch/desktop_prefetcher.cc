#include "agent/prefetch/desktop_prefetcher.h"

namespace bootcache {
namespace {

using Match = ProfileFollower::Match;

// A boot goes on along its profile, while an application ends after a few files.
constexpr std::size_t kBootWindowSize = 2048;
constexpr std::size_t kApplicationWindowSize = 16;
constexpr std::size_t kMinWindowLimit = 8;

// Readahead deepens with the run of unpredicted blocks. A desktop's private files are short runs,
// and deep readahead around them would more than double its host's fetches.
constexpr double kFullDepthBlockCount = 128;
constexpr double kPredictedBlockWeight = 4;
constexpr double kMinDeepScale = 0.5;
constexpr double kSecondaryScale = 0.1;
static_assert(kSecondaryScale < kMinDeepScale, "only the deep reader may send hints");
// A desktop stays its version's deep reader while its readahead keeps starting fetches.
constexpr Duration kDeepReaderLease = 100ms;

constexpr std::size_t kMaxReportInterval = 64;

// Until leaders have read this many blocks, any boot counts as the first: theirs may have been
// probes.
constexpr std::size_t kMinLedBlockCount = 64;
static_assert(Readahead::kMinBulkStreamLength < ScanDetector::kMinStreamLength,
              "a stream must stop leading before it is a scan");
// The time that a leader's block needs to reach the version's owner.
constexpr Duration kSharingDelay = 120ms;

}  // namespace

DesktopPrefetcher::DesktopPrefetcher(PrefetchContext& context, Version& version)
    : context_(context),
      version_(version),
      readahead_source_{{}, readahead_, std::bind_front(&DesktopPrefetcher::try_start_fetch, this)},
      profile_source_{{}, follower_, std::bind_front(&DesktopPrefetcher::try_start_fetch, this)} {}

void DesktopPrefetcher::start_recording() {
  phase_ = recorded_phase_ = BootPhase::kBoot;
  ++context_.booting_desktop_count;
}

void DesktopPrefetcher::stop_recording() { set_recorded_phase(BootPhase::kSettled); }

void DesktopPrefetcher::observe_reads(const ReadReport& report) {
  const TimePoint now = context_.runtime.loop.get_time();
  boot_age_ = report.boot_age;
  for (const ByteRange range : report.reads) observe_read(range, now);
  phase_ = report.phase;
  set_recorded_phase(std::max(recorded_phase_, phase_));

  const std::size_t window_limit = get_window_limit();
  follower_.limit_windows(window_limit);
  context_.scheduler.activate_source(readahead_source_);
  context_.scheduler.activate_source(profile_source_);
  context_.scheduler.start_fetches();
  // Each report costs a wake-up of the main loop. Only readahead is shallow enough to need them
  // all.
  const std::size_t max_interval = std::min(window_limit / 4, kMaxReportInterval);
  report_interval_.store(std::clamp<std::size_t>(blocks_since_readahead_ / 8, 1, max_interval),
                         std::memory_order_relaxed);
}

void DesktopPrefetcher::start_known_profile() {
  const std::shared_ptr<const KnownProfile>& profile = version_.known_profile;
  follower_.start_sequence({profile, &profile->boot_blocks});
  follower_.limit_windows(get_window_limit());
  context_.scheduler.activate_source(profile_source_);
}

void DesktopPrefetcher::review_profiles(TimePoint exchange_time) {
  novelty_.review_blocks(exchange_time - kSharingDelay, [this](std::uint32_t block_index) {
    return follow_profiles(block_index) != Match::kUnlisted;
  });
  context_.scheduler.activate_source(profile_source_);
}

bool DesktopPrefetcher::should_lead() const {
  if (!is_recording_boot() || is_leading() ||
      readahead_.get_stream_length() >= Readahead::kMinBulkStreamLength)
    return false;
  const KnownProfile& profile = *version_.known_profile;
  const std::size_t known_count =
      profile.is_inherited ? 0 : profile.boot_blocks.get_blocks().size();
  return known_count + version_.live_profile.get_block_count() < kMinLedBlockCount ||
         novelty_.is_novel();
}

void DesktopPrefetcher::start_leading() {
  const std::uint32_t sequence_id = context_.runtime.random();
  led_sequence_id_ = sequence_id;
  const std::span<const std::uint32_t> blocks = recording_.get_blocks();
  for (const std::uint32_t index : blocks.last(std::min(blocks.size(), novelty_.start_leading())))
    version_.live_profile.append_leader_block({index, sequence_id});
}

void DesktopPrefetcher::observe_read(ByteRange range, TimePoint now) {
  readahead_.track_stream(range);
  std::optional<Match> worst_match;
  for (const std::uint32_t index : get_block_indexes(range)) {
    if (std::exchange(last_block_index_, index) == index || recording_.find_position(index))
      continue;
    const Match match = follow_profiles(index);
    worst_match = std::min(worst_match.value_or(match), match);
    record_block(index, match != Match::kUnlisted, now);
    ++blocks_since_readahead_;
    const double step = match == Match::kPredicted ? -kPredictedBlockWeight : 1;
    depth_scale_ = std::clamp(depth_scale_ + step / kFullDepthBlockCount, 0.0, 1.0);
  }
  if (worst_match) is_predicted_ = *worst_match == Match::kPredicted;
  scan_detector_.observe_read({now, range.length, readahead_.get_stream_length(),
                               /*is_expected=*/is_predicted_ || phase_ == BootPhase::kBoot});
  is_scanning_.store(scan_detector_.is_scanning(), std::memory_order_relaxed);
  if (is_scanning() || recording_.is_full()) stop_recording();
  if (!worst_match || is_predicted_ || !context_.options.use_readahead) return;
  const double depth_scale = select_readahead_scale(now);
  if (readahead_.open_window(range, depth_scale) && depth_scale >= kMinDeepScale && !is_scanning())
    version_.read_around.hint_neighbors(range);
}

// Boots that have caught up with a leader are all unpredicted, and their wrong guesses would slow
// the cluster down until every boot has caught up. One desktop therefore reads deep for its whole
// host, and none does while the host's fetches are queueing.
double DesktopPrefetcher::select_readahead_scale(TimePoint now) {
  if (is_leading()) return 1;
  if (context_.scheduler.is_congested()) return 0;
  if (depth_scale_ < kMinDeepScale) return depth_scale_;
  if (now >= version_.deep_reader_expiry_time) version_.deep_reader = this;
  return version_.deep_reader == this ? depth_scale_ : kSecondaryScale;
}

Match DesktopPrefetcher::follow_profiles(std::uint32_t block_index) {
  if (!context_.options.use_profiles) return Match::kUnlisted;
  const LiveProfile& live_profile = version_.live_profile;
  Match best_match = Match::kUnlisted;
  const auto follow_sequence = [&](const BlockSequence& sequence, std::size_t max_window_size) {
    best_match =
        std::max(best_match, follower_.follow_block(sequence, block_index, max_window_size));
  };
  for (const LiveProfile::Sequence& sequence : live_profile.get_sequences())
    follow_sequence(sequence.blocks, kBootWindowSize);

  // A patch moves files, so an inherited profile lists blocks that no desktop reads.
  const std::shared_ptr<const KnownProfile>& profile = version_.known_profile;
  if (profile->is_inherited &&
      live_profile.get_block_count() >= profile->boot_blocks.get_blocks().size() / 2 &&
      best_match != Match::kUnlisted)
    return best_match;
  follow_sequence({profile, &profile->boot_blocks}, kBootWindowSize);
  follow_sequence({profile, &profile->application_blocks}, kApplicationWindowSize);
  return best_match;
}

void DesktopPrefetcher::record_block(std::uint32_t block_index, bool is_listed, TimePoint now) {
  if (recorded_phase_ == BootPhase::kSettled) return;
  recording_.append_block(block_index);
  if (!is_recording_boot() || !context_.options.use_profiles) return;
  if (!led_sequence_id_) return novelty_.add_block(now, block_index, is_listed);
  version_.live_profile.append_leader_block({block_index, *led_sequence_id_});
  novelty_.count_block(is_listed && !version_.known_profile->is_inherited);
  if (novelty_.is_zero()) led_sequence_id_.reset();
}

void DesktopPrefetcher::set_recorded_phase(BootPhase phase) {
  const BootPhase ended_phase = std::exchange(recorded_phase_, phase);
  if (ended_phase == phase) return;
  const bool is_boot = ended_phase == BootPhase::kBoot;
  if (is_boot) --context_.booting_desktop_count;

  const BlockIndexes& blocks = recording_.get_blocks();
  BlockIndexes phase_blocks(blocks.begin() + std::exchange(phase_start_position_, blocks.size()),
                            blocks.end());
  if (is_scanning()) {
    // In a boot only a stream, or a volume beyond any boot's, is a scan.
    const std::size_t scanned_count =
        is_boot ? readahead_.get_stream_length() / kBlockSize : phase_blocks.size();
    phase_blocks.resize(phase_blocks.size() - std::min(phase_blocks.size(), scanned_count));
  }
  if (phase == BootPhase::kSettled) recording_ = {};
  if (phase_blocks.empty() || !context_.options.use_profiles) return;
  using enum BlockRecording::Phase;
  context_.profiles.add_recording(version_.key,
                                  {is_boot ? kBoot : kSession, std::move(phase_blocks)});
}

bool DesktopPrefetcher::try_start_fetch(const Candidate& candidate) {
  if (!version_.fetcher.try_start_fetch(candidate, get_priority(candidate.kind))) return false;
  if (candidate.kind == CandidateKind::kProfile) return true;
  blocks_since_readahead_ = 0;
  if (version_.deep_reader == this && depth_scale_ >= kMinDeepScale)
    version_.deep_reader_expiry_time = context_.runtime.loop.get_time() + kDeepReaderLease;
  return true;
}

Priority DesktopPrefetcher::get_priority(CandidateKind kind) const {
  if (kind == CandidateKind::kProfile) return {.read_class = ReadClass::kPrefetch};
  // Nodes keep speculative blocks for the boots that follow, which a scan's blocks would displace.
  if (is_scanning()) return {.read_class = ReadClass::kWarmUp};
  if (kind == CandidateKind::kBulkStream)
    return {.read_class = ReadClass::kScan, .boot_age = boot_age_};
  // No other boot waits for a private file, so it gets no readahead from a busy array.
  const bool is_private = !is_leading() && depth_scale_ < kMinDeepScale;
  const bool is_idle_only = kind == CandidateKind::kNearby || is_private;
  return {.read_class = is_idle_only ? ReadClass::kOptional : ReadClass::kReadahead,
          .boot_age = boot_age_};
}

std::size_t DesktopPrefetcher::get_window_limit() const {
  return std::max(kMinWindowLimit, context_.unread_block_capacity /
                                       std::max<std::size_t>(context_.booting_desktop_count, 1));
}

}  // namespace bootcache
