#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/byte_range.h"
#include "common/bytes.h"
#include "common/result.h"

namespace bootcache {

// The unit of reading, hashing and writing. It stays in the L2 cache between those steps.
inline constexpr std::uint64_t kChunkSize = 4 * kBlockSize;

// Receives the bytes processed so far and their total. Calls never overlap.
using ProgressCallback =
    std::function<void(std::uint64_t completed_bytes, std::uint64_t total_bytes)>;

// The guest-visible bytes of a disk that is being published. Every call can block.
class ImageSource {
 public:
  virtual ~ImageSource() = default;

  [[nodiscard]] virtual std::uint64_t get_size() const = 0;

  // Returns ascending, disjoint extents within the disk. All other bytes are zero.
  virtual Result<std::vector<ByteRange>> list_data_extents() = 0;

  // Thread-safe. `offset` is a multiple of kBlockSize.
  virtual Status read_bytes(std::uint64_t offset, MutableByteSpan destination) = 0;

  // Returns kFailedPrecondition if the source's metadata shows a change since it was opened.
  virtual Status verify_unchanged() { return {}; }

  // Makes later calls read the storage again, instead of a cache of what earlier calls have read.
  virtual Status discard_caches() { return {}; }
};

Failure make_changed_source_error(const std::string& source_name);

// Reads a `range` of any alignment. Bytes past the end of `source` are zero.
Result<std::string> read_padded_range(ImageSource& source, ByteRange range);

// Returns kCorruption if `source` is smaller than `minimum_size`. `path` is for the message.
Status verify_minimum_size(const ImageSource& source, const std::string& path,
                           std::uint64_t minimum_size);

}  // namespace bootcache
