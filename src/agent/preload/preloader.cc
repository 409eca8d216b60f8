#include "agent/preload/preloader.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// Between looks at the desktops and the plans. Every boot of a storm can change a plan.
constexpr Duration kIdleUpdateInterval = 5s;
constexpr Duration kBusyUpdateInterval = 30s;
// Repairs what eviction, damage or overlays have removed.
constexpr Duration kRepairRoundInterval = 5min;
constexpr Duration kMinRoundRetryDelay = 2s;
constexpr Duration kMaxRoundRetryDelay = 1min;
// A request to load a version repeats a failed round that is older.
constexpr Duration kFailedOutcomeLifetime = 10s;
// A desktop whose disk hangs must not delay the first round.
constexpr Duration kDesktopListTimeout = 2s;
constexpr Duration kVerificationPollTimeout = 1s;
constexpr Duration kVerificationLifetime = 1min;  // After the last poll.

Task<> add_planned_blocks(PlanStore& plans, BootSet& boot_set) {
  const VersionPlans found = co_await plans.find_plans(boot_set.get_key());
  boot_set.blocks = found.select_replica().get_planned_blocks();
  boot_set.plan_basis = found.describe_basis();
  if (found.inherited) boot_set.inherited_blocks = found.inherited->get_planned_blocks();
}

bool contains_version(std::span<const BootSet> boot_sets, const VersionKey& key) {
  return std::ranges::any_of(boot_sets,
                             [&](const BootSet& boot_set) { return boot_set.get_key() == key; });
}

bool has_same_order(std::span<const BootSet> left, std::span<const BootSet> right) {
  const auto get_key = [](const BootSet& set) { return std::pair(set.get_key(), set.is_used); };
  return std::ranges::equal(left, right, {}, get_key, get_key);
}

}  // namespace

Preloader::Preloader(Dependencies dependencies, PreloaderOptions options)
    : dependencies_(std::move(dependencies)),
      loop_(dependencies_.runtime.loop),
      options_(options),
      pacer_(loop_, dependencies_.catalog, dependencies_.host_name, dependencies_.guest_counters),
      scheduler_(dependencies_.runtime),
      loader_({.runtime = dependencies_.runtime,
               .host_cache = dependencies_.host_cache,
               .disk = dependencies_.disk,
               .cluster = dependencies_.cluster,
               .peers = dependencies_.peers,
               .pacer = pacer_,
               .scheduler = scheduler_,
               .has_request = [this] { return !requested_versions_.empty(); },
               .on_late_result = std::bind_front(&Preloader::handle_late_result, this)}),
      desktops_listed_(loop_),
      retry_backoff_(kMinRoundRetryDelay, kMaxRoundRetryDelay),
      fill_backoff_(kMinRoundRetryDelay, kRepairRoundInterval),
      update_requested_(loop_) {}

void Preloader::start_loading() {
  if (!options_.use_profiles) return;
  if (options_.is_automatic) {
    tasks_.spawn_task(watch_catalog());
    tasks_.spawn_task(watch_desktops());
  }
  tasks_.spawn_task(schedule_rounds());
}

void Preloader::stop_loading() {
  tasks_.cancel_tasks();
  round_scope_.cancel_tasks();
  scheduler_.cancel_jobs();
  fill_scope_.cancel_tasks();
}

Task<> Preloader::watch_catalog() {
  CatalogReader& catalog = dependencies_.catalog;
  while (true) {
    co_await catalog.wait_for_change(catalog.get_catalog().sequence_number);
    request_update();
  }
}

Task<> Preloader::watch_desktops() {
  while (true) {
    std::vector<ImageReference> images = (co_await dependencies_.list_desktop_images()).configured;
    if (std::exchange(desktop_images_, images) != images) request_update();
    if (!desktops_listed_.is_ready()) desktops_listed_.set_value();
    co_await sleep_for(loop_, pacer_.is_host_busy() ? kBusyUpdateInterval : kIdleUpdateInterval);
  }
}

void Preloader::request_update() {
  has_update_request_ = true;
  update_requested_.notify_all();
}

void Preloader::request_round() {
  has_round_request_ = true;
  request_update();
}

