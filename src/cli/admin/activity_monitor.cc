#include "cli/admin/activity_monitor.h"

#include <algorithm>

namespace bootcache {
namespace {

// Hashing spreads reads over all nodes, so a few represent them. Agents read if the nodes fail.
constexpr std::size_t kSampledNodeCount = 4;
constexpr std::size_t kSampledAgentCount = 2;
constexpr Duration kActivityPollInterval = 250ms;
constexpr Duration kActivityPollTimeout = 1s;
// It spans a boot's pauses between reads.
constexpr Duration kActivityDuration = 2s;

std::vector<DaemonAddress> sample_daemons(const Catalog& catalog, Random& random) {
  std::vector<DaemonAddress> sample;
  for (const auto& [role, count] : {std::pair(DaemonRole::kNode, kSampledNodeCount),
                                    std::pair(DaemonRole::kAgent, kSampledAgentCount)}) {
    std::vector<DaemonAddress> daemons = list_daemons(catalog, role);
    std::erase_if(daemons, [](const DaemonAddress& daemon) { return daemon.is_drained; });
    std::ranges::sample(daemons, std::back_inserter(sample), count, random);
  }
  return sample;
}

}  // namespace

Task<> monitor_cluster_activity(CommandContext& context, const Catalog& catalog,
                                BackgroundScheduler& scheduler) {
  const std::vector<DaemonAddress> daemons = sample_daemons(catalog, context.get_runtime().random);
  if (daemons.empty()) {
    scheduler.set_activity(ClusterActivity::kIdle);
    co_return;
  }
  const Result<Network*> network = context.get_network();
  if (!network) co_return;

  EventLoop& loop = context.get_loop();
  std::vector<std::optional<double>> read_counts(daemons.size());
  TimePoint idle_time;
  scheduler.set_activity(ClusterActivity::kReading);  // Until two polls show otherwise.
  while (true) {
    const std::vector<Result<DaemonStatus>> statuses =
        co_await fetch_statuses(loop, **network, daemons, kActivityPollTimeout);
    const TimePoint now = loop.get_time();
    bool has_new_daemon = false;
    for (std::size_t index = 0; index < daemons.size(); ++index) {
      if (!statuses[index]) continue;
      const double count = sum_metric(statuses[index]->metrics, "bootcache_array_reads_total");
      const std::optional<double> previous_count = std::exchange(read_counts[index], count);
      has_new_daemon |= !previous_count;
      if (previous_count.value_or(count) != count) idle_time = now + kActivityDuration;
    }
    scheduler.set_activity(has_new_daemon || now < idle_time ? ClusterActivity::kReading
                                                             : ClusterActivity::kIdle);
    co_await sleep_for(loop, kActivityPollInterval);
  }
}

}  // namespace bootcache
