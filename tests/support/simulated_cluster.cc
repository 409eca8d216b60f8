#include "support/simulated_cluster.h"

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

constexpr Duration kRestartDelay = 1s;
constexpr Duration kStopTimeout = 10s;
constexpr Duration kDiskLatency = 100us;
constexpr Duration kSlowDiskLatency = 50ms;
constexpr const char* kRunDirectory = "/run/bootcache";

}  // namespace

SimulatedDaemon::Process::Process(SimulatedCluster& cluster, SimulatedHost& host)
    : SimulatedProcess(cluster.clock, cluster.random()),
      desktop_loop(cluster.clock),
      network(cluster.network.attach_process(loop, host.name)),
      array(cluster.array, loop),
      frontend(host.hypervisor.make_frontend(desktop_loop)) {}

SimulatedDaemon::SimulatedDaemon(SimulatedCluster& cluster, SimulatedHost& host, Options options)
    : cluster_(cluster), host_(host), options_(std::move(options)), disk_(cluster.random()) {
  BOOTCACHE_ASSERT(disk_.create_directories(kDataDirectory));
}

void SimulatedDaemon::start_process() {
  if (process_) return;
  process_ = std::make_unique<Process>(cluster_, host_);
  apply_faults();
  set_disk_slow(is_disk_slow_);
  if (on_start_) on_start_(*process_);
  process_->tasks.spawn_task(start_daemon(*process_));
}

Task<> SimulatedDaemon::start_daemon(Process& process) {
  const DaemonEnvironment environment{.runtime = process.get_runtime(),
                                      .network = *process.network,
                                      .array = process.array,
                                      .storage = {disk_, process.executor, kDataDirectory}};
  const auto* node_options = std::get_if<NodeOptions>(&options_);
  while (true) {
    auto start = node_options != nullptr ? start_node(environment, *node_options)
                                         : start_agent(environment, *process.frontend,
                                                       std::get<AgentOptions>(options_));
    Result<std::unique_ptr<Daemon>> daemon = co_await start;
    if (daemon) {
      process.daemon = daemon.take_value();
      co_return;
    }
    log_warning("daemon_start_failed", "host={} error=\"{}\"", host_.name, daemon.error().message);
    co_await sleep_for(process.loop, kRestartDelay);
  }
}

void SimulatedDaemon::restart_gracefully() {
  if (!is_ready() || std::exchange(process_->is_stopping, true)) return;
  const auto schedule_restart = [this](Duration delay) {
    process_->exit_timer = cluster_.loop.start_timer(delay, [this] {
      kill_process();
      start_process();
    });
  };
  schedule_restart(kStopTimeout);
  process_->loop.post_callback([this, schedule_restart] {
    process_->tasks.spawn_task(process_->daemon->stop_serving(),
                               [=](const Status&) { schedule_restart(0s); });
  });
}

void SimulatedDaemon::set_paused(bool is_paused) {
  if (process_) process_->is_paused = is_paused;
  apply_faults();
}

void SimulatedDaemon::set_disk_stalled(bool is_stalled) {
  is_disk_stalled_ = is_stalled;
  apply_faults();
}

void SimulatedDaemon::set_disk_slow(bool is_slow) {
  is_disk_slow_ = is_slow;
  if (process_) process_->executor.set_latency(is_slow ? kSlowDiskLatency : kDiskLatency);
}

void SimulatedDaemon::set_array_hung(bool is_hung) {
  is_array_hung_ = is_hung;
  apply_faults();
}

void SimulatedDaemon::set_array_unavailable(bool is_unavailable) {
  is_array_unavailable_ = is_unavailable;
  apply_faults();
}

void SimulatedDaemon::set_array_unmounted(bool is_unmounted) {
  is_array_unmounted_ = is_unmounted;
  apply_faults();
}

void SimulatedDaemon::apply_faults() {
  if (!process_) return;
  process_->loop.set_paused(process_->is_paused);
  process_->desktop_loop.set_paused(process_->is_paused);
  process_->executor.set_stalled(process_->is_paused || is_disk_stalled_);
  process_->array.set_hung(is_array_hung_);
  process_->array.set_unavailable(is_array_unavailable_);
  process_->array.set_unmounted(is_array_unmounted_);
}

SimulatedHost::SimulatedHost(SimulatedCluster& cluster, std::string host_name,
                             SimulatedHostOptions options)
    : name(std::move(host_name)),
      hypervisor(cluster.loop),
      command_network(cluster.network.attach_process(cluster.loop, name)),
      control(cluster.loop, *command_network, get_control_address(kRunDirectory)) {
  Host registration{.name = name};
  if (options.node) {
    options.node->name = name;
    node.emplace(cluster, *this, *options.node);
    registration.node_address = {name, 7000};
  }
  if (options.agent) {
    options.agent->name = name;
    options.agent->run_directory = kRunDirectory;
    agent.emplace(cluster, *this, *options.agent);
    registration.agent_address = {name, 7001};
  }
  cluster.repository.add_host(registration);
}

std::vector<SimulatedDaemon*> SimulatedHost::list_daemons() {
  std::vector<SimulatedDaemon*> daemons;
  if (node) daemons.push_back(&*node);
  if (agent) daemons.push_back(&*agent);
  return daemons;
}

SimulatedCluster::SimulatedCluster(std::uint64_t seed, const SimulatedArrayOptions& array_options)
    : random(seed),
      repository(array_file_system, "/repository", array_options.reads_per_second),
      array(clock, array_file_system, repository.get_directory(), array_options),
      network(clock, random()) {}

SimulatedHost& SimulatedCluster::add_host(SimulatedHostOptions options) {
  return hosts.emplace_back(*this, fmt::format("host{}", hosts.size()), std::move(options));
}

void SimulatedCluster::start_daemons() {
  const std::vector<SimulatedDaemon*> daemons = list_daemons();
  for (SimulatedDaemon* daemon : daemons) daemon->start_process();
  for (SimulatedDaemon* daemon : daemons) {
    BOOTCACHE_ASSERT(clock.wait_until([=] { return daemon->is_ready(); }, /*timeout=*/1min));
  }
}

std::vector<SimulatedDaemon*> SimulatedCluster::list_daemons() {
  std::vector<SimulatedDaemon*> daemons;
  for (SimulatedHost& host : hosts)
    std::ranges::copy(host.list_daemons(), std::back_inserter(daemons));
  return daemons;
}

}  // namespace bootcache
