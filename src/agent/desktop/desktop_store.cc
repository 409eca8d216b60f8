#include "agent/desktop/desktop_store.h"

#include <algorithm>
#include <set>

#include "agent/control/control_json.h"
#include "agent/desktop/desktop_file_frame.h"
#include "common/async/async.h"
#include "common/json.h"
#include "common/log.h"
#include "common/os/mirrored_value.h"
#include "overlay/overlay_removal.h"

namespace bootcache {
namespace {

constexpr std::string_view kRecordSuffix = ".desktop";
constexpr std::string_view kDeletedSuffix = ".deleted";
constexpr std::string_view kUndoSuffix = ".undo";
constexpr auto kOverlaySuffixes = std::to_array<std::string_view>({".overlay", ".overlay2"});
constexpr std::string_view kClientsSuffix = ".clients";
constexpr std::string_view kReserveSuffix = ".reserve";
constexpr std::string_view kStopsSuffix = ".stops-v1";
// It replaces the content of a record's file that could not be overwritten.
constexpr const char* kRecordAttribute = "user.bootcache.record";
constexpr std::string_view kClientsMagic = "BCCLIENT";
constexpr std::uint32_t kClientsFormatVersion = 2;
constexpr unsigned kExpectedClientFlag = 1;
constexpr unsigned kToolClientFlag = 2;
constexpr unsigned kReadOnlyClientFlag = 4;
constexpr unsigned kNoWritesClientFlag = 8;
constexpr unsigned kUnreportedGuestFlag = 16;

// Power loss leaves a sector old or new.
constexpr MirroredValue kMirroredRecord{kSectorSize, is_record_intact};
// A client list fits in the rest of the record's block, which needs no free space.
constexpr std::size_t kEmbeddedClientsOffset = 2 * kSectorSize;
constexpr std::size_t kEmbeddedClientsLength = 4 * kKiB - kEmbeddedClientsOffset;

Result<Bytes> read_record_frame(FileSystem& file_system, const std::string& path) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kReadOnly));
  Bytes attribute = TRY(file->load_attribute(kRecordAttribute));
  if (!attribute.empty()) return attribute;
  return kMirroredRecord.read_value(*file);
}

Result<DesktopRecord> read_record_file(FileSystem& file_system, const std::string& path) {
  const Bytes bytes = TRY(read_record_frame(file_system, path));
  return decode_record(bytes, path);
}

// An update of this process or of an earlier one may have failed.
Status repair_record_file(File& file) {
  TRY(kMirroredRecord.repair_copies(file));
  return file.sync_data();
}

Status change_record_attribute(File& file, ByteSpan value) {
  if (std::ranges::equal(TRY(file.load_attribute(kRecordAttribute)), value)) return {};
  return file.store_attribute(kRecordAttribute, value);
}

Status overwrite_record_file(File& file, ByteSpan encoded_record) {
  TRY(kMirroredRecord.write_value(file, encoded_record));
  TRY(file.sync_data());
  return change_record_attribute(file, {});
}

// A missing file is empty.
Result<Bytes> read_optional_file(FileSystem& file_system, const std::string& path) {
  Result<Bytes> bytes = file_system.read_file(path);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) return {};
  return bytes;
}

Result<bool> has_file(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.open_file(path, OpenMode::kReadOnly);
  if (!file && file.error().code != ErrorCode::kNotFound) return Failure(file.error());
  return file.has_value();
}

Status replace_without_sync(FileSystem& file_system, const std::string& path, ByteSpan content) {
  const auto file = TRY(file_system.open_file(path + ".tmp", OpenMode::kCreateOrTruncate));
  Status status = file->write_at(0, content);
  if (status) status = file_system.rename_file(path + ".tmp", path);
  if (!status) std::ignore = file_system.remove_file(path + ".tmp");
  return status;
}

// Gives the existing file at `path` new content in its own blocks, and then the name `new_path`.
Status reuse_file(FileSystem& file_system, const std::string& path, ByteSpan content,
                  const std::string& new_path) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kReadWrite));
  TRY(file->write_at(0, content));
  TRY(file->set_size(content.size()));
  return path == new_path ? Status() : file_system.rename_file(path, new_path);
}

