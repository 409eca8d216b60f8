#pragma once

#include <map>
#include <vector>

#include "cluster/rpc/rpc.h"
#include "common/async/future.h"
#include "support/test_helpers.h"

namespace bootcache {

// A node without tiers, for tests of the RPC layer. Add every block before the first request.
class MemoryBlockService final : public BlockService {
 public:
  explicit MemoryBlockService(EventLoop& loop) : misses_resumed_(loop) {}

  // A block whose `origin` is not kNodeMemory is served as a miss, on the main loop.
  BlockRequest add_block(ByteSpan bytes, BlockOrigin origin = BlockOrigin::kNodeMemory) {
    const Block block(Buffer::copy_bytes(bytes));
    blocks_.try_emplace(block.get_fingerprint(), FetchedBlock{block, origin});
    return {.fingerprint = block.get_fingerprint()};
  }

  BlockRequest add_random_block(BlockOrigin origin = BlockOrigin::kNodeMemory,
                                std::size_t size = kBlockSize) {
    return add_block(make_random_bytes(size, blocks_.size()), origin);
  }

  void compress_stored_blocks() {
    for (auto& [fingerprint, fetched] : blocks_) fetched.block.compress_bytes();
  }

  void set_misses_paused(bool are_paused) {
    are_misses_paused_ = are_paused;
    misses_resumed_.notify_all();
  }

  // The current or final priority of each miss.
  [[nodiscard]] const std::map<Fingerprint, Priority>& get_miss_priorities() const {
    return miss_priorities_;
  }

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    Priority& priority = miss_priorities_[request.fingerprint] = demand.get_priority();
    const Demand::Observer observer(demand,
                                    [&](const Priority&) { priority = demand.get_priority(); });
    while (are_misses_paused_) co_await misses_resumed_.wait_for_notification();
    if (priority.is_speculative()) {
      co_return make_error(ErrorCode::kDeclined, "declined");
    }
    if (auto fetched = co_await find_cached_block(request.fingerprint)) co_return *fetched;
    co_return make_error(ErrorCode::kCorruption, "no intact copy");
  }

  std::optional<Block> find_block_in_memory(const Fingerprint& fingerprint,
                                            Retention /*retention*/) override {
    const auto entry = blocks_.find(fingerprint);
    if (entry == blocks_.end() || entry->second.origin != BlockOrigin::kNodeMemory) return {};
    return entry->second.block;
  }

  Task<std::optional<FetchedBlock>> find_cached_block(Fingerprint fingerprint) override {
    const auto entry = blocks_.find(fingerprint);
    if (entry == blocks_.end()) co_return std::nullopt;
    co_return entry->second;
  }

 private:
  std::map<Fingerprint, FetchedBlock> blocks_;
  std::map<Fingerprint, Priority> miss_priorities_;
  bool are_misses_paused_ = false;
  WaitQueue misses_resumed_;
};

}  // namespace bootcache
