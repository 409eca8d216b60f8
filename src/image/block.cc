#include "image/block.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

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

std::optional<Block> Block::decode_zstd(ByteSpan encoded_bytes) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  &ZSTD_freeDCtx);
  Buffer buffer = Buffer::allocate_bytes(kBlockSize);
  const std::size_t size =
      ZSTD_decompressDCtx(context.get(), buffer.get_mutable_bytes().data(), kBlockSize,
                          encoded_bytes.data(), encoded_bytes.size());
  if (ZSTD_isError(size) != 0 || size == 0) return std::nullopt;
  buffer.truncate_bytes(size);
  return Block(std::move(buffer));
}

void Block::compress_for_link() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  &ZSTD_freeCCtx);
  decompress_bytes();
  Buffer output = Buffer::allocate_bytes(size_);
  const std::size_t encoded_size =
      ZSTD_compressCCtx(context.get(), output.get_mutable_bytes().data(), size_, get_bytes().data(),
                        size_, /*compressionLevel=*/1);
  if (ZSTD_isError(encoded_size) != 0) return;
  output.truncate_bytes(encoded_size);
  buffer_ = std::move(output);
  encoding_ = Encoding::kZstd;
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
  BOOTCACHE_ASSERT(encoding_ == Encoding::kLz4);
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
