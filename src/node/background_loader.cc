#include "node/background_loader.h"

#include <ranges>

#include "array/rate_controller.h"
#include "common/async/backoff.h"
#include "common/log.h"
#include "profile/boot_profile.h"

namespace bootcache {
namespace {

// Limits the copying while the disk has space: three blocks for each one that is freed.
constexpr double kMaxGarbageFraction = 0.25;
// Lets the other nodes start, and see the same catalog.
constexpr Duration kPreloadStartDelay = 2s;
constexpr std::size_t kPreloadPageConcurrency = 2;
constexpr std::size_t kRequestedFetchesPerPage =
    CacheCollector::kMaxUnwrittenBlockCount / kPreloadPageConcurrency;
// A few damaged blocks do not end a pass.
constexpr int kMaxPassErrorCount = 16;
constexpr Duration kMinPreloadRetryDelay = 10s;
constexpr Duration kMaxPreloadRetryDelay = 1h;
constexpr Duration kCacheWatchInterval = 20s;
// A full cache loses blocks all the time, and a pass can then only report which versions it lacks.
constexpr Duration kFullCacheCheckInterval = 30min;
// After this long without a finished block, the next version starts too.
constexpr Duration kPreloadProgressTimeout = 30s;

// Boots need the idle array time for speculation, and the host's disk and CPU. Preloading does not
// stop entirely, because desktops miss all day.
constexpr Duration kDemandLifetime = 2s;
constexpr double kShareDuringDemand = 0.05;  // Of the fair rate.
// For blocks that come from the disk or another node.
constexpr double kCachedReadsPerSecondDuringDemand = 1000;

}  // namespace

BackgroundLoader::BackgroundLoader(Runtime runtime, CatalogReader& catalog, Membership& membership,
                                   NodeCache& cache, CacheCollector& cache_collector,
                                   MethodTable& methods, bool use_preloading)
    : runtime_(runtime),
      catalog_(catalog),
      membership_(membership),
      cache_(cache),
      cache_collector_(cache_collector),
      use_preloading_(use_preloading),
      collected_removed_count_(count_removed_versions(catalog.get_catalog())),
      collected_obsolete_count_(count_obsolete_versions(catalog.get_catalog())),
      block_count_(runtime.metrics.add_counter(
          "bootcache_node_preloaded_blocks_total",
          "Blocks that preloading took from the array, another node or the disk tier.")) {
  Gauge& pending_versions = runtime.metrics.add_gauge(
      "bootcache_preload_pending_versions", "Versions that this daemon has yet to preload.");
  Gauge& incomplete_versions = runtime.metrics.add_gauge(
      "bootcache_preload_incomplete_versions", "Versions whose preloading failed or lacked space.");
  collector_ = runtime.metrics.add_collector([this, &pending_versions, &incomplete_versions] {
    pending_versions.Set(count_versions(State::kPending));
    incomplete_versions.Set(count_versions(State::kIncomplete));
  });
  methods[kLoadMethod] =
      Method::make_cancellable(std::bind_front(&BackgroundLoader::poll_job, this));
  catalog_task_.spawn_task(follow_catalog());
  if (use_preloading_) catalog_task_.spawn_task(watch_cache());
}

Task<Result<std::string>> BackgroundLoader::poll_job(std::string argument) {
  if (!jobs_.contains(argument)) CO_TRY(start_job(argument));
  const std::shared_ptr<Job> job = jobs_.at(argument);
  job->is_polled = true;
  const LoadRequest& request = job->pass.request;
  if (request.mode == LoadMode::kLoad) cache_collector_.retain_version(request.digest);
  if (co_await job->result.wait_until_ready(kLoadPollInterval)) {
    // The catalog may not have had the version at the start.
    if (request.mode == LoadMode::kLoad) cache_collector_.retain_version(request.digest);
    jobs_.erase(argument);
    CO_TRY(Status(job->result.get_value()));
    job->pass.progress.is_finished = 1;
  }
  co_return std::string(to_text(view_object_bytes(job->pass.progress)));
}

Status BackgroundLoader::start_job(const std::string& argument) {
  ByteReader reader(to_bytes(argument));
  const auto request = reader.read_value<LoadRequest>();
  std::vector<ClusterNode> nodes;
  while (!reader.get_remaining_bytes().empty()) nodes.push_back(read_node(reader));
  if (reader.is_truncated() || nodes.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "truncated argument: method={} length={}",
                      kLoadMethod, argument.size());
  }
  // As a preload, each map page would wait behind the data blocks of every running job.
  const std::shared_ptr<Job> job(new Job{
      .reader = cache_collector_.make_reader(Ownership(std::move(nodes)), {.is_scan = true}),
      .result = Future<Status>(runtime_.loop)});
  job->pass.request = request;
  job->pass.progress.instance_id = instance_id_;
  job->task.spawn_task(run_pass(job->pass), [result = job->result](Status status) mutable {
    result.set_value(std::move(status));
  });
  jobs_.emplace(argument, job);
  expiry_tasks_.spawn_task(expire_job(argument));
  return {};
}