Task<> Preloader::schedule_rounds() {
  if (options_.is_automatic) co_await desktops_listed_.wait_until_ready(kDesktopListTimeout);
  while (true) {
    has_update_request_ = false;
    std::vector<BootSet> boot_sets = co_await list_boot_sets();
    update_gauges(boot_sets);
    const bool has_new_order = !has_same_order(boot_sets, round_sets_);
    if (has_new_order || (round_scope_.is_empty() && is_round_due(boot_sets))) {
      has_round_request_ = false;
      round_scope_.cancel_tasks();
      if (has_new_order) scheduler_.cancel_jobs();
      fill_scope_.cancel_tasks();
      round_sets_ = std::move(boot_sets);
      if (!round_sets_.empty()) round_scope_.spawn_task(run_round());
    }
    if (has_update_request_) continue;
    std::optional<Duration> timeout;
    if (options_.is_automatic || !requested_versions_.empty())
      timeout = pacer_.is_host_busy() ? kBusyUpdateInterval : kIdleUpdateInterval;
    co_await update_requested_.wait_for_notification(timeout);
  }
}

// In a storm, plans grow all the time. Prefetch then loads the new blocks that this host needs, and
// writing them would delay the desktops' flushes.
bool Preloader::is_round_due(std::span<const BootSet> boot_sets) {
  const auto is_loaded = [this](const BootSet& boot_set) {
    const auto entry = outcomes_.find(boot_set.get_key());
    return entry != outcomes_.end() && entry->second.state == BootSetState::kLoaded;
  };
  if (has_round_request_) return true;
  if (pacer_.is_storm_possible() && std::ranges::all_of(boot_sets, is_loaded)) return false;
  return loop_.get_time() >= next_round_time_ ||
         !std::ranges::all_of(boot_sets, std::bind_front(&Preloader::find_outcome, this));
}

std::vector<BootSet> Preloader::select_managed_sets() const {
  if (!options_.is_automatic) return {};
  return select_boot_sets(dependencies_.catalog.get_catalog(), desktop_images_);
}

// Omits the versions that have no planned blocks.
Task<std::vector<BootSet>> Preloader::list_boot_sets() {
  const auto is_removed = [this](const auto& entry) {
    return dependencies_.catalog.get_catalog().find_version(entry.first.digest) == nullptr;
  };
  std::erase_if(outcomes_, is_removed);
  std::erase_if(requested_versions_, is_removed);
  std::vector<BootSet> boot_sets = select_managed_sets();
  for (const auto& [key, version] : requested_versions_) {
    if (!contains_version(boot_sets, key)) boot_sets.push_back({.version = version});
  }
  co_await run_concurrently(loop_, boot_sets.size(), SIZE_MAX, [&](std::size_t index) {
    return add_planned_blocks(dependencies_.plans, boot_sets[index]);
  });
  std::erase_if(boot_sets,
                [](const BootSet& boot_set) { return boot_set.blocks->boot_blocks.empty(); });
  co_return boot_sets;
}

// Returns nullptr unless the last round had the same blocks.
const Preloader::Outcome* Preloader::find_outcome(const BootSet& boot_set) const {
  const auto entry = outcomes_.find(boot_set.get_key());
  return entry != outcomes_.end() && entry->second.blocks == boot_set.blocks ? &entry->second
                                                                             : nullptr;
}

Task<> Preloader::run_round() {
  // What the disk has must not wait for the paced fetches of another version.
  if (outcomes_.empty()) co_await loader_.restore_boot_sets(round_sets_);
  auto results = co_await loader_.load_boot_sets(round_sets_);
  if (loader_.lacks_memory() && co_await collect_garbage())
    results = co_await loader_.load_boot_sets(round_sets_);
  for (std::size_t index = 0; index < round_sets_.size(); ++index)
    co_await record_outcome(round_sets_[index], results[index]);
  update_gauges(round_sets_);
  const bool has_succeeded = std::ranges::all_of(results, &LoadScheduler::JobResult::has_succeeded);
  if (has_succeeded) retry_backoff_.reset_delay();
  next_round_time_ = loop_.get_time() +
                     (has_succeeded ? kRepairRoundInterval
                                    : retry_backoff_.take_next_delay(dependencies_.runtime.random));
  if (options_.is_automatic) fill_scope_.spawn_task(fill_spare_space(round_sets_));
}

