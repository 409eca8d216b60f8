#include "simulation/liveness.h"

namespace bootcache {
namespace {

// Returns a source that the agent of `host` could reach throughout `window`.
std::optional<std::string> find_reachable_source(const Scenario& scenario,
                                                 const SimulatedHost& host, TimeInterval window,
                                                 bool needs_catalog) {
  const auto has_fault = [&](unsigned impairments, const SimulatedHost* faulty_host) {
    return scenario.faults.has_fault(impairments, faulty_host, window);
  };
  if (has_fault(Impairment::kAgent | Impairment::kAgentDiskCalls, &host)) return std::nullopt;
  const bool is_array_intact = !has_fault(Impairment::kArrayExtents, nullptr);
  if (is_array_intact && !has_fault(Impairment::kAgentArrayPath, &host)) return "the array";
  if (has_fault(Impairment::kNetwork, nullptr)) return std::nullopt;
  const Catalog& catalog = scenario.cluster.repository.get_catalog();
  for (const SimulatedHost& peer : scenario.cluster.hosts) {
    // No host depends on another site that is remote.
    if (catalog.is_remote_host(peer.name) &&
        catalog.get_site(peer.name) != catalog.get_site(host.name))
      continue;
    if (is_array_intact && peer.node &&
        !has_fault(Impairment::kNode | Impairment::kNodeArrayPath, &peer))
      return "the array through the node of " + peer.name;
  }
  if (scenario.profile == FaultProfile::kWarmCache && !needs_catalog &&
      !has_fault(Impairment::kNode, nullptr)) {
    return "the owner's cache";
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_unused_source(const Scenario& scenario, const SimulatedHost& host,
                                              TimeInterval interval, bool needs_catalog) {
  for (const TimeInterval window : scenario.faults.list_windows(interval, kMaxRequestDuration)) {
    if (const auto source = find_reachable_source(scenario, host, window, needs_catalog)) {
      return fmt::format("{} was reachable from time={:.3f}", *source,
                         to_seconds(window.start_time - scenario.end_time));
    }
  }
  return std::nullopt;
}

}  // namespace bootcache
