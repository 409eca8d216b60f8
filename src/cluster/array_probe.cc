#include "cluster/array_probe.h"

#include <algorithm>

#include "repository/catalog/object_names.h"

namespace bootcache {
namespace {

constexpr std::uint32_t kProbeLength = 8;
constexpr Duration kProbeInterval = 500ms;
// It covers a node's retry backoff and reconnection after an outage of the whole array.
constexpr Duration kMinGracePeriod = 2500ms;
constexpr Duration kMaxGracePeriod = 6s;

Task<Result<std::string>> report_latency(ArrayProbe& probe) {
  const Duration latency = CO_TRY(co_await probe.measure_latency());
  co_return std::string(to_text(view_object_bytes(latency)));
}

}  // namespace

void add_array_probe_method(MethodTable& methods, EventLoop& loop, Array& array) {
  methods[kProbeArrayMethod] = Method::make_cancellable(
      [probe = std::make_unique<ArrayProbe>(loop, array)](const std::string& /*argument*/) {
        return report_latency(*probe);
      });
}

Task<Result<Duration>> ArrayProbe::measure_latency() {
  if (tasks_.is_empty()) latency_ = start_task(loop_, tasks_, time_read());
  co_return co_await *latency_;
}

Task<Result<Duration>> ArrayProbe::time_read() {
  const TimePoint start_time = loop_.get_time();
  CO_TRY(co_await array_.read_block({.object = kCatalogObject, .length = kProbeLength}));
  co_return loop_.get_time() - start_time;
}

ArrayMonitor::ArrayMonitor(EventLoop& loop, Array& array, NodeCaller call_any_node)
    : loop_(loop), local_probe_(loop, array), call_any_node_(std::move(call_any_node)) {}

bool ArrayMonitor::has_array_answered_since(TimePoint report_time) {
  const TimePoint now = loop_.get_time();
  const auto success = std::ranges::find_if(successes_, [&](const ProbeSuccess& candidate) {
    return candidate.completion_time - candidate.latency >= report_time;
  });
  if (success != successes_.end()) {
    // A recent failover has already waited for the nodes to recover from an outage of the array.
    const Duration recovery_time = now - failover_time_ < kMaxGracePeriod ? 0s : kMinGracePeriod;
    const Duration grace_period = std::min(recovery_time + 2 * success->latency, kMaxGracePeriod);
    if (now - success->completion_time < grace_period) return false;
    failover_time_ = now;
    return true;
  }
  if (now - probe_time_ >= kProbeInterval) start_probes();
  return false;
}

void ArrayMonitor::start_probes() {
  const auto record_result = [this](const Result<Duration>& latency) { record_probe(latency); };
  // The stalled node may be on this host, whose whole path to the array has failed.
  if (successes_.back().completion_time < probe_time_) {
    node_tasks_.spawn_task(probe_through_node(), record_result);
  }
  probe_time_ = loop_.get_time();
  if (local_task_.is_empty()) local_task_.spawn_task(local_probe_.measure_latency(), record_result);
}

Task<Result<Duration>> ArrayMonitor::probe_through_node() {
  const std::string reply = CO_TRY(co_await call_any_node_({.method = kProbeArrayMethod}));
  co_return ByteReader(to_bytes(reply)).read_value<Duration>();
}

void ArrayMonitor::record_probe(const Result<Duration>& latency) {
  if (!latency) return;
  const TimePoint now = loop_.get_time();
  successes_.push_back({now, std::clamp<Duration>(*latency, 0s, 24h)});
  // Of those whose grace period has ended, the newest suffices.
  while (now - successes_[1].completion_time > kMaxGracePeriod) successes_.pop_front();
}

}  // namespace bootcache
