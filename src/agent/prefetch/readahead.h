#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>

#include "frontend/block_device.h"

namespace bootcache {

// Block indexes from `first` up to, but excluding, `end`.
struct BlockRange {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

// Decides which blocks after a desktop's read to fetch speculatively (journal/readahead.md).
//
// Each speculative fetch costs one credit, and a block that the desktop then reads repays it with
// a bonus. Unused fetches therefore never exceed the bonus times the used ones, plus a constant and
// occasional probes, whatever the workload.
class Readahead {
 public:
  enum class Mode {
    // Only long sequential streams, with little waste. Every desktop can afford this.
    kConservative,
    // Every read. For a boot that runs ahead of all others, whose misses delay them too.
    kAggressive,
  };

  void set_mode(Mode mode);

  // Returns the blocks that are likely to follow `range`. They may lie beyond the image.
  BlockRange observe_read(ByteRange range);

  // Returns whether the caller may fetch `block_index`, which is a cache miss, and charges for it.
  bool try_charge_fetch(std::uint64_t block_index);

  // Returns how many consecutive bytes end with the last observed read.
  [[nodiscard]] std::uint64_t get_stream_length() const { return streams_.front().length; }

 private:
  [[nodiscard]] std::uint64_t choose_depth(std::uint64_t preceding_length) const;

  Mode mode_ = Mode::kConservative;
  double credit_ = 8;
  // Sequential streams, the most recently extended first.
  std::array<ByteRange, 16> streams_{};
  boost::unordered_flat_set<std::uint32_t> unread_blocks_;
};

}  // namespace bootcache