Task<> BackgroundLoader::expire_job(std::string argument) {
  while (jobs_.contains(argument) && std::exchange(jobs_.at(argument)->is_polled, false))
    co_await sleep_for(runtime_.loop, kLoadAttemptCount * kLoadPollInterval);
  jobs_.erase(argument);
}

PageShareReader BackgroundLoader::make_reader() {
  return cache_collector_.make_reader(membership_.get_ownership(), {ReadClass::kPreload});
}

Task<> BackgroundLoader::follow_catalog() {
  std::vector<ClusterNode> nodes;
  std::vector<ImageVersion> versions;
  std::uint64_t removed_count = 0;
  std::uint64_t published_count = 0;
  while (true) {
    const Catalog& catalog = catalog_.get_catalog();
    if (catalog.count_published_versions() != published_count) {
      cache_.get_memory().set_use_period(catalog.count_published_versions());
      // A publish of equal content repairs a version.
      if (count_versions(State::kIncomplete) > 0) retry_requested_.notify_all();
    }
    published_count = catalog.count_published_versions();
    const std::vector<ClusterNode> old_nodes =
        std::exchange(nodes, membership_.get_ownership().get_nodes());
    const bool has_share =
        use_preloading_ &&
        std::ranges::count(nodes, membership_.get_local_node().name, &ClusterNode::name) > 0;
    const std::vector<ImageVersion> old_versions = std::exchange(
        versions, has_share ? list_preloaded_versions(catalog) : std::vector<ImageVersion>());
    const std::uint64_t old_removed_count =
        std::exchange(removed_count, count_removed_versions(catalog));
    if (nodes != old_nodes || removed_count != old_removed_count ||
        !std::ranges::equal(versions, old_versions, {}, &ImageVersion::digest,
                            &ImageVersion::digest)) {
      load_task_.cancel_tasks();
      steps_.clear();
      std::map<VersionDigest, State> old_states = std::exchange(states_, {});
      for (const ImageVersion& version : versions) {
        const bool is_loaded = nodes == old_nodes && old_states[version.digest] == State::kLoaded;
        states_[version.digest] = is_loaded ? State::kLoaded : State::kPending;
      }
      std::erase_if(loss_counts_,
                    [this](const auto& entry) { return !states_.contains(entry.first); });
      load_task_.spawn_task(keep_versions_loaded(versions));
    }
    co_await catalog_.wait_for_change(catalog.sequence_number);
  }
}

Task<> BackgroundLoader::watch_cache() {
  TimePoint check_time = runtime_.loop.get_time();
  for (bool had_space = true;;) {
    co_await sleep_for(runtime_.loop, kCacheWatchInterval);
    const bool has_space = cache_.has_free_space(kMaxPreloadFill);
    bool is_retry_due = has_space && !had_space;
    had_space = has_space;
    if (has_space || runtime_.loop.get_time() - check_time >= kFullCacheCheckInterval) {
      check_time = runtime_.loop.get_time();
      is_retry_due = reset_versions_with_losses() || is_retry_due;
    }
    if (is_retry_due) retry_requested_.notify_all();
  }
}

bool BackgroundLoader::reset_versions_with_losses() {
  bool has_reset = false;
  for (auto& [digest, state] : states_) {
    if (state != State::kLoaded || loss_counts_.at(digest) == cache_.get_loss_count()) continue;
    state = State::kPending;
    has_reset = true;
  }
  return has_reset;
}

