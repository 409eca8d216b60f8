#pragma once

#include "bench/results/results.h"
#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/os/socket.h"

namespace bootcache::bench {

// The share of the array's capacity that its other users read.
inline constexpr double kBackgroundCapacityFraction = 0.05;

struct BackgroundOptions {
  NetworkAddress array_address;
  double reads_per_second = 0;
};

// Reads the array directly from `start` until cancelled, and records results.background_latency.
// Reads are sent at a fixed rate, without waiting for replies, so that a stall is sampled for as
// long as it lasts. Reads that are unanswered at cancellation count with their age.
Task<> run_background_client(AsioEventLoop& loop, BackgroundOptions options, TimePoint start,
                             ReplayResults& results);

}  // namespace bootcache::bench