// Returns the frame of the client list in the record's file at `path`, or no bytes.
Result<Bytes> read_embedded_clients(FileSystem& file_system, const std::string& path) {
  const Bytes bytes = TRY(read_optional_file(file_system, path));
  ByteReader reader(bytes);
  reader.read_bytes(kEmbeddedClientsOffset);
  const ByteSpan frame = reader.read_bytes(reader.read_value<std::uint32_t>());
  return Bytes(frame.begin(), frame.end());
}

Bytes encode_clients(const StoredClients& clients) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_value(static_cast<std::uint32_t>(clients.size()));
  for (const StoredClient& client : clients) {
    write_client(writer, client.identity);
    writer.write_value(client.boot_id);
    writer.write_value(static_cast<std::uint8_t>(
        (client.is_expected ? kExpectedClientFlag : 0) | (client.is_tool ? kToolClientFlag : 0) |
        (client.is_read_only ? kReadOnlyClientFlag : 0) |
        (client.has_only_read ? kNoWritesClientFlag : 0) |
        (client.is_unreported_guest ? kUnreportedGuestFlag : 0)));
  }
  return encode_file(kClientsMagic, kClientsFormatVersion, body);
}

std::optional<StoredClients> decode_clients(ByteSpan bytes) {
  Result<DecodedFile> file = decode_file(kClientsMagic, kClientsFormatVersion, bytes, "");
  if (!file) return std::nullopt;
  ByteReader& body = file->body;
  StoredClients clients;
  // Format 1 has a second list, of revoked clients.
  for (int list_index = 0; list_index < (file->version == 1 ? 2 : 1); ++list_index) {
    for (auto client_count = body.read_value<std::uint32_t>(); client_count > 0; --client_count) {
      StoredClient& client = clients.emplace_back(StoredClient{.identity = read_client(body)});
      if (file->version == 1) {
        client.is_expected = list_index == 0;
        client.boot_id =
            client.is_expected ? StoredClient::kRecordBootId : StoredClient::kDiscardedBootId;
      } else {
        client.boot_id = body.read_value<std::uint64_t>();
        const unsigned flags = body.read_value<std::uint8_t>();
        client.is_expected = (flags & kExpectedClientFlag) != 0;
        client.is_tool = (flags & kToolClientFlag) != 0;
        client.is_read_only = (flags & kReadOnlyClientFlag) != 0;
        client.has_only_read = (flags & kNoWritesClientFlag) != 0;
        client.is_unreported_guest = (flags & kUnreportedGuestFlag) != 0;
      }
      if (body.is_truncated()) return std::nullopt;
    }
  }
  return clients;
}

// A missing or damaged file is an empty list.
Result<std::vector<GuestEvent>> read_queued_stops(FileSystem& file_system,
                                                  const std::string& path) {
  const Bytes bytes = TRY(read_optional_file(file_system, path));
  if (bytes.empty()) return {};
  return decode_json<std::vector<GuestEvent>>(to_text(bytes)).value_or(std::vector<GuestEvent>());
}

Result<std::vector<std::string>> scan_desktop_directory(EventLoop& loop,
                                                        const LocalStorage& storage,
                                                        const std::string& run_directory) {
  TRY(storage.file_system.create_directories(storage.directory, 0700));
  const std::vector<std::string> names = TRY(storage.file_system.list_directory(storage.directory));
  std::set<std::string> ids;
  for (const std::string& name : names) {
    const auto has_suffix = [&](std::string_view suffix) { return name.ends_with(suffix); };
    if (!has_suffix(kRecordSuffix) && std::ranges::none_of(kOverlaySuffixes, has_suffix)) continue;
    const std::string id = name.substr(0, name.rfind('.'));
    if (validate_name("desktop ID", id)) ids.insert(id);
  }
  for (const std::string& name : names) {
    const std::string id = name.substr(0, name.rfind('.'));
    if (!name.ends_with(kDeletedSuffix) || !validate_name("desktop ID", id)) continue;
    ids.insert(id);
    if (DesktopStore(loop, storage, id, run_directory).complete_removal().value_or(false))
      ids.erase(id);
  }
  return std::vector(ids.begin(), ids.end());
}

}  // namespace

LocalStorage get_desktop_storage(const LocalStorage& agent_storage) {
  return agent_storage.get_subdirectory("desktops");
}

