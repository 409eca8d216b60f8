#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "common/byte_range.h"
#include "common/moving_average.h"

namespace bootcache {

// Predicts the blocks around one desktop's reads (journal/readahead.md). Random reads get none.
class Readahead {
 public:
  // In blocks before and after a read.
  struct Window {
    std::uint32_t backward_depth = 0;
    std::uint32_t forward_depth = 0;
  };

  // Call it for every read.
  void track_stream(ByteRange range);
  // Returns how many consecutive bytes end with the last tracked read.
  [[nodiscard]] std::uint64_t get_stream_length() const { return streams_.front().length; }

  // Returns the window of `range`, the last tracked read. Unless `is_deep`, it starts small and
  // grows only with the reads nearby.
  Window select_window(ByteRange range, bool is_deep);

 private:
  // Reads that are near each other, such as those of one file.
  struct Region {
    std::uint64_t first_index;  // Of the latest read.
    std::uint64_t end_index;
    std::uint64_t read_block_count;
  };

  // Both have the most recently extended entry first.
  std::array<ByteRange, 16> streams_{};
  boost::container::static_vector<Region, 16> regions_;
  // The fraction of the reads that fell into a region.
  MovingAverage locality_{/*max_sample_count=*/64, /*initial_mean=*/0.45};
};

}  // namespace bootcache
