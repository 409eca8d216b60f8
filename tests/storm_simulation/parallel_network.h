#pragma once

#include "cluster/transport/network.h"
#include "storm_simulation/host_cores.h"
#include "storm_simulation/host_link.h"
#include "storm_simulation/options.h"
#include "storm_simulation/parallel_clock.h"

namespace bootcache {

// The network between the partitions of a ParallelClock. Unlike SimulatedNetwork it has no faults,
// and no state that two hosts both modify.
class ParallelNetwork {
 public:
  struct Host;

  explicit ParallelNetwork(const StormCosts& costs);
  ~ParallelNetwork();

  // Returns the Network of all processes on the host `name`. Call it before the clock runs.
  Network& add_host(const std::string& name, ParallelClock::Partition& partition, HostCores& cores,
                    HostLink& link);

 private:
  StormCosts costs_;
  std::map<std::string, std::unique_ptr<Host>> hosts_;
};

}  // namespace bootcache