// A failure starts no round, because the retries of several sets would then never back off.
void Preloader::handle_late_result(const BootSet& boot_set, const Status& status) {
  if (status) return request_round();
  tasks_.spawn_task(record_outcome(boot_set, {.status = status}),
                    [this] { update_gauges(round_sets_); });
}

Task<> Preloader::fill_spare_space(std::vector<BootSet> boot_sets) {
  while (!co_await loader_.fill_spare_space(boot_sets)) {
    co_await sleep_for(loop_, fill_backoff_.take_next_delay(dependencies_.runtime.random));
  }
  fill_backoff_.reset_delay();
}

Task<bool> Preloader::collect_garbage() {
  std::vector<ImageReference> images = (co_await dependencies_.list_desktop_images()).running;
  images.insert(images.end(), desktop_images_.begin(), desktop_images_.end());
  const Catalog& catalog = dependencies_.catalog.get_catalog();
  std::vector<ImageVersion> live_versions;
  for (const BootSet& boot_set : select_boot_sets(catalog, images))
    live_versions.push_back(boot_set.version);
  if (live_versions.size() == catalog.count_published_versions()) co_return false;
  for (const BootSet& boot_set : round_sets_) live_versions.push_back(boot_set.version);
  co_return co_await loader_.collect_garbage(std::move(live_versions));
}

Task<> Preloader::record_outcome(BootSet boot_set, LoadScheduler::JobResult result) {
  const BootSetLoader::Coverage coverage = co_await loader_.measure_coverage(boot_set);
  const VersionKey key = boot_set.get_key();
  Outcome outcome{.blocks = boot_set.blocks, .time = loop_.get_time()};
  // A request makes the stalled fetches more urgent, so they get more time.
  const Duration stall_duration = outcome.time - std::max(result.progress_time, request_time_);
  if (!result.status && stall_duration >= LoadScheduler::kStallTimeout) {
    result.status = make_error(ErrorCode::kTimeout, "the array has delivered no block for {:.0f} s",
                               to_seconds(stall_duration));
  }
  const Outcome* old_outcome = find_outcome(boot_set);
  if (!coverage.is_complete() && !result.status) {
    // A retry does not hide the previous error.
    outcome.state = BootSetState::kPending;
    if (old_outcome == nullptr || old_outcome->state != BootSetState::kFailed)
      outcomes_[key] = outcome;
    co_return;
  }
  if (!coverage.is_complete()) {
    outcome.state = *result.status ? BootSetState::kNoSpace : BootSetState::kFailed;
    outcome.error = *result.status ? "" : result.status->error().message;
  }
  if (!outcomes_.contains(key) || outcomes_.at(key).state != outcome.state) {
    if (coverage.is_complete()) {
      log_info("boot_set_loaded", "version={} block_count={}", boot_set.version.to_string(),
               coverage.block_count);
    } else {
      log_warning("boot_set_incomplete", "version={} block_count={} cached_count={} reason=\"{}\"",
                  boot_set.version.to_string(), coverage.block_count, coverage.cached_block_count,
                  *result.status ? "no space" : outcome.error);
    }
  }
  outcomes_[key] = std::move(outcome);
  requested_versions_.erase(key);
}

// A longer plan does not make a version pending again, or a busy site would always have one.
void Preloader::update_gauges(std::span<const BootSet> boot_sets) {
  int pending_count = 0;
  int incomplete_count = 0;
  for (const BootSet& boot_set : boot_sets) {
    const auto outcome = outcomes_.find(boot_set.get_key());
    if (outcome == outcomes_.end() || outcome->second.state == BootSetState::kPending) {
      ++pending_count;
    } else if (outcome->second.state != BootSetState::kLoaded) {
      ++incomplete_count;
    }
  }
  scheduler_.set_version_counts(pending_count, incomplete_count);
}

