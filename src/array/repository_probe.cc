#include "array/repository_probe.h"

#include "common/async/async.h"
#include "common/async/hedge.h"
#include "common/os/file_system.h"
#include "image/fingerprint_map.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxOtherManifestCount = 2;
constexpr Duration kManifestProbeInterval = 1s;
// A probe that times out keeps its threads, so the timeout grows while the repository hangs.
constexpr Duration kMinManifestProbeTimeout = 20s;
constexpr Duration kMaxManifestProbeTimeout = 1h;

}  // namespace

Task<Status> probe_extent(Array& array, ArrayExtent extent) {
  extent.length = extent.length > kDirectIoAlignment ? kDirectIoAlignment : 1;
  CO_TRY(co_await array.read_block(std::move(extent)));
  co_return {};
}

RepositoryProbe::RepositoryProbe(Runtime runtime, Array& array, ArrayLayout& layout,
                                 Function<void(TimePoint)> on_answer)
    : runtime_(runtime),
      array_(array),
      layout_(layout),
      on_answer_(std::move(on_answer)),
      timeouts_(kMinManifestProbeTimeout, kMaxManifestProbeTimeout) {}

Future<Status> RepositoryProbe::request_probe(const VersionDigest& digest) {
  if (task_.is_empty()) {
    next_probe_time_ = runtime_.loop.get_time() + kManifestProbeInterval;
    result_ = start_task(runtime_.loop, task_, run_probe(digest));
  }
  return *result_;
}

void RepositoryProbe::request_periodic_probe(const VersionDigest& digest) {
  if (runtime_.loop.get_time() >= next_probe_time_) request_probe(digest);
}

Task<Status> RepositoryProbe::run_probe(VersionDigest digest) {
  const Status status = co_await apply_timeout(
      runtime_.loop, probe_manifests(digest), timeouts_.take_next_delay(runtime_.random),
      make_error(ErrorCode::kTimeout, "the repository does not answer"));
  if (status || status.error().code != ErrorCode::kTimeout) timeouts_.reset_delay();
  co_return status;
}

Task<Status> RepositoryProbe::probe_manifests(VersionDigest digest) {
  const BlockRequest manifest{digest, {digest, VersionFile::kMap, kManifestFileIndex}};
  const ArrayExtent extent = CO_TRY(co_await layout_.locate_block(manifest));
  std::vector<std::string> objects = {extent.object};
  std::vector<std::string> other_objects = layout_.list_map_objects();
  std::erase(other_objects, extent.object);
  std::ranges::sample(other_objects, std::back_inserter(objects), kMaxOtherManifestCount,
                      runtime_.random);
  co_return co_await run_hedged(runtime_.loop,
                                {.attempt_count = objects.size(), .delay = kManifestProbeInterval},
                                [&](std::size_t index) { return probe_manifest(objects[index]); });
}

Task<Status> RepositoryProbe::probe_manifest(std::string map_object) {
  const TimePoint issue_time = runtime_.loop.get_time();
  const Status status = co_await probe_extent(
      array_, {std::move(map_object), kManifestFileIndex * kBlockSize, kBlockSize});
  // A truncated file is an answer too.
  if (!status && status.error().code != ErrorCode::kCorruption) co_return status;
  on_answer_(issue_time);
  co_return {};
}

}  // namespace bootcache
