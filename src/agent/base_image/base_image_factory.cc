#include <map>
#include <mutex>

#include "agent/base_image/base_image.h"

namespace bootcache {
namespace {

class CachedBaseImageFactory final : public BaseImageFactory {
 public:
  CachedBaseImageFactory(const Dependencies& dependencies, const PrefetchOptions& options)
      : dependencies_(dependencies),
        prefetch_context_{.runtime = dependencies_.runtime,
                          .cluster = dependencies_.cluster,
                          .catalog = dependencies_.catalog,
                          .plans = dependencies_.plans,
                          .host_cache = dependencies_.host_cache,
                          .host_name = dependencies_.host_name,
                          .options = options} {}

  std::unique_ptr<BaseImage> open_base_image(EventLoop& desktop_loop, const VersionKey& key,
                                             BootState& boot, ReadStatistics& statistics) override {
    OpenVersion& version = acquire_version(key);
    return std::make_unique<BaseImage>(
        BaseImage::Dependencies{.desktop_loop = desktop_loop,
                                .main_loop = dependencies_.runtime.loop,
                                .main_scope = scope_,
                                .bulk_miss_limiter = bulk_miss_limiter_,
                                .reader = version.reader,
                                .prefetcher = version.prefetcher,
                                .boot = boot,
                                .statistics = statistics,
                                .reservation_counters = {.version = version.reserved_block_count},
                                .on_close = [this, &version] { release_version(version); }});
  }

  Task<> save_plans() override {
    const std::scoped_lock lock(mutex_);
    for (auto& [digest, version] : versions_) version.prefetcher.stop_recordings();
    return dependencies_.plans.save_plans();
  }

 private:
  // How long a version's prefetcher stays in memory after its last desktop has disconnected.
  static constexpr Duration kIdleTimeout = 1min;

  struct OpenVersion {
    OpenVersion(CachedBaseImageFactory& factory, const VersionKey& key)
        : reader({factory.dependencies_.host_cache, factory.dependencies_.block_source}, key.digest,
                 {key.size_bytes}),
          prefetcher(factory.prefetch_context_, key, reader) {}

    VersionReader reader;
    VersionPrefetcher prefetcher;
    std::shared_ptr<ReservationCounters::Counter> reserved_block_count =
        std::make_shared<ReservationCounters::Counter>();
    std::size_t desktop_count = 0;
    Timer idle_timer;
  };

  OpenVersion& acquire_version(const VersionKey& key) {
    const std::scoped_lock lock(mutex_);
    OpenVersion& version = versions_.try_emplace(key.digest, *this, key).first->second;
    ++version.desktop_count;
    return version;
  }

  void release_version(OpenVersion& version) {
    const std::scoped_lock lock(mutex_);
    if (--version.desktop_count > 0) return;
    version.idle_timer = dependencies_.runtime.loop.start_timer(
        kIdleTimeout, [this, digest = version.reader.get_digest()] { close_if_unused(digest); });
  }

  void close_if_unused(const VersionDigest& digest) {
    const std::scoped_lock lock(mutex_);
    if (versions_.at(digest).desktop_count == 0) versions_.erase(digest);
  }

  Dependencies dependencies_;
  PrefetchContext prefetch_context_;
  BulkMissLimiter bulk_miss_limiter_{dependencies_.runtime.loop};
  std::mutex mutex_;  // Guards the keys of versions_, and each desktop_count.
  std::map<VersionDigest, OpenVersion> versions_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<BaseImageFactory> make_base_image_factory(
    const BaseImageFactory::Dependencies& dependencies, const PrefetchOptions& options) {
  return std::make_unique<CachedBaseImageFactory>(dependencies, options);
}

}  // namespace bootcache