Task<Result<std::vector<std::string>>> list_stored_desktops(EventLoop& loop,
                                                            LocalStorage desktop_storage,
                                                            std::string run_directory) {
  co_return co_await run_blocking(loop, desktop_storage.executor, [&] {
    return scan_desktop_directory(loop, desktop_storage, run_directory);
  });
}

Task<Status> queue_guest_stop(EventLoop& loop, LocalStorage desktop_storage, GuestEvent event) {
  co_return co_await run_blocking(loop, desktop_storage.executor, [&]() -> Status {
    FileSystem& file_system = desktop_storage.file_system;
    const std::string prefix = desktop_storage.get_path(event.id);
    event.queued_epoch =
        TRY(read_record_file(file_system, prefix + std::string(kRecordSuffix))).ownership.epoch;
    const std::string path = prefix + std::string(kStopsSuffix);
    // The agent's user owns the directory, so root must never write through an existing name.
    const std::string temporary_path = path + ".tmp";
    std::vector<GuestEvent> events = TRY(read_queued_stops(file_system, path));
    events.push_back(event);
    TRY(file_system.remove_file(temporary_path));
    const auto file = TRY(file_system.open_file(temporary_path, OpenMode::kCreateExclusive));
    TRY(file->write_at(0, to_bytes(encode_json(events))));
    TRY(file->sync_data());
    TRY(file_system.rename_file(temporary_path, path));
    return file_system.sync_directory(desktop_storage.directory);
  });
}

Task<Result<DesktopRecord>> DesktopStore::load_record() {
  return run_blocking(loop_, storage_.executor, [this]() -> Result<DesktopRecord> {
    const std::string path = get_path(kRecordSuffix);
    Bytes bytes = TRY(read_undo_file());
    if (bytes.empty()) bytes = TRY(read_record_frame(storage_.file_system, path));
    DesktopRecord record = TRY(decode_record(bytes, path));
    confirmed_record_ = encode_record(record);
    return record;
  });
}

Task<Status> DesktopStore::create_record(const DesktopRecord& record) {
  return run_blocking(loop_, storage_.executor, [this, bytes = encode_record(record)]() -> Status {
    TRY(storage_.file_system.remove_file(get_run_path(kUndoSuffix)));
    TRY(complete_removal());
    TRY(create_record_file(bytes));
    confirmed_record_ = bytes;
    return {};
  });
}

Task<Status> DesktopStore::update_record(const DesktopRecord& record) {
  return run_blocking(loop_, storage_.executor, [this, record]() -> Status {
    const Bytes bytes = encode_record(record);
    TRY(update_record_file(bytes, record.boot.has_value()));
    confirmed_record_ = bytes;
    return {};
  });
}

Task<Status> DesktopStore::sync_directory() {
  return run_blocking(loop_, storage_.executor,
                      [this] { return storage_.file_system.sync_directory(storage_.directory); });
}

Task<Result<std::unique_ptr<Overlay>>> DesktopStore::open_overlay(const BootedVersion& boot,
                                                                  OverlayOpenMode mode,
                                                                  OverlayOptions options) {
  options.file_name = id_ + std::string(kOverlaySuffixes[boot.file_index]);
  options.identity = boot.overlay;
  options.acknowledged_end_path = get_acknowledged_end_path(boot.file_index);
  return Overlay::open_overlay(loop_, storage_, std::move(options), mode);
}

Task<Result<std::uint64_t>> DesktopStore::measure_overlay(const BootedVersion& boot) {
  return run_blocking(loop_, storage_.executor, [this, boot]() -> Result<std::uint64_t> {
    const std::string path = get_path(kOverlaySuffixes[boot.file_index]);
    return TRY(storage_.file_system.open_file(path, OpenMode::kReadOnly))->get_disk_usage();
  });
}

Task<Status> DesktopStore::remove_unused_overlays(const DesktopRecord& record) {
  return run_blocking(loop_, storage_.executor, [this, record]() -> Status {
    for (std::size_t index = 0; index < kOverlaySuffixes.size(); ++index) {
      if (record.replaced_boot || (record.boot && record.boot->file_index == index)) continue;
      TRY(remove_overlay_file(storage_, get_path(kOverlaySuffixes[index])));
    }
    return {};
  });
}