Task<> BackgroundLoader::keep_versions_loaded(std::vector<ImageVersion> versions) {
  // Blocks of superseded versions that fill the disk later are those that desktops still read.
  for (bool is_disk_compact = false;; is_disk_compact = true) {
    co_await load_versions(versions, is_disk_compact);
    co_await retry_requested_.wait_for_notification();
  }
}

Task<> BackgroundLoader::load_versions(const std::vector<ImageVersion>& versions,
                                       bool is_disk_compact) {
  Backoff backoff(kMinPreloadRetryDelay, kMaxPreloadRetryDelay);
  Errors errors;
  const auto is_full = [&] {
    return std::ranges::count(std::views::values(errors), ErrorCode::kNoSpace, &Error::code) > 0;
  };
  const auto lacks_space = [&] {
    return !is_disk_compact && count_obsolete_versions(catalog_.get_catalog()) > 0 && is_full();
  };
  // Superseded versions then stay on the disk.
  const auto lacks_memory = [&] {
    return !versions.empty() && cache_.is_disk_larger() &&
           !cache_.has_free_memory(kMaxPreloadFill) &&
           count_obsolete_versions(catalog_.get_catalog()) != collected_obsolete_count_;
  };
  for (Duration delay = kPreloadStartDelay; count_versions(State::kLoaded) < states_.size() ||
                                            should_collect_removed_versions() || lacks_memory();
       delay = backoff.take_next_delay(runtime_.random)) {
    co_await retry_requested_.wait_for_notification(delay);
    // A retry on a full cache could load nothing, but might read map pages from the array again.
    if (count_versions(State::kPending) > 0 || cache_.has_free_space(kMaxPreloadFill))
      co_await try_load_versions(versions, errors);
    if (should_collect_removed_versions() &&
        co_await collect_garbage({.live_versions = list_all_versions(catalog_.get_catalog()),
                                  .max_garbage_fraction = kMaxGarbageFraction})) {
      collected_removed_count_ = count_removed_versions(catalog_.get_catalog());
      co_await try_load_versions(versions, errors);
    }
    if (is_full() && cache_collector_.has_transferred_blocks() &&
        co_await collect_garbage({.live_versions = list_all_versions(catalog_.get_catalog()),
                                  .frees_transferred_blocks = true})) {
      co_await try_load_versions(versions, errors);
    }
    // Desktops may still boot superseded versions, so the blocks that they have read are freed
    // last, and not at all if they were read since the previous publish.
    for (const std::uint16_t max_use_age : {UINT16_MAX, 1}) {
      const bool needs_space = lacks_space();
      if (!(needs_space || lacks_memory()) ||
          !co_await collect_superseded_versions(needs_space, max_use_age))
        break;
      is_disk_compact = is_disk_compact || (needs_space && max_use_age == 1);
      collected_obsolete_count_ = count_obsolete_versions(catalog_.get_catalog());
      co_await try_load_versions(versions, errors);
    }
    report_errors(versions, errors);
  }
}

void BackgroundLoader::report_errors(const std::vector<ImageVersion>& versions,
                                     const Errors& errors) {
  for (const ImageVersion& version : versions) {
    const auto error = errors.find(version.digest);
    if (error == errors.end()) continue;
    states_.at(version.digest) = State::kIncomplete;
    log_warning("version_preload_incomplete", "version={} error=\"{}\"", version.to_string(),
                error->second.message);
  }
}

Task<> BackgroundLoader::try_load_versions(const std::vector<ImageVersion>& versions,
                                           Errors& errors) {
  std::vector<ImageVersion> missing_versions = versions;
  std::erase_if(missing_versions, [this](const ImageVersion& version) {
    return states_.at(version.digest) == State::kLoaded;
  });
  errors.clear();
  // A profile only orders the blocks.
  for (const ImageVersion& version : missing_versions)
    std::ignore = co_await run_step(version, VersionFile::kProfile);
  for (const ImageVersion& version : missing_versions) {
    if (const Status status = co_await run_step(version, VersionFile::kData); !status)
      errors.emplace(version.digest, status.error());
  }
}

