#pragma once

#include <optional>

#include "common/assert.h"
#include "common/os/buffer.h"
#include "image/fingerprint.h"

namespace bootcache {

// Immutable bytes with their fingerprint. The only constructor hashes the bytes, so bytes cannot
// enter a process as a Block unhashed, and verification is a comparison of fingerprints (P1).
// Copies share the bytes and may be used on any thread.
//
// A node compresses the blocks that it sends, and keeps them so. Only its cache tiers and the
// transport see compressed blocks.
class Block {
 public:
  enum class Encoding : std::uint8_t {
    kRaw,
    kIncompressible,  // Raw, after an attempt at compression.
    kLz4,             // The LZ4 block format.
    kZstd,            // A zstd frame. Only a reply to a remote site has it.
  };

  // Takes tens of microseconds; call it on the thread that did the I/O. No other reference may
  // write to `buffer` afterwards.
  explicit Block(Buffer buffer)
      : buffer_(std::move(buffer)),
        fingerprint_(compute_fingerprint(buffer_.get_bytes())),
        size_(buffer_.get_bytes().size()) {}

  // These decompress and hash untrusted bytes, and return nothing unless they are a valid block.
  static std::optional<Block> decode_lz4(ByteSpan encoded_bytes);
  static std::optional<Block> decode_zstd(ByteSpan encoded_bytes);

  // These two describe the uncompressed bytes.
  [[nodiscard]] const Fingerprint& get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] std::size_t get_size() const { return size_; }

  // Precondition (asserted) of these three: the block is not compressed.
  [[nodiscard]] ByteSpan get_bytes() const { return get_buffer().get_bytes(); }
  [[nodiscard]] const Buffer& get_buffer() const {
    BOOTCACHE_ASSERT(!is_compressed());
    return buffer_;
  }
  [[nodiscard]] Buffer take_buffer() && {
    BOOTCACHE_ASSERT(!is_compressed());
    return std::move(buffer_);
  }

  [[nodiscard]] Encoding get_encoding() const { return encoding_; }
  [[nodiscard]] bool is_compressed() const { return encoding_ >= Encoding::kLz4; }
  [[nodiscard]] ByteSpan get_encoded_bytes() const { return buffer_.get_bytes(); }

  // Changes kRaw to kLz4 if that saves an eighth of the bytes, and otherwise to kIncompressible.
  // Neither function affects the block's copies.
  void compress_bytes();
  void decompress_bytes();  // Precondition (asserted): the encoding is not kZstd.
  // Changes to kZstd unless that saves nothing. It is a fifth smaller than kLz4, for twice the
  // time.
  void compress_for_link();

 private:
  Buffer buffer_;
  Fingerprint fingerprint_;
  std::uint32_t size_;
  Encoding encoding_ = Encoding::kRaw;
};

// Returns `bytes` followed by zeroes up to kBlockSize. Precondition (asserted): they fit.
Block make_padded_block(ByteSpan bytes);

}  // namespace bootcache
