#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "common/async/async.h"
#include "image/block_source.h"
#include "support/simulated_event_loop.h"
#include "support/test_helpers.h"

namespace bootcache {

// The block is short, so that tests can hash many. It still takes a whole slot in each tier.
inline Block make_numbered_block(std::uint64_t block_id) {
  return Block(Buffer::copy_bytes(view_object_bytes(block_id)));
}

inline Fingerprint get_numbered_fingerprint(std::uint64_t block_id) {
  return compute_fingerprint(view_object_bytes(block_id));
}

inline BlockRequest make_numbered_request(std::uint64_t block_id) {
  return {.fingerprint = get_numbered_fingerprint(block_id), .address = {.index = block_id}};
}

// Serves numbered blocks after `latency`.
struct NumberedBlockSource final : BlockSource {
  explicit NumberedBlockSource(EventLoop& event_loop) : loop(event_loop) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    ++fetch_count;
    const Status status = check_request ? check_request(request, demand.get_priority()) : Status{};
    co_await sleep_for(loop, latency);
    last_priority = demand.get_priority();
    CO_TRY(status);
    co_return FetchedBlock{make_numbered_block(request.address.index), BlockOrigin::kArray};
  }

  EventLoop& loop;
  Duration latency = 1ms;
  Function<Status(const BlockRequest&, const Priority&)> check_request;
  std::uint64_t fetch_count = 0;
  Priority last_priority;  // At completion.
};

// A fetch that runs in the background. Destroying it cancels the fetch.
struct BackgroundFetch {
  BackgroundFetch(BlockSource& source, const BlockRequest& request, const Priority& priority = {})
      : demand(priority) {
    scope.spawn_task(source.fetch_block(request, demand),
                     [this](Result<FetchedBlock> fetched) { result = std::move(fetched); });
  }

  [[nodiscard]] bool has_block(std::uint64_t block_id) const {
    return result && *result &&
           (*result)->block.get_fingerprint() == get_numbered_fingerprint(block_id);
  }

  Demand demand;
  std::optional<Result<FetchedBlock>> result;
  TaskScope scope;
};

}  // namespace bootcache
