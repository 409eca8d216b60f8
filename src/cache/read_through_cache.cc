#include "cache/read_through_cache.h"

#include <absl/cleanup/cleanup.h>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "common/async/future.h"

namespace bootcache {
namespace {

// Boots that have caught up with their leader prefetch nothing, and wait for the same blocks.
constexpr std::uint32_t kMinCommonWaiterCount = 3;
constexpr Duration kMinStallDuration = 1s;
// `image warm` makes few attempts, which together must outlast a short pause of the source.
constexpr Duration kMinWarmUpWaitDuration = 3s;
constexpr Duration kStallCheckInterval = 250ms;
constexpr Duration kWarmUpHangTimeout = 30s;

// One fetch from the next source, shared by every request that missed its fingerprint meanwhile.
struct SharedFetch {
  SharedFetch(EventLoop& loop, const BlockRequest& first_request, const Priority& priority)
      : request(first_request), demand(priority), start_time(loop.get_time()), result(loop) {}

  // A relayed fetch depends on the owner, which a direct request may have left.
  [[nodiscard]] bool has_source_of(const BlockRequest& other) const {
    return request.address == other.address && (!request.is_relayed || other.is_relayed);
  }

  BlockRequest request;
  Demand demand;
  TimePoint start_time;
  Future<Result<FetchedBlock>> result;
};

class ReadThroughCache final : public BlockSource {
 public:
  ReadThroughCache(Runtime runtime, MemoryCache& memory, BlockOrigin hit_origin,
                   BlockSource& next_source, StallCheck is_source_stalled, HangCheck is_read_hung)
      : loop_(runtime.loop),
        memory_(memory),
        hit_origin_(hit_origin),
        next_source_(next_source),
        is_source_stalled_(std::move(is_source_stalled)),
        is_read_hung_(std::move(is_read_hung)),
        misses_(runtime.metrics.add_counter("bootcache_memory_misses_total",
                                            "Fetches from the tier behind the memory cache.")),
        coalesced_misses_(runtime.metrics.add_counter("bootcache_coalesced_misses_total",
                                                      "Misses that joined a fetch in progress.")) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    const Fingerprint& fingerprint = request.fingerprint;
    while (true) {
      // No suspension separates this lookup from join_fetch, or the insertion of a block from the
      // removal of its fetch. A request therefore cannot miss both.
      const Retention use = get_use(demand);
      std::optional<Block> block = memory_.find_block(fingerprint, use);
      if (block) co_return FetchedBlock{.block = std::move(*block), .origin = hit_origin_};

      const std::shared_ptr<SharedFetch> fetch = join_fetch(request, demand.get_priority());
      const Demand::Observer observer(
          demand, [&fetch](const Priority& increase) { fetch->demand.add_priority(increase); });
      // A fetch is retried without limit only while a desktop waits for it.
      const absl::Cleanup remove_waiters = [&] {
        fetch->demand.remove_waiters(demand.get_priority().waiter_count);
      };
      const bool has_same_address = fetch->has_source_of(request);
      if ((!has_same_address || is_source_stalled_) &&
          !co_await wait_unless_stalled(*fetch, demand, has_same_address)) {
        if (!has_same_address && is_stalled(*fetch)) continue;
        co_return make_error(ErrorCode::kUnavailable, "the block's source does not answer: {}",
                             request.address.to_string());
      }
      Result<FetchedBlock> result = co_await fetch->result;
      if (result) {
        memory_.record_use(fingerprint, std::max(use, get_use(demand)));
        co_return result;
      }
      if (fetch->request.is_relayed && !request.is_relayed) continue;
      const bool applies_to_request = result.error().code == ErrorCode::kDeclined
                                          ? demand.get_priority().is_speculative()
                                          : has_same_address;
      if (applies_to_request) co_return result;
    }
  }

 private:
  // The fetches of one fingerprint, oldest first.
  using FetchList = boost::container::small_vector<std::shared_ptr<SharedFetch>, 1>;

  // A node sees only the prediction. The host cache also sees whether guests then read the block.
  [[nodiscard]] Retention get_use(const Demand& demand) const {
    const Retention use = demand.get_priority().retention;
    if (hit_origin_ != BlockOrigin::kHostCache) return use;
    return use == Retention::kReadahead ? Retention::kNone : std::min(use, Retention::kRead);
  }

