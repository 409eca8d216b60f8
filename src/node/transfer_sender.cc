#include "cluster/rpc/json_method.h"
#include "common/async/async.h"
#include "common/log.h"
#include "node/transfer.h"

namespace bootcache {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TransferStatus, catalog_sequence_number,
                                                offered_block_count, pending_node_names,
                                                unreachable_node_names)

namespace {

constexpr const char* kTransferStatusMethod = "get_transfer_status";
constexpr std::size_t kBlocksPerOffer = 256;
constexpr std::size_t kMaxConcurrentOfferCount = 8;
constexpr Duration kOfferRetryDelay = 500ms;

}  // namespace

// Each node becomes the successor of nearly every dead node, and probes ten of them per second.
Duration compute_probe_interval(std::size_t unreachable_count) {
  return std::clamp<Duration>(static_cast<int>(unreachable_count) * 100ms, 2s, 20s);
}

Task<Result<TransferStatus>> fetch_transfer_status(EventLoop& loop, Network& network,
                                                   NetworkAddress node_address) {
  co_return decode_json_reply<TransferStatus>(co_await call_method(
      loop, network, std::move(node_address), {.method = kTransferStatusMethod}));
}

TransferSender::TransferSender(const TransferContext& context, CatalogReader& catalog)
    : context_(context),
      catalog_(catalog),
      owner_added_(context.runtime.loop),
      offered_blocks_(context.runtime.metrics.add_counter("bootcache_transfer_offered_blocks_total",
                                                          "Blocks offered to their new owners.")) {
  context.methods[kTransferStatusMethod] = [this](const std::string& /*argument*/) {
    return encode_json(get_status());
  };
  Gauge& pending_nodes = context.runtime.metrics.add_gauge(
      "bootcache_transfer_pending_nodes",
      "Nodes that may lack blocks that this node holds for them. A drain has finished at 0.");
  collector_ = context.runtime.metrics.add_collector(
      [this, &pending_nodes] { pending_nodes.Set(get_status().pending_node_names.size()); });
  tasks_.spawn_task(watch_membership());
  tasks_.spawn_task(run_transfers());
}

void TransferSender::record_array_read(const Fingerprint& fingerprint) {
  const ClusterNode* owner = context_.membership.get_ownership().find_owner(fingerprint);
  if (owner == nullptr || owner->name == context_.membership.get_local_node().name) return;
  if (unreachable_names_.insert(owner->name).second) owner_added_.notify_all();
}

TransferStatus TransferSender::get_status() const {
  std::set<std::string> names = unreachable_names_;
  names.insert(pending_names_.begin(), pending_names_.end());
  names.insert(active_names_.begin(), active_names_.end());
  return {.catalog_sequence_number = sequence_number_,
          .offered_block_count = static_cast<std::uint64_t>(offered_blocks_.Value()),
          .pending_node_names = {names.begin(), names.end()},
          .unreachable_node_names = {unreachable_names_.begin(), unreachable_names_.end()}};
}

Task<> TransferSender::watch_membership() {
  std::vector<ClusterNode> nodes;
  while (true) {
    sequence_number_ = catalog_.get_catalog().sequence_number;
    if (nodes != context_.membership.get_ownership().get_nodes()) {
      nodes = context_.membership.get_ownership().get_nodes();
      unreachable_names_.clear();
      active_names_.clear();  // The scan in progress has the old ownership.
      for (const ClusterNode& node : nodes) pending_names_.insert(node.name);
      pending_names_.erase(context_.membership.get_local_node().name);
      owner_added_.notify_all();
    }
    co_await catalog_.wait_for_change(sequence_number_);
  }
}

