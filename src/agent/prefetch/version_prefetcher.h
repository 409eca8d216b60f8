#pragma once

#include <memory>
#include <vector>

#include "agent/prefetch/desktop_prefetcher.h"
#include "common/async/wait_queue.h"

namespace bootcache {

// Prefetches for a host's desktops of one version. It keeps their profiles up to date while any of
// them boots, and loads the version's map. It belongs to the main loop.
class VersionPrefetcher {
 public:
  // This constructor and make_desktop_prefetcher may run on any thread.
  VersionPrefetcher(PrefetchContext& context, const VersionKey& key, VersionReader& reader);
  std::unique_ptr<DesktopPrefetcher> make_desktop_prefetcher();

  // `desktop` is a result of make_desktop_prefetcher. It lives until remove_desktop.
  void add_desktop(std::unique_ptr<DesktopPrefetcher> desktop, bool is_new_boot);
  void observe_reads(DesktopPrefetcher& desktop, const ReadReport& report);
  void remove_desktop(DesktopPrefetcher& desktop);

  // Fetches a block that a desktop awaits with ReadClass::kOptional, even if prefetch is disabled.
  void start_optional_fetch(std::uint64_t block_index);

  // Passes the recordings in progress to the profiles, before the agent stops.
  void stop_recordings();

 private:
  // Predicts every map page, because each one that is missing doubles the latency of a miss.
  class MapPredictor final : public Predictor {
   public:
    explicit MapPredictor(const ImageGeometry& geometry);
    [[nodiscard]] std::optional<Candidate> peek_candidate() const override;
    void pop_candidate() override { ++next_index_; }

   private:
    std::uint32_t page_count_;
    std::uint32_t next_index_ = 0;
  };

  Task<> load_known_profile();
  Task<> exchange_live_profile();
  DesktopPrefetcher* find_leadership_candidate();

  PrefetchContext& context_;
  ReadAround read_around_;
  VersionFetcher fetcher_;
  LiveProfile live_profile_;
  DesktopPrefetcher::Version version_;
  MapPredictor map_predictor_;
  PrefetchScheduler::Source map_source_;
  std::vector<std::unique_ptr<DesktopPrefetcher>> desktops_;
  bool has_boot_activity_ = false;
  WaitQueue boot_activity_;
  TaskScope load_scope_;
  TaskScope exchange_scope_;
};

}  // namespace bootcache