// A step that hangs is not cancelled, because each repetition would take another request slot.
Task<Status> BackgroundLoader::run_step(const ImageVersion& version, VersionFile file) {
  const auto [step, is_new] = steps_.try_emplace({version.digest, file}, runtime_.loop);
  // An earlier success may be outdated, because a collection can have followed it.
  if (is_new || (step->second.is_ready() && step->second.get_value())) {
    step->second =
        start_task(runtime_.loop, load_task_,
                   file == VersionFile::kProfile ? load_profile(version) : load_data(version));
  }
  for (std::uint64_t old_count = progress_count_;
       !co_await step->second.wait_until_ready(kPreloadProgressTimeout);) {
    if (std::exchange(old_count, progress_count_) == progress_count_) co_return {};
  }
  co_return std::move(steps_.extract(step).mapped().get_value());
}

Task<Status> BackgroundLoader::load_data(ImageVersion version) {
  loss_counts_[version.digest] = cache_.get_loss_count();
  PageShareReader reader = make_reader();
  Pass pass{.reader = reader,
            .request = {.digest = version.digest, .geometry = {version.size_bytes}}};
  CO_TRY(co_await run_pass(pass));
  states_.at(version.digest) = State::kLoaded;
  log_info("version_preloaded", "version={}", version.to_string());
  co_return {};
}

bool BackgroundLoader::should_collect_removed_versions() const {
  return count_removed_versions(catalog_.get_catalog()) != collected_removed_count_ &&
         !(cache_.has_free_space(kMinCollectionFill) && cache_.has_free_memory(kMinCollectionFill));
}

Task<bool> BackgroundLoader::collect_superseded_versions(bool needs_space,
                                                         std::uint16_t max_use_age) {
  // The catalog has any profile that was stored after the loader copied its versions.
  return collect_garbage({.live_versions = list_preloaded_versions(catalog_.get_catalog()),
                          .max_garbage_fraction = needs_space ? 0.0 : 1.0,
                          .max_use_age = needs_space ? std::optional(max_use_age) : std::nullopt});
}

Task<bool> BackgroundLoader::collect_garbage(CacheCollector::Options options) {
  PageShareReader reader = make_reader();
  if (!co_await cache_collector_.collect_garbage(
          std::move(options),
          std::bind_front(&BackgroundLoader::read_map_block, this, std::ref(reader)))) {
    co_return false;
  }
  // Blocks that were only on the disk may fit into memory now.
  for (State& state : std::views::values(states_)) state = State::kPending;
  co_return true;
}

Task<Result<Block>> BackgroundLoader::read_map_block(PageShareReader& reader,
                                                     BlockRequest request) {
  co_await yield_to_demand(/*needs_array=*/false);
  co_return co_await reader.fetch_block(request);
}

Task<Status> BackgroundLoader::load_profile(ImageVersion version) {
  PageShareReader reader = make_reader();
  // The profile can have been stored since `version` was copied.
  const Fingerprint fingerprint =
      CO_TRY(catalog_.get_catalog().get_version({version.image_name, version.version}))
          .profile_fingerprint;
  if (fingerprint.is_zero()) co_return {};
  const Block profile = CO_TRY(
      co_await reader.fetch_block({fingerprint, {version.digest, VersionFile::kProfile, 0}}));
  const BlockIndexes indexes = CO_TRY(decode_stored_profile(profile.get_bytes()));
  Pass pass{.reader = reader,
            .request = {.digest = version.digest, .geometry = {version.size_bytes}},
            .profile_blocks = std::set<std::uint64_t>(indexes.begin(), indexes.end())};
  co_return co_await run_pass(pass);
}

Task<Status> BackgroundLoader::run_pass(Pass& pass) {
  const LoadRequest& request = pass.request;
  if (request.mode == LoadMode::kLoad && !request.profile_fingerprint.is_zero()) {
    // Boots work without the profile.
    const Result<Block> profile = co_await pass.reader.fetch_block(
        {request.profile_fingerprint, {request.digest, VersionFile::kProfile, 0}});
    if (!profile) log_warning("profile_warm_up_failed", "error=\"{}\"", profile.error().message);
  }
  if (pass.is_requested) co_await cache_.check_files();
  MapBlockReader read_block = pass.reader.make_block_reader();
  auto pages = CO_TRY(co_await list_map_pages(request.digest, request.geometry, read_block));
  pass.progress.page_count = pages.size();
  if (const auto& blocks = pass.profile_blocks) {
    std::erase_if(pages, [&](const MapEntry& page) {
      const auto block = blocks->lower_bound(page.index * kFingerprintsPerPage);
      return block == blocks->end() || *block / kFingerprintsPerPage != page.index;
    });
  }
  // Nodes start at different pages, so that they do not all call one owner at a time.
  const auto first_index =
      static_cast<std::uint32_t>(compute_checksum(to_bytes(membership_.get_local_node().name)));
  CO_TRY(co_await run_until_first_error(
      runtime_.loop, pages.size(), kPreloadPageConcurrency, [&](std::size_t index) {
        return load_page(pass, pages[(first_index + index) % pages.size()]);
      }));
  co_return pass.first_error;
}

