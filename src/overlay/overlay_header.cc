#include "overlay/overlay_header.h"

#include <array>

#include "common/os/buffer.h"
#include "common/os/mirrored_value.h"

namespace bootcache {
namespace {

constexpr std::array<char, 8> kMagic = {'B', 'C', 'O', 'V', 'R', 'L', 'A', 'Y'};
constexpr std::uint16_t kPlainFormatVersion = 1;
constexpr std::uint16_t kLinkedFormatVersion = 2;

struct EncodedHeader {
  std::array<char, 8> magic = kMagic;
  std::uint16_t format_version = kPlainFormatVersion;
  std::uint16_t session_number = 0;
  std::uint32_t journal_id = 0;
  OverlayIdentity identity;
  LogRange committed_range;
  std::uint64_t checksum = 0;

  [[nodiscard]] std::uint64_t compute_own_checksum() const {
    return compute_checksum(view_object_bytes(*this).first(offsetof(EncodedHeader, checksum)));
  }
};
static_assert(2 * sizeof(EncodedHeader) <= kSectorSize, "only a sector is written atomically");

bool is_header_intact(ByteSpan bytes) {
  const auto header = ByteReader(bytes).read_value<EncodedHeader>();
  return header.magic == kMagic && header.checksum == header.compute_own_checksum();
}

constexpr MirroredValue kMirroredHeader{sizeof(EncodedHeader), is_header_intact};

}  // namespace

Result<OverlayHeader> read_overlay_header(File& file) {
  const Bytes bytes = TRY(kMirroredHeader.read_value(file));
  const auto encoded = ByteReader(bytes).read_value<EncodedHeader>();
  const bool is_linked = encoded.format_version == kLinkedFormatVersion;
  if (encoded.magic == kMagic && encoded.format_version != kPlainFormatVersion && !is_linked) {
    return make_error(ErrorCode::kUnsupported, "unknown overlay format: version={} supported={}",
                      encoded.format_version, kLinkedFormatVersion);
  }
  const LogRange range = encoded.committed_range;
  if (!is_header_intact(bytes) || range.start < LogRange::kFirstPosition ||
      range.start > range.end || range.end > INT64_MAX) {
    return make_error(ErrorCode::kCorruption, "overlay header is damaged");
  }
  OverlayHeader header{.identity = encoded.identity, .committed_range = range};
  if (is_linked) header.journal_link = JournalLink{encoded.journal_id, encoded.session_number};
  return header;
}

Status write_overlay_header(File& file, const OverlayHeader& header) {
  EncodedHeader encoded{.identity = header.identity, .committed_range = header.committed_range};
  if (header.journal_link) {
    encoded.format_version = kLinkedFormatVersion;
    encoded.session_number = header.journal_link->session_number;
    encoded.journal_id = header.journal_link->journal_id;
  }
  encoded.checksum = encoded.compute_own_checksum();
  return kMirroredHeader.write_value(file, view_object_bytes(encoded));
}

Status repair_overlay_header(File& file) { return kMirroredHeader.repair_copies(file); }

Result<std::vector<std::uint32_t>> read_linked_journal_ids(File& file) {
  Buffer page = Buffer::allocate_bytes(kDirectIoAlignment);
  ByteReader reader(page.get_bytes().first(TRY(file.read_at(0, page.get_mutable_bytes()))));
  return std::vector{reader.read_value<EncodedHeader>().journal_id,
                     reader.read_value<EncodedHeader>().journal_id};
}

}  // namespace bootcache
