#include "agent/desktop/desktop_store.h"

#include <algorithm>
#include <set>

#include "agent/control/control_json.h"
#include "common/async/async.h"
#include "common/json.h"
#include "common/os/mirrored_value.h"

namespace bootcache {
namespace {

constexpr std::string_view kRecordSuffix = ".desktop";
constexpr auto kOverlaySuffixes = std::to_array<std::string_view>({".overlay", ".overlay2"});
constexpr std::string_view kClientsSuffix = ".clients";
constexpr std::string_view kStopsSuffix = ".stops-v1";
constexpr std::string_view kRecordMagic = "BCDSKTOP";
constexpr std::string_view kClientsMagic = "BCCLIENT";
constexpr std::uint32_t kRecordFormatVersion = 4;
constexpr std::uint32_t kClientsFormatVersion = 1;
constexpr int kNeedsRunLabelFlag = 1;
constexpr int kHasStartedFlag = 2;
constexpr int kPreviousStateShift = 4;
constexpr int kFileIndexFlag = 1;
constexpr int kFormerImageFlag = 2;
constexpr int kReplacedFormerImageFlag = 4;

// Adds the magic and version before `body`, and padding and a checksum up to a sector boundary.
Bytes encode_file(std::string_view magic, std::uint32_t version, ByteSpan body) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(to_bytes(magic));
  writer.write_value(version);
  writer.write_bytes(body);
  const std::size_t sector_count =
      divide_rounding_up(bytes.size() + sizeof(std::uint64_t), kSectorSize);
  bytes.resize(sector_count * kSectorSize - sizeof(std::uint64_t));
  writer.write_value(compute_checksum(bytes));
  return bytes;
}

struct DecodedFile {
  std::uint32_t version;
  ByteReader body;
};

Result<DecodedFile> decode_file(std::string_view magic, std::uint32_t max_version, ByteSpan bytes,
                                const std::string& path) {
  ByteReader file(bytes);
  const ByteSpan content = file.read_bytes(bytes.size() - sizeof(std::uint64_t));
  ByteReader reader(content);
  if (file.read_value<std::uint64_t>() != compute_checksum(content) ||
      to_text(reader.read_bytes(magic.size())) != magic) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in '{}'", path);
  }
  const auto version = reader.read_value<std::uint32_t>();
  if (version >= 1 && version <= max_version) return DecodedFile{version, reader};
  return make_error(ErrorCode::kUnsupported, "unknown format of '{}': version={} supported={}",
                    path, version, max_version);
}

void write_client(ByteWriter& writer, const ClientIdentity& client) {
  writer.write_value(client.pid);
  writer.write_value(client.start_time_ticks);
  writer.write_string(client.host_boot_id);
}

ClientIdentity read_client(ByteReader& reader) {
  return {.pid = reader.read_value<std::int32_t>(),
          .start_time_ticks = reader.read_value<std::uint64_t>(),
          .host_boot_id = reader.read_string()};
}

void write_boot(ByteWriter& writer, const std::optional<BootedVersion>& optional_boot) {
  const BootedVersion boot = optional_boot.value_or(BootedVersion{});
  writer.write_value(boot.version);
  writer.write_value(boot.overlay);
  writer.write_value(boot.digest);
}

std::optional<BootedVersion> read_boot(ByteReader& reader) {
  BootedVersion boot;
  boot.version = reader.read_value<std::uint32_t>();
  boot.overlay = reader.read_value<OverlayIdentity>();
  boot.digest = reader.read_value<VersionDigest>();
  return boot.version != 0 ? std::optional(boot) : std::nullopt;
}

// The largest record fills its sector, so its strings have one-byte lengths.
void write_short_string(ByteWriter& writer, std::string_view text) {
  writer.write_value(static_cast<std::uint8_t>(text.size()));
  writer.write_bytes(to_bytes(text));
}

std::string read_record_string(ByteReader& reader, std::uint32_t format_version) {
  if (format_version < 3) return reader.read_string();
  return std::string(to_text(reader.read_bytes(reader.read_value<std::uint8_t>())));
}

void write_ownership(ByteWriter& writer, const DesktopOwnership& ownership) {
  write_short_string(writer, ownership.owner_uuid);
  writer.write_value(static_cast<std::uint32_t>(ownership.epoch));
  writer.write_value(ownership.state);
  write_client(writer, ownership.process);
  writer.write_value(static_cast<std::uint32_t>(ownership.confirmed_epoch));
  writer.write_value<std::uint8_t>((ownership.needs_run_label ? kNeedsRunLabelFlag : 0) |
                                   (ownership.has_started ? kHasStartedFlag : 0) |
                                   static_cast<int>(ownership.previous_state)
                                       << kPreviousStateShift);
  writer.write_value(ownership.announced_start.step);
  writer.write_value(ownership.announced_start.deadline_seconds);
  writer.write_value(ownership.announced_start.machine_checksum);
}

