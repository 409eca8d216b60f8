#include "cluster/fetch/neighbor_lookup.h"

#include "cluster/rpc/failover_timing.h"
#include "common/async/async.h"
#include "common/async/hedge.h"

namespace bootcache {
namespace {

constexpr const char* kFindBlockMethod = "find_fallback_block_v1";
// Bounds an agent's connections, and the copies of one block that it sends and receives.
constexpr std::size_t kNeighborCount = 4;
constexpr Duration kMaxPollInterval = kPreviousOwnerTimeout / 2;

}  // namespace

NeighborLookup::NeighborLookup(Runtime runtime, Network& network, const CatalogReader& catalog,
                               std::string host_name)
    : loop_(runtime.loop),
      catalog_(catalog),
      host_name_(std::move(host_name)),
      agents_(make_peer_client({runtime.loop, runtime.random, agent_metrics_}, network)) {}

void NeighborLookup::add_method(MethodTable& methods, CacheReader find_cached_block) {
  methods[kFindBlockMethod] = [this, find_cached_block = std::move(find_cached_block)](
                                  const std::string& argument) mutable -> Result<std::string> {
    ByteReader reader(to_bytes(argument));
    const auto fingerprint = reader.read_value<Fingerprint>();
    if (reader.is_truncated())
      return make_error(ErrorCode::kInvalidArgument, "truncated {} message", kFindBlockMethod);
    if (std::optional<Block> block = find_cached_block(fingerprint)) {
      block->decompress_bytes();
      return std::string(to_text(block->get_bytes()));
    }
    if (has_fallback(fingerprint, to_text(reader.get_remaining_bytes())))
      return make_error(ErrorCode::kAlreadyExists, "a read is in progress");
    return make_error(ErrorCode::kNotFound, "not cached");
  };
}

bool NeighborLookup::is_waiting_slower() const {
  return loop_.get_time() - wait_end_time_ < kFailoverTarget &&
         wait_duration_ > 2 * array_read_duration_ + kMaxPollInterval;
}

std::vector<ClusterNode> NeighborLookup::list_neighbors() const {
  const Catalog& catalog = catalog_.get_catalog();
  const auto& hosts = catalog.hosts;
  std::vector<ClusterNode> neighbors;
  auto entry = hosts.upper_bound(host_name_);
  for (std::size_t count = 0; count < hosts.size() && neighbors.size() < kNeighborCount; ++count) {
    if (entry == hosts.end()) entry = hosts.begin();
    const Host& host = (entry++)->second;
    if (host.name != host_name_ && host.agent_address &&
        catalog.get_site(host.name) == catalog.get_site(host_name_))
      neighbors.push_back({host.name, *host.agent_address});
  }
  return neighbors;
}

// Of two agents that ask each other at the same time, the one with the lower name reads the array.
bool NeighborLookup::has_fallback(const Fingerprint& fingerprint,
                                  std::string_view caller_name) const {
  const auto [begin, end] = fallbacks_.equal_range(fingerprint);
  return std::any_of(begin, end, [&](const auto& entry) {
    return !entry.second->is_asking_ || entry.second->idle_neighbor_names_.contains(caller_name) ||
           host_name_ < caller_name;
  });
}

NeighborLookup::Fallback::Fallback(NeighborLookup& lookup, const BlockRequest& request)
    : lookup_(lookup),
      request_(request),
      entry_(lookup.fallbacks_.emplace(request.fingerprint, this)) {}

Task<Result<Block>> NeighborLookup::Fallback::fetch_from_neighbors(ReaderTable& readers,
                                                                   bool needs_grace_period) {
  const std::vector<ClusterNode> neighbors = lookup_.list_neighbors();
  if (neighbors.empty()) co_return make_error(ErrorCode::kNotFound, "there is no other agent");
  EventLoop& loop = lookup_.loop_;
  ReaderProbe probe(readers, Reader(), request_);
  const auto follows_outage = [&] {
    return probe.health->recovery_time + kFailoverTarget > probe.success_time;
  };
  const auto check_progress = [&]() -> Status {
    if (std::exchange(pending_reply_count_, 0) > 0) {
      if (!probe.success_time) probe.request_probe(/*is_urgent=*/true);
      if (!probe.success_time ||
          ((needs_grace_period || follows_outage()) &&
           loop.get_time() < *probe.success_time + probe.health->latency + kFailoverTarget)) {
        return {};
      }
    }
    return make_error(ErrorCode::kTimeout, "no other agent has delivered the block");
  };
  is_asking_ = true;
  Result<Block> block = co_await supervise_task(
      loop,
      run_hedged(loop, {.attempt_count = neighbors.size()},
                 [&](std::size_t index) { return poll_neighbor(neighbors[index]); }),
      kPreviousOwnerTimeout, kPreviousOwnerTimeout, check_progress);
  is_asking_ = false;
  // A wait for the array itself says nothing about the neighbor.
  if (has_waited_ && probe.success_time && !follows_outage()) {
    lookup_.wait_end_time_ = loop.get_time();
    lookup_.wait_duration_ = loop.get_time() - *probe.success_time;
  }
  co_return block;
}

Task<Result<Block>> NeighborLookup::Fallback::poll_neighbor(ClusterNode neighbor) {
  const MethodCall call{.method = kFindBlockMethod,
                        .argument = std::string(to_text(view_object_bytes(request_.fingerprint))) +
                                    lookup_.host_name_};
  for (Duration delay = 2ms;; delay = std::min(2 * delay, kMaxPollInterval)) {
    const Result<std::string> reply = co_await lookup_.agents_->call_method(neighbor.address, call);
    if (reply) {
      Block block = make_padded_block(to_bytes(std::string_view(*reply).substr(0, kBlockSize)));
      CO_TRY(verify_block(request_, block, neighbor.address.to_string()));
      co_return block;
    }
    if (reply.error().code != ErrorCode::kAlreadyExists) {
      idle_neighbor_names_.insert(neighbor.name);
      co_return Failure(reply.error());
    }
    // A neighbor with a slow path would otherwise set the pace of every boot that follows it.
    if (!has_waited_ && lookup_.is_waiting_slower()) co_return Failure(reply.error());
    has_waited_ = true;
    ++pending_reply_count_;
    co_await sleep_for(lookup_.loop_, delay);
  }
}

}  // namespace bootcache
