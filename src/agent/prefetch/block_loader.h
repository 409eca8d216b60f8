#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "agent/prefetch/read_around.h"
#include "agent/prefetch/readahead_queue.h"
#include "common/moving_average.h"

namespace bootcache {

// Loads predicted blocks of one version into the host cache. It ignores blocks that are cached, in
// flight or outside the image, and errors; a desktop's own read reports them. It belongs to the
// main loop, and destroying it cancels its fetches.
class BlockLoader {
 public:
  BlockLoader(Runtime runtime, VersionReader& reader, ReadAround& read_around);

  // Loads the blocks in bulk, roughly in order. Returns whether it requests any. A block that was
  // evicted unread, such as one of a writer's private files, is not loaded again until
  // desktops have read it several times.
  bool load_planned_blocks(std::span<const std::uint32_t> block_indexes);
  // Call it when a desktop reads the block, or ends its boot before it has reached the block.
  void release_block(std::uint32_t block_index);
  // Fetches one block by itself, unless too many are in flight. Returns whether it does.
  bool read_ahead(std::uint64_t block_index, const Priority& priority);
  // Fetches the blocks as the link allows; see ReadaheadQueue. Returns false if all are cached.
  bool read_neighborhood(const ReadaheadQueue::Neighborhood& neighborhood);
  // Fetches a block that a desktop awaits with kIdlePrefetch, even if it is in flight.
  void start_optional_fetch(std::uint64_t block_index);
  // Loads every map page, because each one that is missing doubles the latency of a miss.
  void load_map();

 private:
  [[nodiscard]] bool is_missing(std::uint64_t block_index) const;
  void start_planned_fetches();
  bool start_queued_readahead();
  Task<bool> fetch_block(std::uint32_t block_index, Priority priority, bool is_bulk);
  Task<> fetch_page(std::size_t page_index);

  EventLoop& loop_;
  VersionReader& reader_;
  ReadAround& read_around_;
  Counter& planned_fetches_;
  Counter& readahead_fetches_;
  std::deque<std::uint32_t> planned_queue_;
  boost::unordered_flat_set<std::uint32_t> pending_blocks_;   // Queued or in flight.
  boost::unordered_flat_set<std::uint64_t> optional_blocks_;  // Of start_optional_fetch.
  // The reads that each loaded and unread planned block needs before it is loaded again. It is 0
  // until a window finds the block evicted.
  boost::unordered_flat_map<std::uint32_t, int> required_read_counts_;
  ReadaheadQueue readahead_queue_;
  std::size_t planned_fetch_count_ = 0;
  std::size_t readahead_fetch_count_ = 0;
  bool is_starting_ = false;
  bool is_starting_readahead_ = false;
  TimePoint disk_limit_end_time_ = TimePoint::min();
  // Of the requests for idle array time.
  MovingAverage declined_fraction_{/*max_sample_count=*/8, /*initial_mean=*/0};
  std::size_t suppressed_count_ = 0;
  bool has_loaded_map_ = false;
  TaskScope scope_;
};

}  // namespace bootcache