Task<Result<std::vector<BootSetStatus>>> Preloader::report_boot_sets(BootSetQuery query) {
  CatalogReader& catalog = dependencies_.catalog;
  CO_TRY(co_await catalog.reach_position({query.sequence_number, query.checksum}));
  std::vector<Task<BootSetStatus>> reports;
  for (const std::string& name : query.versions) {
    const ImageReference reference = CO_TRY(parse_image_reference(name));
    ImageVersion version = CO_TRY(catalog.get_catalog().get_version(reference));
    reports.push_back(report_boot_set(std::move(version), query));
  }
  co_return co_await gather_results(loop_, std::move(reports), /*max_concurrency=*/32);
}

Task<std::optional<BootSetLoader::Coverage>> Preloader::poll_verification(
    const BootSet& boot_set, const BootSetQuery& query) {
  if (query.job_id == 0) co_return BootSetLoader::Coverage{};
  std::erase_if(verifications_, [this](const auto& entry) {
    return loop_.get_time() - entry.second.poll_time > kVerificationLifetime;
  });
  const std::pair key(query.job_id, boot_set.get_key());
  if (!verifications_.contains(key)) {
    // The cause of an earlier failure may have been repaired.
    const Outcome* outcome = find_outcome(boot_set);
    if (query.starts_loading && outcome != nullptr && outcome->state != BootSetState::kLoaded)
      outcomes_.erase(boot_set.get_key());
    auto coverage = loader_.measure_coverage(boot_set, /*verifies_disk=*/true);
    verifications_.emplace(key,
                           Verification{.result = start_task(loop_, tasks_, std::move(coverage))});
  }
  verifications_.at(key).poll_time = loop_.get_time();
  const auto result = verifications_.at(key).result;
  if (!co_await result.wait_until_ready(kVerificationPollTimeout)) co_return std::nullopt;
  co_return result.get_value();
}

Task<BootSetStatus> Preloader::report_boot_set(ImageVersion version, const BootSetQuery& query) {
  const bool starts_loading = query.starts_loading;
  if (!options_.use_profiles) co_return {.state = BootSetState::kNoProfile};
  const VersionKey key = version.get_key();
  const Status refresh = co_await dependencies_.plans.refresh_plan(key);
  // Without a reachable node no newer plan can arrive, and the caller notices the outage itself.
  if (!refresh && refresh.error().code == ErrorCode::kTimeout)
    co_return {.state = BootSetState::kFailed, .error = refresh.error().message};
  BootSet boot_set{.version = version};
  co_await add_planned_blocks(dependencies_.plans, boot_set);
  if (boot_set.blocks->boot_blocks.empty()) co_return {.state = BootSetState::kNoProfile};
  const auto verified = co_await poll_verification(boot_set, query);
  if (!verified) co_return {.state = BootSetState::kPending, .is_verifying = true};
  if (verified->unreadable_block_count > 0) {
    co_return {.state = BootSetState::kFailed,
               .block_count = verified->block_count,
               .cached_block_count = verified->cached_block_count,
               .error = fmt::format("the data disk did not answer the reads of {} blocks",
                                    verified->unreadable_block_count)};
  }
  const TimePoint start_time = loop_.get_time();
  const BootSetLoader::Coverage coverage = co_await loader_.measure_coverage(boot_set);
  BootSetStatus status{.block_count = coverage.block_count,
                       .cached_block_count = coverage.cached_block_count,
                       .plan_basis = boot_set.plan_basis};
  const Outcome* outcome = find_outcome(boot_set);
  if (outcome != nullptr && !coverage.is_complete()) {
    if (outcome->time >= start_time && outcome->state == BootSetState::kLoaded) {
      status.state = BootSetState::kPending;  // The round ended during the measurement.
      co_return status;
    }
    if (outcome->state == BootSetState::kLoaded ||
        (starts_loading && start_time - outcome->time > kFailedOutcomeLifetime)) {
      outcomes_.erase(key);
      outcome = nullptr;
    }
  }
  if (outcome == nullptr && (starts_loading || contains_version(select_managed_sets(), key))) {
    if (starts_loading && requested_versions_.emplace(key, version).second)
      request_time_ = loop_.get_time();
    request_round();
    status.state = BootSetState::kPending;
  } else if (coverage.is_complete()) {
    status.state = BootSetState::kLoaded;
  } else if (outcome != nullptr) {
    status.state = outcome->state;
    status.error = outcome->error;
  }
  co_return status;
}

}  // namespace bootcache
