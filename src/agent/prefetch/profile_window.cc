#include "agent/prefetch/profile_window.h"

namespace bootcache {

bool ProfileWindow::record_match(std::size_t position) {
  std::uint8_t& match_count = chunks_.at(position / kChunkSize).match_count;
  if (match_count < kMinMatchCount) ++match_count;
  return match_count == kMinMatchCount;
}

void ProfileWindow::request_positions(std::size_t first_position, std::size_t count,
                                      absl::FunctionRef<void(std::size_t)> on_request) {
  const std::size_t end_position = std::min(first_position + count, BootProfile::kMaxBlockCount);
  for (std::size_t chunk_start = first_position / kChunkSize * kChunkSize;
       chunk_start < end_position; chunk_start += kChunkSize) {
    std::uint8_t& offset = chunks_[chunk_start / kChunkSize].requested_count;
    for (; offset < kChunkSize && chunk_start + offset < end_position; ++offset) {
      if (chunk_start + offset >= first_position) on_request(chunk_start + offset);
    }
  }
}

void ProfileWindow::clear_requests() {
  for (Chunk& chunk : chunks_) chunk.requested_count = 0;
}

bool ProfileWindow::is_requested(std::size_t position) const {
  return position % kChunkSize < chunks_.at(position / kChunkSize).requested_count;
}

}  // namespace bootcache
