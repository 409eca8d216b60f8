#include "repository/source/referenced_file.h"

#include <filesystem>

#include "frontend/fuse/fuse_mount.h"

namespace bootcache {
namespace {

using Path = std::filesystem::path;

bool is_inside_directory(const Path& path, const Path& directory) {
  std::error_code error;
  const Path relative_path = std::filesystem::relative(path, directory, error);
  return !relative_path.empty() && *relative_path.begin() != "..";
}

// If the container was opened through a symbolic link, a relative name can mean a file beside the
// link or beside its target. The two also differ if a link to the directory has moved meanwhile.
Status verify_unambiguous_name(const SourceFile& container, const std::string& name,
                               const SourceFile& file) {
  std::error_code error;
  const Path target_path =
      std::filesystem::read_symlink(get_descriptor_path(container.get_descriptor()), error);
  const Path other_path = target_path.parent_path() / name;
  if (!std::filesystem::is_regular_file(other_path, error) ||
      std::filesystem::equivalent(other_path, get_descriptor_path(file.get_descriptor()), error)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "'{}' refers to '{}', which can mean '{}' or '{}'; publish '{}' instead of a "
                    "link to it",
                    container.get_path(), name, file.get_path(), other_path.string(),
                    target_path.string());
}

std::optional<FileTimes> get_layer_times(LayerFiles files) {
  std::optional<FileTimes> times = files.front()->get_file_times();
  for (const auto& file : files.subspan(1)) {
    const std::optional<FileTimes> file_times = file->get_file_times();
    if (!times || !file_times) return std::nullopt;
    times->modification_time = std::max(times->modification_time, file_times->modification_time);
    times->creation_time = std::max(times->creation_time, file_times->creation_time);
  }
  return times;
}

}  // namespace

Result<std::unique_ptr<SourceFile>> open_referenced_file(const SourceFile& container,
                                                         const std::string& name,
                                                         const std::string& source_path,
                                                         const DiskInspectionOptions& options) {
  const std::string path = Path(container.get_path()).parent_path() / name;
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) {
    return make_error(ErrorCode::kNotFound,
                      "source '{}' needs the parent or data file '{}', which does not exist; copy "
                      "that file too",
                      source_path, path);
  }
  const auto verify_location = [&](const std::string& checked_path) -> Status {
    // Every desktop may read a published version, such as the base of an edited clone.
    if (options.allows_external_files || is_on_image_mount(checked_path) ||
        is_inside_directory(checked_path, Path(source_path).parent_path())) {
      return {};
    }
    return make_error(ErrorCode::kPermissionDenied,
                      "source '{}' has the backing or extent file '{}' outside its directory; add "
                      "--allow-external-files if every desktop may read that file",
                      source_path, path);
  };
  TRY(verify_location(path));
  std::unique_ptr<SourceFile> file = TRY(SourceFile::open_file(path));
  // The name may have become a symbolic link since the first check.
  TRY(verify_location(get_descriptor_path(file->get_descriptor())));
  TRY(verify_unambiguous_name(container, name, *file));
  return file;
}

Status verify_parent_times(LayerFiles snapshot, LayerFiles parent,
                           const DiskInspectionOptions& options) {
  const std::optional<FileTimes> snapshot_times = get_layer_times(snapshot);
  const std::optional<FileTimes> parent_times = get_layer_times(parent);
  if (options.allows_newer_parent || !snapshot_times || !parent_times) return {};
  const auto snapshot_creation_time = snapshot_times->creation_time;
  const bool is_newer = parent_times->modification_time > snapshot_times->modification_time;
  const bool was_written_in_place = snapshot_creation_time && parent_times->creation_time &&
                                    parent_times->creation_time <= snapshot_creation_time &&
                                    parent_times->modification_time > snapshot_creation_time;
  const std::string& snapshot_path = snapshot.front()->get_path();
  const std::string& parent_path = parent.front()->get_path();
  if (is_newer && was_written_in_place) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the parent '{}' has changed since the last write to its snapshot '{}'; "
        "restore the parent from a backup, or add --allow-newer-parent if it was only "
        "touched, copied again, or written by 'qemu-img commit' of this chain",
        parent_path, snapshot_path);
  }
  if (is_newer || was_written_in_place) {
    options.report_warning(fmt::format(
        "the parent '{}' was written after its snapshot '{}' was created; the disk is intact only "
        "if that was a copy of the original parent, or a commit of this snapshot",
        parent_path, snapshot_path));
  }
  return {};
}

}  // namespace bootcache