DesktopOwnership read_ownership(ByteReader& reader, std::uint32_t format_version) {
  const auto read_epoch = [&] {
    return format_version < 4 ? reader.read_value<std::uint64_t>()
                              : reader.read_value<std::uint32_t>();
  };
  DesktopOwnership ownership{.owner_uuid = read_record_string(reader, format_version),
                             .epoch = read_epoch(),
                             .state = reader.read_value<GuestState>(),
                             .process = read_client(reader),
                             .confirmed_epoch = read_epoch()};
  const auto flags = reader.read_value<std::uint8_t>();
  ownership.needs_run_label = (flags & kNeedsRunLabelFlag) != 0;
  ownership.has_started = (flags & kHasStartedFlag) != 0;
  ownership.previous_state = static_cast<GuestState>(flags >> kPreviousStateShift);
  if (format_version == 2) {
    // It counts an epoch only when its start is confirmed.
    ownership.confirmed_epoch = ownership.epoch;
    if (ownership.is_unconfirmed()) ++ownership.epoch;
    if (ownership.state == GuestState::kResuming) ownership.previous_state = GuestState::kSaved;
  } else {
    ownership.announced_start = {.step = reader.read_value<AnnouncedStart::Step>(),
                                 .deadline_seconds = reader.read_value<std::uint32_t>(),
                                 .machine_checksum = reader.read_value<std::uint32_t>()};
  }
  return ownership;
}

Bytes encode_record(const DesktopRecord& record) {
  Bytes body;
  ByteWriter writer(body);
  write_boot(writer, record.boot);
  writer.write_value(record.settings.image.version.value_or(0));
  writer.write_value(record.settings.protocol);
  write_short_string(writer, record.settings.image.name);
  write_short_string(writer, record.settings.label);
  const BootedVersion boot = record.boot.value_or(BootedVersion{});
  writer.write_value<std::uint8_t>(
      boot.file_index | (boot.has_former_image ? kFormerImageFlag : 0) |
      (record.replaced_boot && record.replaced_boot->has_former_image ? kReplacedFormerImageFlag
                                                                      : 0));
  write_boot(writer, record.replaced_boot);
  write_ownership(writer, record.ownership);
  writer.write_value(record.settings.order_serial.value_or(0));
  writer.write_value(record.boot_order_serial);
  return encode_file(kRecordMagic, kRecordFormatVersion, body);
}

bool is_record_intact(ByteSpan bytes) {
  return decode_file(kRecordMagic, kRecordFormatVersion, bytes, "").has_value();
}

// Power loss leaves a sector old or new.
constexpr MirroredValue kMirroredRecord{kSectorSize, is_record_intact};

Result<DesktopRecord> decode_record(ByteSpan bytes, const std::string& path) {
  auto [format_version, reader] = TRY(decode_file(kRecordMagic, kRecordFormatVersion, bytes, path));
  DesktopRecord record{.boot = read_boot(reader)};
  if (const auto version = reader.read_value<std::uint32_t>())
    record.settings.image.version = version;
  record.settings.protocol = reader.read_value<FrontendProtocol>();
  record.settings.image.name = read_record_string(reader, format_version);
  record.settings.label = read_record_string(reader, format_version);
  std::uint8_t boot_flags = 0;
  if (format_version == 1) {
    if (record.boot) record.ownership.state = GuestState::kUnknown;
  } else {
    boot_flags = reader.read_value<std::uint8_t>();
    record.replaced_boot = read_boot(reader);
    record.ownership = read_ownership(reader, format_version);
  }
  record.settings.order_serial = format_version < 4 ? 0 : reader.read_value<std::uint32_t>();
  record.boot_order_serial = format_version < 4 ? 0 : reader.read_value<std::uint32_t>();
  if (reader.is_truncated() || record.settings.protocol > FrontendProtocol::kVhostUser ||
      boot_flags > (kFileIndexFlag | kFormerImageFlag | kReplacedFormerImageFlag) ||
      std::max(record.ownership.state, record.ownership.previous_state) > GuestState::kUnknown) {
    return make_error(ErrorCode::kCorruption, "invalid field in '{}'", path);
  }
  if (record.boot) {
    record.boot->file_index = boot_flags & kFileIndexFlag;
    record.boot->has_former_image = (boot_flags & kFormerImageFlag) != 0;
  }
  if (record.replaced_boot) {
    record.replaced_boot->file_index = 1 - (boot_flags & kFileIndexFlag);
    record.replaced_boot->has_former_image = (boot_flags & kReplacedFormerImageFlag) != 0;
  }
  return record;
}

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
