#include "node/stall_verifier.h"

#include "cluster/fetch/array_probe.h"
#include "cluster/transport/message_codec.h"

namespace bootcache {
namespace {

constexpr Duration kMaxArrayPauseDuration = 30s;
constexpr Duration kStallProbeInterval = 1s;

}  // namespace

bool StallVerifier::has_array_answered_since(const StallReport& report) {
  const TimePoint now = loop_.get_time();
  // Releases up to 0.3.0 name no block.
  if (!report.block) return now - report.time >= kStallProbeInterval;
  const Verification initial_state{now, report.time + kMaxArrayPauseDuration};
  Verification& state =
      verifications_.try_emplace({report.node_address.to_string(), report.time}, initial_state)
          .first->second;
  if (now >= state.failover_time) return true;
  if (now < state.next_probe_time || nodes_.size() < 2) return false;
  state.next_probe_time = now + kStallProbeInterval;
  if (nodes_[++probe_count_ % nodes_.size()].address == report.node_address) ++probe_count_;
  probes_.spawn_task(call_method(loop_, network_, nodes_[probe_count_ % nodes_.size()].address,
                                 {.method = kProbeArrayMethod,
                                  .argument = encode_block_argument(*report.block),
                                  .timeout = kStallProbeInterval}),
                     [this, &state](const Result<std::string>& reply) {
                       if (!reply) return;
                       state.failover_time =
                           std::min(state.failover_time, loop_.get_time() + kMinGracePeriod);
                     });
  return false;
}

}  // namespace bootcache
