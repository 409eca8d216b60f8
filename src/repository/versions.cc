#include "repository/versions.h"

#include "common/assert.h"
#include "image/fingerprint_map.h"
#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

Result<ImageVersion> select_version(const Catalog& catalog, const ImageReference& reference,
                                    VersionChange change) {
  const auto entry = catalog.images.find(reference.name);
  if (reference.version || entry == catalog.images.end() || entry->second.versions.empty()) {
    return catalog.resolve_version(reference);
  }
  const Image& image = entry->second;
  if (change == VersionChange::kPromote) {
    return catalog.resolve_version({reference.name, image.versions.rbegin()->first});
  }
  if (image.previous_versions.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "image '{0}' has no previously current version; name one as {0}@VERSION",
                      reference.name);
  }
  return catalog.resolve_version({reference.name, image.previous_versions.back()});
}

// Returns whether the only record that `after` adds to `before` is a rollback to `target`.
bool is_rollback_to(const Catalog& before, const Catalog& after, const ImageVersion& target) {
  // Unlike a promotion of `target`, a rollback shortens the history.
  return before.sequence_number + 1 == after.sequence_number && after.is_current(target) &&
         after.images.at(target.image_name).previous_versions.size() <
             before.images.at(target.image_name).previous_versions.size();
}

// This empty file exists from before the record of a rollback without a number until its output.
std::string get_rollback_marker_path(const RepositoryWriter& writer, const ImageVersion& target) {
  return writer.get_path("rollback-v1." + target.to_string());
}

// The caller may be repeating a rollback that failed, and that another writer has completed.
Status check_last_rollback_succeeded(const RepositoryWriter& writer,
                                     const std::string& image_name) {
  const Result<ImageVersion> current = writer.get_catalog().get_version({image_name, std::nullopt});
  if (!current) return {};
  const auto marker = writer.get_file_system().open_file(get_rollback_marker_path(writer, *current),
                                                         OpenMode::kReadOnly);
  if (!marker)
    return marker.error().code == ErrorCode::kNotFound ? Status() : Failure(marker.error());
  return make_error(ErrorCode::kFailedPrecondition,
                    "an interrupted rollback has already made {0} current; repeat the command "
                    "with {0} to keep that version, or with {1}@VERSION for another",
                    current->to_string(), image_name);
}

Result<ImageVersion> select_rollback_target(const RepositoryWriter& writer,
                                            const ImageReference& reference) {
  const Catalog& catalog = writer.get_catalog();
  // The record that this writer has completed may be a failed attempt at the same rollback.
  if (const std::optional<Catalog>& visible = writer.get_previously_visible_catalog()) {
    const auto selected = select_version(*visible, reference, VersionChange::kRollBack);
    if (selected && is_rollback_to(*visible, catalog, *selected))
      return catalog.resolve_version({reference.name, selected->version});
  }
  TRY(check_last_rollback_succeeded(writer, reference.name));
  ImageVersion target = TRY(select_version(catalog, reference, VersionChange::kRollBack));
  TRY(writer.get_file_system().open_file(get_rollback_marker_path(writer, target),
                                         OpenMode::kCreateIfMissing));
  return target;
}

}  // namespace

Result<ImageVersion> set_current_version(RepositoryWriter& writer, const ImageReference& reference,
                                         VersionChange change,
                                         Function<Status(const ImageVersion&)> report_success) {
  std::optional<ImageVersion> version;
  ImageReference target = reference;
  const auto make_update = [&](const Catalog& catalog) -> CatalogUpdate {
    version.reset();
    const ImageVersion selected = TRY(change == VersionChange::kRollBack && !target.version
                                          ? select_rollback_target(writer, target)
                                          : select_version(catalog, target, change));
    if (!catalog.is_current(selected)) TRY(check_version_files(writer, selected));
    version = selected;
    if (catalog.is_current(selected)) return std::nullopt;
    return ChangeVersionRecord{target.name, selected.version, change};
  };
  Status status = writer.update_catalog(make_update);
  if (release_reserve_if_full(writer, status)) {
    // The first attempt may have claimed its record.
    if (version) target.version = version->version;
    status = writer.update_catalog(make_update);
    reserve_catalog_space(writer);
  }
  if (status) {
    if (report_success) TRY(report_success(*version));
    // A marker that remains only makes the next rollback ask for a number.
    std::ignore = writer.get_file_system().remove_file(get_rollback_marker_path(writer, *version));
    return *version;
  }
  if (!version || reference.version) return Failure(status.error());
  return make_error(status.error().code, "{}; repeat the command with {}", status.error().message,
                    version->to_string());
}

Status check_repository_file(const RepositoryWriter& writer, const std::string& object,
                             std::uint64_t expected_size_bytes) {
  if (!is_content_object(object)) return {};
  const std::string path = writer.get_path(object);
  const auto file = writer.get_file_system().open_file(path, OpenMode::kReadOnly);
  if (!file && file.error().code != ErrorCode::kNotFound) return Failure(file.error());
  if (file && TRY((*file)->get_size()) >= expected_size_bytes) return {};
  return make_error(ErrorCode::kCorruption,
                    "'{}' is {}; publish the original disk again with --staged to repair it", path,
                    file ? "truncated" : "missing");
}

Status check_version_files(const RepositoryWriter& writer, const ImageVersion& version) {
  TRY(check_repository_file(
      writer, version.map_object,
      ImageGeometry{version.size_bytes}.get_map_file_block_count() * kBlockSize));
  // A --no-copy version can read its own source.
  if (!is_content_object(version.published_data_object)) return {};
  return check_repository_file(writer, version.data_object, version.size_bytes);
}

Result<ImageVersion> store_profile(RepositoryWriter& writer, const ImageReference& reference,
                                   const std::optional<Block>& profile) {
  BOOTCACHE_ASSERT(!profile || profile->get_bytes().size() == kBlockSize);
  FileSystem& file_system = writer.get_file_system();
  SetProfileRecord record{.image_name = reference.name};
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const ImageVersion version = TRY(catalog.resolve_version(reference));
    record.version = version.version;
    if (profile) {
      record.fingerprint = profile->get_fingerprint();
      record.object = select_content_object(catalog, record.fingerprint, VersionFile::kProfile);
      const TemporaryFile file =
          TRY(TemporaryFile::write_file(file_system, writer.get_directory(), profile->get_bytes()));
      TRY(file.replace_object(record.object));
      TRY(file_system.sync_directory(writer.get_directory()));
    }
    if (version.profile_fingerprint == record.fingerprint) return std::nullopt;
    return record;
  }));
  TRY(collect_garbage(writer));
  return writer.get_catalog().get_version({record.image_name, record.version});
}

}  // namespace bootcache
