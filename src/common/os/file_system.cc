#include "common/os/file_system.h"

namespace bootcache {

Status File::read_exactly_at(std::uint64_t offset, MutableByteSpan destination) {
  const std::size_t length = TRY(read_at(offset, destination));
  if (length == destination.size()) return {};
  return make_error(ErrorCode::kCorruption,
                    "file is truncated: offset={} expected_length={} actual_length={}", offset,
                    destination.size(), length);
}

Result<Bytes> FileSystem::read_file(const std::string& path) {
  const std::unique_ptr<File> file = TRY(open_file(path, OpenMode::kReadOnly));
  const std::uint64_t size_bytes = TRY(file->get_size());
  Bytes content(size_bytes);
  const std::size_t length = TRY(file->read_at(0, content));
  content.resize(length);
  return content;
}

Status FileSystem::replace_file(const std::string& path, ByteSpan content,
                                bool is_updated_in_place) {
  const std::string temporary_path = path + ".tmp";
  const std::unique_ptr<File> file = TRY(open_file(temporary_path, OpenMode::kCreateOrTruncate));
  if (is_updated_in_place) file->disable_copy_on_write();
  TRY(file->write_at(0, content));
  TRY(file->sync_data());
  TRY(rename_file(temporary_path, path));
  return sync_directory(get_parent_directory(path));
}

}  // namespace bootcache