Task<Status> BackgroundLoader::load_page(Pass& pass, MapEntry page) {
  std::vector<MapEntry> entries = CO_TRY(co_await pass.reader.fetch_share(
      make_page_request(pass.request.digest, pass.request.geometry, page), page.index));
  std::erase_if(entries, [&](const MapEntry& entry) {
    return pass.profile_blocks && !pass.profile_blocks->contains(entry.index);
  });
  CO_TRY(co_await run_until_first_error(
      runtime_.loop, entries.size(),
      pass.is_requested ? kRequestedFetchesPerPage
                        : RateController::get_idle_read_limit(catalog_.get_array_capacity()),
      [&](std::size_t index) { return load_block(pass, entries[index]); }));
  pass.progress.block_count += entries.size();
  ++pass.progress.finished_page_count;
  co_return {};
}

Task<Status> BackgroundLoader::load_block(Pass& pass, MapEntry entry) {
  const BlockRequest request{entry.fingerprint,
                             {pass.request.digest, VersionFile::kData, entry.index}};
  const Status status =
      co_await (pass.is_requested ? warm_block(pass, request) : preload_block(request));
  if (!pass.is_requested) ++progress_count_;
  if (status || pass.is_requested) co_return status;
  if (pass.first_error) pass.first_error = status;
  const bool is_final =
      status.error().code == ErrorCode::kNoSpace || ++pass.error_count >= kMaxPassErrorCount;
  co_return is_final ? status : Status();
}

Task<Status> BackgroundLoader::preload_block(BlockRequest request) {
  if (!co_await cache_.contains_block(request.fingerprint)) {
    co_await yield_to_demand(/*needs_array=*/true);
  } else if (!cache_.is_in_memory(request.fingerprint) && cache_.has_free_memory(kMaxPreloadFill)) {
    co_await yield_to_demand(/*needs_array=*/false);
  }
  const bool is_new = CO_TRY(co_await cache_.load_block(request, kMaxPreloadFill));
  if (is_new) block_count_.Increment();
  // The disk's free space accounts only for blocks that are written.
  co_await cache_.wait_until_written(request.fingerprint);
  co_return {};
}

Task<Status> BackgroundLoader::warm_block(Pass& pass, BlockRequest request) {
  const bool is_check_only = pass.request.mode != LoadMode::kLoad;
  if (co_await (pass.request.mode == LoadMode::kVerify
                    ? cache_.verify_block(request.fingerprint)
                    : cache_.contains_block(request.fingerprint))) {
    ++pass.progress.cached_block_count;
  } else if (!is_check_only) {
    co_await cache_collector_.make_space(pass.reader.ownership);
    Demand demand({.read_class = ReadClass::kPreload});
    CO_TRY(co_await cache_.fetch_block(request, demand));
  }
  if (!is_check_only) co_await cache_.wait_until_written(request.fingerprint);
  co_return {};
}

Task<> BackgroundLoader::yield_to_demand(bool needs_array) {
  const TimePoint now = runtime_.loop.get_time();
  if (!demand_time_ || now - *demand_time_ > kDemandLifetime) co_return;
  const double array_rate = kShareDuringDemand * catalog_.get_array_capacity().get_fair_rate();
  const double rate =
      needs_array ? array_rate : std::max(array_rate, kCachedReadsPerSecondDuringDemand);
  co_await sleep_for(runtime_.loop, demand_bucket_.reserve_tokens(1 / rate, now));
}

std::size_t BackgroundLoader::count_versions(State state) const {
  return std::ranges::count(std::views::values(states_), state);
}

}  // namespace bootcache
