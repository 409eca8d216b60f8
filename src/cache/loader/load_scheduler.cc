#include "cache/loader/load_scheduler.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// The permits of this period are granted together, so that their fetches share transfers.
constexpr Duration kPermitBatchInterval = 15ms;

}  // namespace

LoadScheduler::LoadScheduler(Runtime runtime)
    : loop_(runtime.loop),
      pending_versions_(runtime.metrics.add_gauge("bootcache_preload_pending_versions",
                                                  "Versions that this daemon has yet to preload.")),
      incomplete_versions_(
          runtime.metrics.add_gauge("bootcache_preload_incomplete_versions",
                                    "Versions whose preloading failed or lacked space.")) {}

Task<LoadScheduler::JobResult> LoadScheduler::run_job(Job job) {
  std::erase_if(jobs_, [](const auto& entry) { return entry.second->result.is_ready(); });
  const auto [entry, is_new] = jobs_.try_emplace(job.name);
  if (is_new) entry->second = std::make_unique<RunningJob>(std::move(job));
  RunningJob& running = *entry->second;
  running.has_stalled = false;
  if (is_new) {
    running.task.spawn_task(running.job.walk(running.job.pass), [&running](Status status) {
      if (running.has_stalled && running.job.on_late_result) running.job.on_late_result(status);
      running.result.set_value(std::move(status));
    });
  }
  while (!running.result.is_ready()) {
    const TimePoint progress_time = running.job.pass.progress_time;
    const Duration timeout = progress_time + running.job.stall_timeout - loop_.get_time();
    running.has_stalled = timeout <= 0s;
    if (running.has_stalled) co_return {.progress_time = progress_time};
    co_await running.result.wait_until_ready(timeout);
  }
  Status status = std::move(jobs_.extract(entry).mapped()->result.get_value());
  // The job that has been joined may have had other blocks.
  if (!is_new && status) co_return co_await run_job(std::move(job));  // NOLINT(*-use-after-move)
  co_return {.status = std::move(status)};
}

Task<> LoadScheduler::acquire_permit(double blocks_per_second) {
  const TimePoint now = loop_.get_time();
  const TimePoint ready_time = now + bucket_.reserve_tokens(1 / blocks_per_second, now);
  const TimePoint batch_time = ready_time - ready_time.time_since_epoch() % kPermitBatchInterval;
  if (batch_time > now) co_await sleep_for(loop_, batch_time - now);
}

void LoadScheduler::set_version_counts(std::size_t pending_count, std::size_t incomplete_count) {
  pending_versions_.Set(pending_count);
  incomplete_versions_.Set(incomplete_count);
}

}  // namespace bootcache
