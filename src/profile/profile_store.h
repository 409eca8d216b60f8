#pragma once

#include <memory>

#include "cluster/cluster_source.h"
#include "image/version_key.h"
#include "profile/profile_learner.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// What finished boots predict about the next boot of a version. It is only a hint, and may name
// blocks outside the image.
struct KnownProfile {
  // The blocks of a boot, in the order of their first reads. The blocks of an application that only
  // some boots start are consecutive.
  BootProfile boot_blocks;
  // Other blocks that desktops often read, with the blocks of one application or file consecutive.
  BootProfile application_blocks;
  // The version has no boot of its own yet, so the profile derives from an earlier version's.
  bool is_inherited = false;
};

// An agent's copy of the cluster's profiles; see profile/profile_protocol.h. It belongs to the main
// loop.
class ProfileStore {
 public:
  using RecordingObserver = Function<void(const std::string& image_name, const BlockIndexes&)>;

  struct Dependencies {
    Runtime runtime;
    BlockSource& block_source;
    ClusterSource& cluster;
    CatalogReader& catalog;
    LocalStorage storage;
  };

  virtual ~ProfileStore() = default;

  // Returns the best profile that is known now, which may be empty but is never null. While it is
  // unchanged, calls are cheap and return the same pointer. The task may be cancelled. It waits,
  // for at most a second, only for a stored profile or if nothing is known. It can start array
  // reads.
  virtual Task<std::shared_ptr<const KnownProfile>> get_profile(VersionKey version) = 0;

  // Sends the recording to the cluster at once. The first boots of a version then reach every host
  // within 20 s, and later ones within a minute.
  virtual void add_recording(const VersionKey& version, BlockRecording recording) = 0;
  // `observer` receives each later recording that is neither a probe nor a scan.
  virtual void set_recording_observer(RecordingObserver observer) = 0;

  // Sends this host's recordings, and makes get_profile reflect all that the cluster has received.
  // The result is then on disk. It usually takes one round trip, and at most 10 s.
  // The task may be cancelled.
  virtual Task<Status> refresh_profile(VersionKey version) = 0;

  // Writes the profiles to the local disk, which also happens shortly after each change.
  virtual Task<> save_profiles() = 0;
};

std::unique_ptr<ProfileStore> make_profile_store(const ProfileStore::Dependencies& dependencies);

}  // namespace bootcache
