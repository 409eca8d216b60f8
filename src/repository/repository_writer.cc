#include "repository/repository_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/log.h"
#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/temporary_file.h"

namespace bootcache {
namespace {

Failure make_replaced_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the repository was replaced or restored during this command; repeat it");
}

}  // namespace

Result<RepositoryWriter> RepositoryWriter::open_repository(FileSystem& file_system,
                                                           std::string directory) {
  RepositoryWriter writer(file_system, std::move(directory));
  TRY(writer.read_existing_log());
  return writer;
}

Result<RepositoryWriter> RepositoryWriter::open_unattended_repository(FileSystem& file_system,
                                                                      std::string directory) {
  RepositoryWriter writer(file_system, std::move(directory));
  writer.is_unattended_ = true;
  TRY(writer.read_existing_log());
  return writer;
}

Status RepositoryWriter::read_existing_log() {
  const auto file = file_system_.open_file(get_path(kCatalogObject), OpenMode::kReadOnly);
  if (file || file.error().code != ErrorCode::kNotFound ||
      !list_claim_numbers().value_or(std::set<std::uint64_t>()).empty()) {
    // Another command's claim file may have taken the last free block.
    TRY(run_with_reserve(*this, [this] { return refresh_catalog(); }));
  }
  if (get_catalog().sequence_number > 0) return {};
  return make_error(ErrorCode::kNotFound,
                    "'{}' is not a repository; check --repository, or run `bootcache cluster init`",
                    directory_);
}

