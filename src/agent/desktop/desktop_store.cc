#include "agent/desktop/desktop_store.h"

#include <algorithm>
#include <set>

#include "agent/control/control_json.h"
#include "agent/desktop/desktop_file_frame.h"
#include "common/async/async.h"
#include "common/json.h"
#include "common/os/mirrored_value.h"

namespace bootcache {
namespace {

constexpr std::string_view kRecordSuffix = ".desktop";
constexpr auto kOverlaySuffixes = std::to_array<std::string_view>({".overlay", ".overlay2"});
constexpr std::string_view kClientsSuffix = ".clients";
constexpr std::string_view kStopsSuffix = ".stops-v1";
constexpr std::string_view kClientsMagic = "BCCLIENT";
constexpr std::uint32_t kClientsFormatVersion = 1;

// Power loss leaves a sector old or new.
constexpr MirroredValue kMirroredRecord{kSectorSize, is_record_intact};

Result<DesktopRecord> read_record_file(FileSystem& file_system, const std::string& path) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kReadOnly));
  const Bytes bytes = TRY(kMirroredRecord.read_value(*file));
  return decode_record(bytes, path);
}

Bytes encode_clients(const StoredClients& clients) {
  Bytes body;
  ByteWriter writer(body);
  for (const auto* list : {&clients.active, &clients.revoked}) {
    writer.write_value(static_cast<std::uint32_t>(list->size()));
    for (const ClientIdentity& client : *list) write_client(writer, client);
  }
  return encode_file(kClientsMagic, kClientsFormatVersion, body);
}

StoredClients decode_clients(ByteSpan bytes, const std::string& path) {
  Result<DecodedFile> file = decode_file(kClientsMagic, kClientsFormatVersion, bytes, path);
  if (!file) return {};
  StoredClients clients;
  for (auto* list : {&clients.active, &clients.revoked}) {
    const auto client_count = file->body.read_value<std::uint32_t>();
    while (list->size() < client_count) {
      list->push_back(read_client(file->body));
      if (file->body.is_truncated()) return {};
    }
  }
  return clients;
}

// A missing or damaged file is an empty list.
Result<std::vector<GuestEvent>> read_queued_stops(FileSystem& file_system,
                                                  const std::string& path) {
  const Result<Bytes> bytes = file_system.read_file(path);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) return {};
  if (!bytes) return Failure(bytes.error());
  return decode_json<std::vector<GuestEvent>>(to_text(*bytes)).value_or(std::vector<GuestEvent>());
}

Result<std::vector<std::string>> scan_desktop_directory(const LocalStorage& storage) {
  TRY(storage.file_system.create_directories(storage.directory, 0700));
  const std::vector<std::string> names = TRY(storage.file_system.list_directory(storage.directory));
  std::set<std::string> ids;
  for (const std::string& name : names) {
    const auto has_suffix = [&](std::string_view suffix) { return name.ends_with(suffix); };
    if (!has_suffix(kRecordSuffix) && std::ranges::none_of(kOverlaySuffixes, has_suffix)) continue;
    const std::string id = name.substr(0, name.rfind('.'));
    if (validate_name("desktop ID", id)) ids.insert(id);
  }
  return std::vector(ids.begin(), ids.end());
}

}  // namespace

LocalStorage get_desktop_storage(const LocalStorage& agent_storage) {
  return agent_storage.get_subdirectory("desktops");
}

Task<Result<std::vector<std::string>>> list_stored_desktops(EventLoop& loop,
                                                            LocalStorage desktop_storage) {
  co_return co_await run_blocking(loop, desktop_storage.executor,
                                  [&] { return scan_desktop_directory(desktop_storage); });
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
  return run_blocking(loop_, storage_.executor, [this] {
    return read_record_file(storage_.file_system, get_path(kRecordSuffix));
  });
}

Task<Status> DesktopStore::create_record(const DesktopRecord& record) {
  return run_blocking(loop_, storage_.executor,
                      [this, bytes = encode_record(record)] { return create_record_file(bytes); });
}

