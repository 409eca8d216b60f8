#include <map>
#include <mutex>

#include "agent/base_image.h"
#include "agent/cached_base_image.h"

namespace bootcache {
namespace {

class CachedBaseImageFactory final : public BaseImageFactory {
 public:
  explicit CachedBaseImageFactory(Dependencies dependencies)
      : dependencies_(std::move(dependencies)) {}

  std::unique_ptr<BaseImage> open_base_image(EventLoop& desktop_loop,
                                             const BaseImageOptions& options,
                                             ReadStatistics& statistics) override {
    const std::scoped_lock lock(mutex_);
    VersionReader& reader =
        readers_
            .try_emplace(
                options.digest,
                VersionReader::Dependencies{dependencies_.host_cache, dependencies_.block_source},
                options.digest, ImageGeometry{options.size_bytes})
            .first->second;
    return std::make_unique<CachedBaseImage>(CachedBaseImage::Dependencies{
        desktop_loop, dependencies_.runtime.loop, scope_, reader, statistics});
  }

  Task<> save_profiles() override { co_return; }

 private:
  Dependencies dependencies_;
  std::mutex mutex_;
  std::map<VersionDigest, VersionReader> readers_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<BaseImageFactory> make_base_image_factory(
    const BaseImageFactory::Dependencies& dependencies, const PrefetchOptions& /*options*/) {
  return std::make_unique<CachedBaseImageFactory>(dependencies);
}

}  // namespace bootcache