Task<Result<StoredClients>> DesktopStore::load_clients() {
  return run_blocking(loop_, storage_.executor, [this]() -> Result<StoredClients> {
    reserve_run_block();
    const Result<Bytes> embedded =
        read_embedded_clients(storage_.file_system, get_path(kRecordSuffix));
    if (embedded) embedded_clients_ = *embedded;
    if (const auto clients = decode_clients(TRY(read_run_file(kClientsSuffix)))) return *clients;
    if (!embedded) return Failure(embedded.error());
    if (const auto clients = decode_clients(*embedded)) return *clients;
    const Bytes bytes = TRY(read_optional_file(storage_.file_system, get_path(kClientsSuffix)));
    return decode_clients(bytes).value_or(StoredClients());
  });
}

Task<Status> DesktopStore::save_clients(const StoredClients& clients) {
  return run_blocking(loop_, storage_.executor, [this, clients]() -> Status {
    FileSystem& file_system = storage_.file_system;
    const std::string path = get_path(kClientsSuffix);
    const std::string run_path = get_run_path(kClientsSuffix);
    // The previous list's block replaces a reserve that has been used.
    const absl::Cleanup renew_reserve = [this] {
      if (needs_reserve_) reserve_run_block();
    };
    if (clients.empty() && file_system.remove_file(path) && embed_clients({})) {
      return file_system.remove_file(run_path);
    }
    const Bytes bytes = encode_clients(clients);
    const Status run_status = write_run_file(kClientsSuffix, bytes);
    const bool has_file_copy = replace_without_sync(file_system, path, bytes) || run_status;
    Status status = embed_clients(has_file_copy ? ByteSpan() : bytes);
    if (run_status) return {};
    // An outdated copy in the run directory would take precedence.
    return status ? file_system.remove_file(run_path) : status;
  });
}

Task<Result<std::vector<GuestEvent>>> DesktopStore::load_queued_stops() {
  return run_blocking(loop_, storage_.executor, [this] {
    return read_queued_stops(storage_.file_system, get_path(kStopsSuffix));
  });
}

Task<Status> DesktopStore::remove_queued_stops() {
  return run_blocking(loop_, storage_.executor, [this]() -> Status {
    TRY(storage_.file_system.remove_file(get_path(kStopsSuffix)));
    // After power loss, the events must not apply to a later guest.
    return storage_.file_system.sync_directory(storage_.directory);
  });
}

Task<Status> DesktopStore::remove_files(CallerToken caller) {
  return run_blocking(loop_, storage_.executor, [this, caller = std::move(caller)]() -> Status {
    const auto caller_binding = bind_to_caller(caller);
    FileSystem& file_system = storage_.file_system;
    const auto rename_record = [&](std::string_view old_suffix,
                                   std::string_view new_suffix) -> Status {
      TRY(file_system.rename_file(get_path(old_suffix), get_path(new_suffix)));
      return file_system.sync_directory(storage_.directory);
    };
    // A disk that is already failing then leaves nothing to revert.
    TRY(file_system.sync_directory(storage_.directory));
    Status status = apply_or_revert([&] { return rename_record(kRecordSuffix, kDeletedSuffix); },
                                    [&] { return rename_record(kDeletedSuffix, kRecordSuffix); });
    if (!status) {
      // A damaged desktop can lack its record, and a full directory the space for another name.
      const ErrorCode code = status.error().code;
      return code == ErrorCode::kNotFound || code == ErrorCode::kNoSpace ? remove_remaining_files()
                                                                         : status;
    }
    // The desktop is deleted. The next start or create removes any file that remains.
    status = remove_remaining_files();
    if (!status)
      log_warning("overlay_not_removed", "desktop={} error=\"{}\"", id_, status.error().message);
    return {};
  });
}

Result<bool> DesktopStore::complete_removal() {
  FileSystem& file_system = storage_.file_system;
  if (!TRY(has_file(file_system, get_path(kDeletedSuffix)))) return false;
  // Both mean that the delete has failed.
  if (TRY(has_file(file_system, get_path(kRecordSuffix)))) {
    TRY(file_system.remove_file(get_path(kDeletedSuffix)));
    return false;
  }
  if (!TRY(read_undo_file()).empty()) return false;
  TRY(file_system.sync_directory(storage_.directory));
  TRY(remove_remaining_files());
  return true;
}

