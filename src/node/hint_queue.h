#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "cluster/fetch/block_hints.h"

namespace bootcache {

// Distinct hinted blocks, nearest first. Among distances within a factor of two, the newest is
// first.
class HintQueue {
 public:
  static constexpr std::size_t kCapacity = 16384;
  // By then the boot has read the block itself, or has moved on.
  static constexpr Duration kHintLifetime = 10s;

  // A repeated hint keeps the lower distance. A full queue drops its last hint.
  void push_hint(const VersionBlockHint& hint, TimePoint now);
  // Skips expired hints.
  std::optional<BlockRequest> pop_hint(TimePoint now);

 private:
  struct Key {
    int distance_rank = 0;
    std::int64_t negated_sequence_number = 0;
    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    BlockRequest request;
    TimePoint expiry_time;
  };
  using Entries = std::map<Key, Entry>;

  Entry take_entry(Entries::iterator position);

  Entries entries_;
  boost::unordered_flat_map<Fingerprint, Entries::iterator> positions_;
  std::int64_t sequence_number_ = 0;
};

}  // namespace bootcache
