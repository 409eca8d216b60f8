#pragma once

#include "cache/memory_cache.h"
#include "cluster/rpc/rpc.h"

namespace bootcache {

// How an agent serves blocks to the other members of its AgentGroup. `block_source` reads through
// `host_cache`, so the members' requests and this agent's own share one fetch.
class GroupService final : public BlockService {
 public:
  GroupService(EventLoop& loop, MemoryCache& host_cache, BlockSource& block_source)
      : loop_(loop), host_cache_(host_cache), block_source_(block_source) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& /*demand*/) override {
    const TimePoint start_time = loop_.get_time();
    // An idle-only fetch has no failover and no fallback, so it causes no second array read.
    Demand idle_demand(kIdlePrefetch);
    FetchedBlock fetched = CO_TRY(co_await block_source_.fetch_block(request, idle_demand));
    // Members must not take this agent for a slow one because of its sources.
    co_return FetchedBlock{
        .block = std::move(fetched.block),
        .origin = fetched.origin == BlockOrigin::kArray ? fetched.origin : BlockOrigin::kNodeMemory,
        .array_queue_time = loop_.get_time() - start_time};
  }

  // Only this host's desktops decide what its cache retains.
  std::optional<Block> find_block_in_memory(const Fingerprint& fingerprint,
                                            Retention /*retention*/) override {
    return host_cache_.peek_block(fingerprint);
  }

  // The host cache keeps its blocks raw for the desktops.
  void compress_block(Block& block, bool /*is_urgent*/) override { block.compress_bytes(); }

  Task<std::optional<FetchedBlock>> find_cached_block(Fingerprint /*fingerprint*/) override {
    co_return std::nullopt;
  }

 private:
  EventLoop& loop_;
  MemoryCache& host_cache_;
  BlockSource& block_source_;
};

}  // namespace bootcache
