#pragma once

#include "simulation/scenario.h"

namespace bootcache {

// How long a request may stay unanswered while its agent runs and can reach an intact source.
inline constexpr Duration kMaxRequestDuration = 10s;

// Checks a request of a desktop on `host` that was pending throughout `interval`. Returns a
// description of a source that could have answered it for kMaxRequestDuration, if there was one.
// With `needs_catalog`, a cached copy is no source.
std::optional<std::string> find_unused_source(const Scenario& scenario, const SimulatedHost& host,
                                              TimeInterval interval, bool needs_catalog);

}  // namespace bootcache
