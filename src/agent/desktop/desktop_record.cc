#include "agent/desktop/desktop_record.h"

#include "agent/desktop/desktop_file_frame.h"

namespace bootcache {
namespace {

constexpr std::string_view kRecordMagic = "BCDSKTOP";
constexpr std::uint32_t kRecordFormatVersion = 4;
constexpr int kNeedsRunLabelFlag = 1;
constexpr int kHasStartedFlag = 2;
constexpr int kPreviousStateShift = 4;
constexpr int kFileIndexFlag = 1;
constexpr int kFormerImageFlag = 2;
constexpr int kReplacedFormerImageFlag = 4;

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

}  // namespace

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

}  // namespace bootcache
