#pragma once

#include <map>

#include "common/async/async.h"
#include "common/token_bucket.h"
#include "node/cache_collector.h"
#include "node/page_share.h"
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
                   NodeCache& cache, CacheCollector& cache_collector, MethodTable& methods,
                   bool use_preloading);

  // Slows preloading for a while. Call it for each miss of a desktop.
  void record_demand() { demand_time_ = runtime_.loop.get_time(); }

 private:
  enum class State { kPending, kLoaded, kIncomplete };
  using Errors = std::map<VersionDigest, Error>;

  // One traversal of a version's map.
  struct Pass {
    PageShareReader& reader;
    LoadRequest request;
    bool is_requested = false;                              // By `image warm`.
    std::optional<std::set<std::uint64_t>> profile_blocks;  // If set, it loads only these.
    int error_count = 0;
    Status first_error;
    LoadProgress progress;
  };

  // A requested pass. It is cancelled when its client stops polling.
  struct Job {
    PageShareReader reader;
    Pass pass{.reader = reader, .is_requested = true};
    Future<Status> result;
    bool is_polled = true;
    TaskScope task;
  };

  Task<Result<std::string>> poll_job(std::string argument);
  Status start_job(const std::string& argument);
  Task<> expire_job(std::string argument);
  PageShareReader make_reader();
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
  // Without `needs_space`, it frees only memory.
  Task<bool> collect_superseded_versions(bool needs_space, std::uint16_t max_use_age);
  Task<bool> collect_garbage(CacheCollector::Options options);
  Task<Result<Block>> read_map_block(PageShareReader& reader, BlockRequest request);
  // Starts or joins load_profile or load_data. If that makes no progress, it continues in the
  // background, the version stays pending, and the result is success.
  Task<Status> run_step(const ImageVersion& version, VersionFile file);
  Task<Status> load_profile(ImageVersion version);
  Task<Status> load_data(ImageVersion version);
  Task<Status> run_pass(Pass& pass);
  Task<Status> load_page(Pass& pass, MapEntry page);
  Task<Status> load_block(Pass& pass, MapEntry entry);
  Task<Status> preload_block(BlockRequest request);
  Task<Status> warm_block(Pass& pass, BlockRequest request);
  Task<> yield_to_demand(bool needs_array);
  [[nodiscard]] std::size_t count_versions(State state) const;

  Runtime runtime_;
  CatalogReader& catalog_;
  Membership& membership_;
  NodeCache& cache_;
  CacheCollector& cache_collector_;
  bool use_preloading_;
  // The catalog's counts at the last collection of each kind, or else at the start.
  std::uint64_t collected_removed_count_;
  std::uint64_t collected_obsolete_count_;
  Counter& block_count_;
  std::map<VersionDigest, State> states_;  // Of the preloaded versions.
  std::map<std::pair<VersionDigest, VersionFile>, Future<Status>> steps_;  // In load_task_.
  std::map<VersionDigest, std::uint64_t> loss_counts_;  // The cache's, when the last pass started.
  WaitQueue retry_requested_{runtime_.loop};
  std::uint64_t progress_count_ = 0;
  std::optional<TimePoint> demand_time_;
  TokenBucket demand_bucket_{{.max_debt = TokenBucket::kUnlimitedDebt}};  // Tokens are seconds.
  std::unique_ptr<Metrics::Collector> collector_;
  std::uint32_t instance_id_ = runtime_.random();
  std::map<std::string, std::shared_ptr<Job>> jobs_;  // By the method's argument.
  TaskScope expiry_tasks_;
  TaskScope load_task_;
  TaskScope catalog_task_;
};

}  // namespace bootcache
