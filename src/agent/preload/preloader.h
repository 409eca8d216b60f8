#pragma once

#include "agent/preload/boot_set_loader.h"
#include "agent/preload/boot_set_method.h"
#include "common/async/backoff.h"
#include "profile/plan_store.h"

namespace bootcache {

struct PreloaderOptions {
  // Without it, boot sets are loaded only on request.
  bool is_automatic = true;
  // Without profiles, there are no boot sets.
  bool use_profiles = true;
};

struct DesktopImages {
  std::vector<ImageReference> configured;
  std::vector<ImageReference> running;  // The versions that connected desktops have booted.
};

// Decides when an agent loads boot sets, and reports their state (journal/boot-sets.md). It starts
// a round when the versions, their use on this host or a plan changes, and every few minutes.
class Preloader {
 public:
  struct Dependencies {
    Runtime runtime;
    std::string host_name;
    CatalogReader& catalog;
    PlanStore& plans;
    MemoryCache& host_cache;
    HostDisk& disk;
    BlockSource& cluster;
    PeerClient& peers;
    PreloadPacer::GuestCounters guest_counters;
    Function<Task<DesktopImages>()> list_desktop_images;
  };

  Preloader(Dependencies dependencies, PreloaderOptions options);

  void start_loading();
  void stop_loading();

  // Returns the state of each version of `query`, with the newest plan that the cluster has.
  Task<Result<std::vector<BootSetStatus>>> report_boot_sets(BootSetQuery query);

 private:
  // The result of a version's last round.
  struct Outcome {
    std::shared_ptr<const PlannedBlocks> blocks;
    BootSetState state = BootSetState::kLoaded;
    std::string error;
    TimePoint time;
  };

  struct Verification {
    Future<BootSetLoader::Coverage> result;
    TimePoint poll_time;
  };

  Task<> watch_catalog();
  Task<> watch_desktops();
  Task<> schedule_rounds();
  void request_update();
  void request_round();
  bool is_round_due(std::span<const BootSet> boot_sets);
  [[nodiscard]] std::vector<BootSet> select_managed_sets() const;
  Task<std::vector<BootSet>> list_boot_sets();
  [[nodiscard]] const Outcome* find_outcome(const BootSet& boot_set) const;
  Task<> run_round();
  void handle_late_result(const BootSet& boot_set, const Status& status);
  Task<> fill_spare_space(std::vector<BootSet> boot_sets);
  Task<bool> collect_garbage();
  Task<> record_outcome(BootSet boot_set, LoadScheduler::JobResult result);
  void update_gauges(std::span<const BootSet> boot_sets);
  // Starts or joins the verification for `query`, and returns its result once it has finished.
  Task<std::optional<BootSetLoader::Coverage>> poll_verification(const BootSet& boot_set,
                                                                 const BootSetQuery& query);
  Task<BootSetStatus> report_boot_set(ImageVersion version, const BootSetQuery& query);

  Dependencies dependencies_;
  EventLoop& loop_;
  PreloaderOptions options_;
  PreloadPacer pacer_;
  LoadScheduler scheduler_;
  BootSetLoader loader_;
  std::vector<ImageReference> desktop_images_;
  Future<> desktops_listed_;
  std::map<VersionKey, ImageVersion> requested_versions_;  // Until each has an outcome.
  std::map<VersionKey, Outcome> outcomes_;
  std::vector<BootSet> round_sets_;  // Of the current or last round.
  std::map<std::pair<std::uint32_t, VersionKey>, Verification> verifications_;  // By job ID.
  TimePoint next_round_time_;
  bool has_round_request_ = false;
  TimePoint request_time_;  // Of the last addition to requested_versions_.
  Backoff retry_backoff_;
  Backoff fill_backoff_;
  bool has_update_request_ = false;
  WaitQueue update_requested_;
  TaskScope fill_scope_;  // Runs between rounds.
  TaskScope round_scope_;
  TaskScope tasks_;
};

}  // namespace bootcache
