#include "repository/publish.h"

#include "common/names.h"
#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/source/source_file.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

Result<MapBuilder> hash_unchanged_image(ImageSource& source, File* copy,
                                        const PublishOptions& options) {
  const auto hash_once = [&](File* output) -> Result<MapBuilder> {
    Result<MapBuilder> map = hash_image(source, output, options.hashing);
    // A truncated source also causes a read error, but the change is the more useful message.
    TRY(source.verify_unchanged());
    return map;
  };
  MapBuilder map = TRY(hash_once(copy));
  if (!options.should_hash_twice) return map;
  TRY(source.discard_caches());
  const MapBuilder second_map = TRY(hash_once(nullptr));
  if (map.get_image_size() == second_map.get_image_size() && map.has_same_fingerprints(second_map))
    return map;
  return make_changed_source_error(options.source_location);
}

// Returns the repository's data file of the last version that satisfies `predicate`.
std::optional<std::string> find_data_object(const Catalog& catalog, const auto& predicate) {
  std::optional<std::string> object;
  for (const ImageVersion* version : catalog.list_versions()) {
    if (is_content_object(version->data_object) && predicate(*version))
      object = version->data_object;
  }
  return object;
}

// Gives `copy` the whole blocks of the file at `path`. hash_image trusts none of them.
Status clone_data_file(const std::string& path, File& copy) {
  TRY(copy.clone_content(path));
  const std::uint64_t size_bytes = TRY(copy.get_size()) / kBlockSize * kBlockSize;
  // This tests for the support of holes, which hash_image needs to remove cloned blocks.
  TRY(copy.punch_hole(size_bytes, kBlockSize));
  return copy.set_size(size_bytes);
}

// A data file that this command has written.
class CopiedImage final : public ImageSource {
 public:
  CopiedImage(File& file, const MapBuilder& map) : file_(file), map_(map) {}

  [[nodiscard]] std::uint64_t get_size() const override { return map_.get_image_size(); }

  Result<std::vector<ByteRange>> list_data_extents() override {
    std::vector<ByteRange> extents;
    std::uint64_t offset = 0;
    for (const ByteRange& hole : map_.list_zero_ranges()) {
      if (hole.offset > offset) extents.push_back({offset, hole.offset - offset});
      offset = hole.get_end();
    }
    if (offset < get_size()) extents.push_back({offset, get_size() - offset});
    return extents;
  }

  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override {
    if (TRY(read_unaligned_range(file_, offset, destination)) == destination.size()) return {};
    return make_error(ErrorCode::kCorruption, "the new data file is truncated at offset={}",
                      offset);
  }

 private:
  File& file_;
  const MapBuilder& map_;
};

// The data file `object` has the digest of `copy`, and may share blocks that `copy` does not. This
// returns a clone of it, in which only damaged blocks are replaced.
Result<TemporaryFile> clone_and_repair_file(RepositoryWriter& writer, const std::string& object,
                                            File& copy, const MapBuilder& map,
                                            const HashOptions& hashing) {
  TemporaryFile clone =
      TRY(TemporaryFile::create_file(writer.get_file_system(), writer.get_directory()));
  TRY(clone_data_file(writer.get_path(object), clone.get_file()));
  CopiedImage source(copy, map);
  if (!TRY(hash_image(source, &clone.get_file(), hashing)).has_same_fingerprints(map))
    return make_error(ErrorCode::kCorruption, "the new data file differs from what was written");
  TRY(clone.get_file().sync_data());
  return clone;
}

// Links the files and appends the record. It sets the number and the file names of `version`.
Status commit_version(RepositoryWriter& writer, ImageVersion& version,
                      const PublishOptions& options, TemporaryFile& map_file,
                      TemporaryFile& data_file) {
  bool is_linked = false;
  // The names depend on the catalog, so each attempt links the files again.
  Status status = writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    version.version = catalog.get_next_version_number(version.image_name);
    version.map_object = select_content_object(catalog, version.digest, VersionFile::kMap);
    version.data_object = options.external_data_object.value_or(
        select_content_object(catalog, version.digest, VersionFile::kData));
    TRY(map_file.replace_object(version.map_object));
    is_linked = true;
    if (!options.external_data_object) TRY(data_file.replace_object(version.data_object));
    TRY(writer.get_file_system().sync_directory(writer.get_directory()));
    return PublishVersionRecord{version};
  });
  if (!status && is_linked) {
    // The temporary names let a prune tell these files from those of a version that was lost.
    map_file.abandon_file();
    data_file.abandon_file();
  }
  return status;
}

// `hash_source` also fills its argument, unless that is null.
Result<ImageVersion> publish_version(RepositoryWriter& writer, const PublishOptions& options,
                                     const Function<Result<MapBuilder>(File*) const>& hash_source) {
  TRY(validate_name("image name", options.image_name));
  // An unreferenced data file may be the source, or the only copy of a version that a restore lost.
  TRY(remove_stale_temporary_files(writer, options.source_location));

  FileSystem& file_system = writer.get_file_system();
  const std::string& directory = writer.get_directory();
  TemporaryFile map_file = TRY(TemporaryFile::create_file(file_system, directory));
  TemporaryFile data_file = TRY(TemporaryFile::create_file(
      file_system, directory,
      options.use_direct_io ? PageCacheUse::kDirect : PageCacheUse::kBuffered));
  File* copy = options.external_data_object ? nullptr : &data_file.get_file();
  const bool uses_cloning = copy != nullptr && options.use_cloning;
  const std::optional<std::string> previous_object =
      find_data_object(writer.get_catalog(),
                       [&](const auto& other) { return other.image_name == options.image_name; });
  if (uses_cloning && previous_object &&
      !clone_data_file(writer.get_path(*previous_object), *copy)) {
    TRY(copy->set_size(0));
  }
  const MapBuilder map = TRY(hash_source(copy));
  if (copy != nullptr) TRY(copy->sync_data());
  ImageVersion version{.image_name = options.image_name,
                       .size_bytes = map.get_image_size(),
                       .is_staged = options.is_staged};
  version.digest = TRY(map.write_map_file(map_file.get_file(), *options.hashing.gate));
  const std::optional<std::string> equal_object = find_data_object(
      writer.get_catalog(), [&](const auto& other) { return other.digest == version.digest; });
  std::optional<TemporaryFile> repaired_file;
  if (uses_cloning && equal_object && equal_object != previous_object) {
    auto clone = clone_and_repair_file(writer, *equal_object, *copy, map, options.hashing);
    if (!clone && clone.error().code == ErrorCode::kCorruption) return Failure(clone.error());
    if (clone) repaired_file.emplace(clone.take_value());
  }
  TemporaryFile& final_file = repaired_file ? *repaired_file : data_file;
  version.publish_unix_time = std::time(nullptr);

  TRY(commit_version(writer, version, options, map_file, final_file));
  // The new files may have replaced those of an interrupted publish.
  std::ignore = remove_stale_temporary_files(writer, options.source_location);
  return writer.get_catalog().get_version({version.image_name, version.version});
}

}  // namespace

Result<ImageVersion> publish_image(RepositoryWriter& writer, ImageSource& source,
                                   const PublishOptions& options) {
  TRY(validate_image_size(source.get_size()));
  return publish_version(writer, options,
                         [&](File* copy) { return hash_unchanged_image(source, copy, options); });
}

Result<ImageVersion> publish_image(RepositoryWriter& writer, ByteStream& stream,
                                   const PublishOptions& options) {
  return publish_version(writer, options,
                         [&](File* copy) { return hash_image(stream, copy, options.hashing); });
}

}  // namespace bootcache
