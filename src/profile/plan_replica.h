#pragma once

#include <deque>

#include "cluster/fetch/cluster_source.h"
#include "common/async/async_mutex.h"
#include "profile/plan_file.h"
#include "profile/plan_protocol.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// What a host preloads of a version.
struct PlannedBlocks {
  bool operator==(const PlannedBlocks&) const = default;

  BlockIndexes boot_blocks;
  BlockIndexes shared_blocks;  // The others that several desktops have read.
};

// This host's copy of one version's load plan. It polls the version's owner until it is destroyed,
// and belongs to the main loop.
class PlanReplica {
 public:
  static constexpr Duration kMaxPollInterval = 15s;

  struct Dependencies {
    Runtime runtime;
    BlockSource& block_source;
    ClusterSource& cluster;
    CatalogReader& catalog;
  };

  // It calls `on_change` after each change of make_saved_plan().
  PlanReplica(const Dependencies& dependencies, const SavedPlan& saved, Function<void()> on_change);

  [[nodiscard]] const VersionKey& get_version() const { return version_; }
  [[nodiscard]] std::uint32_t get_version_number() const { return version_number_; }
  [[nodiscard]] SavedPlan make_saved_plan() const;

  // The plan grows in place. It is replaced when its stored or unsent branch changes otherwise.
  [[nodiscard]] std::shared_ptr<const LoadPlan> get_plan() const { return plan_; }
  [[nodiscard]] bool has_complete_boot() const { return plan_->has_complete_boot(); }
  // The plan of an inherited stored profile, or null. Its version number is that of the source.
  [[nodiscard]] const std::shared_ptr<PlanReplica>& get_mapped_replica() const {
    return mapped_replica_;
  }
  [[nodiscard]] bool can_predict_boot() const { return has_complete_boot() || mapped_replica_; }
  // It is empty until has_complete_boot(). Calls return the same pointer while it is unchanged.
  std::shared_ptr<const PlannedBlocks> get_planned_blocks();

  // Each passes on what a desktop has read, unless it was a probe or a scan.
  void add_boot(const BootProfile& boot, std::span<const std::uint32_t> written_branch_ids);
  void add_session(std::span<const std::uint32_t> blocks);

  // Exchanges all changes with the owner, and returns its reply to the arguments.
  Task<Result<PlanSyncReply>> sync_with_owner(PlanAppend append = {}, FollowerReport follower = {});

  // These start their work in the background if it is necessary, and return at once.
  void request_sync(Duration min_interval = 0s);
  void update_stored_profile();

  // Each waits until its background work is complete, which it returns, or has lasted `timeout`.
  Task<bool> wait_for_sync(Duration timeout) { return sync_.wait_until_done(timeout); }
  Task<bool> wait_for_stored_profile(Duration timeout) {
    return stored_fetch_.wait_until_done(timeout);
  }

 private:
  // At most one run of a task, for which callers share a deadline.
  class Operation {
   public:
    explicit Operation(EventLoop& loop) : loop_(loop), completions_(loop) {}

    // Cancels the previous run.
    void start_run(Task<> task);
    void cancel_run();
    // Whether the last run is in progress, or has started less than `duration` ago.
    [[nodiscard]] bool is_recent(Duration duration) const;
    Task<bool> wait_until_done(Duration timeout);

   private:
    EventLoop& loop_;
    std::optional<TimePoint> start_time_;
    WaitQueue completions_;
    TaskScope scope_;
  };

  void replace_plan(const SavedPlan& saved);
  void add_unlisted_blocks(BlockIndexes blocks);
  Task<> poll_owner();
  Task<> run_sync();
  Task<Result<PlanSyncReply>> exchange_with_owner(PlanSyncRequest request);
  Task<> fetch_stored_profile(Fingerprint fingerprint);

  Dependencies dependencies_;
  EventLoop& loop_;
  VersionKey version_;
  std::uint32_t version_number_;
  Function<void()> on_change_;
  std::shared_ptr<LoadPlan> plan_;
  std::shared_ptr<const PlannedBlocks> planned_blocks_ = std::make_shared<PlannedBlocks>();
  std::optional<std::uint64_t> planned_revision_;  // Of plan_, for planned_blocks_.
  std::deque<BlockIndexes> unsent_reads_;
  Fingerprint stored_fingerprint_;
  BlockIndexes stored_blocks_;
  ProfileInheritance stored_inheritance_;
  std::shared_ptr<PlanReplica> mapped_replica_;
  Fingerprint requested_stored_fingerprint_;
  bool has_sync_failed_ = false;
  AsyncMutex sync_mutex_;
  Operation sync_;
  Operation stored_fetch_;
  TaskScope scope_;
};

}  // namespace bootcache
