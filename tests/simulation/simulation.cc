#include "simulation/simulation.h"

#include "common/async/async.h"
#include "simulation/faults.h"
#include "simulation/operator.h"

namespace bootcache {
namespace {

constexpr Duration kWorkloadDuration = 30s;
// For the last faults to be repaired, and the last sessions to finish.
constexpr Duration kCompletionTimeout = 10min;
// After this, a node's crash loses no block.
constexpr Duration kDiskTierWriteDuration = 10s;

void create_cluster(Scenario& scenario) {
  using enum FaultProfile;
  constexpr std::array kProfiles = {kNone, kCache, kCache, kWarmCache, kWarmCache,
                                    kAll,  kAll,   kAll,   kAll,       kAll};
  scenario.profile = scenario.draw_element(kProfiles);
  scenario.has_sparse_faults = scenario.draw_boolean(scenario.profile == kWarmCache ? 0.8 : 0.3);
  for (std::uint64_t count = scenario.draw_integer(1, 2); count > 0; --count)
    create_image(scenario);
  scenario.add_host(/*has_node=*/true, /*has_agent=*/true);
  for (std::uint64_t count = scenario.draw_integer(0, 5); count > 0; --count) {
    const bool has_node = scenario.draw_boolean(0.85);
    const SimulatedHost& host =
        scenario.add_host(has_node, /*has_agent=*/!has_node || scenario.draw_boolean(0.7));
    if (scenario.has_sites) assign_random_site(scenario, host.name);
  }
  scenario.cluster.start_daemons();
  if (scenario.profile != kWarmCache) return;
  for (ImageModel& image : scenario.images)
    run_until_complete(scenario.cluster.loop, warm_current_version(scenario, image));
  scenario.cluster.clock.advance_time(kDiskTierWriteDuration);
}

void check_recovery(Scenario& scenario, const std::deque<Guest>& guests, const TaskScope& tasks) {
  for (const Guest& guest : guests) {
    if (!guest.is_finished())
      scenario.report_violation("P5", guest.get_desktop_id() + " is blocked after all repairs");
  }
  if (!tasks.is_empty())
    scenario.report_violation("P5", "an operator command is blocked after all repairs");
}

}  // namespace

SimulationReport run_simulation(std::uint64_t seed, bool has_sites) {
  Scenario scenario(seed);
  scenario.has_sites = has_sites;
  SimulatedCluster& cluster = scenario.cluster;
  create_cluster(scenario);
  scenario.end_time = cluster.clock.get_time() + kWorkloadDuration;

  std::deque<Guest> guests;
  for (SimulatedHost& host : cluster.hosts) {
    for (std::uint64_t count = host.agent ? scenario.draw_integer(1, 3) : 0; count > 0; --count) {
      guests.emplace_back(scenario, host, fmt::format("{}-desktop{}", host.name, count));
    }
  }
  TaskScope tasks;
  if (scenario.profile != FaultProfile::kWarmCache) tasks.spawn_task(run_operator(scenario));
  tasks.spawn_task(inject_faults(scenario, guests));
  cluster.clock.wait_until(
      [&] {
        return scenario.report.violation ||
               (tasks.is_empty() && std::ranges::all_of(guests, &Guest::is_finished));
      },
      kWorkloadDuration + kCompletionTimeout);
  check_recovery(scenario, guests, tasks);

  const NetworkStatistics& statistics = cluster.network.get_statistics();
  scenario.report.event_counts.insert({{"network_message_lost", statistics.loss_count},
                                       {"network_connection_reset", statistics.reset_count},
                                       {"network_block_corrupted", statistics.corruption_count}});
  return scenario.report;
}

}  // namespace bootcache
