#pragma once

#include "array/recent_failures.h"
#include "cluster/fetch/block_fetch.h"
#include "cluster/fetch/neighbor_lookup.h"
#include "cluster/fetch/node_router.h"

namespace bootcache {

// A client's miss. It walks the block's ranking, and leaves a node only if that is not alive or its
// link is slow. Without a node, it asks other agents and then reads the array. BlockFetch handles
// every delay and error of the array.
//
// While a desktop waits, it also takes the block from any node's cache, and retries errors; see
// journal/read-liveness.md.
class NodeFetch {
 public:
  // What the fetches of one client share.
  struct Context {
    Runtime runtime;
    PeerClient& peers;
    NodeRouter& router;
    BlockFetch::Context& readers;
    BlockSource& fallback_source;
    NeighborLookup* neighbors;
    Duration retry_timeout;
    Counter& failover_count = runtime.metrics.add_counter(
        "bootcache_cluster_failovers_total",
        "Block requests that a node did not deliver, and that were repeated or moved.");
    Counter& relayed_count = runtime.metrics.add_counter(
        "bootcache_cluster_relayed_fetches_total",
        "Block requests sent through another node, because their owner was slow.");
    Counter& fallback_count = runtime.metrics.add_counter(
        "bootcache_cluster_fallback_reads_total",
        "Blocks that the agent read from the array because no node delivered them.");
    // For a minute after a block's error, further reads of it get only one round.
    RecentFailures damaged_blocks{1min};
    TimePoint overload_end_time{};  // Until then, a healthy node has just failed to reply at all.
  };

  NodeFetch(Context& context, const BlockRequest& request, Demand& demand);

  Task<Result<FetchedBlock>> fetch_block();

 private:
  using Read = BlockFetch::Read;

  // How the wait for a node has ended, if the fetch has no result.
  enum class Outcome {
    kError,       // It has returned an error, and so have the readers after it.
    kLost,        // It is not alive.
    kSlow,        // Its link is slow.
    kOverloaded,  // It is healthy, but has not replied at all.
  };

  Task<> run_round(int max_error_count);
  Task<> ask_relay(NodeRouter::RelayRoute route, NodeRouter::Addresses& left_addresses);
  Task<> search_successors(NetworkAddress owner_address);
  [[nodiscard]] bool needs_cache_search(const std::optional<NetworkAddress>& address) const;
  Task<Outcome> ask_node(NetworkAddress address, int max_error_count,
                         std::optional<NetworkAddress> relay_address = std::nullopt);
  // Returns an outcome if the request should leave the node at `address`.
  std::optional<Outcome> check_node(const NetworkAddress& address, Duration earlier_wait_duration);
  // Adds `address`, and any successors whose links are slow too, to `left_addresses`.
  void leave_node(const NetworkAddress& address, Outcome outcome,
                  NodeRouter::Addresses& left_addresses);
  // Returns false if the nodes should be asked again.
  Task<bool> ask_array();
  Task<> wait_for_result(TimePoint end_time);
  void update_fetch();

  // Fails as soon as either node is unhealthy.
  Read fetch_through_relay(const NetworkAddress& relay_address,
                           const NetworkAddress& owner_address);
  // While a desktop waits, repeats a request whose --no-copy source is unavailable.
  Read fetch_from_node(NetworkAddress address);
  Read fetch_from_array(BlockRequest request);
  // Asks the caches of the nodes up to `end_address` that get no full request.
  Task<> search_caches(std::optional<NetworkAddress> end_address,
                       const NodeRouter::Addresses& left_addresses);
  Read poll_cache(std::size_t rank);

  [[nodiscard]] bool has_waiter() const { return demand_.get_priority().waiter_count > 0; }
  // Every agent preloads the same blocks, and would multiply the array's load.
  [[nodiscard]] bool may_read_array() const;

  Context& context_;
  EventLoop& loop_ = context_.runtime.loop;
  PeerClient& peers_ = context_.peers;
  NodeRouter& router_ = context_.router;
  const BlockRequest& request_;
  Demand& demand_;
  TimePoint start_time_ = loop_.get_time();
  std::optional<NetworkAddress> awaited_address_;
  bool is_polling_caches_ = false;
  bool has_left_array_ = false;  // It has cancelled its fallback for a node that recovered.
  // After its success, other agents must wait until the host cache has the block.
  std::unique_ptr<NeighborLookup::Fallback> finished_fallback_;
  BlockFetch fetch_;
};

}  // namespace bootcache