Result<RepositoryWriter> RepositoryWriter::open_restored_repository(FileSystem& file_system,
                                                                    std::string directory) {
  RepositoryWriter writer(file_system, directory);
  auto file = file_system.open_file(writer.get_path(kCatalogObject), OpenMode::kReadWrite);
  if (!file && file.error().code != ErrorCode::kNotFound) return Failure(file.error());
  const bool is_damaged = file && !TRY(writer.read_catalog_file(**file)).empty();
  const std::size_t valid_length = writer.log_.get_bytes().size();
  const auto claim_numbers = writer.list_claim_numbers().value_or(std::set<std::uint64_t>());
  if (const Status status = writer.read_claim_files();
      !status && status.error().code != ErrorCode::kFailedPrecondition &&
      status.error().code != ErrorCode::kCorruption) {
    return Failure(status.error());
  }
  const std::uint64_t sequence_number = writer.get_catalog().sequence_number;
  if (sequence_number == 0) return open_repository(file_system, std::move(directory));

  for (const std::uint64_t number : claim_numbers) {
    const std::string path = writer.get_path(get_claim_object(number));
    if (number <= sequence_number && writer.has_claim(number, writer.log_.get_frame(number)))
      continue;
    TRY(file_system.rename_file(path, path + ".discarded"));
    log_warning("catalog_claim_discarded", "path={}.discarded", path);
  }
  if (is_damaged) {
    const std::string path = writer.get_path(kCatalogObject);
    TRY(file_system.replace_file(path + ".discarded", TRY(file_system.read_file(path))));
    TRY((*file)->set_size(valid_length));
  }
  return open_repository(file_system, std::move(directory));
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

std::uint64_t RepositoryWriter::get_catalog_file_id() const {
  struct statx status{};
  if (::statx(AT_FDCWD, get_path(kCatalogObject).c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    return 0;
  if ((status.stx_mask & STATX_BTIME) == 0) return status.stx_ino;
  return status.stx_ino ^ (status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec);
}

Status RepositoryWriter::refresh_catalog() {
  Status status = read_and_repair_log();
  // log_ may now have a frame that the file lacks, so the next call starts from the beginning.
  if (!status) log_ = {};
  return status;
}

Status RepositoryWriter::read_and_repair_log() {
  const bool is_first_read = known_position_.sequence_number == 0;
  // A claim is created after its predecessor, so a gap before a listed one is not a race.
  std::set<std::uint64_t> claim_numbers;
  if (is_first_read) claim_numbers = TRY(list_claim_numbers());
  const auto file =
      TRY(file_system_.open_file(get_path(kCatalogObject), OpenMode::kCreateIfMissing));
  const Bytes invalid_bytes = TRY(read_catalog_file(*file));
  const std::size_t offset = log_.get_bytes().size();
  std::optional<Catalog> visible_catalog;
  if (is_first_read && invalid_bytes.empty()) visible_catalog = get_catalog();
  TRY(read_claim_files());

  const std::uint64_t sequence_number = get_catalog().sequence_number;
  if (!log_.contains_position(known_position_)) return make_replaced_error();
  if (is_unattended_ && is_first_read && sequence_number > 0)
    TRY(check_claims_match_catalog(offset > 0 && invalid_bytes.empty()));
  const std::size_t repaired_length = log_.get_bytes().size() - offset;
  const ByteSpan trailing_bytes =
      ByteSpan(invalid_bytes).subspan(std::min(repaired_length, invalid_bytes.size()));
  const bool may_have_lost_frame =
      !trailing_bytes.empty() &&
      (!claim_numbers.contains(sequence_number) || log_.has_unknown_frame(trailing_bytes));
  if (may_have_lost_frame || claim_numbers.upper_bound(sequence_number) != claim_numbers.end()) {
    return make_error(ErrorCode::kCorruption,
                      "the catalog is damaged at offset={} and its copy '{}' is missing; restore "
                      "the repository from a backup if possible, and run `bootcache cluster "
                      "restore`, which discards the records after a gap",
                      log_.get_bytes().size(), get_path(get_claim_object(sequence_number + 1)));
  }
  if (!trailing_bytes.empty()) {
    TRY(file->set_size(log_.get_bytes().size()));
    TRY(read_claim_files());  // The truncation may have removed another writer's new frames.
  }
  if (log_.get_bytes().size() > offset) {
    // A reader must never see a record whose claim a power loss could give to another record.
    TRY(file_system_.sync_directory(directory_));
    // Every writer copies the same bytes to the same offset, so a late copy is harmless.
    TRY(file->write_at(offset, ByteSpan(log_.get_bytes()).subspan(offset)));
  }
  // This also covers a record whose writer crashed between its copy and its sync.
  TRY(file->sync_data());
  known_position_ = get_catalog().get_position();
  if (!is_first_read) return {};
  if (visible_catalog && visible_catalog->sequence_number + 1 == sequence_number)
    previously_visible_catalog_ = std::move(visible_catalog);
  // A full array must not keep a removal from starting.
  if (const Status status = recreate_missing_claims(claim_numbers); !status)
    log_warning("catalog_claim_missing", "reason=\"{}\"", status.error().message);
  return {};
}

Status RepositoryWriter::check_claims_match_catalog(bool is_catalog_intact) const {
  const std::uint64_t sequence_number = get_catalog().sequence_number;
  // Writers copy a record before they claim the next. NFS revalidates the size on open.
  const auto file = TRY(file_system_.open_file(get_path(kCatalogObject), OpenMode::kReadOnly));
  const bool has_newer_claims =
      is_catalog_intact && TRY(file->get_size()) < log_.get_last_frame_offset();
  if (!has_newer_claims && has_claim(sequence_number, log_.get_frame(sequence_number))) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the catalog and its claim files end at different records; once a restore is "
      "complete, run `bootcache cluster restore`, and otherwise `bootcache cluster init`");
}

Result<Bytes> RepositoryWriter::read_catalog_file(File& file) {
  const std::uint64_t size_bytes = TRY(file.get_size());
  if (size_bytes < log_.get_bytes().size()) log_ = {};
  while (true) {
    const std::size_t offset = log_.get_last_frame_offset();
    Bytes tail(size_bytes - offset);
    tail.resize(TRY(file.read_at(offset, tail)));
    if (const Result<ByteSpan> remainder = log_.merge_frames(offset, tail))
      return Bytes(remainder->begin(), remainder->end());
    log_ = {};
  }
}

Status RepositoryWriter::read_claim_files() {
  while (true) {
    const std::string path = get_path(get_claim_object(get_catalog().sequence_number + 1));
    const Result<Bytes> frame = file_system_.read_file(path);
    if (!frame)
      return frame.error().code == ErrorCode::kNotFound ? Status() : Failure(frame.error());
    const Result<std::size_t> frame_length = log_.append_frame(*frame);
    if (!frame_length && frame_length.error().code == ErrorCode::kFailedPrecondition) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "'{}' does not continue the catalog of cluster_id={}; once the repository "
                        "is completely restored, run `bootcache cluster restore`",
                        path, get_catalog().cluster_id);
    }
    TRY(frame_length);
  }
}

