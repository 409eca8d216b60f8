#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "common/metrics.h"
#include "image/block.h"

namespace bootcache {

// A bounded, scan-resistant set of blocks, keyed by fingerprint. Lookups are thread-safe, do not
// allocate and take no contended lock. Everything else runs on the main loop.
class MemoryCache {
 public:
  // `capacity_bytes` covers the blocks and their index. Usage grows with the data.
  MemoryCache(std::uint64_t capacity_bytes, Metrics& metrics);
  ~MemoryCache();

  // Counts as a use of the block.
  [[nodiscard]] std::optional<Block> find_block(const Fingerprint& fingerprint);
  // Does not count as a use.
  [[nodiscard]] bool contains_block(const Fingerprint& fingerprint) const;

  [[nodiscard]] std::uint64_t get_capacity_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace bootcache
