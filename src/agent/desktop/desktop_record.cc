#include "agent/desktop/desktop_record.h"

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/erase.hpp>

#include "agent/desktop/desktop_file_frame.h"

namespace bootcache {
namespace {

constexpr std::string_view kRecordMagic = "BCDSKTOP";
constexpr std::uint32_t kRecordFormatVersion = 6;
constexpr int kNeedsRunLabelFlag = 1;
constexpr int kHasStartedFlag = 2;
constexpr int kHasDisconnectedFlag = 4;
constexpr int kSaveRemovedFlag = 8;
constexpr int kPreviousStateShift = 4;
// From format 5, these share the guest state's byte.
constexpr int kStartStepShift = 4;
constexpr int kSaveReportingShift = 6;
constexpr int kFileIndexFlag = 1;
constexpr int kFormerImageFlag = 2;
constexpr int kReplacedFormerImageFlag = 4;
constexpr int kVolatileWritesFlag = 32;  // Format 5 has two flags below it, which are ignored.
constexpr std::size_t kBinaryUuidLength = 16;

void write_uint48(ByteWriter& writer, std::uint64_t value) {
  writer.write_value(static_cast<std::uint32_t>(value));
  writer.write_value(static_cast<std::uint16_t>(value >> 32));
}

std::uint64_t read_uint48(ByteReader& reader) {
  const std::uint64_t low_bits = reader.read_value<std::uint32_t>();
  return low_bits | std::uint64_t{reader.read_value<std::uint16_t>()} << 32;
}

void write_boot(ByteWriter& writer, const std::optional<BootedVersion>& optional_boot) {
  const BootedVersion boot = optional_boot.value_or(BootedVersion{});
  writer.write_value(boot.version);
  writer.write_value(boot.overlay.boot_id);
  write_uint48(writer, boot.overlay.size_bytes);
  writer.write_value(boot.digest);
}

std::optional<BootedVersion> read_boot(ByteReader& reader, std::uint32_t format_version) {
  BootedVersion boot;
  boot.version = reader.read_value<std::uint32_t>();
  boot.overlay.boot_id = reader.read_value<std::uint64_t>();
  boot.overlay.size_bytes =
      format_version < 6 ? reader.read_value<std::uint64_t>() : read_uint48(reader);
  boot.digest = reader.read_value<VersionDigest>();
  return boot.version != 0 ? std::optional(boot) : std::nullopt;
}

// The largest record must fit one sector, so its strings have one-byte lengths.
void write_short_string(ByteWriter& writer, std::string_view text) {
  writer.write_value(static_cast<std::uint8_t>(text.size()));
  writer.write_bytes(to_bytes(text));
}

std::string read_record_string(ByteReader& reader, std::uint32_t format_version) {
  if (format_version < 3) return reader.read_string();
  return std::string(to_text(reader.read_bytes(reader.read_value<std::uint8_t>())));
}

std::string unpack_uuid(const std::string& bytes) {
  if (bytes.size() != kBinaryUuidLength) return bytes;
  return insert_uuid_hyphens(boost::algorithm::hex_lower(bytes));
}

// Returns the 16 bytes of a UUID, or the first 15 characters of any other text.
std::string pack_uuid(const std::string& text) {
  const std::string digits = boost::erase_all_copy(text, "-");
  const bool is_uuid = digits.size() == 2 * kBinaryUuidLength &&
                       digits.find_first_not_of("0123456789abcdef") == std::string::npos;
  return is_uuid ? boost::algorithm::unhex(digits) : text.substr(0, kBinaryUuidLength - 1);
}

ClientIdentity read_guest_process(ByteReader& reader, std::uint32_t format_version) {
  if (format_version < 5) return read_client(reader);
  return {.pid = reader.read_value<std::int32_t>(),
          .start_time_ticks = reader.read_value<std::uint64_t>(),
          .host_boot_id = unpack_uuid(read_record_string(reader, format_version))};
}

void write_ownership(ByteWriter& writer, const DesktopOwnership& ownership) {
  write_short_string(writer, pack_uuid(ownership.owner_uuid));
  writer.write_value(static_cast<std::uint32_t>(ownership.epoch));
  writer.write_value<std::uint8_t>(
      static_cast<int>(ownership.state) |
      static_cast<int>(ownership.announced_start.step) << kStartStepShift |
      static_cast<int>(ownership.save_reporting) << kSaveReportingShift);
  writer.write_value(ownership.process.pid);
  writer.write_value(ownership.process.start_time_ticks);
  write_short_string(writer, pack_uuid(ownership.process.host_boot_id));
  writer.write_value(static_cast<std::uint32_t>(ownership.confirmed_epoch));
  writer.write_value<std::uint8_t>((ownership.needs_run_label ? kNeedsRunLabelFlag : 0) |
                                   (ownership.has_started ? kHasStartedFlag : 0) |
                                   (ownership.has_disconnected ? kHasDisconnectedFlag : 0) |
                                   (ownership.is_save_removed ? kSaveRemovedFlag : 0) |
                                   static_cast<int>(ownership.previous_state)
                                       << kPreviousStateShift);
  writer.write_value(ownership.announced_start.deadline_seconds);
  writer.write_value(ownership.announced_start.machine_checksum);
}

DesktopOwnership read_ownership(ByteReader& reader, std::uint32_t format_version) {
  const auto read_epoch = [&] {
    return format_version < 4 ? reader.read_value<std::uint64_t>()
                              : reader.read_value<std::uint32_t>();
  };
  const std::string owner = read_record_string(reader, format_version);
  DesktopOwnership ownership{.owner_uuid = format_version < 6 ? owner : unpack_uuid(owner),
                             .epoch = read_epoch(),
                             .state = reader.read_value<GuestState>(),
                             .process = read_guest_process(reader, format_version),
                             .confirmed_epoch = read_epoch()};
  const auto flags = reader.read_value<std::uint8_t>();
  ownership.needs_run_label = (flags & kNeedsRunLabelFlag) != 0;
  ownership.has_started = (flags & kHasStartedFlag) != 0;
  ownership.has_disconnected = (flags & kHasDisconnectedFlag) != 0;
  ownership.previous_state = static_cast<GuestState>(flags >> kPreviousStateShift);
  if (format_version >= 5) {
    const int state_bits = static_cast<int>(ownership.state);
    ownership.state = static_cast<GuestState>(state_bits % (1 << kStartStepShift));
    ownership.announced_start.step = static_cast<AnnouncedStart::Step>(
        state_bits % (1 << kSaveReportingShift) >> kStartStepShift);
    ownership.save_reporting = static_cast<SaveReporting>(state_bits >> kSaveReportingShift);
    ownership.is_save_removed = (flags & kSaveRemovedFlag) != 0;
  } else if (format_version > 2) {
    ownership.announced_start.step = reader.read_value<AnnouncedStart::Step>();
  }
  if (format_version == 2) {
    // It counts an epoch only when its start is confirmed.
    ownership.confirmed_epoch = ownership.epoch;
    if (ownership.is_unconfirmed()) ++ownership.epoch;
    if (ownership.state == GuestState::kResuming) ownership.previous_state = GuestState::kSaved;
  } else {
    ownership.announced_start.deadline_seconds = reader.read_value<std::uint32_t>();
    ownership.announced_start.machine_checksum = reader.read_value<std::uint32_t>();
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
      boot.file_index | (record.settings.has_volatile_writes ? kVolatileWritesFlag : 0) |
      (boot.has_former_image ? kFormerImageFlag : 0) |
      (record.replaced_boot && record.replaced_boot->has_former_image ? kReplacedFormerImageFlag
                                                                      : 0));
  write_boot(writer, record.replaced_boot);
  write_ownership(writer, record.ownership);
  writer.write_value(record.settings.order_serial.value_or(0));
  writer.write_value(record.boot_order_serial);
  writer.write_value(record.replaced_boot_order_serial);
  writer.write_value(record.deferred_order_serial);
  writer.write_value(record.settings.creation_id);
  write_uint48(writer, record.ownership.min_image_time_ms);
  write_uint48(writer, record.settings.image_time_ms);
  write_uint48(writer, record.settings.label_time_ms);
  write_short_string(writer, pack_uuid(record.settings.domain_uuid));
  return encode_file(kRecordMagic, kRecordFormatVersion, body);
}

bool is_record_intact(ByteSpan bytes) {
  return decode_file(kRecordMagic, kRecordFormatVersion, bytes, "").has_value();
}

Result<DesktopRecord> decode_record(ByteSpan bytes, const std::string& path) {
  auto [format_version, reader] = TRY(decode_file(kRecordMagic, kRecordFormatVersion, bytes, path));
  DesktopRecord record{.boot = read_boot(reader, format_version)};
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
    record.replaced_boot = read_boot(reader, format_version);
    record.ownership = read_ownership(reader, format_version);
    record.settings.has_volatile_writes = (boot_flags & kVolatileWritesFlag) != 0;
  }
  if (format_version >= 4) {
    record.settings.order_serial = reader.read_value<std::uint32_t>();
    record.boot_order_serial = reader.read_value<std::uint32_t>();
  }
  if (format_version >= 5) {
    record.replaced_boot_order_serial = reader.read_value<std::uint32_t>();
    record.deferred_order_serial = reader.read_value<std::uint32_t>();
    record.settings.creation_id = reader.read_value<std::uint32_t>();
    record.ownership.min_image_time_ms = read_uint48(reader);
    record.settings.image_time_ms = read_uint48(reader);
  } else {
    record.lacks_deferred_order_serial = true;
    record.boot_order_serial = record.replaced_boot_order_serial =
        std::max(record.boot_order_serial, record.settings.order_serial.value_or(0));
  }
  if (format_version >= 6) {
    record.settings.label_time_ms = read_uint48(reader);
    record.settings.domain_uuid = unpack_uuid(read_record_string(reader, format_version));
  } else {
    record.settings.label_time_ms = record.settings.image_time_ms;
    record.settings.domain_uuid = record.ownership.owner_uuid;
  }
  if (reader.is_truncated() || encode_record(record).size() > kSectorSize ||
      record.ownership.save_reporting > SaveReporting::kByHook ||
      record.settings.protocol > FrontendProtocol::kVhostUser ||
      boot_flags >= 2 * kVolatileWritesFlag ||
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
