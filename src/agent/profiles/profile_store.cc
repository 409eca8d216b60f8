#include "agent/profiles/profile_store.h"

#include "agent/profiles/learned_profiles.h"
#include "agent/version/version_reader.h"
#include "common/log.h"

namespace bootcache {
namespace {

Fingerprint find_profile_fingerprint(const Catalog& catalog, const VersionKey& key) {
  const auto image = catalog.images.find(key.image_name);
  if (image == catalog.images.end()) return {};
  for (const auto& [number, version] : image->second.versions) {
    if (version.digest == key.digest && !version.profile_fingerprint.is_zero())
      return version.profile_fingerprint;
  }
  return {};
}

class LocalProfileStore final : public ProfileStore {
 public:
  explicit LocalProfileStore(const Dependencies& dependencies)
      : dependencies_(dependencies),
        learned_profiles_(dependencies.runtime.loop, dependencies.storage, dependencies.catalog) {}

  Task<std::shared_ptr<const KnownProfile>> get_profile(VersionKey version) override {
    KnownProfile profile;
    const Result<BlockIndexes> stored_blocks = co_await fetch_stored_profile(version);
    if (stored_blocks) {
      profile.boot_blocks.append_blocks(*stored_blocks);
    } else {
      log_warning("stored_profile_ignored", "image={} error=\"{}\"", version.image_name,
                  stored_blocks.error().message);
    }
    profile.boot_blocks.append_blocks(
        co_await learned_profiles_.get_profile(version.image_name, version.digest));
    if (profile.boot_blocks.get_blocks().empty()) {
      profile.is_inherited = true;
      profile.boot_blocks.append_blocks(
          co_await learned_profiles_.get_profile(version.image_name, std::nullopt));
    }
    std::shared_ptr<const KnownProfile>& latest = profiles_[version.digest];
    if (!latest || latest->boot_blocks.get_blocks() != profile.boot_blocks.get_blocks())
      latest = std::make_shared<KnownProfile>(std::move(profile));
    co_return latest;
  }

  void add_recording(ReadRecording recording) override {
    if (recording.phase != ReadRecording::Phase::kBoot) return;
    learned_profiles_.add_boot(recording.version.image_name,
                               {std::move(recording.blocks), recording.version.digest});
  }

  Task<> save_profiles() override { return learned_profiles_.save_profiles(); }

 private:
  Task<Result<BlockIndexes>> fetch_stored_profile(const VersionKey& version) {
    const Fingerprint fingerprint =
        find_profile_fingerprint(dependencies_.catalog.get_catalog(), version);
    if (fingerprint.is_zero()) co_return BlockIndexes();
    VersionReader reader({dependencies_.host_cache, dependencies_.block_source}, version.digest,
                         {version.size_bytes});
    Priority priority{.waiter_count = 1};
    const Block block = CO_TRY(
        co_await reader.fetch_metadata_block(fingerprint, VersionFile::kProfile, 0, priority));
    co_return decode_stored_profile(block.get_bytes());
  }

  Dependencies dependencies_;
  LearnedProfiles learned_profiles_;
  std::map<VersionDigest, std::shared_ptr<const KnownProfile>> profiles_;
};

}  // namespace

std::unique_ptr<ProfileStore> make_profile_store(const ProfileStore::Dependencies& dependencies) {
  return std::make_unique<LocalProfileStore>(dependencies);
}

}  // namespace bootcache
