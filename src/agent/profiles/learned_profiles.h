#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/async/async_mutex.h"
#include "common/async/future.h"
#include "common/os/local_storage.h"
#include "image/boot_profile.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

struct RecordedBoot {
  BlockIndexes blocks;
  // It is not stored, so a boot of an earlier process matches every version.
  std::optional<VersionDigest> digest;
};

// The latest boots of each image on this host, newest first.
using RecordedBoots = std::map<std::string, std::vector<RecordedBoot>>;

Bytes encode_recorded_boots(const RecordedBoots& boots);
Result<RecordedBoots> decode_recorded_boots(ByteSpan bytes);

// What this host has learned from its own boots, kept in one file across restarts. Boots are
// recorded by image name, not by version, so a new version starts with its predecessor's profile.
class LearnedProfiles {
 public:
  static constexpr std::size_t kMaxBootsPerImage = 8;
  // Anything shorter is a probe of the partition table, not a boot.
  static constexpr std::size_t kMinBootBlockCount = 32;

  // Images that `catalog` no longer lists are forgotten.
  LearnedProfiles(EventLoop& loop, LocalStorage storage, const CatalogReader& catalog);

  // Merges the image's boots that match `digest`, or all of them. It is empty if there are none.
  Task<BlockIndexes> get_profile(std::string image_name, std::optional<VersionDigest> digest);

  void add_boot(const std::string& image_name, RecordedBoot boot);

  // Saves now, instead of shortly after add_boot. A failure is only logged.
  Task<> save_profiles();

 private:
  Task<> load_profiles();
  Task<> save_after_delay();

  EventLoop& loop_;
  LocalStorage storage_;
  const CatalogReader& catalog_;
  RecordedBoots boots_;
  Future<> loaded_;
  bool has_unsaved_boots_ = false;
  AsyncMutex save_mutex_;
  TaskScope scope_;
};

}  // namespace bootcache
