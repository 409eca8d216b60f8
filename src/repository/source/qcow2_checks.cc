#include <zlib.h>
#include <zstd.h>

#include <algorithm>

#include "repository/source/container_checks.h"
#include "repository/source/header_fields.h"

// The format is specified in QEMU's docs/interop/qcow2.txt.

namespace bootcache {
namespace {

constexpr std::uint64_t kQcow2OffsetMask = 0x00ff'ffff'ffff'fe00;
constexpr std::uint64_t kQcow2ZeroFlag = 1;
constexpr std::uint64_t kQcow2CompressedFlag = 1ULL << 62;
constexpr std::uint64_t kQcow2CopiedFlag = 1ULL << 63;
constexpr std::uint64_t kQcow2SubclusterCount = 32;
constexpr std::uint64_t kQcow2MaxL1Size = 32 * kMiB;

struct Qcow2Header {
  explicit Qcow2Header(std::string_view bytes)
      : cluster_bits(load_big_endian<std::uint32_t>(bytes, 20)),
        disk_size(load_big_endian<std::uint64_t>(bytes, 24)),
        is_encrypted(load_big_endian<std::uint32_t>(bytes, 32) != 0),
        l1_table{load_big_endian<std::uint64_t>(bytes, 40) & kQcow2OffsetMask,
                 load_big_endian<std::uint32_t>(bytes, 36) * sizeof(std::uint64_t)},
        incompatible_features(load_big_endian<std::uint32_t>(bytes, 4) >= 3
                                  ? load_big_endian<std::uint64_t>(bytes, 72)
                                  : 0) {}

  [[nodiscard]] std::uint64_t get_cluster_size() const { return 1ULL << cluster_bits; }
  [[nodiscard]] bool is_dirty() const { return (incompatible_features & 1) != 0; }
  [[nodiscard]] bool is_corrupt() const { return (incompatible_features & 2) != 0; }
  [[nodiscard]] bool has_data_file() const { return (incompatible_features & 4) != 0; }
  [[nodiscard]] bool uses_zstd() const { return (incompatible_features & 8) != 0; }
  [[nodiscard]] bool has_subclusters() const { return (incompatible_features & 16) != 0; }

  std::uint64_t cluster_bits;
  std::uint64_t disk_size;
  bool is_encrypted;
  ByteRange l1_table;
  std::uint64_t incompatible_features;
};

// The file positions of the guest's bytes.
struct Qcow2Usage {
  std::uint64_t data_end = 0;
  ByteRange last_compressed_cluster;  // Its end is rounded up to a sector.
};

// `entry` starts with the L2 entry of the cluster at `guest_offset`.
void add_cluster(Qcow2Usage& usage, const Qcow2Header& header, std::string_view entry,
                 std::uint64_t guest_offset) {
  const std::uint64_t descriptor = load_big_endian<std::uint64_t>(entry, 0);
  if ((descriptor & kQcow2CompressedFlag) != 0) {
    const std::uint64_t offset_bits = 70 - header.cluster_bits;
    const std::uint64_t offset = descriptor % (1ULL << offset_bits);
    const std::uint64_t sector_count = (descriptor % kQcow2CompressedFlag >> offset_bits) + 1;
    if (offset > usage.last_compressed_cluster.offset) {
      usage.last_compressed_cluster = {offset, sector_count * kSectorSize - offset % kSectorSize};
    }
    return;
  }
  const std::uint64_t offset = descriptor & kQcow2OffsetMask;
  if ((descriptor & kQcow2ZeroFlag) != 0) return;
  if (offset == 0 && (descriptor & kQcow2CopiedFlag) == 0) return;
  std::uint64_t length = header.get_cluster_size();
  if (header.has_subclusters()) {
    const std::uint64_t allocation_bitmap = load_big_endian<std::uint32_t>(entry, 12);
    if (allocation_bitmap == 0) return;
    length = length / kQcow2SubclusterCount * std::bit_width(allocation_bitmap);
  }
  usage.data_end =
      std::max(usage.data_end, offset + std::min(length, header.disk_size - guest_offset));
}

Result<Qcow2Usage> scan_cluster_tables(ImageSource& file, const std::string& path,
                                       const Qcow2Header& header) {
  const std::uint64_t cluster_size = header.get_cluster_size();
  const std::uint64_t entry_size = header.has_subclusters() ? 16 : 8;
  const std::uint64_t entry_count = cluster_size / entry_size;
  TRY(verify_minimum_size(file, path, header.l1_table.get_end()));
  const std::string l1_table = TRY(read_padded_range(file, header.l1_table));
  Qcow2Usage usage;
  for (std::uint64_t l1_index = 0; l1_index * 8 < l1_table.size(); ++l1_index) {
    const std::uint64_t l2_offset =
        load_big_endian<std::uint64_t>(l1_table, l1_index * 8) & kQcow2OffsetMask;
    if (l2_offset == 0) continue;
    TRY(verify_minimum_size(file, path, l2_offset + cluster_size));
    const std::string l2_table = TRY(read_padded_range(file, {l2_offset, cluster_size}));
    for (std::uint64_t index = 0; index < entry_count; ++index) {
      const std::uint64_t guest_offset = (l1_index * entry_count + index) * cluster_size;
      if (guest_offset >= header.disk_size) break;
      add_cluster(usage, header, std::string_view(l2_table).substr(index * entry_size),
                  guest_offset);
    }
  }
  return usage;
}

bool is_complete_deflate_stream(std::string& input, std::uint64_t output_size) {
  std::vector<Bytef> output(output_size);
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(input.data()),
                  .avail_in = static_cast<uInt>(input.size()),
                  .next_out = output.data(),
                  .avail_out = static_cast<uInt>(output.size())};
  if (inflateInit2(&stream, -MAX_WBITS) != Z_OK) return false;
  inflate(&stream, Z_FINISH);
  inflateEnd(&stream);
  return stream.avail_out == 0;
}

// An intact file can end inside the last sector of a compressed cluster. Only decompression tells
// that from truncation, which QEMU misses because it appends zeroes and deflate has no checksum.
Status verify_compressed_cluster(ImageSource& file, const std::string& path,
                                 const Qcow2Header& header, ByteRange cluster) {
  if (cluster.offset < file.get_size() && file.get_size() < cluster.get_end()) {
    std::string input =
        TRY(read_padded_range(file, {cluster.offset, file.get_size() - cluster.offset}));
    if (header.uses_zstd()
            ? ZSTD_isError(ZSTD_findFrameCompressedSize(input.data(), input.size())) == 0
            : is_complete_deflate_stream(input, header.get_cluster_size())) {
      return {};
    }
  }
  return verify_minimum_size(file, path, cluster.get_end());
}

Result<Qcow2Header> read_qcow2_header(ImageSource& file, const std::string& path) {
  const std::string bytes = TRY(read_padded_range(file, {0, kSectorSize}));
  const Qcow2Header header(bytes);
  if (!bytes.starts_with("QFI\xfb") || header.cluster_bits < 9 || header.cluster_bits > 21 ||
      header.l1_table.length > kQcow2MaxL1Size) {
    return make_error(ErrorCode::kCorruption, "'{}' has no valid qcow2 header", path);
  }
  return header;
}

}  // namespace

