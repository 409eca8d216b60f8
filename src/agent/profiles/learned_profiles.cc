#include "agent/profiles/learned_profiles.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr const char* kFileName = "profiles";
constexpr Duration kSaveDelay = 2s;

struct FileHeader {
  std::array<char, 8> magic = {'B', 'C', 'L', 'E', 'A', 'R', 'N', '\n'};
  std::uint64_t format_version = 1;
  std::uint64_t body_checksum = 0;

  bool operator==(const FileHeader&) const = default;
};

}  // namespace

Bytes encode_recorded_boots(const RecordedBoots& boots) {
  Bytes bytes(sizeof(FileHeader));
  ByteWriter writer(bytes);
  for (const auto& [image_name, image_boots] : boots) {
    for (const RecordedBoot& boot : image_boots) {
      writer.write_string(image_name);
      writer.write_array<std::uint32_t>(boot.blocks);
    }
  }
  const FileHeader header{.body_checksum =
                              compute_checksum(ByteSpan(bytes).subspan(sizeof(FileHeader)))};
  std::ranges::copy(view_object_bytes(header), bytes.begin());
  return bytes;
}

Result<RecordedBoots> decode_recorded_boots(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read_value<FileHeader>();
  if (header != FileHeader{.body_checksum = compute_checksum(reader.get_remaining_bytes())}) {
    return make_error(ErrorCode::kCorruption, "the file is damaged or has an unknown format");
  }
  RecordedBoots boots;
  while (!reader.get_remaining_bytes().empty()) {
    const std::string image_name = reader.read_string();
    boots[image_name].push_back({.blocks = reader.read_array<std::uint32_t>()});
  }
  if (reader.is_truncated())
    return make_error(ErrorCode::kCorruption, "the last boot is truncated");
  return boots;
}

LearnedProfiles::LearnedProfiles(EventLoop& loop, LocalStorage storage,
                                 const CatalogReader& catalog)
    : loop_(loop),
      storage_(std::move(storage)),
      catalog_(catalog),
      loaded_(loop),
      save_mutex_(loop) {
  scope_.spawn_task(load_profiles());
}

Task<BlockIndexes> LearnedProfiles::get_profile(std::string image_name,
                                                std::optional<VersionDigest> digest) {
  co_await loaded_;
  const auto entry = boots_.find(image_name);
  if (entry == boots_.end()) co_return BlockIndexes();
  std::vector<BlockIndexes> matching_boots;
  for (const RecordedBoot& boot : entry->second) {
    if (!digest || !boot.digest || boot.digest == digest) matching_boots.push_back(boot.blocks);
  }
  co_return merge_boots(matching_boots);
}

void LearnedProfiles::add_boot(const std::string& image_name, RecordedBoot boot) {
  if (boot.blocks.size() < kMinBootBlockCount || !loaded_.is_ready()) return;
  std::vector<RecordedBoot>& image_boots = boots_[image_name];
  image_boots.insert(image_boots.begin(), std::move(boot));
  image_boots.resize(std::min(image_boots.size(), kMaxBootsPerImage));
  if (!std::exchange(has_unsaved_boots_, true)) scope_.spawn_task(save_after_delay());
}

Task<> LearnedProfiles::save_profiles() {
  const AsyncMutex::Lock lock = co_await save_mutex_.acquire_lock();
  if (!std::exchange(has_unsaved_boots_, false)) co_return;
  std::erase_if(boots_, [this](const auto& entry) {
    return !catalog_.get_catalog().images.contains(entry.first);
  });
  const Status status = co_await run_blocking(
      loop_, storage_.executor, [storage = storage_, bytes = encode_recorded_boots(boots_)] {
        return storage.file_system.replace_file(storage.get_path(kFileName), bytes);
      });
  if (!status) log_warning("profile_save_failed", "error=\"{}\"", status.error().message);
}

Task<> LearnedProfiles::load_profiles() {
  Result<RecordedBoots> boots = co_await run_blocking(
      loop_, storage_.executor, [storage = storage_]() -> Result<RecordedBoots> {
        const Bytes bytes = TRY(storage.file_system.read_file(storage.get_path(kFileName)));
        return decode_recorded_boots(bytes);
      });
  if (boots) {
    boots_ = std::move(*boots);
  } else if (boots.error().code != ErrorCode::kNotFound) {
    log_warning("profile_load_failed", "path={} error=\"{}\"", storage_.get_path(kFileName),
                boots.error().message);
  }
  loaded_.set_value();
}

Task<> LearnedProfiles::save_after_delay() {
  co_await sleep_for(loop_, kSaveDelay);
  co_await save_profiles();
}

}  // namespace bootcache
