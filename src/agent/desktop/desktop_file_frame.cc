#include "agent/desktop/desktop_file_frame.h"

#include "common/units.h"

namespace bootcache {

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

}  // namespace bootcache
