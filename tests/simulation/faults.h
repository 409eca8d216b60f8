#pragma once

#include "simulation/guest.h"

namespace bootcache {

// Injects overlapping faults, from a random subset of the kinds that scenario.profile allows,
// until scenario.end_time. Completes when all of them are repaired.
Task<> inject_faults(Scenario& scenario, std::deque<Guest>& guests);

std::vector<std::string> list_fault_event_names();

}  // namespace bootcache
