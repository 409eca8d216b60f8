#include "repository/catalog/catalog_file.h"

#include "repository/catalog/object_names.h"

namespace bootcache {
namespace {

constexpr const char* kSupersededFileName = "superseded-catalogs";

// A frame's claim file is durable before the first byte of the frame is written to the catalog.
Task<Status> append_claimed_frame(Array& array, CatalogLog& log) {
  const std::uint64_t sequence_number = log.get_catalog().sequence_number + 1;
  const std::string claim_object = get_claim_object(sequence_number);
  const Result<Bytes> frame = co_await array.read_tail(claim_object, 0);
  if (log.get_catalog().sequence_number >= sequence_number) co_return {};
  if (!frame) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the catalog is invalid at offset={} and its copy '{}' is unreadable: {}",
                         log.get_bytes().size(), claim_object, frame.error().message);
  }
  CO_TRY(log.append_frame(*frame));
  co_return {};
}

}  // namespace

Task<Status> read_new_records(Array& array, CatalogLog& log) {
  const std::size_t offset = log.get_last_frame_offset();
  const std::size_t known_length = log.get_bytes().size();
  const Bytes tail = CO_TRY(co_await array.read_tail(kCatalogObject, offset));
  if (offset + tail.size() < known_length) {
    co_return make_error(ErrorCode::kCorruption, "the catalog is truncated: length={} expected={}",
                         offset + tail.size(), known_length);
  }
  // A remainder starts with a frame that is torn, damaged or being written.
  ByteSpan remainder = CO_TRY(log.merge_frames(offset, tail));
  while (!remainder.empty()) {
    CO_TRY(co_await append_claimed_frame(array, log));
    remainder = log.append_frames(
        ByteSpan(tail).subspan(std::min(log.get_bytes().size() - offset, tail.size())));
  }
  co_return {};
}

Task<Result<CatalogLog>> read_whole_log(Array& array, std::uint64_t known_sequence_number) {
  CatalogLog log;
  const Catalog& catalog = log.get_catalog();
  const Status status = co_await read_new_records(array, log);
  if (!status && status.error().code != ErrorCode::kNotFound) co_return Failure(status.error());
  if (catalog.sequence_number == 0) {
    co_return make_error(
        ErrorCode::kNotFound,
        "the repository has no catalog ({}); check --repository, or run `bootcache cluster init`",
        status ? "the file is empty" : status.error().message);
  }
  // The caller may have seen a frame that the array lost in a power failure before it was synced.
  if (catalog.sequence_number + 1 == known_sequence_number)
    std::ignore = co_await append_claimed_frame(array, log);
  co_return log;
}

CatalogLog read_local_copy(FileSystem& file_system, const std::string& storage_directory) {
  CatalogLog log;
  const Result<Bytes> bytes = file_system.read_file(storage_directory + "/" + kCatalogObject);
  if (bytes) log.append_frames(*bytes);
  return log;
}

Status write_local_copy(const LocalStorage& storage, std::size_t offset, ByteSpan tail) {
  const std::string path = storage.get_path(kCatalogObject);
  if (offset == 0) return storage.file_system.replace_file(path, tail);
  const auto file = TRY(storage.file_system.open_file(path, OpenMode::kReadWrite));
  if (TRY(file->get_size()) != offset)
    return make_error(ErrorCode::kCorruption, "'{}' does not have {} bytes", path, offset);
  TRY(file->write_at(offset, tail));
  return file->sync_data();
}

std::vector<CatalogLog> read_superseded_logs(const LocalStorage& storage) {
  return split_logs(
      storage.file_system.read_file(storage.get_path(kSupersededFileName)).value_or(Bytes()));
}

Status write_superseded_logs(const LocalStorage& storage, const std::vector<CatalogLog>& logs) {
  if (logs.empty()) return {};
  Bytes bytes;
  for (const CatalogLog& log : logs) ByteWriter(bytes).write_bytes(log.get_bytes());
  return storage.file_system.replace_file(storage.get_path(kSupersededFileName), bytes);
}

}  // namespace bootcache
