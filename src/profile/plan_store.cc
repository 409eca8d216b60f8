#include "profile/plan_store.h"

#include <map>
#include <ranges>
#include <set>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr const char* kPlanFileName = "profiles";
constexpr Duration kPlanSaveDelay = 2s;
// How long a boot waits for the local file, the owner or the stored profile.
constexpr Duration kLookupTimeout = 500ms;
constexpr Duration kMinLookupSyncInterval = 1s;
constexpr Duration kRefreshTimeout = 10s;
// A version that is neither current nor staged is idle this long after its last use.
constexpr Duration kReplicaIdleTimeout = 1h;
// Of each image, for a rollback and for desktops that name a version.
constexpr std::size_t kMaxIdleReplicaCount = 4;
// Of each image: the versions that have left the catalog, from which a later one may inherit.
constexpr std::size_t kMaxRemovedReplicaCount = 4;
constexpr Duration kReplicaReviewInterval = 5s;
// How many earlier versions are tracked for a version that has no complete boot.
constexpr std::size_t kMaxPredecessorCount = 3;

class ReplicatedPlanStore final : public PlanStore {
 public:
  ReplicatedPlanStore(const PlanReplica::Dependencies& dependencies, LocalStorage storage)
      : dependencies_(dependencies),
        storage_(std::move(storage)),
        loop_(dependencies_.runtime.loop),
        load_deadline_(loop_.get_time() + kLookupTimeout),
        loaded_(loop_),
        save_mutex_(loop_) {
    scope_.spawn_task(maintain_replicas());
  }

  std::shared_ptr<PlanReplica> open_replica(const VersionKey& version) override {
    if (!entries_.contains(version))
      add_entry({.version = version, .version_number = find_version_number(version)});
    Entry& entry = entries_.at(version);
    entry.use_time = loop_.get_time();
    return entry.replica;
  }

  Task<VersionPlans> find_plans(VersionKey version) override {
    if (loop_.get_time() < load_deadline_)
      co_await loaded_.wait_until_ready(load_deadline_ - loop_.get_time());
    const Replicas replicas = use_replicas(version);
    for (const auto& replica : replicas) {
      replica->update_stored_profile();
      if (!replica->has_complete_boot()) replica->request_sync(kMinLookupSyncInterval);
    }
    for (const auto& replica : replicas) {
      co_await replica->wait_for_stored_profile(kLookupTimeout);
      if (replica->can_predict_boot()) break;
    }
    if (std::ranges::none_of(replicas, &PlanReplica::can_predict_boot)) {
      for (const auto& replica : replicas) {
        co_await replica->wait_for_sync(kLookupTimeout);
        if (replica->can_predict_boot()) break;
      }
    }
    const std::shared_ptr<PlanReplica>& own = replicas.front();
    if (own->get_plan()->is_settled()) co_return {own, nullptr};
    co_return {own,
               own->get_mapped_replica() ? own->get_mapped_replica() : find_predecessor(version)};
  }

  Task<Status> refresh_plan(VersionKey version) override {
    const Failure timeout_error =
        make_error(ErrorCode::kTimeout, "the load plan of image '{}' is incomplete after {} s",
                   version.image_name, to_seconds(kRefreshTimeout));
    return apply_timeout(loop_, update_plan(std::move(version)), kRefreshTimeout, timeout_error);
  }

  Task<> save_plans() override {
    co_await loaded_;
    const AsyncMutex::Lock lock = co_await save_mutex_.acquire_lock();
    if (!std::exchange(has_unsaved_changes_, false)) co_return;
    std::vector<SavedPlan> plans;
    plans.reserve(entries_.size());
    for (const auto& [version, entry] : entries_) plans.push_back(entry.replica->make_saved_plan());
    const LocalStorage& storage = storage_;
    const Status status =
        co_await run_blocking(loop_, storage.executor, [storage, plans = std::move(plans)] {
          return storage.file_system.replace_file(storage.get_path(kPlanFileName),
                                                  encode_plan_file(plans));
        });
    if (!status) log_warning("profile_save_failed", "error=\"{}\"", status.error().message);
  }

