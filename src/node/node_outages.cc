#include "node/node_outages.h"

#include "cluster/fetch/request_monitor.h"
#include "cluster/transport/message_codec.h"

namespace bootcache {
namespace {

constexpr Duration kOutageCheckInterval = 10s;
// A node can recover unnoticed between two checks, and its next outage may be only a restart.
constexpr Duration kOutageRecordLifetime = 10min;

}  // namespace

Duration NodeOutages::record_failure(const ClusterNode& node, std::span<const ClusterNode> nodes,
                                     const BlockRequest& request) {
  const TimePoint now = loop_.get_time();
  if (check_time_ && now - *check_time_ > kOutageRecordLifetime) start_times_.clear();
  if (!check_time_ || now - *check_time_ >= kOutageCheckInterval) {
    check_time_ = now;
    for (const ClusterNode& other : nodes) checks_.spawn_task(check_node(other, request));
  }
  return start_times_.contains(node.name) ? now - start_times_.at(node.name) : 0s;
}

// The method needs no I/O, so it succeeds during an outage of the array.
Task<> NodeOutages::check_node(ClusterNode node, BlockRequest request) {
  const Result<std::string> reply =
      co_await peers_.call_method(node.address, {.method = kReadStateMethod,
                                                 .argument = encode_block_argument(request),
                                                 .read_class = ReadClass::kPreload});
  if (!reply && is_outage(reply.error())) {
    start_times_.try_emplace(node.name, loop_.get_time());
  } else {
    start_times_.erase(node.name);
  }
}

}  // namespace bootcache
