#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "agent/version/version_reader.h"
#include "cluster/fetch/cluster_source.h"

namespace bootcache {

// Asks the owners to read the blocks around one version's unpredicted reads into their own caches.
// It reaches further than Readahead, because a wrong guess costs no host link and no host memory
// (journal/speculation.md).
class ReadAround {
 public:
  ReadAround(EventLoop& loop, ClusterSource& cluster, const VersionReader& reader)
      : loop_(loop), cluster_(cluster), reader_(reader) {}

  // Hints are sent only shortly after this call, because warm nodes need none.
  void record_array_read() { array_read_time_ = loop_.get_time(); }

  void hint_neighbors(ByteRange range);

 private:
  void append_group_hints(std::uint64_t group_index, std::uint32_t distance,
                          std::vector<BlockHint>& hints);

  EventLoop& loop_;
  ClusterSource& cluster_;
  const VersionReader& reader_;
  std::optional<TimePoint> array_read_time_;
  // Both restart with each period, because a busy node drops hints.
  TimePoint period_start_time_;
  boost::unordered_flat_set<std::uint64_t> hinted_groups_;
  std::int64_t remaining_hint_count_ = 0;
};

}  // namespace bootcache
