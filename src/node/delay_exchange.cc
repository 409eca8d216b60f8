#include "node/delay_exchange.h"

#include <algorithm>

#include "cluster/fetch/array_probe.h"
#include "cluster/rpc/json_method.h"
#include "cluster/transport/message_codec.h"

namespace bootcache {
namespace {

constexpr const char* kDelayMethod = "get_array_delay";
constexpr Duration kDelayPollInterval = 200ms;
static_assert(kDelayPollInterval < DelayEstimator::kComparisonLifetime);
// Only the first replies count, because a node that answers late is probably slow itself.
constexpr std::size_t kPolledPeerCount = 5;
constexpr std::size_t kAwaitedReplyCount = 3;
static_assert(kAwaitedReplyCount < kPolledPeerCount);
constexpr Duration kDelayProbeInterval = 1s;
static_assert(kDelayProbeInterval < DelayEstimator::kComparisonLifetime);
constexpr int kProbesPerComparison = 2;

struct DelayReport {
  std::int64_t delay_us = -1;  // Negative if the node has not read the array recently.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DelayReport, delay_us)

Duration decode_probe_latency(const std::string& reply) {
  return std::max<Duration>(ByteReader(to_bytes(reply)).read_value<Duration>(), 0s);
}

}  // namespace

DelayExchange::DelayExchange(EventLoop& loop, Membership& membership, PeerClient& peers,
                             DelayEstimator& estimator, MethodTable& methods)
    : loop_(loop), membership_(membership), peers_(peers), estimator_(estimator) {
  methods[kDelayMethod] = [this](const std::string& /*argument*/) {
    const std::optional<Duration> delay = estimator_.get_local_mean(loop_.get_time());
    return encode_json(delay ? DelayReport{*delay / 1us} : DelayReport{});
  };
}

void DelayExchange::record_array_read(const BlockRequest& request, const Priority& priority) {
  const TimePoint now = loop_.get_time();
  // Only a lasting rise of the latency is worth probes.
  if (!estimator_.exceeds_max_base_latency()) next_probe_time_ = now + kDelayProbeInterval;
  if (!tasks_.is_empty() || now < next_poll_time_) return;
  const Duration local_mean = estimator_.get_local_mean(now).value_or(0s);
  if (local_mean <= DelayEstimator::kPeerDelayTolerance) return;
  next_poll_time_ = now + kDelayPollInterval;
  const bool can_probe = priority.is_idle_preload() && now >= next_probe_time_;
  tasks_.spawn_task(compare_delays(local_mean, can_probe ? std::optional(request) : std::nullopt));
}

// `local_mean` is older than the replies, so a new queue in the array does not look local.
Task<> DelayExchange::compare_delays(Duration local_mean,
                                     std::optional<BlockRequest> probed_block) {
  const std::vector<NetworkAddress> addresses = select_peers();
  Duration min_mean = local_mean;
  std::size_t reply_count = 0;
  std::size_t delay_count = 0;
  WaitQueue replies(loop_);
  TaskScope calls;
  for (const NetworkAddress& address : addresses) {
    calls.spawn_task(peers_.call_method(address, {.method = kDelayMethod,
                                                  .timeout = DelayEstimator::kComparisonLifetime}),
                     [&](const Result<std::string>& reply) {
                       ++reply_count;
                       replies.notify_all();
                       const Result<DelayReport> report = decode_json_reply<DelayReport>(reply);
                       if (!report || report->delay_us < 0) return;
                       ++delay_count;
                       min_mean = std::min(report->delay_us, min_mean / 1us) * 1us;
                     });
  }
  while (reply_count < addresses.size() && delay_count < kAwaitedReplyCount)
    co_await replies.wait_for_notification();
  if (delay_count == 0) {
    if (!probed_block || addresses.empty()) co_return;
    next_probe_time_ = loop_.get_time() + kDelayProbeInterval;
    min_mean = co_await probe_through_peers(addresses, *probed_block, local_mean);
  }
  estimator_.compare_delays(local_mean, min_mean, loop_.get_time());
}

Task<Duration> DelayExchange::probe_through_peers(std::span<const NetworkAddress> addresses,
                                                  BlockRequest block, Duration local_mean) {
  Duration min_delay = local_mean;
  for (int index = 0; index < kProbesPerComparison; ++index) {
    const Result<std::string> reply = co_await peers_.call_method(
        addresses[probe_count_++ % addresses.size()], {.method = kProbeArrayMethod,
                                                       .argument = encode_block_argument(block),
                                                       .timeout = kDelayProbeInterval});
    if (reply)
      min_delay = std::min(min_delay, estimator_.convert_to_delay(decode_probe_latency(*reply)));
  }
  co_return min_delay;
}

// Each node has its own fixed ranking of the others, so it reuses a few channels.
std::vector<NetworkAddress> DelayExchange::select_peers() {
  const ClusterNode& local_node = membership_.get_local_node();
  Fingerprint key;
  key.words.fill(compute_checksum(to_bytes(local_node.name)));
  return membership_.get_ownership().rank_nodes(
      key, kPolledPeerCount, [&](const ClusterNode& node) {
        return node != local_node && peers_.is_healthy(node.address);
      });
}

}  // namespace bootcache
