#pragma once

#include <random>

#include "common/async/event_loop.h"
#include "common/metrics.h"

namespace bootcache {

// Seeded from the kernel in production and from the test's seed in a simulation. Not for secrets.
using Random = std::mt19937_64;

// What a daemon injects into each component of its main loop. Copied by value.
struct Runtime {
  EventLoop& loop;
  Random& random;
  Metrics& metrics;
};

}  // namespace bootcache
