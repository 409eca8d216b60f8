#include "profile/profile_store.h"

#include <map>
#include <ranges>
#include <set>

#include "common/async/async.h"
#include "common/log.h"
#include "profile/profile_replica.h"

namespace bootcache {
namespace {

constexpr const char* kProfileFileName = "profiles";
constexpr Duration kProfileSaveDelay = 2s;
// How long a boot waits for the local file, the owner or the stored profile.
constexpr Duration kLookupTimeout = 500ms;
constexpr Duration kRefreshTimeout = 10s;
// A version that is neither current nor staged is idle this long after its last use.
constexpr Duration kReplicaIdleTimeout = 1h;
// Of each image, for a rollback and for desktops that name a version.
constexpr std::size_t kMaxIdleReplicaCount = 4;
// Of each image: the versions that have left the catalog, from which a later one may inherit.
constexpr std::size_t kMaxRemovedReplicaCount = 4;
constexpr Duration kReplicaReviewInterval = 5s;
// How many earlier versions are tracked for a version that has no profile.
constexpr std::size_t kMaxPredecessorCount = 3;

class ReplicatedProfileStore final : public ProfileStore {
 public:
  explicit ReplicatedProfileStore(Dependencies dependencies)
      : dependencies_(std::move(dependencies)),
        loop_(dependencies_.runtime.loop),
        load_deadline_(loop_.get_time() + kLookupTimeout),
        loaded_(loop_),
        save_mutex_(loop_) {
    scope_.spawn_task(maintain_replicas());
  }

  Task<std::shared_ptr<const KnownProfile>> get_profile(VersionKey version) override {
    if (loop_.get_time() < load_deadline_)
      co_await loaded_.wait_until_ready(load_deadline_ - loop_.get_time());
    const Replicas replicas = use_replicas(version);
    for (const auto& replica : replicas) {
      replica->update_stored_profile();
      if (!replica->has_own_profile()) replica->request_sync_if_stale();
    }
    for (const auto& replica : replicas) {
      co_await replica->wait_for_stored_profile(kLookupTimeout);
      if (replica->has_own_profile()) break;
    }
    if (std::ranges::none_of(replicas, &ProfileReplica::has_own_profile)) {
      for (const auto& replica : replicas) {
        co_await replica->wait_for_learning(kLookupTimeout);
        if (replica->has_own_profile()) break;
        co_await replica->wait_for_sync(kLookupTimeout);
      }
    }
    co_return replicas.front()->get_profile(find_predecessor(version).get());
  }

  void add_recording(const VersionKey& version, BlockRecording recording) override {
    recording.blocks.resize(std::min(recording.blocks.size(), BootProfile::kMaxBlockCount));
    if (!is_informative_recording(recording)) return;
    if (recording_observer_) recording_observer_(version.image_name, recording.blocks);
    use_replicas(version).front()->add_recording(std::move(recording));
  }

  void set_recording_observer(RecordingObserver observer) override {
    recording_observer_ = std::move(observer);
  }

  Task<Status> refresh_profile(VersionKey version) override {
    const Failure timeout_error =
        make_error(ErrorCode::kTimeout, "the profile of image '{}' is incomplete after {} s",
                   version.image_name, to_seconds(kRefreshTimeout));
    return apply_timeout(loop_, update_profile(std::move(version)), kRefreshTimeout, timeout_error);
  }

  Task<> save_profiles() override {
    co_await loaded_;
    const AsyncMutex::Lock lock = co_await save_mutex_.acquire_lock();
    if (!std::exchange(has_unsaved_changes_, false)) co_return;
    std::vector<ReplicaState> profiles;
    profiles.reserve(entries_.size());
    for (const auto& [version, entry] : entries_) profiles.push_back(entry.replica->get_state());
    const LocalStorage& storage = dependencies_.storage;
    const Status status =
        co_await run_blocking(loop_, storage.executor, [storage, profiles = std::move(profiles)] {
          return storage.file_system.replace_file(storage.get_path(kProfileFileName),
                                                  encode_profile_file(profiles));
        });
    if (!status) log_warning("profile_save_failed", "error=\"{}\"", status.error().message);
  }

 private:
  // A task holds its replicas, because a review may remove their entries meanwhile.
  using Replicas = std::vector<std::shared_ptr<ProfileReplica>>;

  struct Entry {
    std::shared_ptr<ProfileReplica> replica;
    std::optional<TimePoint> use_time;
  };

  Task<Status> update_profile(VersionKey version) {
    co_await loaded_;
    const Replicas replicas = use_replicas(version);
    for (const auto& replica : replicas) {
      if (replica->get_state().version.digest.is_zero()) break;
      replica->update_stored_profile();
      CO_TRY(co_await replica->sync_with_owner(/*requires_rebuild=*/true));
      co_await replica->wait_for_learning(kRefreshTimeout);
      if (!co_await replica->wait_for_stored_profile(kRefreshTimeout))
        co_return make_error(ErrorCode::kTimeout, "the stored profile is still being read");
      if (replica->has_own_profile()) break;
    }
    // A timeout must not cancel the write.
    const Future<> saved(loop_);
    scope_.spawn_task(save_profiles(), [saved] { saved.set_value(); });
    co_await saved;
    co_return {};
  }

