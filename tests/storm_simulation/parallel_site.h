#pragma once

#include "agent/control/control_client.h"
#include "storm_simulation/parallel_network.h"
#include "support/simulated_array.h"
#include "support/simulated_file_system.h"
#include "support/simulated_frontend.h"
#include "support/test_repository.h"

namespace bootcache {

struct ParallelSite;

// One partition, with a production node and agent. They start when the clock advances.
struct ParallelHost {
  struct Process : SimulatedProcess {
    using SimulatedProcess::SimulatedProcess;

    SimulatedFileSystem disk;
    std::unique_ptr<Daemon> daemon;
    TaskScope tasks;
  };

  ParallelHost(ParallelSite& site, const std::string& name, const StormSimulationOptions& options);

  ParallelClock::Partition& partition;
  SimulatedEventLoop& loop = partition.get_loop();  // For desktops and commands.
  HostCores cores;
  HostLink link;
  Network& network;
  std::unique_ptr<Array> array;
  SimulatedHypervisor hypervisor{loop};
  std::unique_ptr<Frontend> frontend = hypervisor.make_frontend(loop);
  ControlClient control;
  std::optional<Process> node;  // Resetting it kills the node.
  std::optional<Process> agent;
};

// The counterpart of SimulatedCluster that runs on several threads, and injects no faults.
struct ParallelSite {
  explicit ParallelSite(const StormSimulationOptions& options);

  ParallelClock clock;
  ParallelClock::Partition& array_partition = clock.add_partition();
  SimulatedFileSystem array_file_system;
  TestRepository repository;
  SimulatedArray array;
  // These two serve every host's requests on array_partition.
  SimulatedArrayClient array_server{array, array_partition.get_loop()};
  TaskScope array_tasks;
  ParallelNetwork network;
  std::deque<ParallelHost> hosts;
};

}  // namespace bootcache
