#include "cluster/fetch/cluster_source.h"

#include "array/recent_failures.h"
#include "cluster/fetch/array_probe.h"
#include "cluster/fetch/node_fetch.h"
#include "cluster/fetch/transfer_queue.h"
#include "cluster/rpc/failover_timing.h"
#include "common/async/async.h"
#include "common/async/backoff.h"
#include "common/async/hedge.h"
#include "common/log.h"

namespace bootcache {
namespace {

// The first fetch after this long reconnects to the nodes that have restarted meanwhile.
constexpr Duration kIdleDuration = 1min;
// For this long after a block's error, further reads of it try each source only once.
constexpr Duration kDamagedBlockLifetime = 1min;

class FailoverClusterSource final : public ClusterSource {
 public:
  FailoverClusterSource(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
                        BlockSource& fallback_source, Duration retry_timeout,
                        NeighborLookup* neighbors, ClusterClient client)
      : loop_(runtime.loop),
        fallback_source_(fallback_source),
        neighbors_(neighbors),
        retry_timeout_(retry_timeout),
        fallback_count_(runtime.metrics.add_counter(
            "bootcache_cluster_fallback_reads_total",
            "Blocks that the agent read from the array because no node delivered them.")),
        link_bytes_(runtime.metrics.add_counter(
            "bootcache_link_received_bytes_total",
            "Bytes of blocks, as transmitted, that a remote daemon fetched over its site's link.")),
        router_(loop_, peers, catalog, std::move(client)),
        array_monitor_(loop_, array, catalog,
                       std::bind_front(&FailoverClusterSource::call_any_node, this)),
        context_{runtime, peers, router_, array_monitor_} {
    peers.set_array_check(
        std::bind_front(&ArrayMonitor::has_array_answered_since, &array_monitor_));
    router_.update_ownership();
  }

  void hint_blocks(const VersionDigest& digest, std::span<const BlockHint> hints) override {
    hint_sender_.add_hints(router_.update_ownership(), digest, hints);
  }

  Task<Result<std::string>> call_owner(Fingerprint key, MethodCall call) override {
    return router_.call_ranked_nodes(key, std::move(call), kCandidateNodeCount);
  }

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    const bool is_queued = request.is_bulk && !demand.get_priority().is_awaited();
    return is_queued ? fetch_in_transfer(request, demand) : fetch_at_once(request, demand);
  }

 private:
  Task<Result<FetchedBlock>> fetch_in_transfer(BlockRequest request, Demand& demand) {
    const auto owner_index = router_.update_ownership().find_owner_index(
        request.fingerprint, [](std::size_t /*node_index*/) { return true; });
    TransferQueue::Entry entry(transfers_, request.address.digest, owner_index.value_or(0), demand);
    co_await entry.wait_for_start();
    co_return co_await fetch_at_once(request, demand);
  }

  // The miss policy is this function and fetch_in_rounds.
  Task<Result<FetchedBlock>> fetch_at_once(BlockRequest request, Demand& demand) {
    router_.update_ownership();
    request.crosses_link = router_.crosses_link();
    const TimePoint now = loop_.get_time();
    if (now - std::exchange(request_time_, now) >= kIdleDuration) context_.peers.connect_members();
    Miss miss{request, demand, NodeFetch(context_, request, demand)};
    while (true) {
      // Another host's fetch can bring the block into a node's cache while this one waits.
      Result<FetchedBlock> result = co_await hedge_task(miss, fetch_in_rounds(miss),
                                                        kFailoverTarget, &NodeFetch::poll_caches);
      if (result) {
        result->failover_duration = measure_failover(miss, *result, loop_.get_time() - now);
        damaged_blocks_.erase_failure(request.address);
        if (request.crosses_link) link_bytes_.Increment(result->encoded_size);
      }
      // A desktop may have joined just after the attempt of a prefetch failed.
      if (miss.nodes.is_final(result) || miss.has_timed_out || !miss.nodes.has_waiter())
        co_return result;
    }
  }

  struct Miss {
    const BlockRequest& request;
    Demand& demand;
    NodeFetch nodes;
    bool has_timed_out = false;   // Its retries have lasted retry_timeout_.
    bool has_left_array = false;  // It has cancelled its fallback for a node that recovered.
    // After its success, other agents must wait until the host cache has the block.
    std::unique_ptr<NeighborLookup::Fallback> finished_fallback{};
  };
  using Hedge = Task<Result<FetchedBlock>> (NodeFetch::*)();

