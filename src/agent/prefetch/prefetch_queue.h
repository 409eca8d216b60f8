#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "agent/version/version_reader.h"
#include "common/async/work_queue.h"
#include "common/runtime.h"

namespace bootcache {

// Loads blocks of one version into the host cache before a desktop reads them. Errors are ignored;
// the desktop's own read reports them.
class PrefetchQueue {
 public:
  // These bound the bytes that a demand read can find ahead of it on the network's links.
  static constexpr std::size_t kMaxConcurrency = 12;
  static constexpr std::size_t kThrottledConcurrency = 4;
  static constexpr std::size_t kMaxQueuedBlockCount = 8192;

  PrefetchQueue(Runtime runtime, VersionReader& reader);

  // Returns whether the block is inside the image and not in the host cache.
  [[nodiscard]] bool is_block_missing(std::uint64_t block_index) const;

  // Fetches the block after those already queued, unless it is cached or outside the image.
  void enqueue_profile_block(std::uint32_t block_index);

  // Fetches the block at once. Precondition: is_block_missing(block_index).
  void start_readahead(std::uint64_t block_index, Priority priority);

  // Returns whether the nodes' caches had over two thirds of the recent readahead blocks.
  [[nodiscard]] bool are_nodes_warm() const { return node_hit_balance_ >= 0; }

  // Returns whether a profile block is queued or being fetched.
  [[nodiscard]] bool has_pending_blocks() const { return !pending_blocks_.empty(); }

  // Returns whether the nodes' memory hits have been too fast for a burst of them to matter.
  [[nodiscard]] bool is_network_fast() const;

  // While it is throttled, the queue fetches at most kThrottledConcurrency blocks at a time.
  void set_throttled(bool is_throttled) {
    queue_.set_max_concurrency(is_throttled ? kThrottledConcurrency : kMaxConcurrency);
  }
  [[nodiscard]] bool is_throttled() const { return queue_.get_max_concurrency() < kMaxConcurrency; }

  // Drops the blocks whose fetch has not started.
  void clear_queue();

 private:
  Task<> fetch_profile_block(std::uint32_t block_index);

  EventLoop& loop_;
  VersionReader& reader_;
  Counter& profile_fetches_;
  Counter& readahead_fetches_;
  // Queued or being fetched.
  boost::unordered_flat_set<std::uint32_t> pending_blocks_;
  std::size_t worker_count_ = 0;
  int node_hit_balance_ = 0;
  // Of the profile blocks that a node served from memory.
  std::int64_t memory_hit_count_ = 0;
  Duration memory_hit_duration_{};
  WorkQueue<std::uint32_t> queue_;
  TaskScope readahead_scope_;
};

}  // namespace bootcache
