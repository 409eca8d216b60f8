#pragma once

#include <deque>
#include <variant>

#include "agent/agent.h"
#include "agent/control/control_client.h"
#include "node/node.h"
#include "support/simulated_array.h"
#include "support/simulated_file_system.h"
#include "support/simulated_frontend.h"
#include "support/simulated_network.h"
#include "support/test_repository.h"

namespace bootcache {

struct SimulatedCluster;
struct SimulatedHost;

// A production node or agent with its own disk, across the processes that run it.
class SimulatedDaemon {
 public:
  using Options = std::variant<NodeOptions, AgentOptions>;

  // What one process owns, in the order of construction.
  struct Process : SimulatedProcess {
    Process(SimulatedCluster& cluster, SimulatedHost& host);

    SimulatedEventLoop desktop_loop;
    std::unique_ptr<Network> network;
    SimulatedArrayClient array;
    std::unique_ptr<Frontend> frontend;
    std::unique_ptr<Daemon> daemon;  // Null while it starts.
    bool is_paused = false;
    bool is_stopping = false;
    TaskScope tasks;
    Timer exit_timer;
  };

  SimulatedDaemon(SimulatedCluster& cluster, SimulatedHost& host, Options options);

  // Does nothing if a process exists. As under systemd, a failed start is repeated every second.
  void start_process();
  // SIGKILL.
  void kill_process() { process_.reset(); }
  // SIGTERM, then SIGKILL after a timeout, then a new process.
  void restart_gracefully();
  // SIGSTOP and SIGCONT.
  void set_paused(bool is_paused);

  // These faults also apply to later processes.
  void set_disk_stalled(bool is_stalled);
  void set_disk_slow(bool is_slow);
  void set_array_hung(bool is_hung);
  void set_array_unavailable(bool is_unavailable);
  void set_array_unmounted(bool is_unmounted);

  // Calls `on_start` for each new process, before it runs.
  void set_start_observer(Function<void(Process&)> on_start) { on_start_ = std::move(on_start); }

  // Returns null if the daemon is not running.
  Process* get_process() { return process_.get(); }
  [[nodiscard]] bool is_ready() const { return process_ && process_->daemon; }
  SimulatedFileSystem& get_disk() { return disk_; }
  static constexpr const char* kDataDirectory = "/data";

 private:
  Task<> start_daemon(Process& process);
  void apply_faults();

  SimulatedCluster& cluster_;
  SimulatedHost& host_;
  Options options_;
  SimulatedFileSystem disk_;
  bool is_disk_stalled_ = false;
  bool is_disk_slow_ = false;
  bool is_array_hung_ = false;
  bool is_array_unavailable_ = false;
  bool is_array_unmounted_ = false;
  Function<void(Process&)> on_start_;
  std::unique_ptr<Process> process_;
};

// The names and the run directory are set by add_host.
struct SimulatedHostOptions {
  std::optional<NodeOptions> node = NodeOptions{.use_preloading = false};
  std::optional<AgentOptions> agent = AgentOptions();
};

struct SimulatedHost {
  SimulatedHost(SimulatedCluster& cluster, std::string host_name, SimulatedHostOptions options);

  std::vector<SimulatedDaemon*> list_daemons();

  std::string name;
  SimulatedHypervisor hypervisor;
  std::unique_ptr<Network> command_network;
  ControlClient control;  // Runs on the cluster's loop.
  std::optional<SimulatedDaemon> node;
  std::optional<SimulatedDaemon> agent;
};

// A site in simulated time: production daemons on a simulated network, array and disks. Everything
// that happens is a function of the seed.
//
//   SimulatedCluster cluster(seed);
//   cluster.repository.publish_image("image", content);
//   SimulatedHost& host = cluster.add_host();
//   cluster.start_daemons();
//   // In a task on cluster.loop:
//   co_await host.control.create_desktops(...);
//   SimulatedClient client(host.hypervisor, "desktop");
struct SimulatedCluster {
  explicit SimulatedCluster(std::uint64_t seed, const SimulatedArrayOptions& array_options = {});

  // Registers the next host, "host0" and so on, without starting its daemons.
  SimulatedHost& add_host(SimulatedHostOptions options = {});
  // Starts every daemon that is not running, and advances the clock until all are ready.
  void start_daemons();

  std::vector<SimulatedDaemon*> list_daemons();

  SimulatedClock clock;
  Random random;
  Metrics metrics;
  SimulatedEventLoop loop{clock};  // For clients and commands. It never pauses or crashes.
  Runtime runtime{.loop = loop, .random = random, .metrics = metrics};
  SimulatedFileSystem array_file_system;
  TestRepository repository;
  SimulatedArray array;
  SimulatedNetwork network;
  std::deque<SimulatedHost> hosts;
};

}  // namespace bootcache
