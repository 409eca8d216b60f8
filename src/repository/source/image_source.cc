#include "repository/source/image_source.h"

#include <algorithm>

namespace bootcache {

Failure make_changed_source_error(const std::string& source_name) {
  return make_error(
      ErrorCode::kFailedPrecondition,
      "source '{}' changed while it was being published; stop its writer or publish a snapshot",
      source_name);
}

Result<std::string> read_padded_range(ImageSource& source, ByteRange range) {
  std::string bytes;
  if (range.offset < source.get_size()) {
    const std::uint64_t start = range.offset - range.offset % kBlockSize;
    Bytes blocks(std::min(count_touched_blocks(range) * kBlockSize, source.get_size() - start));
    TRY(source.read_bytes(start, blocks));
    bytes = to_text(blocks).substr(range.offset - start, range.length);
  }
  bytes.resize(range.length);
  return bytes;
}

Status verify_minimum_size(const ImageSource& source, const std::string& path,
                           std::uint64_t minimum_size) {
  if (source.get_size() >= minimum_size) return {};
  return make_error(ErrorCode::kCorruption,
                    "'{}' is truncated: expected_size={} actual_size={}; copy the file again", path,
                    minimum_size, source.get_size());
}

}  // namespace bootcache
