#pragma once

#include <memory>
#include <vector>

#include "agent/prefetch/desktop_prefetcher.h"
#include "common/async/wait_queue.h"

namespace bootcache {

// Prefetches for a host's desktops of one version. It keeps their load plan up to date while any of
// them boots. It belongs to the main loop.
class VersionPrefetcher {
 public:
  // This constructor and make_desktop_prefetcher may run on any thread.
  VersionPrefetcher(PrefetchContext& context, const VersionKey& key, VersionReader& reader);
  std::unique_ptr<DesktopPrefetcher> make_desktop_prefetcher();

  // `desktop` is a result of make_desktop_prefetcher. It lives until remove_desktop.
  void add_desktop(std::unique_ptr<DesktopPrefetcher> desktop, bool is_new_boot);
  void observe_reads(DesktopPrefetcher& desktop, const ReadReport& report);
  void remove_desktop(DesktopPrefetcher& desktop);

  // Fetches a block that a desktop awaits with kIdlePrefetch, even if prefetch is disabled.
  void start_optional_fetch(std::uint64_t block_index) {
    loader_.start_optional_fetch(block_index);
  }

  // Passes the recordings in progress to the plan, before the agent stops.
  void stop_recordings();

 private:
  Task<> find_plans();
  Task<> update_plan();
  // Returns whether a boot of this host is a writer.
  Task<bool> exchange_blocks();
  // Returns nullptr, and leaves `append` unchanged, if no boot offers blocks.
  DesktopPrefetcher* select_writer(PlanAppend& append);
  // Likewise if no boot is near the end of a growing branch.
  const DesktopPrefetcher* select_follower(FollowerReport& report);
  void request_update();
  // Returns whether the owner has accepted `append`.
  Task<Result<bool>> sync_plan(PlanAppend append = {});

  PrefetchContext& context_;
  ReadAround read_around_;
  BlockLoader loader_;
  PlanFrontier frontier_;
  DesktopPrefetcher::Version version_;
  std::vector<std::unique_ptr<DesktopPrefetcher>> desktops_;
  DesktopPrefetcher* offering_desktop_ = nullptr;  // Of the exchange in progress.
  std::uint32_t host_id_ = 0;
  bool needs_update_ = false;
  WaitQueue update_requested_;
  TaskScope lookup_scope_;
  TaskScope update_scope_;
};

}  // namespace bootcache
