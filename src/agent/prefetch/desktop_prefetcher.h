#pragma once

#include <atomic>

#include "agent/prefetch/boot_state.h"
#include "agent/prefetch/plan_follower.h"
#include "agent/prefetch/plan_frontier.h"
#include "agent/prefetch/plan_writer.h"
#include "agent/prefetch/readahead.h"
#include "agent/prefetch/scan_detector.h"
#include "profile/plan_store.h"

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
  PlanStore& plans;
  const MemoryCache& host_cache;
  std::string host_name;
  PrefetchOptions options;
  // The boots that load a plan divide the host cache's capacity for unread blocks. Those that
  // follow them through the same blocks take none.
  std::size_t loading_boot_count = 0;
};

// What a desktop has read since its previous report.
struct ReadReport {
  std::vector<ByteRange> reads;
  BootPhase phase = BootPhase::kSettled;  // After the reads.
  Duration boot_age{};
  Duration wait_time{};  // The total of the desktop's misses.
};

// Prefetches for one desktop, and records its reads for the load plan. It belongs to the main loop.
class DesktopPrefetcher {
 public:
  // What the desktops of one version share.
  struct Version {
    VersionKey key;
    const VersionReader& reader;
    BlockLoader& loader;
    ReadAround& read_around;
    PlanFrontier& frontier;
    VersionPlans plans{};  // Null until they have been found, and without profiles.
    // What a writer read after its last append.
    std::optional<PlanAppend> final_append{};
  };

  // It may run on any thread.
  DesktopPrefetcher(PrefetchContext& context, Version& version)
      : context_(context), version_(version) {}

  // Records the reads from here on as a boot.
  void start_recording() { phase_ = recorded_phase_ = BootPhase::kBoot; }
  // Passes the recording of the current phase to the plan, and records nothing more.
  void stop_recording() { set_recorded_phase(BootPhase::kSettled); }
  [[nodiscard]] bool is_recording_boot() const { return recorded_phase_ == BootPhase::kBoot; }

  void observe_reads(const ReadReport& report);
  // Loads the start of the plan, if the boot has read nothing yet.
  void start_plan();
  // Call it when the plan has grown.
  void review_plan();

  // Returns the blocks that this boot offers to the plan; see PlanWriter.
  std::optional<PlanAppend> make_append();
  void handle_append_reply(const PlanAppend& append, bool is_accepted) {
    writer_.handle_reply(append, is_accepted);
  }
  [[nodiscard]] bool is_writing() const { return is_recording_boot() && writer_.is_writing(); }
  // Whether the blocks that other boots are appending would help this one.
  [[nodiscard]] bool needs_plan_updates() const;
  // Returns nothing unless the boot is near the end of a growing branch.
  [[nodiscard]] std::optional<FollowerReport> make_follower_report() const;
  // The first boots to report always rank well, so a candidate needs two such replies in a row.
  void record_rank(bool is_among_fastest) {
    is_candidate_ = std::exchange(was_among_fastest_, is_among_fastest) && is_among_fastest;
  }

  // How many blocks the desktop may read before it reports them. Thread-safe.
  [[nodiscard]] std::uint32_t get_report_interval() const {
    return report_interval_.load(std::memory_order_relaxed);
  }
  // Whether the desktop is reading far more than a boot does. Thread-safe.
  [[nodiscard]] bool is_scanning() const { return is_scanning_.load(std::memory_order_relaxed); }
  // Whether it is scanning, or may have begun to. Thread-safe.
  [[nodiscard]] bool is_reading_in_bulk() const {
    return is_reading_in_bulk_.load(std::memory_order_relaxed);
  }

 private:
  // Readahead ends this many blocks after the last fetch, so a cached boot gets none.
  static constexpr std::size_t kReadaheadBlockCount = 64;

  void follow_plans();
  void observe_read(ByteRange range, TimePoint now);
  bool follow_block(std::uint32_t block_index);
  void read_ahead(ByteRange range);
  void set_recorded_phase(BootPhase phase);
  void end_boot();
  void set_loading(bool is_loading);
  [[nodiscard]] std::optional<LoadPlan::Location> find_location() const;
  [[nodiscard]] bool is_follower() const;
  [[nodiscard]] Priority get_readahead_priority(bool is_important) const;
  [[nodiscard]] std::uint64_t get_max_boot_bytes() const;

  PrefetchContext& context_;
  Version& version_;
  BootPhase phase_ = BootPhase::kSettled;
  Duration boot_age_{};
  Duration wait_time_{};
  bool was_among_fastest_ = false;
  bool is_candidate_ = false;  // It competes with its branch's writer.
  std::optional<std::uint32_t> last_block_index_;
  bool is_loading_ = false;    // It is part of PrefetchContext::loading_boot_count.
  bool is_predicted_ = false;  // The latest read of a new block.
  // The new blocks since the last unpredicted miss, or since readahead last started a fetch.
  std::size_t blocks_since_fetch_ = kReadaheadBlockCount;
  // It rises with each unpredicted block, and falls faster with each other one.
  std::size_t unpredicted_score_ = 0;
  std::size_t bulk_score_ = 0;  // The same, with a higher maximum.
  Readahead readahead_;
  PlanFollower follower_;
  ScanDetector scan_detector_;

  BootPhase recorded_phase_ = BootPhase::kSettled;  // kSettled is not recorded.
  BootProfile recording_;
  std::size_t session_start_position_ = 0;
  PlanWriter writer_{recording_};

  std::atomic<std::uint32_t> report_interval_ = 1;
  std::atomic<bool> is_scanning_ = false;
  std::atomic<bool> is_reading_in_bulk_ = false;
};

}  // namespace bootcache