 private:
  // A task holds its replicas, because a review may remove their entries meanwhile.
  using Replicas = std::vector<std::shared_ptr<PlanReplica>>;

  struct Entry {
    std::shared_ptr<PlanReplica> replica;
    std::optional<TimePoint> use_time;
  };

  Task<Status> update_plan(VersionKey version) {
    co_await loaded_;
    const Replicas replicas = use_replicas(version);
    for (const auto& replica : replicas) {
      if (replica->get_version().digest.is_zero()) break;
      replica->update_stored_profile();
      CO_TRY(co_await replica->sync_with_owner());
      if (!co_await replica->wait_for_stored_profile(kRefreshTimeout))
        co_return make_error(ErrorCode::kTimeout, "the stored profile is still being read");
      if (replica->can_predict_boot()) break;
    }
    // A timeout must not cancel the write.
    const Future<> saved(loop_);
    scope_.spawn_task(save_plans(), [saved] { saved.set_value(); });
    co_await saved;
    co_return {};
  }

  Task<> maintain_replicas() {
    co_await load_plans();
    while (true) {
      review_replicas();
      co_await sleep_for(loop_, kReplicaReviewInterval);
    }
  }

  Task<> load_plans() {
    const LocalStorage& storage = storage_;
    auto plans = co_await run_blocking(
        loop_, storage.executor, [storage]() -> Result<std::vector<SavedPlan>> {
          const Bytes bytes = TRY(storage.file_system.read_file(storage.get_path(kPlanFileName)));
          return decode_plan_file(bytes);
        });
    if (plans) {
      for (const SavedPlan& plan : *plans) {
        // A boot that did not wait for a slow disk may have obtained the plan already.
        const auto entry = entries_.find(plan.version);
        if (entry == entries_.end() || !entry->second.replica->has_complete_boot()) add_entry(plan);
      }
    } else if (plans.error().code != ErrorCode::kNotFound) {
      log_warning("profile_load_failed", "path={} error=\"{}\"", storage.get_path(kPlanFileName),
                  plans.error().message);
    }
    loaded_.set_value();
  }

  // Tracks each current and staged version and what it inherits from, and forgets unused ones.
  void review_replicas() {
    const Catalog& catalog = dependencies_.catalog.get_catalog();
    for (const ImageVersion* version : catalog.list_versions()) {
      if (catalog.is_current_or_staged(*version)) use_replicas(version->get_key());
    }
    remove_idle_entries(catalog);
    limit_removed_versions(catalog);
  }

  // Keeps those that have a complete boot, and of them the most recently used.
  void limit_removed_versions(const Catalog& catalog) {
    std::map<std::string, std::vector<VersionKey>> versions_by_image;
    for (const auto& [version, entry] : entries_) {
      if (catalog.find_version(version.digest) == nullptr)
        versions_by_image[version.image_name].push_back(version);
    }
    for (auto& [name, versions] : versions_by_image) {
      std::ranges::sort(versions, std::greater(), [this](const VersionKey& version) {
        const Entry& entry = entries_.at(version);
        return std::pair(entry.replica->has_complete_boot(), entry.use_time);
      });
      for (const VersionKey& version : versions | std::views::drop(kMaxRemovedReplicaCount)) {
        entries_.erase(version);
        schedule_save();
      }
    }
  }

  void remove_idle_entries(const Catalog& catalog) {
    std::set<VersionKey> kept_versions;
    const auto is_idle = [this](const Entry& entry) {
      return !entry.use_time || loop_.get_time() - *entry.use_time > kReplicaIdleTimeout;
    };
    for (const auto& [name, image] : catalog.images) {
      std::size_t idle_count = 0;
      for (const auto& [number, version] : std::views::reverse(image.versions)) {
        const auto entry = entries_.find(version.get_key());
        if (entry != entries_.end() && is_idle(entry->second) &&
            entry->second.replica->has_complete_boot() && ++idle_count <= kMaxIdleReplicaCount) {
          kept_versions.insert(entry->first);
        }
      }
    }
    const auto is_removable = [&](const auto& entry) {
      return is_idle(entry.second) && !kept_versions.contains(entry.first);
    };
    if (std::erase_if(entries_, is_removable) > 0) schedule_save();
  }

