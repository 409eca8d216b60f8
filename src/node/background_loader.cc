#include "node/background_loader.h"

#include <ranges>

#include "array/rate_controller.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/log.h"
#include "profile/boot_profile.h"

namespace bootcache {
namespace {

using Garbage = CacheCollector::Garbage;

// Limits the copying while the disk has space: three blocks for each one that is freed.
constexpr double kMaxGarbageFraction = 0.25;
// Lets the other nodes start, and see the same catalog.
constexpr Duration kPreloadStartDelay = 2s;
// A pass loads two pages at a time.
constexpr std::size_t kRequestedFetchesPerPage = CacheCollector::kMaxUnwrittenBlockCount / 2;
// A few damaged blocks do not end a pass.
constexpr std::size_t kMaxPassErrorCount = 15;
constexpr Duration kMinPreloadRetryDelay = 10s;
constexpr Duration kMaxPreloadRetryDelay = 1h;
constexpr Duration kCacheWatchInterval = 20s;
// A full cache loses blocks all the time, and a pass can then only report which versions it lacks.
constexpr Duration kFullCacheCheckInterval = 30min;

// Boots need the idle array time for speculation, and the host's disk and CPU. Preloading does not
// stop entirely, because desktops miss all day.
constexpr Duration kDemandLifetime = 2s;
constexpr double kShareDuringDemand = 0.05;  // Of the fair rate.
// For blocks that come from the disk or another node.
constexpr double kCachedReadsPerSecondDuringDemand = 1000;

}  // namespace

BackgroundLoader::BackgroundLoader(Runtime runtime, CatalogReader& catalog, Membership& membership,
                                   NodeCache& cache, ClusterMapReader& maps,
                                   CacheCollector& cache_collector, MethodTable& methods,
                                   bool use_preloading)
    : runtime_(runtime),
      catalog_(catalog),
      membership_(membership),
      cache_(cache),
      maps_(maps),
      cache_collector_(cache_collector),
      use_preloading_(use_preloading),
      collected_removed_count_(count_removed_versions(catalog.get_catalog())),
      collected_obsolete_count_(count_obsolete_versions(catalog.get_catalog())),
      block_count_(runtime.metrics.add_counter(
          "bootcache_node_preloaded_blocks_total",
          "Blocks that preloading took from the array, another node or the disk tier.")) {
  collector_ = runtime.metrics.add_collector([this] {
    scheduler_.set_version_counts(count_versions(State::kPending),
                                  count_versions(State::kIncomplete));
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
  const LoadRequest& request = job->request;
  if (request.mode == LoadMode::kLoad) cache_collector_.retain_version(request.digest);
  if (co_await job->result.wait_until_ready(kLoadPollInterval)) {
    // The catalog may not have had the version at the start.
    if (request.mode == LoadMode::kLoad) cache_collector_.retain_version(request.digest);
    jobs_.erase(argument);
    CO_TRY(Status(job->result.get_value()));
  }
  const LoadProgress progress{.instance_id = instance_id_,
                              .is_finished = job->result.is_ready() ? 1U : 0U,
                              .page_count = job->pass.page_count,
                              .finished_page_count = job->pass.finished_page_count,
                              .block_count = job->pass.block_count,
                              .cached_block_count = job->cached_block_count};
  co_return std::string(to_text(view_object_bytes(progress)));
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
  const std::shared_ptr<Job> job(
      new Job{.request = request,
              .pass = maps_.make_pass(request.digest, request.geometry, Ownership(std::move(nodes)),
                                      /*is_urgent=*/true)});
  job->pass.load_block = std::bind_front(&BackgroundLoader::warm_block, this, std::ref(*job));
  job->pass.concurrency = kRequestedFetchesPerPage;
  job->result = start_task(runtime_.loop, job->task, warm_share(*job));
  jobs_.emplace(argument, job);
  expiry_tasks_.spawn_task(expire_job(argument));
  return {};
}

Task<Status> BackgroundLoader::warm_share(Job& job) {
  const LoadRequest& request = job.request;
  if (request.mode == LoadMode::kLoad && !request.profile_fingerprint.is_zero()) {
    // Boots work without the profile.
    const Result<Block> profile = co_await job.pass.read_map_block(
        {request.profile_fingerprint, {request.digest, VersionFile::kProfile, 0}});
    if (!profile) log_warning("profile_warm_up_failed", "error=\"{}\"", profile.error().message);
  }
  co_await cache_.check_files();
  co_return co_await load_share(job.pass);
}

Task<Status> BackgroundLoader::warm_block(Job& job, BlockRequest request) {
  const LoadMode mode = job.request.mode;
  if (co_await (mode == LoadMode::kVerify ? cache_.verify_block(request.fingerprint)
                                          : cache_.contains_block(request.fingerprint))) {
    ++job.cached_block_count;
  } else if (mode == LoadMode::kLoad) {
    co_await cache_collector_.make_space();
    Demand demand({.read_class = ReadClass::kPreload});
    CO_TRY(co_await cache_.fetch_block(request, demand));
  }
  if (mode == LoadMode::kLoad) co_await cache_.wait_until_written(request.fingerprint);
  co_return {};
}

Task<> BackgroundLoader::expire_job(std::string argument) {
  while (jobs_.contains(argument) && std::exchange(jobs_.at(argument)->is_polled, false))
    co_await sleep_for(runtime_.loop, kLoadAttemptCount * kLoadPollInterval);
  jobs_.erase(argument);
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
      scheduler_.cancel_jobs();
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
        co_await collect_garbage({.max_garbage_fraction = kMaxGarbageFraction})) {
      collected_removed_count_ = count_removed_versions(catalog_.get_catalog());
      co_await try_load_versions(versions, errors);
    }
    if (is_full() && cache_collector_.has_transferred_blocks() &&
        co_await collect_garbage({.frees_transferred_blocks = true})) {
      co_await try_load_versions(versions, errors);
    }
    // Desktops may still boot superseded versions, so the blocks that they have read are freed
    // last, and not at all if they were read since the previous publish.
    for (const Garbage garbage : {Garbage::kNeverUsed, Garbage::kNotUsedRecently}) {
      const bool needs_space = lacks_space();
      CacheCollector::Options options{.garbage = garbage};
      if (!needs_space) options = {.garbage = Garbage::kObsolete, .max_garbage_fraction = 1};
      if (!(needs_space || lacks_memory()) || !co_await collect_garbage(options)) break;
      is_disk_compact = is_disk_compact || (needs_space && garbage == Garbage::kNotUsedRecently);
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
  for (const ImageVersion& version : missing_versions) {
    LoadScheduler::Job job{
        .name = version.to_string() + " profile",
        .pass = make_preload_pass(version),
        .walk = std::bind_front(&BackgroundLoader::load_profile, this,
                                ImageReference{version.image_name, version.version})};
    std::ignore = co_await scheduler_.run_job(std::move(job));
  }
  for (const ImageVersion& version : missing_versions) {
    LoadScheduler::Job job{
        .name = version.to_string(),
        .pass = make_preload_pass(version),
        .walk = std::bind_front(&BackgroundLoader::load_data, this, version.to_string()),
        .on_late_result = [this, version](const Status& status) {
          if (!status) report_errors({version}, {{version.digest, status.error()}});
        }};
    // The version of a stalled job stays pending.
    const Status status = (co_await scheduler_.run_job(std::move(job))).status.value_or(Status());
    if (!status) errors.emplace(version.digest, status.error());
  }
}

bool BackgroundLoader::should_collect_removed_versions() const {
  return count_removed_versions(catalog_.get_catalog()) != collected_removed_count_ &&
         !(cache_.has_free_space(kMinCollectionFill) && cache_.has_free_memory(kMinCollectionFill));
}

Task<bool> BackgroundLoader::collect_garbage(CacheCollector::Options options) {
  if (!co_await cache_collector_.collect_garbage(
          options, std::bind_front(&BackgroundLoader::read_map_block, this))) {
    co_return false;
  }
  // Blocks that were only on the disk may fit into memory now.
  for (State& state : std::views::values(states_)) state = State::kPending;
  co_return true;
}

Task<Result<Block>> BackgroundLoader::read_map_block(BlockRequest request) {
  co_await yield_to_demand(/*needs_array=*/false);
  co_return co_await maps_.fetch_block(/*is_urgent=*/false, request);
}

LoadPass BackgroundLoader::make_preload_pass(const ImageVersion& version) {
  LoadPass pass = maps_.make_pass(version.digest, {version.size_bytes}, membership_.get_ownership(),
                                  /*is_urgent=*/false);
  pass.load_block = std::bind_front(&BackgroundLoader::preload_block, this);
  pass.concurrency = RateController::get_idle_read_limit(catalog_.get_array_capacity());
  pass.max_error_count = kMaxPassErrorCount;
  return pass;
}

Task<Status> BackgroundLoader::load_profile(ImageReference image, LoadPass& pass) {
  // The profile can have been stored since the version was listed.
  const Fingerprint fingerprint =
      CO_TRY(catalog_.get_catalog().get_version(image)).profile_fingerprint;
  if (fingerprint.is_zero()) co_return {};
  const Block profile =
      CO_TRY(co_await pass.read_map_block({fingerprint, {pass.digest, VersionFile::kProfile, 0}}));
  const BlockIndexes indexes = CO_TRY(decode_stored_profile(profile.get_bytes()));
  const std::vector<BlockRequest> requests = CO_TRY(co_await pass.resolve_blocks(indexes));
  co_return co_await pass.load_blocks(requests);
}

Task<Status> BackgroundLoader::load_data(std::string version_name, LoadPass& pass) {
  loss_counts_[pass.digest] = cache_.get_loss_count();
  CO_TRY(co_await load_share(pass));
  states_.at(pass.digest) = State::kLoaded;
  log_info("version_preloaded", "version={}", version_name);
  co_return {};
}

// Nodes start at different pages, so that they do not all call one owner at a time.
Task<Status> BackgroundLoader::load_share(LoadPass& pass) {
  return pass.load_version(compute_checksum(to_bytes(membership_.get_local_node().name)));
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

Task<> BackgroundLoader::yield_to_demand(bool needs_array) {
  const TimePoint now = runtime_.loop.get_time();
  if (!demand_time_ || now - *demand_time_ > kDemandLifetime) co_return;
  const double array_rate = kShareDuringDemand * catalog_.get_array_capacity().get_fair_rate();
  const double rate =
      needs_array ? array_rate : std::max(array_rate, kCachedReadsPerSecondDuringDemand);
  co_await scheduler_.acquire_permit(rate);
}

std::size_t BackgroundLoader::count_versions(State state) const {
  return std::ranges::count(std::views::values(states_), state);
}

}  // namespace bootcache
