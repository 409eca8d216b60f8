#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "array/array_source.h"
#include "node/hint_queue.h"
#include "node/node_cache.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Loads the blocks that agents hint at, in idle array time and into free capacity; see
// journal/speculation.md.
class Speculator {
 public:
  // Adds the hint method to `methods`.
  Speculator(Runtime runtime, const CatalogReader& catalog, const ArraySource& array_source,
             NodeCache& cache, MethodTable& methods);

  // Returns false if a speculated block might be evicted before a boot reads it, which would read
  // it from the array twice.
  bool has_capacity();

 private:
  Duration accept_hints(const std::vector<VersionBlockHint>& hints);
  Task<> load_hinted_blocks();

  EventLoop& loop_;
  const CatalogReader& catalog_;
  const ArraySource& array_source_;
  NodeCache& cache_;
  Counter& hint_count_;
  Counter& block_count_;
  std::optional<std::uint64_t> catalog_sequence_number_;
  std::uint64_t min_capacity_bytes_ = 0;
  HintQueue queue_;
  boost::unordered_flat_set<Fingerprint> loading_fingerprints_;  // One for each task.
  TaskScope tasks_;
};

}  // namespace bootcache