  // After a failover, a slow delivery from a cache also uses up the deadline of the read's later
  // fetches. A longer wait than kFailoverTarget may have been for the array.
  static Duration measure_failover(const Miss& miss, const FetchedBlock& fetched,
                                   Duration elapsed_time) {
    const Duration lost_time = miss.nodes.get_failover_duration();
    const bool was_cached =
        fetched.origin == BlockOrigin::kNodeMemory || fetched.origin == BlockOrigin::kNodeDisk;
    if (lost_time == 0s || !was_cached) return lost_time;
    return std::clamp(elapsed_time, lost_time, lost_time + kFailoverTarget);
  }

  // Asks a slow owner's relay, then repeats rounds of the nodes and the array while a desktop
  // waits. Errors are retried for retry_timeout_, and an unavailable source without limit.
  Task<Result<FetchedBlock>> fetch_in_rounds(Miss& miss) {
    if (const auto route = select_relay(miss)) {
      Result<FetchedBlock> result = co_await miss.nodes.fetch_through_relay(*route);
      if (miss.nodes.is_final(result)) co_return result;
    }
    const BlockAddress& address = miss.request.address;
    const bool is_damaged =
        damaged_blocks_.find_failure_time(address, loop_.get_time()).has_value();
    Duration remaining_duration = is_damaged ? 0s : retry_timeout_;
    Backoff backoff(kMinFetchRetryDelay, kMaxFetchRetryDelay);
    bool has_read_array = false;  // A fallback that was cancelled does not count.
    while (true) {
      auto round = co_await fetch_from_nodes(miss);
      if (round.result) co_return std::move(*round.result);
      const bool is_last_round = remaining_duration <= 0s;
      // Nodes that return errors retry for all agents, so the load does not grow with their number.
      if (!has_read_array || is_last_round || !round.has_node_error) {
        const bool had_left_array = miss.has_left_array;
        Result<FetchedBlock> result = co_await fetch_from_other_sources(miss, round.has_node_error);
        if (miss.has_left_array != had_left_array) continue;
        has_read_array = true;
        if (miss.nodes.is_final(result) || !miss.nodes.has_waiter()) co_return result;
        round.has_outage |= is_outage(result.error());
        if (is_last_round && !round.has_outage) {
          miss.has_timed_out = true;
          damaged_blocks_.record_failure(address, loop_.get_time());
          co_return result;
        }
      }
      const Duration delay = backoff.take_next_delay(context_.runtime.random);
      remaining_duration = round.has_outage ? retry_timeout_ : remaining_duration - delay;
      co_await sleep_for(loop_, delay);
    }
  }

  // The round has a result unless the agent may read the array itself.
  Task<NodeFetch::Round> fetch_from_nodes(Miss& miss) {
    const Priority& priority = miss.demand.get_priority();
    while (true) {
      NodeFetch::Round round = co_await miss.nodes.fetch_with_failover();
      // In a cluster without nodes, an agent preloads from the array.
      if (!round.result && priority.is_idle_only() &&
          (priority.is_speculative() || !router_.update_ownership().get_nodes().empty())) {
        round.result =
            make_error(priority.is_speculative() ? ErrorCode::kDeclined : ErrorCode::kUnavailable,
                       "no node delivered the block: {}", miss.request.address.to_string());
      }
      if (round.result || !co_await miss.nodes.wait_for_late_node()) co_return round;
    }
  }

  [[nodiscard]] std::optional<NodeRouter::RelayRoute> select_relay(const Miss& miss) const {
    if (miss.demand.get_priority().is_preload() || miss.nodes.get_total_failover_duration() > 0s)
      return std::nullopt;
    return router_.select_relay(miss.request.fingerprint);
  }

  // The paths of the owner, the successor and this agent may all return wrong bytes.
  Task<Result<FetchedBlock>> fetch_from_other_sources(Miss& miss, bool has_node_error) {
    Result<FetchedBlock> result = co_await fetch_from_array_or_nodes(miss);
    if (has_node_error && !miss.nodes.is_final(result) &&
        (miss.nodes.has_waiter() || miss.demand.get_priority().is_preload())) {
      if (auto fetched = co_await miss.nodes.fetch_from_further_nodes()) co_return fetched;
    }
    co_return result;
  }

  // This agent's path to the array may never deliver the block.
  Task<Result<FetchedBlock>> fetch_from_array_or_nodes(Miss& miss) {
    // Past the deadline, each of a read's map fetches would add the delay.
    const bool is_past_deadline = miss.nodes.get_total_failover_duration() >= kMaxFailoverDuration;
    const Duration delay = is_past_deadline ? kMinFetchRetryDelay : kFailoverTarget;
    auto task = hedge_task(miss, fetch_from_array(miss), delay, &NodeFetch::retry_nodes);
    if (miss.has_left_array || router_.has_healthy_node()) return task;
    // The agent's array queue can outlast the nodes' outage by many seconds.
    return supervise_task(loop_, std::move(task), kMinFetchRetryDelay, kMinFetchRetryDelay,
                          [this, &miss]() -> Status {
                            miss.has_left_array = router_.has_healthy_node();
                            if (!miss.has_left_array) return {};
                            return make_error(ErrorCode::kUnavailable, "a node has recovered");
                          });
  }

