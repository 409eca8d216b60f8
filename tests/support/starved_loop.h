#pragma once

#include "bench/workload/slow_host.h"
#include "common/async/async.h"
#include "support/simulated_event_loop.h"

namespace bootcache {

// Runs on `loop` until it is cancelled, and keeps `starved_loop` paused for most of the time.
inline Task<> starve_loop(EventLoop& loop, SimulatedEventLoop& starved_loop,
                          bench::Starvation starvation, std::uint64_t seed) {
  bench::WorkloadRandom random(seed);
  while (true) {
    co_await sleep_for(loop, bench::Starvation::draw_run_duration(random));
    starved_loop.set_paused(true);
    co_await sleep_for(loop, starvation.draw_stop_duration(random));
    starved_loop.set_paused(false);
  }
}

}  // namespace bootcache