// Returns no bytes if the file is missing, or belongs to another --data-directory.
Result<Bytes> DesktopStore::read_run_file(std::string_view suffix) const {
  const Bytes bytes = TRY(read_optional_file(storage_.file_system, get_run_path(suffix)));
  ByteReader reader(bytes);
  if (reader.read_string() != storage_.directory) return {};
  const ByteSpan frame = reader.get_remaining_bytes();
  return Bytes(frame.begin(), frame.end());
}

Status DesktopStore::write_run_file(std::string_view suffix, ByteSpan frame) {
  if (run_directory_.empty()) return make_error(ErrorCode::kNotFound, "there is no run directory");
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_string(storage_.directory);
  writer.write_bytes(frame);
  FileSystem& file_system = storage_.file_system;
  Status status = replace_without_sync(file_system, get_run_path(suffix), bytes);
  if (status || status.error().code != ErrorCode::kNoSpace) return status;
  const bool has_reserve = TRY(has_file(file_system, get_run_path(kReserveSuffix)));
  // After the reserve has become this file, it is overwritten in place.
  needs_reserve_ = true;
  return reuse_file(file_system, get_run_path(has_reserve ? kReserveSuffix : suffix), bytes,
                    get_run_path(suffix));
}

// Allocates the block and the inode that write_run_file uses if the run directory is full.
void DesktopStore::reserve_run_block() {
  if (run_directory_.empty()) return;
  const auto file =
      storage_.file_system.open_file(get_run_path(kReserveSuffix), OpenMode::kCreateIfMissing);
  needs_reserve_ = !file || !(*file)->write_at(0, Bytes(1));
}

// Replaces the client list in the record's file. An empty `frame` removes it.
Status DesktopStore::embed_clients(ByteSpan frame) {
  if (frame.empty() && embedded_clients_.empty()) return {};
  Bytes bytes;
  ByteWriter(bytes).write_string(to_text(frame));
  if (bytes.size() > kEmbeddedClientsLength) {
    return make_error(ErrorCode::kNoSpace,
                      "cannot store the client list of desktop '{}': length={} max_length={}", id_,
                      bytes.size(), kEmbeddedClientsLength);
  }
  const auto file =
      TRY(storage_.file_system.open_file(get_path(kRecordSuffix), OpenMode::kReadWrite));
  Status status = file->write_at(kEmbeddedClientsOffset, bytes);
  // A failed write may have stored it.
  if (status || !frame.empty()) embedded_clients_.assign(frame.begin(), frame.end());
  return status;
}

// Returns the record from before a failed change that could not be reverted, or no bytes.
Result<Bytes> DesktopStore::read_undo_file() {
  Bytes bytes = TRY(read_run_file(kUndoSuffix));
  has_undo_file_ = is_record_intact(bytes);
  return has_undo_file_ ? bytes : Bytes();
}

Status DesktopStore::remove_undo_file() {
  if (has_undo_file_) TRY(storage_.file_system.remove_file(get_run_path(kUndoSuffix)));
  has_undo_file_ = false;
  return {};
}

Status DesktopStore::create_record_file(ByteSpan encoded_record) {
  Bytes bytes = kMirroredRecord.encode_copies(encoded_record);
  if (!embedded_clients_.empty()) ByteWriter(bytes).write_string(to_text(embedded_clients_));
  return storage_.file_system.replace_file(get_path(kRecordSuffix), bytes,
                                           /*is_updated_in_place=*/true);
}

Status DesktopStore::update_record_file(ByteSpan encoded_record, bool has_boot) {
  FileSystem& file_system = storage_.file_system;
  const std::string path = get_path(kRecordSuffix);
  auto opened_file = file_system.open_file(path, OpenMode::kReadWrite);
  // A failed remove_files may have renamed it. On Btrfs, that of an earlier release needs space.
  if (opened_file ? (*opened_file)->is_copy_on_write()
                  : opened_file.error().code == ErrorCode::kNotFound) {
    Status status = create_record_file(confirmed_record_);
    if (!status && (!opened_file || status.error().code != ErrorCode::kNoSpace)) return status;
    TRY(file_system.remove_file(get_path(kDeletedSuffix)));
    opened_file = file_system.open_file(path, OpenMode::kReadWrite);
  }
  const auto file = TRY(std::move(opened_file));
  if (Status status = repair_record_file(*file); !status) {
    // A full copy-on-write file system must not keep a desktop from opening.
    const bool is_unchanged =
        !has_undo_file_ &&
        std::ranges::equal(encode_record(TRY(read_record_file(file_system, path))), encoded_record);
    if (status.error().code != ErrorCode::kNoSpace) return status;
    if (is_unchanged) return file->sync_data();
    // A copy of the directory may lack attributes, which must not revert the state of a boot.
    return has_boot ? status : update_record_attribute(*file, encoded_record);
  }
  return apply_or_revert([&] { return overwrite_record_file(*file, encoded_record); },
                         [&]() -> Status {
                           TRY(repair_record_file(*file));
                           return overwrite_record_file(*file, confirmed_record_);
                         });
}