Task<> TransferSender::run_transfers() {
  EventLoop& loop = context_.runtime.loop;
  TimePoint next_probe_time;
  while (true) {
    if (!pending_names_.empty()) {
      co_await offer_to_pending_owners();
      next_probe_time = loop.get_time() + compute_probe_interval(unreachable_names_.size());
    } else if (unreachable_names_.empty()) {
      co_await owner_added_.wait_for_notification();
    } else if (loop.get_time() < next_probe_time) {
      co_await owner_added_.wait_for_notification(next_probe_time - loop.get_time());
    } else {
      co_await probe_unreachable_owners();
      next_probe_time = loop.get_time() + compute_probe_interval(unreachable_names_.size());
    }
  }
}

// An empty offer is much cheaper than listing the cache for a node that is still down.
Task<> TransferSender::probe_unreachable_owners() {
  std::vector<std::string> names;
  std::vector<Task<Result<std::vector<Fingerprint>>>> probes;
  for (const ClusterNode& node : context_.membership.get_ownership().get_nodes()) {
    if (!unreachable_names_.contains(node.name)) continue;
    names.push_back(node.name);
    probes.push_back(
        offer_blocks(context_.peers, node.address, context_.membership.get_local_node(), {}));
  }
  unreachable_names_ = {names.begin(), names.end()};
  const auto results = co_await gather_results(context_.runtime.loop, std::move(probes));
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (!results[index]) continue;
    unreachable_names_.erase(names[index]);
    pending_names_.insert(names[index]);
  }
}

Task<> TransferSender::offer_to_pending_owners() {
  active_names_ = std::exchange(pending_names_, {});
  Scan scan{.ownership = context_.membership.get_ownership()};
  scan.batches.resize(scan.ownership.get_nodes().size());
  const double initial_block_count = offered_blocks_.Value();
  co_await context_.cache.visit_fingerprints([&](std::vector<Fingerprint> fingerprints) {
    return add_to_batches(scan, std::move(fingerprints));
  });
  co_await run_concurrently(context_.runtime.loop, scan.batches.size(), kMaxConcurrentOfferCount,
                            [&](std::size_t owner_index) { return send_batch(scan, owner_index); });
  active_names_.clear();
  if (offered_blocks_.Value() > initial_block_count) {
    log_info("transfer_finished", "offered_block_count={} unreachable_node_count={}",
             offered_blocks_.Value() - initial_block_count, unreachable_names_.size());
  }
}

Task<> TransferSender::add_to_batches(Scan& scan, std::vector<Fingerprint> fingerprints) {
  for (const Fingerprint& fingerprint : fingerprints) {
    const ClusterNode* owner = scan.ownership.find_owner(fingerprint);
    if (owner == nullptr || !active_names_.contains(owner->name)) continue;
    const std::size_t owner_index = owner - scan.ownership.get_nodes().data();
    scan.batches[owner_index].push_back(fingerprint);
    if (scan.batches[owner_index].size() == kBlocksPerOffer) co_await send_batch(scan, owner_index);
  }
}

Task<> TransferSender::send_batch(Scan& scan, std::size_t owner_index) {
  const ClusterNode& owner = scan.ownership.get_nodes()[owner_index];
  std::vector<Fingerprint> batch = std::exchange(scan.batches[owner_index], {});
  while (!batch.empty() && active_names_.contains(owner.name)) {
    const auto undelivered_blocks = co_await offer_blocks(
        context_.peers, owner.address, context_.membership.get_local_node(), batch);
    if (!undelivered_blocks) {
      log_info("transfer_deferred", "node={} error={}", owner.name,
               undelivered_blocks.error().message);
      active_names_.erase(owner.name);
      unreachable_names_.insert(owner.name);
      co_return;
    }
    // The cache answers with a miss while its disk is slow, but keeps the block.
    for (const Fingerprint& fingerprint : std::exchange(batch, {})) {
      if (std::ranges::count(*undelivered_blocks, fingerprint) > 0 &&
          co_await context_.cache.contains_block(fingerprint)) {
        batch.push_back(fingerprint);
      } else {
        offered_blocks_.Increment();
      }
    }
    if (!batch.empty()) co_await sleep_for(context_.runtime.loop, kOfferRetryDelay);
  }
}

}  // namespace bootcache
