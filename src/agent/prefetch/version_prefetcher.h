#pragma once

#include <memory>
#include <vector>

#include "agent/prefetch/boot_prefetcher.h"
#include "agent/profiles/profile_store.h"
#include "cluster/profile_exchange.h"

namespace bootcache {

// Prefetches for a host's desktops of one version. It gathers their profile from the repository,
// from the host's earlier boots and from the version's owner. It belongs to the main loop.
class VersionPrefetcher {
 public:
  // Shared by all versions of an agent.
  struct Dependencies {
    Runtime runtime;
    ClusterSource& cluster;
    CatalogReader& catalog;
    ProfileStore& profiles;
    PrefetchBudget& budget;
    PrefetchOptions options;
  };

  // This constructor and make_boot_prefetcher may run on any thread.
  VersionPrefetcher(const Dependencies& dependencies, VersionReader& reader);
  std::unique_ptr<BootPrefetcher> make_boot_prefetcher();

  // `desktop` is a result of make_boot_prefetcher. It lives until remove_desktop.
  void add_desktop(std::unique_ptr<BootPrefetcher> desktop, const BaseImageOptions& options);
  void observe_reads(BootPrefetcher& desktop, std::span<const ByteRange> reads);
  void remove_desktop(BootPrefetcher& desktop);

  // Adds the boots in progress to the learned profiles, before the agent stops.
  void finish_boots();

 private:
  Task<> maintain_profile(VersionKey version);
  Task<bool> is_superseded(const KnownProfile& profile);
  Task<Result<ProfileReply>> call_log_owner(const ProfileRequest& request);
  // Returns whether the shared log has grown or a boot is waiting for leadership.
  Task<bool> exchange_profile();
  void append_shared_blocks(const ProfileReply& reply);
  Task<> release_after_lag(std::size_t block_count);
  [[nodiscard]] LeadershipState get_leadership_state() const;
  BootPrefetcher* find_leadership_candidate();

  Dependencies dependencies_;
  VersionReader& reader_;
  PrefetchQueue queue_;
  VersionProfile profile_;
  std::size_t initial_block_count_ = 0;  // From the stored and learned profiles.
  ProfileCursor cursor_;
  std::uint64_t led_block_count_ = 0;
  std::vector<std::unique_ptr<BootPrefetcher>> desktops_;
  std::uint32_t grant_count_ = 0;
  // How long this host waits before it prefetches new entries of the shared log.
  Duration prefetch_lag_{};
  Timer throttle_timer_;
  bool has_boot_activity_ = false;
  WaitQueue boot_activity_;
  TaskScope scope_;
};

}  // namespace bootcache
