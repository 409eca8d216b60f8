#include <algorithm>

#include "common/async/async.h"
#include "node/transfer.h"

namespace bootcache {
namespace {

// The argument is the sender's name, host and port, then the fingerprints. The result lists those
// that the sender did not deliver.
constexpr const char* kOfferMethod = "offer_blocks_v1";
constexpr const char* kColdState = "cold";
constexpr const char* kWarmState = "warm";

constexpr std::size_t kSampledNodeCount = 8;
// These two bound the blocks in flight, however many nodes offer at once.
constexpr std::size_t kMaxActiveOfferCount = 4;
constexpr std::size_t kFetchesPerOffer = 8;
// An offer can wait behind those of every other node. Heartbeats detect a failure sooner.
constexpr Duration kOfferTimeout = 10min;

}  // namespace

Task<Result<std::vector<Fingerprint>>> offer_blocks(PeerClient& peers, NetworkAddress owner_address,
                                                    ClusterNode sender,
                                                    std::vector<Fingerprint> fingerprints) {
  Bytes argument;
  ByteWriter writer(argument);
  write_node(writer, sender);
  writer.write_bytes(std::as_bytes(std::span(fingerprints)));
  const std::string reply = CO_TRY(co_await peers.call_method(
      std::move(owner_address), {.method = kOfferMethod,
                                 .argument = std::string(to_text(argument)),
                                 .timeout = kOfferTimeout,
                                 .read_class = ReadClass::kPreload}));
  ByteReader reader(to_bytes(reply));
  co_return read_argument_list<Fingerprint>(reader, kOfferMethod);
}

TransferReceiver::TransferReceiver(const TransferContext& context, AdmissionCheck admit_block)
    : context_(context),
      admit_block_(std::move(admit_block)),
      offer_slots_(context.runtime.loop, kMaxActiveOfferCount),
      received_blocks_(context.runtime.metrics.add_counter(
          "bootcache_transfer_received_blocks_total",
          "Blocks copied in the background from their previous owners.")) {
  context.methods[kOfferMethod] =
      Method::make_cancellable(std::bind_front(&TransferReceiver::accept_offer, this));
  context.methods[kCacheStateMethod] = [this](const std::string&) { return report_cache_state(); };
  tasks_.spawn_task(detect_cold_cluster());
}

// Hashing spreads blocks over all nodes, so a sample shows whether the cluster has any. If the
// sample consists of other new nodes, the offers still arrive.
Task<> TransferReceiver::detect_cold_cluster() {
  std::vector<ClusterNode> nodes;
  std::ranges::sample(context_.membership.get_ownership().get_nodes(), std::back_inserter(nodes),
                      kSampledNodeCount, context_.runtime.random);
  std::vector<Task<Result<std::string>>> calls;
  for (const ClusterNode& node : nodes) {
    if (node.name == context_.membership.get_local_node().name) continue;
    calls.push_back(
        context_.peers.call_method(node.address, {.method = kCacheStateMethod, .timeout = 1s}));
  }
  for (const auto& state : co_await gather_results(context_.runtime.loop, std::move(calls))) {
    if (state && *state == kWarmState) co_return;
  }
  context_.membership.finish_joining();
}

Task<Result<std::string>> TransferReceiver::report_cache_state() {
  co_return co_await context_.cache.is_empty() ? kColdState : kWarmState;
}

Task<Result<std::string>> TransferReceiver::accept_offer(std::string argument) {
  ByteReader reader(to_bytes(argument));
  const ClusterNode sender = read_node(reader);
  const auto fingerprints = CO_TRY(read_argument_list<Fingerprint>(reader, kOfferMethod));

  context_.membership.renew_source(sender);
  context_.membership.renew_joining();
  const AsyncSemaphore::Lock slot = co_await offer_slots_.acquire_lock();
  std::vector<Fingerprint> undelivered_blocks;
  CO_TRY(co_await run_until_first_error(
      context_.runtime.loop, fingerprints.size(), kFetchesPerOffer, [&](std::size_t index) {
        return receive_block(sender.address, fingerprints[index], undelivered_blocks);
      }));
  co_return std::string(to_text(std::as_bytes(std::span(undelivered_blocks))));
}

Task<Status> TransferReceiver::receive_block(const NetworkAddress& sender_address,
                                             Fingerprint fingerprint,
                                             std::vector<Fingerprint>& undelivered_blocks) {
  if (co_await context_.cache.contains_block(fingerprint)) co_return {};
  co_await context_.cache.wait_for_disk_recovery();
  if (!co_await admit_block_(fingerprint)) co_return {};
  const Result<FetchedBlock> fetched =
      co_await context_.peers.fetch_cached_block(sender_address, fingerprint, ReadClass::kPreload);
  if (!fetched) {
    if (fetched.error().code != ErrorCode::kNotFound) co_return Failure(fetched.error());
    undelivered_blocks.push_back(fingerprint);
    co_return {};
  }
  context_.cache.insert_block(fetched->block);
  received_blocks_.Increment();
  co_await context_.cache.wait_until_written(fingerprint);
  co_return {};
}

}  // namespace bootcache
