#include "repository/repository_writer.h"

#include "repository/catalog/object_names.h"
#include "repository/temporary_file.h"

namespace bootcache {

Result<RepositoryWriter> RepositoryWriter::open_repository(FileSystem& file_system,
                                                           std::string directory) {
  RepositoryWriter writer(file_system, std::move(directory));
  const auto is_missing = [&](const std::string& object) {
    const auto file = file_system.open_file(writer.get_path(object), OpenMode::kReadOnly);
    return !file && file.error().code == ErrorCode::kNotFound;
  };
  if (!is_missing(kCatalogObject) || !is_missing(get_claim_object(1))) {
    TRY(writer.refresh_catalog());
  }
  if (writer.get_catalog().sequence_number > 0) return writer;
  return make_error(ErrorCode::kNotFound,
                    "'{}' is not a repository; check --repository, or run `bootcache cluster init`",
                    writer.directory_);
}

Result<RepositoryWriter> RepositoryWriter::initialize_repository(
    FileSystem& file_system, std::string directory, const InitializeClusterRecord& settings) {
  TRY(file_system.create_directories(directory));
  RepositoryWriter writer(file_system, std::move(directory));
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    if (catalog.sequence_number == 0) return settings;
    if (catalog.array_reads_per_second == settings.array_reads_per_second) return std::nullopt;
    return SetArrayCapacityRecord{settings.array_reads_per_second};
  }));
  return writer;
}

Status RepositoryWriter::refresh_catalog() {
  Status status = read_and_repair_log();
  // log_ may now have a frame that the file lacks, so the next call starts from the beginning.
  if (!status) log_ = {};
  return status;
}

Status RepositoryWriter::read_and_repair_log() {
  const auto file =
      TRY(file_system_.open_file(get_path(kCatalogObject), OpenMode::kCreateIfMissing));
  const std::uint64_t size_bytes = TRY(file->get_size());
  if (size_bytes < log_.get_bytes().size()) log_ = {};
  Bytes tail(size_bytes - log_.get_bytes().size());
  TRY(file->read_at(log_.get_bytes().size(), tail));
  log_.append_frames(tail);

  while (true) {
    const std::uint64_t offset = log_.get_bytes().size();
    const std::string claim_path = get_path(get_claim_object(get_catalog().sequence_number + 1));
    const Result<Bytes> frame = file_system_.read_file(claim_path);
    if (!frame) {
      if (frame.error().code != ErrorCode::kNotFound) return Failure(frame.error());
      if (offset >= size_bytes) break;
      return make_error(ErrorCode::kCorruption,
                        "the catalog is damaged at offset={} and its copy '{}' is missing; restore "
                        "the repository's catalog files from a backup",
                        offset, claim_path);
    }
    const std::size_t frame_length = TRY(log_.append_frame(*frame));
    // A reader must never see a record whose claim a power loss could give to another record.
    TRY(file_system_.sync_directory(directory_));
    // Every writer copies the same bytes to the same offset, so a late copy is harmless.
    TRY(file->write_at(offset, ByteSpan(*frame).first(frame_length)));
  }
  // This also covers a record whose writer crashed between its copy and its sync.
  return file->sync_data();
}

Status RepositoryWriter::claim_next_sequence_number(ByteSpan frame) {
  const TemporaryFile file = TRY(TemporaryFile::write_file(file_system_, directory_, frame));
  Status status = file.link_object(get_claim_object(get_catalog().sequence_number + 1));
  // A retransmitted NFS LINK reports EEXIST for its own link, so only the content tells who won.
  if (!status && status.error().code == ErrorCode::kAlreadyExists) return {};
  return status;
}

Status RepositoryWriter::update_catalog(Function<CatalogUpdate(const Catalog&)> make_update) {
  TRY(refresh_catalog());
  while (get_catalog().skipped_record_count == 0) {
    const std::optional<CatalogRecord> record = TRY(make_update(get_catalog()));
    if (!record) return {};
    Catalog updated_catalog = get_catalog();
    ++updated_catalog.sequence_number;
    TRY(apply_record(updated_catalog, *record));

    const std::size_t offset = log_.get_bytes().size();
    const Bytes frame = log_.encode_next_frame(encode_record(*record));
    TRY(claim_next_sequence_number(frame));
    TRY(refresh_catalog());
    if (log_.get_bytes().size() <= offset) {
      return make_error(ErrorCode::kUnavailable,
                        "'{}' exists but is not yet visible on this host; repeat the command",
                        get_path(get_claim_object(updated_catalog.sequence_number)));
    }
    if (to_text(log_.get_bytes()).substr(offset).starts_with(to_text(frame))) return {};
  }
  return make_error(ErrorCode::kUnsupported,
                    "the catalog has {} records from a later release; upgrade bootcache on this "
                    "host before changing the repository",
                    get_catalog().skipped_record_count);
}

Status RepositoryWriter::append_record(const CatalogRecord& record) {
  return update_catalog([&](const Catalog&) -> CatalogUpdate { return record; });
}

}  // namespace bootcache
