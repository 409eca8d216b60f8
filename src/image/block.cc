#include "image/block.h"

#include <lz4.h>

#include <algorithm>

#include "common/units.h"

namespace bootcache {
namespace {

// Returns a null reference if `encoded_bytes` are invalid, or encode more than kBlockSize bytes.
Buffer decompress_lz4(ByteSpan encoded_bytes) {
  Buffer buffer = Buffer::allocate_bytes(kBlockSize);
  const int size = LZ4_decompress_safe(reinterpret_cast<const char*>(encoded_bytes.data()),
                                       reinterpret_cast<char*>(buffer.get_mutable_bytes().data()),
                                       encoded_bytes.size(), kBlockSize);
  if (size <= 0) return {};
  buffer.truncate_bytes(size);
  return buffer;
}

}  // namespace

std::optional<Block> Block::decode_lz4(ByteSpan encoded_bytes) {
  Buffer buffer = decompress_lz4(encoded_bytes);
  if (!buffer) return std::nullopt;
  return Block(std::move(buffer));
}

void Block::compress_bytes() {
  if (encoding_ != Encoding::kRaw) return;
  Buffer output = Buffer::allocate_bytes(size_ * 7 / 8);
  const MutableByteSpan destination = output.get_mutable_bytes();
  const int encoded_size =
      LZ4_compress_default(reinterpret_cast<const char*>(get_bytes().data()),
                           reinterpret_cast<char*>(destination.data()), size_, destination.size());
  encoding_ = encoded_size > 0 ? Encoding::kLz4 : Encoding::kIncompressible;
  if (!is_compressed()) return;
  output.truncate_bytes(encoded_size);
  buffer_ = std::move(output);
}

void Block::decompress_bytes() {
  if (!is_compressed()) return;
  buffer_ = decompress_lz4(get_encoded_bytes());
  BOOTCACHE_ASSERT(buffer_ && buffer_.get_bytes().size() == size_);
  encoding_ = Encoding::kRaw;
}

Block make_padded_block(ByteSpan bytes) {
  BOOTCACHE_ASSERT(bytes.size() <= kBlockSize);
  Buffer buffer = Buffer::allocate_bytes(kBlockSize);
  const MutableByteSpan destination = buffer.get_mutable_bytes();
  std::ranges::copy(bytes, destination.begin());
  std::ranges::fill(destination.subspan(bytes.size()), std::byte{0});
  return Block(std::move(buffer));
}

}  // namespace bootcache
