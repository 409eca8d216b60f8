#include "agent/prefetch/version_fetcher.h"

namespace bootcache {
namespace {

// While most requests for idle array time are declined, only one in kDeclineProbeInterval is sent.
constexpr double kMaxDeclinedFraction = 0.5;
constexpr std::size_t kDeclineProbeInterval = 8;

Counter& add_fetch_counter(Metrics& metrics, const std::string& predictor) {
  return metrics.add_counter("bootcache_agent_prefetches_total",
                             "Blocks requested before a desktop read them.",
                             {{"predictor", predictor}});
}

}  // namespace

VersionFetcher::VersionFetcher(Runtime runtime, PrefetchScheduler& scheduler, VersionReader& reader,
                               ReadAround& read_around)
    : loop_(runtime.loop),
      scheduler_(scheduler),
      reader_(reader),
      read_around_(read_around),
      profile_fetches_(add_fetch_counter(runtime.metrics, "profile")),
      readahead_fetches_(add_fetch_counter(runtime.metrics, "readahead")) {}

bool VersionFetcher::try_start_fetch(const Candidate& candidate, const Priority& priority) {
  const std::uint32_t index = candidate.index;
  const auto on_complete = [this] { scheduler_.start_fetches(); };
  if (candidate.kind == CandidateKind::kMapPage) {
    scope_.spawn_task(fetch_page(index, priority), on_complete);
    return true;
  }
  if (index >= reader_.get_geometry().get_block_count() || reader_.is_block_cached(index) ||
      pending_blocks_.contains(index))
    return false;
  if (priority.is_idle_only() && declined_fraction_.get_mean() > kMaxDeclinedFraction &&
      ++suppressed_count_ % kDeclineProbeInterval != 0)
    return false;
  pending_blocks_.insert(index);
  (candidate.kind == CandidateKind::kProfile ? profile_fetches_ : readahead_fetches_).Increment();
  scope_.spawn_task(fetch_block(index, priority), on_complete);
  return true;
}

void VersionFetcher::start_optional_fetch(std::uint64_t block_index) {
  constexpr std::size_t kMaxOptionalFetchCount = 512;  // Each takes memory while it is queued.
  if (optional_blocks_.size() == kMaxOptionalFetchCount ||
      !optional_blocks_.insert(block_index).second)
    return;
  scope_.spawn_task(
      reader_.fetch_data_block(block_index, {.read_class = ReadClass::kOptional}),
      [this, block_index](const auto& /*result*/) { optional_blocks_.erase(block_index); });
}

Task<> VersionFetcher::fetch_block(std::uint32_t block_index, Priority priority) {
  const PrefetchScheduler::Slot slot(scheduler_);
  const TimePoint start_time = loop_.get_time();
  const auto result = co_await reader_.fetch_data_block(block_index, priority);
  const BlockOrigin origin = result && *result ? (*result)->origin : BlockOrigin::kHostCache;
  if (origin == BlockOrigin::kArray) read_around_.record_array_read();
  if (origin == BlockOrigin::kNodeMemory)
    scheduler_.record_hit_latency(loop_.get_time() - start_time);
  if (priority.is_idle_only()) declined_fraction_.add_sample(result ? 0 : 1);
  pending_blocks_.erase(block_index);
}

Task<> VersionFetcher::fetch_page(std::uint32_t page_index, Priority priority) {
  const PrefetchScheduler::Slot slot(scheduler_);
  static_cast<void>(co_await reader_.fetch_page(page_index, priority));
}

}  // namespace bootcache
