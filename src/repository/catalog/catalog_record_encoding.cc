#include <boost/mp11/algorithm.hpp>

#include "repository/catalog/catalog_record.h"

namespace bootcache {
namespace {

void write_field(ByteWriter& writer, const Encodable auto& value) { writer.write_value(value); }
void write_field(ByteWriter& writer, bool value) { writer.write_value<std::uint8_t>(value); }
void write_field(ByteWriter& writer, const std::string& value) { writer.write_string(value); }
void write_field(ByteWriter& writer, double value) {
  writer.write_value(std::bit_cast<std::uint64_t>(value));
}
void write_field(ByteWriter& writer, const std::optional<NetworkAddress>& value) {
  const NetworkAddress address = value.value_or(NetworkAddress{});
  writer.write_string(address.host);
  writer.write_value(address.port);
}
void write_field(ByteWriter& writer, const ImageReference& value) {
  writer.write_string(value.name);
  writer.write_value(value.version.value_or(0));
}
template <typename T>
void write_field(ByteWriter& writer, const std::map<std::string, T>& entries) {
  writer.write_value(static_cast<std::uint32_t>(entries.size()));
  for (const auto& [key, value] : entries) {
    writer.write_string(key);
    write_field(writer, value);
  }
}
void write_field(ByteWriter& writer, const RemovalProgress& progress) {
  write_field(writer, progress.overrides_assignments);
  write_field(writer, progress.catalog_file_id);
  write_field(writer, progress.confirmations);
}
// Only a record's last fields can be absent.
template <typename T>
void write_field(ByteWriter& writer, const std::optional<T>& value) {
  if (value) write_field(writer, *value);
}

// An empty list is absent.
void write_field(ByteWriter& writer, const std::vector<VersionDigest>& digests) {
  if (digests.empty()) return;
  writer.write_value(static_cast<std::uint32_t>(digests.size()));
  for (const VersionDigest& digest : digests) write_field(writer, digest);
}

template <Encodable T>
void read_field(ByteReader& reader, T& value) {
  value = reader.read_value<T>();
}
void read_field(ByteReader& reader, bool& value) { value = reader.read_value<std::uint8_t>() != 0; }
void read_field(ByteReader& reader, std::string& value) { value = reader.read_string(); }
void read_field(ByteReader& reader, double& value) {
  value = std::bit_cast<double>(reader.read_value<std::uint64_t>());
}
void read_field(ByteReader& reader, std::optional<NetworkAddress>& value) {
  NetworkAddress address{reader.read_string(), reader.read_value<std::uint16_t>()};
  if (!address.host.empty()) value = std::move(address);
}
void read_field(ByteReader& reader, ImageReference& value) {
  value.name = reader.read_string();
  if (const auto version = reader.read_value<std::uint32_t>()) value.version = version;
}
template <typename T>
void read_field(ByteReader& reader, std::map<std::string, T>& entries) {
  for (auto count = reader.read_value<std::uint32_t>(); count > 0 && !reader.is_truncated();
       --count) {
    const std::string key = reader.read_string();
    read_field(reader, entries[key]);
  }
}
void read_field(ByteReader& reader, RemovalProgress& progress) {
  read_field(reader, progress.overrides_assignments);
  read_field(reader, progress.catalog_file_id);
  read_field(reader, progress.confirmations);
}
void read_field(ByteReader& reader, std::vector<VersionDigest>& digests) {
  if (!reader.get_remaining_bytes().empty()) digests = reader.read_array<VersionDigest>();
}
template <typename T>
void read_field(ByteReader& reader, std::optional<T>& value) {
  if (!reader.get_remaining_bytes().empty()) read_field(reader, value.emplace());
}

void visit_fields(CatalogRecord& record, const auto& visit_field) {
  std::visit(
      [&](auto& alternative) {
        std::apply([&](auto&... fields) { (visit_field(fields), ...); }, alternative.tie_fields());
      },
      record);
}

}  // namespace

Bytes encode_record(CatalogRecord record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(static_cast<std::uint16_t>(record.index()));
  visit_fields(record, [&](const auto& field) { write_field(writer, field); });
  return bytes;
}

Result<CatalogRecord> decode_record(ByteSpan bytes) {
  constexpr std::size_t kTypeCount = std::variant_size_v<CatalogRecord>;
  ByteReader reader(bytes);
  const auto type = reader.read_value<std::uint16_t>();
  if (type >= kTypeCount)
    return make_error(ErrorCode::kUnsupported, "unknown record type {}", type);
  CatalogRecord record;
  boost::mp11::mp_with_index<kTypeCount>(type, [&](auto index) { record.emplace<index>(); });
  visit_fields(record, [&](auto& field) { read_field(reader, field); });
  if (reader.is_truncated()) {
    return make_error(ErrorCode::kCorruption, "truncated record: type={} length={}", type,
                      bytes.size());
  }
  return record;
}

}  // namespace bootcache
