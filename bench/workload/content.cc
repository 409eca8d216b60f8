#include "bench/workload/content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "bench/workload/block_templates.h"
#include "bench/workload/random.h"

// Each 64 KiB of content is one of the templates XORed with a key, which keeps its compressibility.
// The first word of each sector is also XORed with a hash of the content id and the sector's index,
// so no two sectors are equal. The loops need only SSE2.

namespace bootcache::bench {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kOneInEachByte = 0x0101'0101'0101'0101;
constexpr ContentId kIncompressibleBits = 0xfff0'0000'0000'0000;

using Sector = std::array<std::byte, kSectorSize>;

std::uint64_t load_word(const std::byte* source) {
  std::uint64_t word = 0;
  std::memcpy(&word, source, kWordBytes);
  return word;
}

void store_word(std::byte* destination, std::uint64_t word) {
  std::memcpy(destination, &word, kWordBytes);
}

// One aligned 64 KiB of a non-zero content. Offsets are relative to it, and multiples of a sector.
class BlockPattern {
 public:
  BlockPattern(ContentId content, std::uint64_t block_index)
      : seed_(derive_seed({content, block_index})), key_(mix_bits(~seed_)) {
    const bool is_incompressible = content == make_incompressible(content);
    const std::size_t index =
        is_incompressible ? kIncompressibleTemplateIndex : seed_ % kTemplateCount;
    template_ = get_block_template(index).data();
    // A key with equal bytes preserves the matches at every distance.
    if (index != kIncompressibleTemplateIndex) key_ = (key_ & 0xffU) * kOneInEachByte;
  }

  void generate_sector(std::size_t offset, std::byte* __restrict destination) const {
    for (std::size_t index = 0; index < kSectorSize; index += kWordBytes)
      store_word(destination + index, load_word(template_ + offset + index) ^ key_);
    store_word(destination, get_first_word(offset));
  }

  [[nodiscard]] bool matches_sector(std::size_t offset, const std::byte* data) const {
    std::uint64_t difference = load_word(data) ^ get_first_word(offset);
#pragma clang loop unroll(full)
    for (std::size_t index = kWordBytes; index < kSectorSize; index += kWordBytes)
      difference |= load_word(data + index) ^ load_word(template_ + offset + index) ^ key_;
    return difference == 0;
  }

 private:
  [[nodiscard]] std::uint64_t get_first_word(std::size_t offset) const {
    return mix_bits(seed_ + offset);
  }

  std::uint64_t seed_;
  std::uint64_t key_;
  const std::byte* template_ = nullptr;
};

// Calls `visit(pattern, sector_offset, skipped_bytes, part)` for the part of `bytes` in each
// sector.
template <typename Byte, typename Visitor>
void visit_sectors(ContentId content, std::uint64_t offset, std::span<Byte> bytes, Visitor visit) {
  while (!bytes.empty()) {
    const BlockPattern pattern(content, offset / kBlockSize);
    do {
      const std::size_t skipped_bytes = offset % kSectorSize;
      const auto length = std::min<std::size_t>(bytes.size(), kSectorSize - skipped_bytes);
      visit(pattern, offset % kBlockSize - skipped_bytes, skipped_bytes, bytes.first(length));
      bytes = bytes.subspan(length);
      offset += length;
    } while (!bytes.empty() && offset % kBlockSize != 0);
  }
}

}  // namespace

ContentId make_incompressible(ContentId content) {
  return content == kZeroContent ? content : content | kIncompressibleBits;
}

void generate_content(ContentId content, std::uint64_t offset, MutableByteSpan destination) {
  if (content == kZeroContent) {
    std::ranges::fill(destination, std::byte{0});
    return;
  }
  visit_sectors(content, offset, destination,
                [](const BlockPattern& pattern, std::size_t sector_offset,
                   std::size_t skipped_bytes, MutableByteSpan part) {
                  if (part.size() == kSectorSize)
                    return pattern.generate_sector(sector_offset, part.data());
                  Sector sector{};
                  pattern.generate_sector(sector_offset, sector.data());
                  std::memcpy(part.data(), &sector[skipped_bytes], part.size());
                });
}

bool matches_content(ContentId content, std::uint64_t offset, ByteSpan data) {
  if (content == kZeroContent) return is_all_zero(data);
  bool is_equal = true;
  visit_sectors(content, offset, data,
                [&](const BlockPattern& pattern, std::size_t sector_offset,
                    std::size_t skipped_bytes, ByteSpan part) {
                  if (part.size() == kSectorSize) {
                    is_equal &= pattern.matches_sector(sector_offset, part.data());
                    return;
                  }
                  Sector sector{};
                  pattern.generate_sector(sector_offset, sector.data());
                  is_equal &= std::memcmp(part.data(), &sector[skipped_bytes], part.size()) == 0;
                });
  return is_equal;
}

}  // namespace bootcache::bench