  Task<> maintain_replicas() {
    co_await load_profiles();
    while (true) {
      review_replicas();
      co_await sleep_for(loop_, kReplicaReviewInterval);
    }
  }

  Task<> load_profiles() {
    const LocalStorage& storage = dependencies_.storage;
    auto profiles = co_await run_blocking(
        loop_, storage.executor, [storage]() -> Result<std::vector<ReplicaState>> {
          const Bytes bytes =
              TRY(storage.file_system.read_file(storage.get_path(kProfileFileName)));
          return decode_profile_file(bytes);
        });
    if (profiles) {
      for (ReplicaState& profile : *profiles) {
        // A boot that did not wait for a slow disk may have obtained the profile already.
        const auto entry = entries_.find(profile.version);
        if (entry == entries_.end() || !entry->second.replica->has_own_profile())
          add_entry(std::move(profile));
      }
    } else if (profiles.error().code != ErrorCode::kNotFound) {
      log_warning("profile_load_failed", "path={} error=\"{}\"", storage.get_path(kProfileFileName),
                  profiles.error().message);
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

  // Keeps those that have a profile, and of them the most recently used.
  void limit_removed_versions(const Catalog& catalog) {
    std::map<std::string, std::vector<VersionKey>> versions_by_image;
    for (const auto& [version, entry] : entries_) {
      if (catalog.find_version(version.digest) == nullptr)
        versions_by_image[version.image_name].push_back(version);
    }
    for (auto& [name, versions] : versions_by_image) {
      std::ranges::sort(versions, std::greater(), [this](const VersionKey& version) {
        const Entry& entry = entries_.at(version);
        return std::pair(entry.replica->has_own_profile(), entry.use_time);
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
            entry->second.replica->has_own_profile() && ++idle_count <= kMaxIdleReplicaCount) {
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
  // profile.
  Replicas use_replicas(const VersionKey& version) {
    Replicas replicas = {use_replica(version)};
    if (replicas.front()->has_own_profile()) return replicas;
    const Catalog& catalog = dependencies_.catalog.get_catalog();
    if (const auto image = catalog.images.find(version.image_name); image != catalog.images.end()) {
      const auto& versions = image->second.versions;
      auto earlier = versions.lower_bound(replicas.front()->get_state().version_number);
      while (earlier != versions.begin() && replicas.size() <= kMaxPredecessorCount &&
             !replicas.back()->has_own_profile()) {
        replicas.push_back(use_replica((--earlier)->second.get_key()));
      }
    }
    // It may have left the catalog.
    const std::shared_ptr<ProfileReplica> predecessor = find_predecessor(version);
    if (predecessor && !replicas.back()->has_own_profile())
      replicas.push_back(use_replica(predecessor->get_state().version));
    return replicas;
  }

  std::shared_ptr<ProfileReplica> use_replica(const VersionKey& version) {
    if (!entries_.contains(version))
      add_entry({.version = version, .version_number = find_version_number(version)});
    Entry& entry = entries_.at(version);
    entry.use_time = loop_.get_time();
    return entry.replica;
  }

  void add_entry(ReplicaState profile) {
    Entry& entry = entries_[profile.version];
    entry.replica = std::make_shared<ProfileReplica>(dependencies_, std::move(profile),
                                                     [this] { schedule_save(); });
  }

  [[nodiscard]] std::uint32_t find_version_number(const VersionKey& key) const {
    for (const ImageVersion* version : dependencies_.catalog.get_catalog().list_versions()) {
      if (version->get_key() == key) return version->version;
    }
    return 0;
  }

  // Returns the image's latest earlier version that has a profile, or else its first later one.
  [[nodiscard]] std::shared_ptr<ProfileReplica> find_predecessor(const VersionKey& version) const {
    const auto own_entry = entries_.find(version);
    if (own_entry == entries_.end()) return nullptr;
    const std::uint32_t own_number = own_entry->second.replica->get_state().version_number;
    const auto compute_distance = [own_number](const ProfileReplica& replica) {
      const std::uint32_t number = replica.get_state().version_number;
      return std::pair(number > own_number,
                       std::max(number, own_number) - std::min(number, own_number));
    };
    std::shared_ptr<ProfileReplica> nearest;
    for (const auto& [key, entry] : entries_) {
      if (key.image_name != version.image_name || !entry.replica->has_own_profile()) continue;
      if (!nearest || compute_distance(*entry.replica) < compute_distance(*nearest))
        nearest = entry.replica;
    }
    return nearest;
  }

  void schedule_save() {
    if (!std::exchange(has_unsaved_changes_, true)) scope_.spawn_task(save_after_delay());
  }

  Task<> save_after_delay() {
    co_await sleep_for(loop_, kProfileSaveDelay);
    co_await save_profiles();
  }

  Dependencies dependencies_;
  EventLoop& loop_;
  TimePoint load_deadline_;
  Future<> loaded_;
  bool has_unsaved_changes_ = false;
  RecordingObserver recording_observer_;
  AsyncMutex save_mutex_;
  std::map<VersionKey, Entry> entries_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<ProfileStore> make_profile_store(const ProfileStore::Dependencies& dependencies) {
  return std::make_unique<ReplicatedProfileStore>(dependencies);
}

}  // namespace bootcache