Task<Status> DesktopStore::update_record(const DesktopRecord& record) {
  return run_blocking(loop_, storage_.executor, [this, bytes = encode_record(record)]() -> Status {
    auto opened_file =
        storage_.file_system.open_file(get_path(kRecordSuffix), OpenMode::kReadWrite);
    // A failed remove_files may have removed it.
    if (!opened_file && opened_file.error().code == ErrorCode::kNotFound) {
      return create_record_file(bytes);
    }
    const auto file = TRY(std::move(opened_file));
    // An update of this process or of an earlier one may have failed.
    TRY(kMirroredRecord.repair_copies(*file));
    TRY(file->sync_data());
    TRY(kMirroredRecord.write_value(*file, bytes));
    return file->sync_data();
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
  return Overlay::open_overlay(loop_, storage_, std::move(options), mode);
}

std::string DesktopStore::get_acknowledged_end_path(const std::string& run_directory,
                                                    std::size_t file_index) const {
  return fmt::format("{}/{}{}-end", run_directory, id_, kOverlaySuffixes[file_index]);
}

Task<> DesktopStore::remove_acknowledged_ends(std::string run_directory) {
  for (std::size_t index = 0; index < kOverlaySuffixes.size(); ++index) {
    std::ignore = co_await run_blocking(loop_, storage_.executor, [&] {
      return storage_.file_system.remove_file(get_acknowledged_end_path(run_directory, index));
    });
  }
}

Task<Status> DesktopStore::remove_unused_overlays(const DesktopRecord& record) {
  return run_blocking(loop_, storage_.executor, [this, record]() -> Status {
    for (std::size_t index = 0; index < kOverlaySuffixes.size(); ++index) {
      if (record.replaced_boot || (record.boot && record.boot->file_index == index)) continue;
      TRY(storage_.file_system.remove_file(get_path(kOverlaySuffixes[index])));
    }
    return {};
  });
}

Task<Result<StoredClients>> DesktopStore::load_clients() {
  return run_blocking(loop_, storage_.executor, [this]() -> Result<StoredClients> {
    const std::string path = get_path(kClientsSuffix);
    const Result<Bytes> bytes = storage_.file_system.read_file(path);
    if (bytes) return decode_clients(*bytes, path);
    if (bytes.error().code == ErrorCode::kNotFound) return {};
    return Failure(bytes.error());
  });
}

Task<Status> DesktopStore::save_clients(const StoredClients& clients) {
  return run_blocking(loop_, storage_.executor, [this, clients]() -> Status {
    FileSystem& file_system = storage_.file_system;
    const std::string path = get_path(kClientsSuffix);
    if (clients == StoredClients{}) return file_system.remove_file(path);
    const auto file = TRY(file_system.open_file(path + ".tmp", OpenMode::kCreateOrTruncate));
    TRY(file->write_at(0, encode_clients(clients)));
    return file_system.rename_file(path + ".tmp", path);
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

Task<Status> DesktopStore::remove_files() {
  return run_blocking(loop_, storage_.executor, [this]() -> Status {
    for (const std::string_view suffix : {kClientsSuffix, kStopsSuffix, kOverlaySuffixes[1]}) {
      TRY(storage_.file_system.remove_file(get_path(suffix)));
    }
    for (const std::string_view suffix : {kOverlaySuffixes[0], kRecordSuffix}) {
      TRY(storage_.file_system.remove_file(get_path(suffix)));
      TRY(storage_.file_system.sync_directory(storage_.directory));
    }
    return {};
  });
}

Status DesktopStore::create_record_file(ByteSpan encoded_record) {
  return storage_.file_system.replace_file(get_path(kRecordSuffix),
                                           kMirroredRecord.encode_copies(encoded_record));
}

std::string DesktopStore::get_path(std::string_view suffix) const {
  return storage_.get_path(id_).append(suffix);
}

}  // namespace bootcache
