#pragma once

#include <deque>
#include <optional>

#include "image/block_source.h"

namespace bootcache {

// Orders and paces the deep readahead of one version (journal/first-boots.md). The neighbors of the
// latest read go first, nearest first, and older ones use the link while the guest computes.
//
// A demand read queues behind the blocks in flight, so their number adapts to the delay they cause.
class ReadaheadQueue {
 public:
  // The blocks around a read of first_index to end_index.
  struct Neighborhood {
    std::uint64_t first_index = 0;
    std::uint64_t end_index = 0;
    std::uint32_t backward_depth = 0;
    std::uint32_t forward_depth = 0;
    Priority priority;
  };

  struct Neighbor {
    std::uint64_t block_index;
    Priority priority;
  };

  void push_neighborhood(const Neighborhood& neighborhood, TimePoint now);
  // Neighborhoods overlap, so a block can be returned again.
  std::optional<Neighbor> pop_neighbor(TimePoint now);
  void clear_entries() { entries_.clear(); }

  [[nodiscard]] bool has_room(std::size_t fetch_count) const { return fetch_count < window_size_; }
  // Reports a fetch from a node's memory, which started while `fetch_count` others were in flight.
  void record_latency(Duration latency, std::size_t fetch_count);

 private:
  struct Entry : Neighborhood {
    TimePoint expiry_time;
    std::uint32_t backward_count = 0;  // Of the blocks that have been returned.
    std::uint32_t forward_count = 0;
  };

  std::deque<Entry> entries_;  // The latest first.
  double window_size_ = 16;
  std::optional<Duration> idle_latency_;  // The median of the fetches that found no queue.
};

}  // namespace bootcache
