#include "bench/workload/image_layout.h"

#include <algorithm>

#include "bench/workload/random.h"

namespace bootcache::bench {
namespace {

// Calls `visit(content, offset_in_block, part)` for the part of `bytes` in each block.
template <typename Byte, typename Visitor>
void visit_blocks(const ImageLayout& layout, std::uint64_t offset, std::span<Byte> bytes,
                  Visitor visit) {
  while (!bytes.empty()) {
    const std::uint64_t offset_in_block = offset % kBlockSize;
    const auto length = std::min<std::size_t>(bytes.size(), kBlockSize - offset_in_block);
    visit(layout.at(offset / kBlockSize), offset_in_block, bytes.first(length));
    bytes = bytes.subspan(length);
    offset += length;
  }
}

}  // namespace

ImageLayout generate_layout(std::uint64_t seed, std::uint64_t image_bytes) {
  ImageLayout layout(divide_rounding_up(image_bytes, kBlockSize));
  for (std::size_t index = 0; index < layout.size(); ++index)
    layout[index] = derive_seed({seed, index});
  return layout;
}

void generate_image_bytes(const ImageLayout& layout, std::uint64_t offset,
                          MutableByteSpan destination) {
  visit_blocks(layout, offset, destination, generate_content);
}

bool matches_image_bytes(const ImageLayout& layout, std::uint64_t offset, ByteSpan data) {
  bool is_equal = true;
  visit_blocks(layout, offset, data, [&](ContentId content, std::uint64_t start, auto part) {
    is_equal = is_equal && matches_content(content, start, part);
  });
  return is_equal;
}

}  // namespace bootcache::bench
