#include "node/owner_source.h"

namespace bootcache {
namespace {

// Clients repeat their requests for a damaged block, and each repetition asks one further node.
constexpr int kMaxInitialErrorCount = 8;
constexpr int kMaxRepeatedErrorCount = 2;

}  // namespace

Task<Result<FetchedBlock>> OwnerSource::fetch_from_any_reader(BlockRequest request,
                                                              Demand& demand) {
  const EventLoop& loop = readers_.table.loop;
  request.crosses_link = false;
  BlockFetch fetch(readers_, request, demand, [this, &demand](const BlockRequest& local_request) {
    return readers_.array_source->fetch_block(local_request, demand);
  });
  const bool is_damaged =
      damaged_blocks_.find_failure_time(request.address, loop.get_time()).has_value();
  fetch.start_round(Reader(), is_damaged ? kMaxRepeatedErrorCount : kMaxInitialErrorCount);
  fetch.start_attempt(fetch.find_replacement(Reader()).value_or(Reader()));
  while (fetch.update_attempts()) {
    co_await fetch.wait_for_event();
    fetch.update_clock();
  }
  if (!fetch.result) {
    const Error error = fetch.get_error();
    if (!is_outage(error)) damaged_blocks_.record_failure(request.address, loop.get_time());
    co_return Failure(error);
  }
  if (*fetch.result) (*fetch.result)->origin = BlockOrigin::kArray;
  co_return std::move(*fetch.result);
}

}  // namespace bootcache
