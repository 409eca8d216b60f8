#pragma once

#include "cluster/fetch/late_files.h"
#include "cluster/fetch/node_router.h"
#include "cluster/fetch/request_monitor.h"
#include "common/async/async_mutex.h"

namespace bootcache {

// An agent's requests to nodes for one block. The miss policy in cluster_source.cc combines them.
class NodeFetch {
 public:
  // What the fetches of one agent share.
  struct Context {
    Runtime runtime;
    PeerClient& peers;
    NodeRouter& router;
    ArrayMonitor& array_monitor;
    Counter& failover_count = runtime.metrics.add_counter(
        "bootcache_cluster_failovers_total",
        "Block requests that a node did not deliver, and that were repeated or moved.");
    Counter& relayed_count = runtime.metrics.add_counter(
        "bootcache_cluster_relayed_fetches_total",
        "Block requests sent through another node, because their owner was slow.");
    LateFiles late_files{};
    std::map<BlockAddress, AsyncMutex> file_mutexes{};  // By the address of the first block.
    TimePoint overload_end_time{};  // Until then, a healthy node has just failed to reply at all.
  };

  struct Round {
    std::optional<Result<FetchedBlock>> result;  // Set if it is_final.
    bool has_node_error = false;                 // A healthy node has found no intact copy.
    bool has_outage = false;                     // A healthy node waits for its source.

    void record_error(const Error& error, bool is_node_healthy);
  };

  NodeFetch(Context& context, const BlockRequest& request, Demand& demand)
      : context_(context), request_(request), demand_(demand) {}

  // Fails as soon as either node of `route` is unhealthy.
  Task<Result<FetchedBlock>> fetch_through_relay(NodeRouter::RelayRoute route);
  // Asks the owner and then its successor, and the caches of the other candidate nodes.
  Task<Round> fetch_with_failover();
  // Asks the nodes after the owner and its successor, whose paths to the array may be intact.
  Task<Result<FetchedBlock>> fetch_from_further_nodes();
  // While no node is healthy, waits for one that may answer late. Returns true if it has.
  Task<bool> wait_for_late_node();
  // These two return only with the block. poll_caches causes no array read.
  Task<Result<FetchedBlock>> retry_nodes();
  Task<Result<FetchedBlock>> poll_caches();

  // Returns whether `result` is the block or a declined speculation, so no other source is asked.
  [[nodiscard]] bool is_final(const Result<FetchedBlock>& result) const {
    return result ||
           (result.error().code == ErrorCode::kDeclined && demand_.get_priority().is_speculative());
  }
  [[nodiscard]] bool has_waiter() const { return demand_.get_priority().waiter_count > 0; }
  void add_failover_duration(Duration duration) { failover_duration_ += duration; }
  // How long this fetch, and the whole read, have waited for nodes that did not deliver.
  [[nodiscard]] Duration get_failover_duration() const { return failover_duration_; }
  [[nodiscard]] Duration get_total_failover_duration() const {
    return demand_.get_priority().failover_duration + failover_duration_;
  }

 private:
  // Returns the late nodes of earlier rounds, so that this one reaches the nodes after them.
  NodeRouter::Addresses list_skipped_nodes();
  // Like NodeRouter::select_owner, but prefers a node whose reads of the file are not late.
  std::optional<NetworkAddress> select_node(NodeRouter::Addresses failed_addresses);
  Task<Round> fetch_preload_from_successors(NetworkAddress owner_address, Error error);
  [[nodiscard]] int get_preload_attempt_count(const Error& error) const;
  // Returns whether an idle-only request that got `error` from `address` gets another attempt.
  Task<bool> may_repeat_preload(const NetworkAddress& address, const Error& error,
                                int failure_count);
  Task<Result<FetchedBlock>> run_attempt(const NetworkAddress& address);
  // While a desktop waits, repeats a request whose --no-copy source is unavailable.
  Task<Result<FetchedBlock>> wait_for_source(const NetworkAddress& address,
                                             RequestMonitor& monitor);
  // Cancels `attempt`, which depends on the node at `address`, when `monitor` decides so.
  Task<Result<FetchedBlock>> monitor_attempt(Task<Result<FetchedBlock>> attempt,
                                             const NetworkAddress& address, RequestMonitor& monitor,
                                             bool may_leave_slow_link = true);
  // Sends cache-only requests to the candidate nodes that rank before `end_address`, except to
  // `asked_addresses`, which it extends.
  Task<std::optional<FetchedBlock>> fetch_from_caches(std::optional<NetworkAddress> end_address,
                                                      NodeRouter::Addresses& asked_addresses);
  Task<Result<FetchedBlock>> repeat_requests();
  // Asks the node after those whose reads hang like this agent's, although probes succeed.
  Task<Result<FetchedBlock>> fetch_past_late_nodes();
  Task<Result<FetchedBlock>> poll_cache(std::size_t rank);

  Context& context_;
  EventLoop& loop_ = context_.runtime.loop;
  PeerClient& peers_ = context_.peers;
  const BlockRequest& request_;
  Demand& demand_;
  Duration failover_duration_{};
  std::optional<NetworkAddress> awaited_address_;
  NodeRouter::Addresses late_addresses_;  // Their reads were late while another path had the block.
  NodeRouter::Addresses excluded_addresses_;  // Those that fetch_past_late_nodes does not ask.
  std::size_t skipped_node_count_ = 0;
  std::optional<NetworkAddress> late_owner_address_;  // A relayed request has left it.
};

}  // namespace bootcache
