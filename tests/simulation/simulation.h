#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace bootcache {

struct SimulationReport {
  // The first violation. It starts with the promise, such as "P1: ".
  std::optional<std::string> violation;
  // Injected faults, operator commands and guest requests, by name.
  std::map<std::string, std::uint64_t> event_counts;
  // A checksum of all events and their times.
  std::uint64_t history_checksum = 0;

  bool operator==(const SimulationReport&) const = default;
};

// Runs a small cluster of production daemons under a workload and faults that `seed` determines,
// and checks P1 to P5; see README.md. With `has_sites`, hosts also belong to remote sites.
SimulationReport run_simulation(std::uint64_t seed, bool has_sites = false);

}  // namespace bootcache
