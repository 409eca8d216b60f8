#pragma once

#include <map>
#include <set>

#include "cluster/fetch/reader_table.h"
#include "cluster/membership/ownership.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// While no node is healthy, an agent asks the next few agents, in the order of their names, before
// it reads a block from the array. A lookup causes no array read at the agent that answers it.
class NeighborLookup {
 public:
  using CacheReader = Function<std::optional<Block>(const Fingerprint& fingerprint)>;

  // One fetch of this agent from the array. While it exists, other agents wait for its block.
  class Fallback {
   public:
    Fallback(NeighborLookup& lookup, const BlockRequest& request);
    Fallback(const Fallback&) = delete;
    Fallback& operator=(const Fallback&) = delete;
    ~Fallback() { lookup_.fallbacks_.erase(entry_); }

    // Returns a neighbor's copy of the block. It waits for a neighbor's own fallback until a
    // probe has shown that the block is readable, and kFailoverTarget longer if
    // `needs_grace_period` or an outage has just ended.
    Task<Result<Block>> fetch_from_neighbors(ReaderTable& readers, bool needs_grace_period);

   private:
    friend class NeighborLookup;

    Task<Result<Block>> poll_neighbor(ClusterNode neighbor);

    NeighborLookup& lookup_;
    const BlockRequest& request_;
    std::multimap<Fingerprint, const Fallback*>::iterator entry_;
    bool is_asking_ = false;                                  // During fetch_from_neighbors.
    std::set<std::string, std::less<>> idle_neighbor_names_;  // They had no fallback when asked.
    bool has_waited_ = false;
    std::size_t pending_reply_count_ = 0;
  };

  NeighborLookup(Runtime runtime, Network& network, const CatalogReader& catalog,
                 std::string host_name);

  // This object outlives `methods`.
  void add_method(MethodTable& methods, CacheReader find_cached_block);

  // `duration` includes the time in this agent's array queue.
  void record_array_read(Duration duration) { array_read_duration_ = duration; }

 private:
  // Returns true if the last wait for a neighbor took much longer than this agent's own read.
  [[nodiscard]] bool is_waiting_slower() const;
  [[nodiscard]] std::vector<ClusterNode> list_neighbors() const;
  [[nodiscard]] bool has_fallback(const Fingerprint& fingerprint,
                                  std::string_view caller_name) const;

  EventLoop& loop_;
  const CatalogReader& catalog_;
  std::string host_name_;
  Metrics agent_metrics_;  // Not exported, because the daemon's peer metrics count nodes.
  std::unique_ptr<PeerClient> agents_;
  std::multimap<Fingerprint, const Fallback*> fallbacks_;
  Duration array_read_duration_{};
  Duration wait_duration_{};
  TimePoint wait_end_time_;
};

}  // namespace bootcache
