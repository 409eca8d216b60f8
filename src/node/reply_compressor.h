#pragma once

#include <array>
#include <mutex>

#include "cache/memory_cache.h"

namespace bootcache {

// Compresses the blocks that a node sends, once each, and keeps the results in its memory cache.
// A block that nobody requests therefore costs nothing (journal/wire-costs.md). Thread-safe.
class ReplyCompressor {
 public:
  explicit ReplyCompressor(MemoryCache& memory) : memory_(memory) {}

  // Replaces `block` with its compressed form, if it has one. The first reply with a block stays
  // raw if it `is_urgent`: on a fast link, compression would delay it by 0.1 ms, and many such
  // blocks are never requested again. Returns true if this call has compressed the block.
  bool compress_block(Block& block, bool is_urgent);

 private:
  // Selected by fingerprint. Concurrent replies with one block wait for a single compression.
  struct Shard {
    std::mutex mutex;
    // The blocks that were recently sent. Direct-mapped.
    std::array<std::uint16_t, 256> sent_tags{};
  };

  MemoryCache& memory_;
  std::array<Shard, 256> shards_;
};

}  // namespace bootcache