Result<std::set<std::uint64_t>> RepositoryWriter::list_claim_numbers() const {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : TRY(file_system_.list_directory(directory_))) {
    if (const std::uint64_t number = parse_claim_object(name)) numbers.insert(number);
  }
  // A copy of the catalog, with a date as its suffix, starts with the first frame.
  std::erase_if(numbers, [&, count = numbers.size()](std::uint64_t number) {
    if (number <= count) return false;
    const Result<Bytes> content = file_system_.read_file(get_path(get_claim_object(number)));
    return content && CatalogLog().append_frame(*content);
  });
  return numbers;
}

bool RepositoryWriter::has_claim(std::uint64_t sequence_number, ByteSpan frame) const {
  const Result<Bytes> claim = file_system_.read_file(get_path(get_claim_object(sequence_number)));
  return claim && to_text(*claim) == to_text(frame);
}

Status RepositoryWriter::create_claim(std::uint64_t sequence_number, ByteSpan frame) {
  const TemporaryFile file = TRY(TemporaryFile::write_file(file_system_, directory_, frame));
  Status status = file.link_object(get_claim_object(sequence_number));
  // A retransmitted NFS LINK reports EEXIST for its own link, so only the content tells who won.
  if (!status && status.error().code == ErrorCode::kAlreadyExists) return {};
  return status;
}

// A backup that was copied during a command can have its record without its claim file.
Status RepositoryWriter::recreate_missing_claims(const std::set<std::uint64_t>& claim_numbers) {
  if (claim_numbers.size() == get_catalog().sequence_number) return {};
  for (std::uint64_t number = 1; number <= get_catalog().sequence_number; ++number) {
    if (!claim_numbers.contains(number)) TRY(create_claim(number, log_.get_frame(number)));
  }
  return file_system_.sync_directory(directory_);
}

Result<bool> RepositoryWriter::commit_frame(ByteSpan frame) {
  const std::uint64_t sequence_number = get_catalog().sequence_number + 1;
  const std::string claim_path = get_path(get_claim_object(sequence_number));
  const CatalogPosition previous_position = known_position_;
  TRY(create_claim(sequence_number, frame));
  if (const Status status = read_and_repair_log(); !status) {
    const bool is_replaced = status.error().code == ErrorCode::kFailedPrecondition &&
                             !log_.contains_position(previous_position);
    log_ = {};
    if (!has_claim(sequence_number, frame)) return Failure(status.error());
    if (!is_replaced) {
      return make_error(status.error().code,
                        "{}; the change is recorded in '{}', and takes effect with the next "
                        "writing command at the latest",
                        status.error().message, claim_path);
    }
    // The claim would block the new history. Any other writer could remove its valid successor.
    TRY(file_system_.remove_file(claim_path));
    return make_replaced_error();
  }
  if (get_catalog().sequence_number < sequence_number) {
    return make_error(ErrorCode::kUnavailable,
                      "'{}' exists but is not yet visible on this host; repeat the command",
                      claim_path);
  }
  return to_text(log_.get_frame(sequence_number)) == to_text(frame);
}

Status RepositoryWriter::update_catalog(Function<CatalogUpdate(const Catalog&)> make_update) {
  TRY(refresh_catalog());
  while (get_catalog().skipped_record_count == 0) {
    const std::optional<CatalogRecord> record = TRY(make_update(get_catalog()));
    if (!record) return {};
    if (trial_catalog_.get_position() != get_catalog().get_position())
      trial_catalog_ = get_catalog();
    ++trial_catalog_.sequence_number;
    TRY(apply_record(trial_catalog_, *record));

    if (!TRY(commit_frame(log_.encode_next_frame(encode_record(*record))))) continue;
    trial_catalog_.checksum = get_catalog().checksum;
    return {};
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
