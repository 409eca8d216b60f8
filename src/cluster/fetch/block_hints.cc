#include "cluster/fetch/block_hints.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// kHintMethod's argument is a sequence of these, and its result a u32 delay in milliseconds.
static_assert(sizeof(VersionBlockHint) == 72);

// Limits an agent to 4,000 batches per second. A node's share of the array falls just as fast with
// the number of nodes: it reads about three blocks per interval.
constexpr Duration kBatchIntervalPerNode = 250us;
constexpr std::size_t kMaxPendingHintCount = 8192;
constexpr std::size_t kMinBatchCapacity = 32;
constexpr Duration kFailedBatchDelay = 1s;
constexpr Duration kMaxBatchDelay = 1min;

Duration decode_batch_delay(const Result<std::string>& reply) {
  if (!reply) return kFailedBatchDelay;
  return std::min<Duration>(1ms * ByteReader(to_bytes(*reply)).read_value<std::uint32_t>(),
                            kMaxBatchDelay);
}

Result<std::string> serve_hints(HintHandler& handle_hints, std::string_view argument) {
  ByteReader reader(to_bytes(argument));
  const auto hints = TRY(read_argument_list<VersionBlockHint>(reader, kHintMethod));
  const auto delay_ms = static_cast<std::uint32_t>(handle_hints(hints) / 1ms);
  return std::string(to_text(view_object_bytes(delay_ms)));
}

}  // namespace

void HintSender::add_hints(const Ownership& ownership, const VersionDigest& digest,
                           std::span<const BlockHint> hints) {
  if (ownership.get_nodes().empty()) return;
  node_count_ = ownership.get_nodes().size();
  for (const BlockHint& hint : hints) {
    const ClusterNode& node = *ownership.find_owner(hint.fingerprint);
    const auto [entry, is_new] = batches_.try_emplace(node.name);
    Batch& batch = entry->second;
    if (batch.size() >= std::max(kMaxPendingHintCount / node_count_, kMinBatchCapacity))
      batch.pop_front();
    batch.push_back({digest, hint});
    if (is_new) tasks_.spawn_task(send_batches(node, batch));
  }
}

Task<> HintSender::send_batches(ClusterNode node, Batch& batch) {
  co_await sleep_for(loop_, 1us);  // The caller adds more hints, and sends its own fetch first.
  while (!batch.empty()) {
    std::string argument;
    for (const VersionBlockHint& hint : batch) argument += to_text(view_object_bytes(hint));
    batch.clear();
    const TimePoint next_time =
        loop_.get_time() + static_cast<int>(node_count_) * kBatchIntervalPerNode;
    const Result<std::string> reply =
        co_await peers_.call_method(node.address, {.method = kHintMethod,
                                                   .argument = std::move(argument),
                                                   .read_class = ReadClass::kPrefetch});
    const Duration delay = std::max(decode_batch_delay(reply), next_time - loop_.get_time());
    if (delay > 0s) co_await sleep_for(loop_, delay);
  }
  batches_.erase(node.name);
}

void add_hint_method(MethodTable& methods, HintHandler handle_hints) {
  methods[kHintMethod] = std::bind_front(serve_hints, std::move(handle_hints));
}

}  // namespace bootcache
