#include "node/speculator.h"

#include "array/rate_controller.h"

namespace bootcache {
namespace {

constexpr Duration kSaturatedHintDelay = 200ms;
constexpr Duration kNoCapacityHintDelay = 5s;
constexpr std::uint64_t kLargeBootBytes = 2 * kGiB;

// Returns the bytes that one large boot of each image reads.
std::uint64_t compute_max_boot_bytes(const Catalog& catalog) {
  std::uint64_t total_bytes = 0;
  for (const auto& [name, image] : catalog.images) {
    if (!image.current_version) continue;
    total_bytes += std::min(image.versions.at(*image.current_version).size_bytes, kLargeBootBytes);
  }
  return total_bytes;
}

}  // namespace

Speculator::Speculator(Runtime runtime, const CatalogReader& catalog,
                       const ArraySource& array_source, NodeCache& cache, MethodTable& methods)
    : loop_(runtime.loop),
      catalog_(catalog),
      array_source_(array_source),
      cache_(cache),
      hint_count_(runtime.metrics.add_counter("bootcache_speculation_hints_total",
                                              "Blocks that agents suggested for idle array time.")),
      block_count_(runtime.metrics.add_counter("bootcache_speculation_blocks_total",
                                               "Hinted blocks that this node loaded.")) {
  add_hint_method(methods, std::bind_front(&Speculator::accept_hints, this));
}

bool Speculator::has_capacity() {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(catalog_sequence_number_, catalog.sequence_number) != catalog.sequence_number) {
    min_capacity_bytes_ =
        compute_max_boot_bytes(catalog) / catalog_.get_array_capacity().reader_count;
  }
  return cache_.get_capacity_bytes() >= min_capacity_bytes_ &&
         cache_.has_free_space(kMaxSpeculationFill);
}

Duration Speculator::accept_hints(const std::vector<VersionBlockHint>& hints) {
  hint_count_.Increment(hints.size());
  if (!has_capacity()) return kNoCapacityHintDelay;
  for (const VersionBlockHint& hint : hints) {
    const Fingerprint& fingerprint = hint.block.fingerprint;
    if (fingerprint.is_zero() || cache_.is_in_memory(fingerprint) ||
        loading_fingerprints_.contains(fingerprint)) {
      continue;
    }
    queue_.push_hint(hint, loop_.get_time());
  }
  const std::size_t max_task_count =
      RateController::get_idle_read_limit(catalog_.get_array_capacity());
  for (std::size_t count = loading_fingerprints_.size(); count < max_task_count; ++count) {
    tasks_.spawn_task(load_hinted_blocks());
  }
  return array_source_.is_saturated() ? kSaturatedHintDelay : 0s;
}

Task<> Speculator::load_hinted_blocks() {
  while (const std::optional<BlockRequest> request = queue_.pop_hint(loop_.get_time())) {
    loading_fingerprints_.insert(request->fingerprint);
    if ((co_await cache_.load_block(*request, kMaxSpeculationFill)).value_or(false)) {
      block_count_.Increment();
    }
    loading_fingerprints_.erase(request->fingerprint);
  }
}

}  // namespace bootcache
