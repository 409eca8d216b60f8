#include "cluster/fetch/cluster_source.h"

#include "cluster/fetch/node_fetch.h"
#include "cluster/fetch/transfer_queue.h"

namespace bootcache {
namespace {

// The first fetch after this long reconnects to the nodes that have restarted meanwhile.
constexpr Duration kIdleDuration = 1min;

class FailoverClusterSource final : public ClusterSource {
 public:
  FailoverClusterSource(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
                        BlockSource& fallback_source, Duration retry_timeout,
                        NeighborLookup* neighbors, ClusterClient client)
      : loop_(runtime.loop),
        link_bytes_(runtime.metrics.add_counter(
            "bootcache_link_received_bytes_total",
            "Bytes of blocks, as transmitted, that a remote daemon fetched over its site's link.")),
        readers_(runtime, peers, catalog, array, client.host_name,
                 /*includes_own_node=*/!client.asks_main_site),
        router_(loop_, peers, catalog, std::move(client)),
        context_{runtime, peers, router_, readers_, fallback_source, neighbors, retry_timeout} {
    router_.update_ownership();
  }

  void hint_blocks(const VersionDigest& digest, std::span<const BlockHint> hints) override {
    hint_sender_.add_hints(router_.update_ownership(), digest, hints);
  }

  Task<Result<std::string>> call_owner(Fingerprint key, MethodCall call) override {
    return router_.call_ranked_nodes(key, std::move(call));
  }

  [[nodiscard]] std::optional<ReadState> find_read_state(
      const Fingerprint& fingerprint) const override {
    return readers_.find_remote_state(fingerprint);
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

  Task<Result<FetchedBlock>> fetch_at_once(BlockRequest request, Demand& demand) {
    router_.update_ownership();
    request.crosses_link = router_.crosses_link();
    const TimePoint now = loop_.get_time();
    if (now - std::exchange(request_time_, now) >= kIdleDuration) context_.peers.connect_members();
    NodeFetch fetch(context_, request, demand);
    Result<FetchedBlock> result = co_await fetch.fetch_block();
    if (result && request.crosses_link) link_bytes_.Increment(result->encoded_size);
    co_return result;
  }

  EventLoop& loop_;
  Counter& link_bytes_;
  TimePoint request_time_ = loop_.get_time() - kIdleDuration;
  BlockFetch::Context readers_;
  NodeRouter router_;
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
