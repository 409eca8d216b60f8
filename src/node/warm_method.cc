#include "node/warm_method.h"

#include "common/async/async.h"

namespace bootcache {
namespace {

// The argument is the version digest, a u8 is_check_only, then the entries.
constexpr const char* kWarmMethod = "warm_blocks_v1";
constexpr std::size_t kFetchesPerBatch = 32;
// Warm-up waits for the end of a storm. Heartbeats detect a failure sooner.
constexpr Duration kBatchTimeout = 1h;

Result<WarmBatch> decode_batch(ByteSpan bytes) {
  ByteReader reader(bytes);
  WarmBatch batch{.digest = reader.read_value<VersionDigest>(),
                  .is_check_only = reader.read_value<std::uint8_t>() != 0};
  while (!reader.get_remaining_bytes().empty()) {
    batch.entries.push_back(reader.read_value<MapEntry>());
  }
  if (reader.is_truncated()) {
    return make_error(ErrorCode::kInvalidArgument, "truncated argument: method={} length={}",
                      kWarmMethod, bytes.size());
  }
  return batch;
}

// Increments `cached_count`, or replaces it with the first error.
Task<> warm_entry(NodeCache& cache, const WarmBatch& batch, const MapEntry& entry,
                  Result<std::uint64_t>& cached_count) {
  if (!co_await cache.contains_block(entry.fingerprint)) {
    if (batch.is_check_only || !cached_count) co_return;
    Demand demand({.urgency = Urgency::kWarmUp});
    const Result<FetchedBlock> fetched = co_await cache.fetch_block(
        {entry.fingerprint, {batch.digest, VersionFile::kData, entry.index}}, demand);
    if (!fetched && cached_count) cached_count = Failure(fetched.error());
  }
  if (!batch.is_check_only) co_await cache.wait_until_written(entry.fingerprint);
  if (cached_count) ++*cached_count;
}

Task<Result<std::string>> serve_batch(EventLoop& loop, NodeCache& cache, std::uint64_t instance_id,
                                      std::string argument) {
  const WarmBatch batch = CO_TRY(decode_batch(to_bytes(argument)));
  Result<std::uint64_t> cached_count = 0;
  co_await run_concurrently(loop, batch.entries.size(), kFetchesPerBatch, [&](std::size_t index) {
    return warm_entry(cache, batch, batch.entries[index], cached_count);
  });
  CO_TRY(cached_count);
  co_return std::string(to_text(view_object_bytes(WarmReply{*cached_count, instance_id})));
}

}  // namespace

Task<Result<WarmReply>> warm_blocks(PeerClient& peers, NetworkAddress node_address,
                                    const WarmBatch& batch) {
  Bytes argument;
  ByteWriter writer(argument);
  writer.write_value(batch.digest);
  writer.write_value<std::uint8_t>(batch.is_check_only ? 1 : 0);
  writer.write_bytes(std::as_bytes(std::span(batch.entries)));
  const std::string reply = CO_TRY(co_await peers.call_method(
      std::move(node_address), {.method = kWarmMethod,
                                .argument = std::string(to_text(argument)),
                                .timeout = kBatchTimeout}));
  co_return ByteReader(to_bytes(reply)).read_value<WarmReply>();
}

void add_warm_method(MethodTable& methods, Runtime runtime, NodeCache& cache) {
  methods[kWarmMethod] = Method::make_cancellable(
      std::bind_front(serve_batch, std::ref(runtime.loop), std::ref(cache), runtime.random()));
}

}  // namespace bootcache