  // Returns the replica of `version`, followed by those of earlier versions up to one that has a
  // complete boot.
  Replicas use_replicas(const VersionKey& version) {
    Replicas replicas = {open_replica(version)};
    if (replicas.front()->can_predict_boot()) return replicas;
    const Catalog& catalog = dependencies_.catalog.get_catalog();
    if (const auto image = catalog.images.find(version.image_name); image != catalog.images.end()) {
      const auto& versions = image->second.versions;
      auto earlier = versions.lower_bound(replicas.front()->get_version_number());
      while (earlier != versions.begin() && replicas.size() <= kMaxPredecessorCount &&
             !replicas.back()->has_complete_boot()) {
        replicas.push_back(open_replica((--earlier)->second.get_key()));
      }
    }
    // It may have left the catalog.
    const std::shared_ptr<PlanReplica> predecessor = find_predecessor(version);
    if (predecessor && !replicas.back()->has_complete_boot())
      replicas.push_back(open_replica(predecessor->get_version()));
    return replicas;
  }

  void add_entry(const SavedPlan& plan) {
    Entry& entry = entries_[plan.version];
    entry.replica = std::make_shared<PlanReplica>(dependencies_, plan, [this] { schedule_save(); });
  }

  [[nodiscard]] std::uint32_t find_version_number(const VersionKey& key) const {
    for (const ImageVersion* version : dependencies_.catalog.get_catalog().list_versions()) {
      if (version->get_key() == key) return version->version;
    }
    return 0;
  }

  // Returns the image's latest earlier version that has a complete boot, or else its first later
  // one.
  [[nodiscard]] std::shared_ptr<PlanReplica> find_predecessor(const VersionKey& version) const {
    const auto own_entry = entries_.find(version);
    if (own_entry == entries_.end()) return nullptr;
    const std::uint32_t own_number = own_entry->second.replica->get_version_number();
    const auto compute_distance = [own_number](const PlanReplica& replica) {
      const std::uint32_t number = replica.get_version_number();
      return std::pair(number > own_number,
                       std::max(number, own_number) - std::min(number, own_number));
    };
    std::shared_ptr<PlanReplica> nearest;
    for (const auto& [key, entry] : entries_) {
      if (key == version || key.image_name != version.image_name ||
          !entry.replica->has_complete_boot())
        continue;
      if (!nearest || compute_distance(*entry.replica) < compute_distance(*nearest))
        nearest = entry.replica;
    }
    return nearest;
  }

  void schedule_save() {
    if (!std::exchange(has_unsaved_changes_, true)) scope_.spawn_task(save_after_delay());
  }

  Task<> save_after_delay() {
    co_await sleep_for(loop_, kPlanSaveDelay);
    co_await save_plans();
  }

  PlanReplica::Dependencies dependencies_;
  LocalStorage storage_;
  EventLoop& loop_;
  TimePoint load_deadline_;
  Future<> loaded_;
  bool has_unsaved_changes_ = false;
  AsyncMutex save_mutex_;
  std::map<VersionKey, Entry> entries_;
  TaskScope scope_;
};

}  // namespace

std::string VersionPlans::describe_basis() const {
  const PlanReplica& replica = select_replica();
  if (&replica == own.get())
    return own->get_plan()->get_boot_count() > 0 ? "own boots" : "stored profile";
  return fmt::format("{} of version {}",
                     inherited == own->get_mapped_replica() ? "files" : "offsets",
                     replica.get_version_number());
}

std::unique_ptr<PlanStore> make_plan_store(const PlanReplica::Dependencies& dependencies,
                                           LocalStorage storage) {
  return std::make_unique<ReplicatedPlanStore>(dependencies, std::move(storage));
}

}  // namespace bootcache
