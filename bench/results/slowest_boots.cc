#include "bench/results/slowest_boots.h"

#include <algorithm>

namespace bootcache::bench {
namespace {

constexpr double kMinStolenCores = 0.2;
constexpr double kStealFactor = 2;
constexpr double kConcurrencyFactor = 1.5;

double get_end_time(const BootRecord& boot) { return boot.start_s + boot.boot_time_s; }

BootConditions measure_conditions(const BootRecord& boot, const std::vector<BootRecord>& host_boots,
                                  const MachineRecord& machine) {
  const MachineSample use = sum_samples(machine, boot.start_s, get_end_time(boot));
  BootConditions conditions = {.boot = boot,
                               .stolen_cores = get_rate(use, &MachineSample::steal_ms),
                               .idle_cores = get_rate(use, &MachineSample::idle_ms)};
  for (const BootRecord& other : host_boots) {
    const double overlap_s =
        std::min(get_end_time(boot), get_end_time(other)) - std::max(boot.start_s, other.start_s);
    if (overlap_s > 0) conditions.concurrent_boots += overlap_s / boot.boot_time_s;
  }
  return conditions;
}

std::string_view find_cause(const BootConditions& conditions, const BootConditions& mean,
                            const std::vector<ActionRecord>& actions) {
  const BootRecord& boot = conditions.boot;
  const bool overlaps_action = std::ranges::any_of(actions, [&](const ActionRecord& action) {
    return action.start_s <= get_end_time(boot) && action.end_s >= boot.start_s;
  });
  if (boot.reconnect_count > 0 || overlaps_action) return "a fault";
  if (conditions.stolen_cores >= std::max(kMinStolenCores, kStealFactor * mean.stolen_cores))
    return "a slower machine";
  if (conditions.concurrent_boots >= kConcurrencyFactor * mean.concurrent_boots) return "more work";
  if (boot.connect_time_s + boot.slow_read_wait_s > (boot.boot_time_s - boot.think_time_s) / 2)
    return "waiting for others";
  return boot.is_complete ? "no single cause" : "a fault";
}

}  // namespace

SlowestBoots find_slowest_boots(const ReplayResults& replay,
                                const std::vector<ActionRecord>& actions) {
  std::map<std::uint32_t, std::vector<BootRecord>> boots_by_host;
  for (const BootRecord& boot : replay.boots) boots_by_host[boot.host_index].push_back(boot);
  std::map<std::uint32_t, MachineRecord> machines_by_host;
  for (const MachineRecord& machine : replay.machines) {
    for (const std::uint32_t host : machine.host_indexes) machines_by_host[host] = machine;
  }
  SlowestBoots slowest;
  std::vector<BootConditions>& boots = slowest.boots;
  for (const BootRecord& boot : replay.boots) {
    if (boot.is_scan) continue;
    boots.push_back(measure_conditions(boot, boots_by_host[boot.host_index],
                                       machines_by_host[boot.host_index]));
  }
  for (const BootConditions& conditions : boots) {
    for (const auto field : {&BootConditions::concurrent_boots, &BootConditions::stolen_cores,
                             &BootConditions::idle_cores}) {
      slowest.mean.*field += conditions.*field / boots.size();
    }
  }
  std::ranges::sort(boots, std::greater(),
                    [](const BootConditions& conditions) { return conditions.boot.boot_time_s; });
  boots.resize(divide_rounding_up(boots.size(), 100));
  for (BootConditions& conditions : boots)
    conditions.cause = find_cause(conditions, slowest.mean, actions);
  return slowest;
}

}  // namespace bootcache::bench