Result<Qcow2References> read_qcow2_references(ImageSource& file, const std::string& path) {
  constexpr std::uint64_t kVersion2HeaderLength = 72;
  constexpr std::uint64_t kMaxBackingNameLength = 1023;
  constexpr std::uint64_t kBackingFormatExtension = 0xe2792aca;
  constexpr std::uint64_t kDataFileExtension = 0x44415441;
  const Qcow2Header header = TRY(read_qcow2_header(file, path));
  if (header.is_corrupt()) {
    return make_error(ErrorCode::kCorruption,
                      "'{}' is marked corrupt; repair it with `qemu-img check -r all`", path);
  }
  const std::string cluster = TRY(read_padded_range(file, {0, header.get_cluster_size()}));
  const auto get_text = [&](std::uint64_t offset, std::uint64_t length) {
    const std::string text = cluster.substr(std::min(offset, cluster.size()), length);
    return text.substr(0, text.find('\0'));
  };
  Qcow2References references{.disk_size = header.disk_size,
                             .has_stale_refcounts = header.is_dirty()};
  if (header.has_data_file()) references.data_file_name = "";
  std::uint64_t extensions_end = cluster.size();
  if (const ByteRange name{load_big_endian<std::uint64_t>(cluster, 8),
                           load_big_endian<std::uint32_t>(cluster, 16)};
      name.offset != 0) {
    if (!name.is_within(cluster.size()) || name.length > kMaxBackingNameLength)
      return make_error(ErrorCode::kCorruption, "'{}' has no valid backing file name", path);
    references.backing_name = get_text(name.offset, name.length);
    extensions_end = name.offset;
  }
  std::uint64_t offset = load_big_endian<std::uint32_t>(cluster, 4) >= 3
                             ? load_big_endian<std::uint32_t>(cluster, 100)
                             : kVersion2HeaderLength;
  while (offset < extensions_end) {
    const std::uint64_t type = load_big_endian<std::uint32_t>(cluster, offset);
    const std::uint64_t length = load_big_endian<std::uint32_t>(cluster, offset + 4);
    if (type == 0) break;
    offset += 8;
    if (type == kBackingFormatExtension) references.backing_format = get_text(offset, length);
    if (type == kDataFileExtension && header.has_data_file())
      references.data_file_name = get_text(offset, length);
    offset += divide_rounding_up(length, 8) * 8;
  }
  return references;
}

Result<std::uint64_t> inspect_qcow2(ImageSource& file, const std::string& path) {
  const Qcow2Header header = TRY(read_qcow2_header(file, path));
  if (header.is_encrypted) {
    return make_error(ErrorCode::kUnsupported,
                      "'{}' is an encrypted qcow2; decrypt it with `qemu-img convert --object "
                      "secret,...`, and publish the output",
                      path);
  }
  const Qcow2Usage usage = TRY(scan_cluster_tables(file, path, header));
  if (header.has_data_file()) return usage.data_end;
  TRY(verify_minimum_size(file, path, usage.data_end));
  TRY(verify_compressed_cluster(file, path, header, usage.last_compressed_cluster));
  return 0;
}

}  // namespace bootcache
