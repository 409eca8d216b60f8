#pragma once

#include "common/buffer.h"
#include "image/fingerprint.h"

namespace bootcache {

// Immutable bytes with their fingerprint. The only constructor hashes the bytes, so bytes cannot
// enter a process as a Block unhashed, and verification is a comparison of fingerprints (P1).
// Copies share the bytes and may be used on any thread.
class Block {
 public:
  // Takes tens of microseconds; call it on the thread that did the I/O. No other reference may
  // write to `buffer` afterwards.
  explicit Block(Buffer buffer)
      : buffer_(std::move(buffer)), fingerprint_(compute_fingerprint(buffer_.get_bytes())) {}

  [[nodiscard]] const Fingerprint& get_fingerprint() const { return fingerprint_; }
  [[nodiscard]] ByteSpan get_bytes() const { return buffer_.get_bytes(); }
  [[nodiscard]] const Buffer& get_buffer() const { return buffer_; }
  [[nodiscard]] Buffer take_buffer() && { return std::move(buffer_); }

 private:
  Buffer buffer_;
  Fingerprint fingerprint_;
};

// Returns `bytes` followed by zeroes up to kBlockSize. Precondition (asserted): they fit.
Block make_padded_block(ByteSpan bytes);

}  // namespace bootcache
