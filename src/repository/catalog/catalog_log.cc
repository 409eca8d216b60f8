#include "repository/catalog/catalog_log.h"

#include <algorithm>

#include "common/log.h"
#include "repository/catalog/catalog_record.h"

namespace bootcache {
namespace {

constexpr std::array<char, 3> kMagic = {'B', 'C', 'R'};
constexpr std::uint8_t kFormatVersion = 1;

struct FrameHeader {
  std::array<char, 3> magic = kMagic;
  std::uint8_t format_version = kFormatVersion;
  std::uint32_t record_length = 0;
  std::uint64_t previous_checksum = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_frame_checksum(FrameHeader header, ByteSpan encoded_record) {
  header.checksum = 0;
  return compute_checksum(encoded_record, compute_checksum(view_object_bytes(header)));
}

}  // namespace

bool CatalogLog::contains_position(const CatalogPosition& position) const {
  if (position.sequence_number > catalog_.sequence_number) return false;
  if (position.sequence_number == 0 || position.checksum == 0) return true;
  ByteReader reader(get_frame(position.sequence_number));
  return reader.read_value<FrameHeader>().checksum == position.checksum;
}

Status CatalogLog::check_position(const CatalogPosition& position) const {
  if (contains_position(position)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the daemon's catalog is stale: it has sequence_number={}, and lacks the "
                    "command's record {} with checksum={:016x}; check the mounts of both hosts",
                    catalog_.sequence_number, position.sequence_number, position.checksum);
}

ByteSpan CatalogLog::get_frame(std::uint64_t sequence_number) const {
  const std::size_t end_offset =
      sequence_number < frame_offsets_.size() ? frame_offsets_[sequence_number] : bytes_.size();
  return ByteSpan(bytes_).first(end_offset).subspan(frame_offsets_.at(sequence_number - 1));
}

bool CatalogLog::has_unknown_frame(ByteSpan bytes) const {
  const std::string_view text = to_text(bytes);
  const std::string_view magic(kMagic.data(), kMagic.size());
  for (auto index = text.find(magic); index != std::string_view::npos;
       index = text.find(magic, index + 1)) {
    if (to_text(bytes_).find(text.substr(index, sizeof(FrameHeader))) == std::string_view::npos)
      return true;
  }
  return ByteReader(bytes).read_value<FrameHeader>().previous_checksum == catalog_.checksum;
}

Bytes CatalogLog::encode_next_frame(ByteSpan encoded_record) const {
  FrameHeader header{.record_length = static_cast<std::uint32_t>(encoded_record.size()),
                     .previous_checksum = catalog_.checksum};
  header.checksum = compute_frame_checksum(header, encoded_record);
  Bytes frame;
  ByteWriter writer(frame);
  writer.write_value(header);
  writer.write_bytes(encoded_record);
  return frame;
}

Result<std::size_t> CatalogLog::append_frame(ByteSpan bytes) {
  const std::uint64_t sequence_number = catalog_.sequence_number + 1;
  ByteReader reader(bytes);
  const auto header = reader.read_value<FrameHeader>();
  const ByteSpan encoded_record = reader.read_bytes(header.record_length);
  if (header.magic == kMagic && header.format_version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "catalog record {} has format_version={}, but this release reads "
                      "format_version={}; upgrade bootcache",
                      sequence_number, header.format_version, kFormatVersion);
  }
  if (reader.is_truncated() || header.checksum != compute_frame_checksum(header, encoded_record)) {
    return make_error(ErrorCode::kCorruption,
                      "catalog record {} is damaged; restore the repository's catalog files from a "
                      "backup",
                      sequence_number);
  }
  if (header.previous_checksum != catalog_.checksum) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "catalog record {} does not continue the catalog of cluster_id={}; the "
                      "repository was replaced or restored, so restart this process",
                      sequence_number, catalog_.cluster_id);
  }
  const std::size_t frame_length = sizeof(header) + encoded_record.size();
  frame_offsets_.push_back(bytes_.size());
  ByteWriter(bytes_).write_bytes(bytes.first(frame_length));
  catalog_.checksum = header.checksum;
  catalog_.sequence_number = sequence_number;
  apply_encoded_record(encoded_record);
  return frame_length;
}

ByteSpan CatalogLog::append_frames(ByteSpan bytes) {
  while (!bytes.empty()) {
    const Result<std::size_t> frame_length = append_frame(bytes);
    if (!frame_length) break;
    bytes = bytes.subspan(*frame_length);
  }
  return bytes;
}

Result<ByteSpan> CatalogLog::merge_frames(std::size_t offset, ByteSpan bytes) {
  const std::size_t common_length = std::min(bytes_.size() - offset, bytes.size());
  if (to_text(bytes_).substr(offset, common_length) != to_text(bytes.first(common_length))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the catalog differs from the known records after offset={}", offset);
  }
  return append_frames(bytes.subspan(common_length));
}

// Writers validate each record, so only a later release can have written one that fails here.
void CatalogLog::apply_encoded_record(ByteSpan encoded_record) {
  const Result<CatalogRecord> record = decode_record(encoded_record);
  const Status status = record ? apply_record(catalog_, *record) : Failure(record.error());
  if (status) return;
  ++catalog_.skipped_record_count;
  log_warning("catalog_record_skipped",
              "sequence_number={} reason=\"{}\" fix=\"upgrade bootcache\"",
              catalog_.sequence_number, status.error().message);
}

std::vector<CatalogLog> split_logs(ByteSpan bytes) {
  std::vector<CatalogLog> logs;
  while (true) {
    CatalogLog log;
    bytes = log.append_frames(bytes);
    if (log.get_bytes().empty()) return logs;
    logs.push_back(std::move(log));
  }
}

}  // namespace bootcache
