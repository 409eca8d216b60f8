#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <optional>

#include "frontend/block_device.h"

namespace bootcache {

// Block indexes from `first` up to, but excluding, `end`.
struct BlockRange {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

// Returns how many unused fetches each used one pays for, in a leading boot. The waste is the same
// at any site, while the desktops that gain and the total of array reads grow with `host_count`.
// On a slow array, more waste only delays the leader itself.
double get_leader_bonus(std::size_t host_count, double array_reads_per_second);

// Decides which blocks after a desktop's read to fetch speculatively (journal/readahead.md).
//
// Each speculative fetch costs one credit, and a block that the desktop then reads repays it with
// a bonus. Unused fetches therefore never exceed the bonus times the used ones, plus a constant and
// occasional probes, whatever the workload.
class Readahead {
 public:
  // By default only long sequential streams get readahead, which wastes little. In aggressive mode
  // every read does, as deep as `bonus` pays for. That suits a leader, whose misses delay other
  // boots too, and cache-only readahead, whose waste costs no array read.
  void start_aggressive_mode(double bonus);
  void stop_aggressive_mode();

  // Returns the blocks near `range` that are likely to be read. They may lie beyond the image.
  BlockRange observe_read(ByteRange range);

  // Returns whether the caller may fetch `block_index`, which is a cache miss, and charges for it.
  bool try_charge_fetch(std::uint64_t block_index);

  // Returns how many consecutive bytes end with the last observed read.
  [[nodiscard]] std::uint64_t get_stream_length() const { return streams_.front().length; }

 private:
  [[nodiscard]] std::uint64_t choose_depth(std::uint64_t read_length,
                                           std::uint64_t preceding_length) const;

  std::optional<double> aggressive_bonus_;
  double credit_ = 8;
  // Sequential streams, the most recently extended first.
  std::array<ByteRange, 16> streams_{};
  boost::unordered_flat_set<std::uint32_t> unread_blocks_;
};

}  // namespace bootcache