  bool is_stalled(const SharedFetch& fetch, bool has_same_address = false) {
    return loop_.get_time() - fetch.start_time >= kMinStallDuration &&
           (!is_source_stalled_ || (fetch.request.is_relayed && !has_same_address) ||
            is_source_stalled_(fetch.request.address));
  }

  bool is_hung(const SharedFetch& fetch, Duration min_duration) {
    return is_read_hung_ && loop_.get_time() - fetch.start_time >= min_duration &&
           is_read_hung_(fetch.request);
  }

  // Returns false if the waiter with `demand` leaves `fetch` before it has a result.
  Task<bool> wait_unless_stalled(const SharedFetch& fetch, const Demand& demand,
                                 bool has_same_address) {
    const TimePoint warm_up_deadline = loop_.get_time() + kMinWarmUpWaitDuration;
    while (!co_await fetch.result.wait_until_ready(kStallCheckInterval)) {
      const bool is_warm_up =
          demand.get_priority().is_preload() && !demand.get_priority().is_idle_only();
      if (is_warm_up && has_same_address && loop_.get_time() < warm_up_deadline) continue;
      if (is_stalled(fetch, has_same_address)) co_return false;
      if (is_warm_up && fetch.request.address.file == VersionFile::kData &&
          is_hung(fetch, kWarmUpHangTimeout))
        co_return false;
    }
    co_return true;
  }

  // Starts a fetch unless one has the same address or is making progress.
  std::shared_ptr<SharedFetch> join_fetch(const BlockRequest& request, const Priority& priority) {
    FetchList& fetches = fetches_[request.fingerprint];
    for (std::shared_ptr<SharedFetch> fetch : fetches) {
      if (!fetch->has_source_of(request) && is_stalled(*fetch)) continue;
      coalesced_misses_.Increment();
      fetch->demand.add_priority(priority);
      return fetch;
    }
    misses_.Increment();
    auto fetch = std::make_shared<SharedFetch>(loop_, request, priority);
    fetches.push_back(fetch);
    tasks_.spawn_task(run_fetch(fetch));
    return fetch;
  }

  Task<> run_fetch(std::shared_ptr<SharedFetch> fetch) {
    Result<FetchedBlock> result = co_await next_source_.fetch_block(fetch->request, fetch->demand);
    if (result) store_block(result->block, fetch->demand.get_priority());
    if (fetch->result.is_ready()) co_return;  // Another fetch has delivered the block.
    FetchList& fetches = fetches_.at(fetch->request.fingerprint);
    fetches.erase(std::ranges::find(fetches, fetch));
    if (result) {
      for (const std::shared_ptr<SharedFetch>& other : fetches) other->result.set_value(result);
    }
    if (result || fetches.empty()) fetches_.erase(fetch->request.fingerprint);
    fetch->result.set_value(std::move(result));
  }

  void store_block(const Block& block, const Priority& priority) {
    if (priority == kIdlePreload) return memory_.insert_unrequested_block(block);
    memory_.insert_block(block);
    if (hit_origin_ != BlockOrigin::kHostCache && priority.is_urgent() &&
        priority.waiter_count >= kMinCommonWaiterCount) {
      memory_.record_use(block.get_fingerprint(), Retention::kCommon);
    }
  }

  EventLoop& loop_;
  MemoryCache& memory_;
  BlockOrigin hit_origin_;
  BlockSource& next_source_;
  StallCheck is_source_stalled_;
  HangCheck is_read_hung_;
  Counter& misses_;
  Counter& coalesced_misses_;
  boost::unordered_flat_map<Fingerprint, FetchList> fetches_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<BlockSource> make_read_through_cache(Runtime runtime, MemoryCache& memory,
                                                     BlockOrigin hit_origin,
                                                     BlockSource& next_source,
                                                     StallCheck is_source_stalled,
                                                     HangCheck is_read_hung) {
  return std::make_unique<ReadThroughCache>(runtime, memory, hit_origin, next_source,
                                            std::move(is_source_stalled), std::move(is_read_hung));
}

}  // namespace bootcache
