#pragma once

#include <map>

#include "cache/loader/load_scheduler.h"
#include "node/cache_collector.h"
#include "node/warm_up.h"

namespace bootcache {

// Loads this node's share of each of list_preloaded_versions, in idle array time and into free
// capacity; see journal/node-preloading.md. The blocks of stored profiles are first, and staged
// versions last. It starts again whenever the list of nodes changes, or the cache loses blocks. It
// also frees the space of removed versions and, if a tier is full, of superseded ones and of blocks
// that it has transferred to their owners.
//
// It serves kLoadMethod with the same traversal, which may then use the whole array and evict.
class BackgroundLoader {
 public:
  BackgroundLoader(Runtime runtime, CatalogReader& catalog, Membership& membership,
                   NodeCache& cache, ClusterMapReader& maps, CacheCollector& cache_collector,
                   MethodTable& methods, bool use_preloading);

  // Slows preloading for a while. Call it for each miss of a desktop.
  void record_demand() { demand_time_ = runtime_.loop.get_time(); }

 private:
  enum class State { kPending, kLoaded, kIncomplete };
  using Errors = std::map<VersionDigest, Error>;

  // A pass that `image warm` has requested. It is cancelled when its client stops polling.
  struct Job {
    LoadRequest request;
    LoadPass pass;
    std::uint64_t cached_block_count = 0;
    Future<Status> result{pass.loop};
    bool is_polled = true;
    TaskScope task;
  };

  Task<Result<std::string>> poll_job(std::string argument);
  Status start_job(const std::string& argument);
  Task<Status> warm_share(Job& job);
  Task<Status> warm_block(Job& job, BlockRequest request);
  Task<> expire_job(std::string argument);
  Task<> follow_catalog();
  Task<> watch_cache();
  // Returns whether it has made any loaded version pending again.
  bool reset_versions_with_losses();
  Task<> keep_versions_loaded(std::vector<ImageVersion> versions);
  // With `is_disk_compact`, superseded versions stay on a full disk.
  Task<> load_versions(const std::vector<ImageVersion>& versions, bool is_disk_compact);
  Task<> try_load_versions(const std::vector<ImageVersion>& versions, Errors& errors);
  [[nodiscard]] bool should_collect_removed_versions() const;
  void report_errors(const std::vector<ImageVersion>& versions, const Errors& errors);
  Task<bool> collect_garbage(CacheCollector::Options options);
  Task<Result<Block>> read_map_block(BlockRequest request);
  LoadPass make_preload_pass(const ImageVersion& version);
  Task<Status> load_profile(ImageReference image, LoadPass& pass);
  Task<Status> load_data(std::string version_name, LoadPass& pass);
  Task<Status> load_share(LoadPass& pass);
  Task<Status> preload_block(BlockRequest request);
  Task<> yield_to_demand(bool needs_array);
  [[nodiscard]] std::size_t count_versions(State state) const;

  Runtime runtime_;
  CatalogReader& catalog_;
  Membership& membership_;
  NodeCache& cache_;
  ClusterMapReader& maps_;
  CacheCollector& cache_collector_;
  bool use_preloading_;
  // The catalog's counts at the last collection of each kind, or else at the start.
  std::uint64_t collected_removed_count_;
  std::uint64_t collected_obsolete_count_;
  Counter& block_count_;
  std::map<VersionDigest, State> states_;               // Of the preloaded versions.
  std::map<VersionDigest, std::uint64_t> loss_counts_;  // The cache's, when the last pass started.
  WaitQueue retry_requested_{runtime_.loop};
  std::optional<TimePoint> demand_time_;
  LoadScheduler scheduler_{runtime_};
  std::unique_ptr<Metrics::Collector> collector_;
  std::uint32_t instance_id_ = runtime_.random();
  std::map<std::string, std::shared_ptr<Job>> jobs_;  // By the method's argument.
  TaskScope expiry_tasks_;
  TaskScope load_task_;
  TaskScope catalog_task_;
};

}  // namespace bootcache
