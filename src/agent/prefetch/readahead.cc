#include "agent/prefetch/readahead.h"

#include <algorithm>

namespace bootcache {
namespace {

// In blocks. Depths double in a stream, and halve after a small read, which is mostly metadata.
constexpr std::uint32_t kForwardDepth = 24;
constexpr std::uint32_t kBackwardDepth = 8;
constexpr std::uint32_t kMinForwardDepth = 2;
constexpr std::uint32_t kReadBlocksPerDepth = 3;
constexpr std::uint64_t kMinStreamLength = 256 * kKiB;
constexpr std::uint64_t kMaxSmallReadLength = 8 * kKiB;

// Over 80% of a boot's reads fall into a region.
constexpr double kMinLocality = 0.45;

}  // namespace

void Readahead::track_stream(ByteRange range) {
  // The last stream is replaced unless one of them ends where `range` starts.
  auto* stream =
      std::ranges::find(streams_.begin(), streams_.end() - 1, range.offset, &ByteRange::get_end);
  if (stream->get_end() != range.offset) *stream = {.offset = range.offset};
  stream->length += range.length;
  std::rotate(streams_.begin(), stream, stream + 1);
}

Readahead::Window Readahead::select_window(ByteRange range, bool is_deep) {
  Region region{.first_index = range.offset / kBlockSize,
                .end_index = divide_rounding_up(range.get_end(), kBlockSize),
                .read_block_count = divide_rounding_up(range.length, kBlockSize)};
  const auto previous = std::ranges::find_if(regions_, [&](const Region& other) {
    return region.first_index + kBackwardDepth >= other.first_index &&
           region.first_index < other.end_index + kForwardDepth;
  });
  locality_.add_sample(previous != regions_.end() ? 1 : 0);
  if (previous != regions_.end()) {
    region.read_block_count += previous->read_block_count;
    regions_.erase(previous);
  } else if (regions_.size() == regions_.capacity()) {
    regions_.pop_back();
  }
  regions_.insert(regions_.begin(), region);
  if (locality_.get_mean() < kMinLocality && get_stream_length() == range.length) return {};

  Window window{kBackwardDepth, kForwardDepth};
  if (!is_deep) {
    window.forward_depth = std::min<std::uint64_t>(
        kForwardDepth, kMinForwardDepth + region.read_block_count / kReadBlocksPerDepth);
    window.backward_depth = window.forward_depth / 4;
  }
  if (get_stream_length() >= range.length + kMinStreamLength)
    return {.forward_depth = 2 * window.forward_depth};
  if (range.length > kMaxSmallReadLength) return window;
  return {window.backward_depth / 2, window.forward_depth / 2};
}

}  // namespace bootcache
