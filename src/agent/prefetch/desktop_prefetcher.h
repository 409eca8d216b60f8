#pragma once

#include <atomic>

#include "agent/prefetch/boot_state.h"
#include "agent/prefetch/novelty_detector.h"
#include "agent/prefetch/profile_follower.h"
#include "agent/prefetch/readahead.h"
#include "agent/prefetch/scan_detector.h"
#include "agent/prefetch/version_fetcher.h"
#include "profile/live_profile.h"
#include "profile/profile_store.h"

namespace bootcache {

struct PrefetchOptions {
  bool use_readahead = true;
  bool use_profiles = true;
};

// What all prefetchers of an agent share.
struct PrefetchContext {
  Runtime runtime;
  ClusterSource& cluster;
  const CatalogReader& catalog;
  ProfileStore& profiles;
  PrefetchScheduler& scheduler;
  PrefetchOptions options;
  // The host cache's capacity for unread blocks, which the booting desktops divide.
  std::size_t unread_block_capacity = 0;
  std::size_t booting_desktop_count = 0;
};

// What a desktop has read since its previous report.
struct ReadReport {
  std::vector<ByteRange> reads;
  BootPhase phase = BootPhase::kSettled;  // After the reads.
  Duration boot_age{};
};

// Feeds one desktop's reads to its predictors, and records them for the profiles. It belongs to the
// main loop.
class DesktopPrefetcher {
 public:
  // What the desktops of one version share.
  struct Version {
    VersionKey key;
    VersionFetcher& fetcher;
    ReadAround& read_around;
    LiveProfile& live_profile;
    std::shared_ptr<const KnownProfile> known_profile = std::make_shared<KnownProfile>();
    const void* deep_reader = nullptr;  // Only identifies a desktop, which may have closed.
    TimePoint deep_reader_expiry_time{};
  };

  // It may run on any thread.
  DesktopPrefetcher(PrefetchContext& context, Version& version);

  // Records the reads from here on as a boot.
  void start_recording();
  // Passes the recording of the current phase to the profiles, and records nothing more.
  void stop_recording();
  [[nodiscard]] bool is_recording_boot() const { return recorded_phase_ == BootPhase::kBoot; }

  [[nodiscard]] bool has_read() const { return last_block_index_.has_value(); }
  void observe_reads(const ReadReport& report);

  // Prefetches the start of the known profile, for a boot that is about to read it.
  void start_known_profile();
  // Call it when the profiles have everything that was shared before `exchange_time`.
  void review_profiles(TimePoint exchange_time);

  // A leader shares its blocks with every host while it boots. It is the first boot of a version
  // without a profile, or reads many blocks that no profile lists.
  [[nodiscard]] bool should_lead() const;
  void start_leading();
  [[nodiscard]] bool is_leading() const { return is_recording_boot() && led_sequence_id_; }

  // How many blocks the desktop may read before it reports them. Thread-safe.
  [[nodiscard]] std::uint32_t get_report_interval() const {
    return report_interval_.load(std::memory_order_relaxed);
  }
  // Whether the desktop is reading far more than a boot does. Thread-safe.
  [[nodiscard]] bool is_scanning() const { return is_scanning_.load(std::memory_order_relaxed); }

 private:
  void observe_read(ByteRange range, TimePoint now);
  ProfileFollower::Match follow_profiles(std::uint32_t block_index);
  double select_readahead_scale(TimePoint now);
  void record_block(std::uint32_t block_index, bool is_listed, TimePoint now);
  void set_recorded_phase(BootPhase phase);
  bool try_start_fetch(const Candidate& candidate);
  [[nodiscard]] Priority get_priority(CandidateKind kind) const;
  [[nodiscard]] std::size_t get_window_limit() const;

  PrefetchContext& context_;
  Version& version_;
  BootPhase phase_ = BootPhase::kSettled;
  Duration boot_age_{};
  std::optional<std::uint32_t> last_block_index_;
  bool is_predicted_ = false;  // The latest read of a new block.
  double depth_scale_ = 0;
  Readahead readahead_;
  ProfileFollower follower_;
  PrefetchScheduler::Source readahead_source_;
  PrefetchScheduler::Source profile_source_;
  ScanDetector scan_detector_;

  BootPhase recorded_phase_ = BootPhase::kSettled;  // kSettled is not recorded.
  BootProfile recording_;
  std::size_t phase_start_position_ = 0;
  NoveltyDetector novelty_;
  std::optional<std::uint32_t> led_sequence_id_;

  std::size_t blocks_since_readahead_ = 0;
  std::atomic<std::uint32_t> report_interval_ = 1;
  std::atomic<bool> is_scanning_ = false;
};

}  // namespace bootcache
