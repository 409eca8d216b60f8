#pragma once

#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "repository/catalog/catalog.h"

namespace bootcache {

// A valid prefix of the catalog file, and the state that it produces. The file is a sequence of
// frames. Each holds one record and the checksum of the frame before it, so a frame of another
// cluster or another history never extends this one. It does no I/O.
class CatalogLog {
 public:
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  [[nodiscard]] const Bytes& get_bytes() const { return bytes_; }

  // Returns whether this log starts with the records up to `position`.
  [[nodiscard]] bool contains_position(const CatalogPosition& position) const;
  // Returns kFailedPrecondition unless it does.
  [[nodiscard]] Status check_position(const CatalogPosition& position) const;

  // Precondition: 1 <= sequence_number <= get_catalog().sequence_number.
  [[nodiscard]] ByteSpan get_frame(std::uint64_t sequence_number) const;

  // A refresh reads the file from here. The last frame's checksum covers all earlier frames, so
  // that frame shows whether the file still has this history.
  [[nodiscard]] std::size_t get_last_frame_offset() const {
    return frame_offsets_.empty() ? 0 : frame_offsets_.back();
  }

  // Returns whether `bytes`, which follow this log in a damaged file, have a trace of another
  // frame.
  [[nodiscard]] bool has_unknown_frame(ByteSpan bytes) const;

  // Returns the frame that would append `encoded_record` to this log.
  [[nodiscard]] Bytes encode_next_frame(ByteSpan encoded_record) const;

  // Appends the frame at the start of `bytes` and returns its length. Errors: kCorruption for a
  // torn or damaged frame, kUnsupported for a later frame format, and kFailedPrecondition for an
  // intact frame that does not follow this log.
  Result<std::size_t> append_frame(ByteSpan bytes);

  // Appends frames up to the first error, and returns the remaining bytes.
  ByteSpan append_frames(ByteSpan bytes);

  // Like append_frames for the file's `bytes` from `offset` on, skipping those that this log has.
  // Returns kFailedPrecondition if those differ. Precondition: offset <= get_bytes().size().
  Result<ByteSpan> merge_frames(std::size_t offset, ByteSpan bytes);

 private:
  void apply_encoded_record(ByteSpan encoded_record);

  Catalog catalog_;
  Bytes bytes_;
  std::vector<std::size_t> frame_offsets_;
};

// Returns the logs in `bytes`, their concatenation, up to the first damaged frame.
std::vector<CatalogLog> split_logs(ByteSpan bytes);

}  // namespace bootcache
