#pragma once

#include "simulation/scenario.h"

namespace bootcache {

// How long a request may stay unanswered while its agent runs and can reach an intact source.
// This is P5's limit on the wait for failing nodes, with no allowance for the source's own latency.
inline constexpr Duration kMaxRequestDuration = 6s;

// Checks a request of a desktop on `host` that was pending throughout `interval`. Returns a
// description of a source that could have answered it for kMaxRequestDuration, if there was one.
// With `needs_catalog`, a cached copy is no source.
std::optional<std::string> find_unused_source(const Scenario& scenario, const SimulatedHost& host,
                                              TimeInterval interval, bool needs_catalog);

}  // namespace bootcache