  bool may_ask_neighbors() {
    return !router_.update_ownership().get_nodes().empty() && !router_.has_healthy_node();
  }

  Task<Result<FetchedBlock>> fetch_from_array(Miss& miss) {
    // Every agent preloads the same blocks, and would multiply the array's load.
    if (miss.demand.get_priority().is_preload() && !router_.update_ownership().get_nodes().empty())
      co_return make_error(ErrorCode::kUnavailable, "no node delivers the block");
    auto fallback = neighbors_ != nullptr
                        ? std::make_unique<NeighborLookup::Fallback>(*neighbors_, miss.request)
                        : nullptr;
    if (fallback && may_ask_neighbors()) {
      const TimePoint start_time = loop_.get_time();
      const bool needs_grace_period = miss.nodes.get_total_failover_duration() < kReplyDeadline;
      if (auto block = co_await fallback->fetch_from_neighbors(array_monitor_, needs_grace_period))
        co_return FetchedBlock{block.take_value(), BlockOrigin::kArrayFallback};
      // A longer wait was for the array.
      miss.nodes.add_failover_duration(std::min(loop_.get_time() - start_time, kFailoverTarget));
    }
    log_debug("array_fallback", "{}", miss.request.address.to_string());
    const TimePoint read_time = loop_.get_time();
    FetchedBlock fetched = CO_TRY(co_await fallback_source_.fetch_block(miss.request, miss.demand));
    if (neighbors_ != nullptr) neighbors_->record_array_read(loop_.get_time() - read_time);
    miss.finished_fallback = std::move(fallback);
    fallback_count_.Increment();
    fetched.origin = BlockOrigin::kArrayFallback;
    co_return fetched;
  }

  // Runs `task` and, after `delay` if a desktop waits, `hedge` as well.
  Task<Result<FetchedBlock>> hedge_task(Miss& miss, Task<Result<FetchedBlock>> task, Duration delay,
                                        Hedge hedge) {
    return run_hedged(loop_, {.delay = delay, .is_first_error_final = true},
                      [=, this, &miss, task = std::move(task)](std::size_t index) mutable {
                        return index == 0 ? std::move(task) : run_for_waiter(miss, delay, hedge);
                      });
  }

  Task<Result<FetchedBlock>> run_for_waiter(Miss& miss, Duration check_interval, Hedge hedge) {
    while (!miss.nodes.has_waiter()) co_await sleep_for(loop_, check_interval);
    co_return co_await std::invoke(hedge, miss.nodes);
  }

  // Keeps using a node while its probes succeed, because the paths of several others may hang.
  Task<Result<std::string>> call_any_node(MethodCall call, NetworkAddress excluded_node) {
    Fingerprint key;
    key.words.fill(context_.runtime.random());
    key = std::exchange(probe_key_, {}).value_or(key);
    NodeRouter::Addresses excluded_addresses = {std::move(excluded_node)};
    Result<std::string> reply = co_await router_.call_ranked_nodes(
        key, std::move(call), /*max_attempt_count=*/1, std::move(excluded_addresses));
    if (reply) probe_key_ = key;
    co_return reply;
  }

  EventLoop& loop_;
  BlockSource& fallback_source_;
  NeighborLookup* neighbors_;
  Duration retry_timeout_;
  RecentFailures damaged_blocks_{kDamagedBlockLifetime};
  Counter& fallback_count_;
  Counter& link_bytes_;
  TimePoint request_time_ = loop_.get_time() - kIdleDuration;
  std::optional<Fingerprint> probe_key_;
  NodeRouter router_;
  ArrayMonitor array_monitor_;
  NodeFetch::Context context_;
  HintSender hint_sender_{loop_, context_.peers};
  TransferQueue transfers_{context_.runtime};
};

}  // namespace

std::unique_ptr<ClusterSource> make_cluster_source(Runtime runtime, PeerClient& peers,
                                                   CatalogReader& catalog, Array& array,
                                                   BlockSource& fallback_source,
                                                   Duration retry_timeout,
                                                   NeighborLookup* neighbors,
                                                   ClusterClient client) {
  return std::make_unique<FailoverClusterSource>(runtime, peers, catalog, array, fallback_source,
                                                 retry_timeout, neighbors, std::move(client));
}

}  // namespace bootcache