// After a Btrfs snapshot, an overwrite needs a data block, but an attribute needs only metadata.
Status DesktopStore::update_record_attribute(File& file, ByteSpan encoded_record) {
  const Bytes previous_value = TRY(file.load_attribute(kRecordAttribute));
  Status status =
      apply_or_revert([&] { return file.store_attribute(kRecordAttribute, encoded_record); },
                      [&] { return change_record_attribute(file, previous_value); });
  if (status || status.error().code != ErrorCode::kUnsupported) return status;
  return make_system_error(ENOSPC, fmt::format("cannot write '{}'", get_path(kRecordSuffix)));
}

// A failed `apply` may have reached the disk, and `revert` may fail too. The undo file then keeps
// the change from taking effect, until a later update has replaced it.
Status DesktopStore::apply_or_revert(Function<Status()> apply, Function<Status()> revert) {
  TRY(check_caller());
  Status status = apply();
  if (status) status = check_caller();
  if (status) status = remove_undo_file();
  if (status) return {};
  // The file of an earlier failure stays, because `revert` only covers this one.
  const bool follows_failure = has_undo_file_;
  if (write_run_file(kUndoSuffix, confirmed_record_)) {
    has_undo_file_ = true;
  }
  const Status revert_status = revert();
  if (revert_status && !follows_failure) std::ignore = remove_undo_file();
  if (revert_status) return status;
  return make_error(status.error().code,
                    "{}; the change to desktop '{}' could not be reverted, so it can take effect "
                    "if the host reboots before the disk works again",
                    status.error().message, id_);
}

// The record, under either name, is removed last.
Status DesktopStore::remove_remaining_files() {
  FileSystem& file_system = storage_.file_system;
  TRY(remove_undo_file());
  for (std::size_t index = 0; index < kOverlaySuffixes.size(); ++index) {
    TRY(remove_overlay_file(storage_, get_path(kOverlaySuffixes[index])));
    // A file that remains is harmless, because it names its boot.
    std::ignore = file_system.remove_file(get_acknowledged_end_path(index));
  }
  // The client list stays while a revoked client lives, but not what a killed agent was writing.
  std::ignore = file_system.remove_file(get_run_path(fmt::format("{}.tmp", kClientsSuffix)));
  std::ignore = file_system.remove_file(get_run_path(kReserveSuffix));
  needs_reserve_ = false;
  TRY(file_system.remove_file(get_path(kStopsSuffix)));
  TRY(file_system.sync_directory(storage_.directory));
  TRY(file_system.remove_file(get_path(kRecordSuffix)));
  embedded_clients_.clear();
  const std::string path = get_path(kDeletedSuffix);
  if (const Bytes frame = read_embedded_clients(file_system, path).value_or(Bytes());
      !frame.empty()) {
    std::ignore = reuse_file(file_system, path, frame, get_path(kClientsSuffix));
  }
  TRY(file_system.remove_file(path));
  return file_system.sync_directory(storage_.directory);
}

Status DesktopStore::check_caller() const {
  if (!caller_ || !caller_->expired()) return {};
  return make_error(ErrorCode::kUnavailable, "the command has exited, so desktop '{}' is unchanged",
                    id_);
}

std::string DesktopStore::get_run_path(std::string_view suffix) const {
  return run_directory_.empty() ? "" : fmt::format("{}/{}{}", run_directory_, id_, suffix);
}

std::string DesktopStore::get_acknowledged_end_path(std::size_t file_index) const {
  return get_run_path(fmt::format("{}-end", kOverlaySuffixes[file_index]));
}

std::string DesktopStore::get_path(std::string_view suffix) const {
  return storage_.get_path(id_).append(suffix);
}

}  // namespace bootcache
