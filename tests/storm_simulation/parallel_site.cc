#include "storm_simulation/parallel_site.h"

#include "common/async/async.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

constexpr const char* kRunDirectory = "/run";
constexpr const char* kDataDirectory = "/data";

// One host's path to the array.
class RemoteArray final : public Array {
 public:
  RemoteArray(ParallelSite& site, ParallelHost& host, const StormCosts& costs, std::uint64_t seed)
      : site_(site),
        partition_(host.partition),
        cores_(host.cores),
        link_(host.link),
        costs_(costs),
        random_(seed) {}

  Task<Result<Block>> read_block(ArrayExtent extent) override {
    const Duration link_time = costs_.get_block_link_time(/*is_compressed=*/false);
    Result<Block> block =
        co_await run_on_array(site_.array_server.read_block(std::move(extent)), link_time);
    co_await sleep_for(partition_.get_loop(), link_.enqueue_receive(link_time));
    co_await sleep_for(partition_.get_loop(), cores_.enqueue_work(costs_.block_receive_time));
    co_return block;
  }

  Task<Result<Bytes>> read_tail(std::string object, std::uint64_t offset) override {
    return run_on_array(site_.array_server.read_tail(std::move(object), offset),
                        kOpenRoundTripCount * costs_.round_trip_time);
  }

 private:
  static constexpr int kOpenRoundTripCount = 4;  // A TCP and an NBD handshake.

  template <typename T>
  Task<T> run_on_array(Task<T> task, Duration extra_delay) {
    const Future<T> result(partition_.get_loop());
    auto send_reply = [this, result,
                       delay = costs_.draw_latency(random_) + extra_delay](T value) mutable {
      site_.array_partition.send_callback(
          partition_, delay, [result = std::move(result), value = std::move(value)]() mutable {
            result.set_value(std::move(value));
          });
    };
    partition_.send_callback(
        site_.array_partition, link_.enqueue_send(/*link_time=*/0s) + costs_.draw_latency(random_),
        [this, task = std::move(task), send_reply = std::move(send_reply)]() mutable {
          site_.array_tasks.spawn_task(std::move(task), std::move(send_reply));
        });
    co_return co_await result;
  }

  ParallelSite& site_;
  ParallelClock::Partition& partition_;
  HostCores& cores_;
  HostLink& link_;
  StormCosts costs_;
  bench::WorkloadRandom random_;
};

}  // namespace

ParallelHost::ParallelHost(ParallelSite& site, const std::string& name,
                           const StormSimulationOptions& options)
    : partition(site.clock.add_partition()),
      cores(loop, options.costs.core_count,
            compute_steal_fraction(options.costs.steal_fraction, site.hosts.size()),
            compute_checksum(to_bytes(name), options.workload.seed)),
      link(loop),
      network(site.network.add_host(name, partition, cores, link)),
      control(loop, network, get_control_address(kRunDirectory)) {
  Random random(compute_checksum(to_bytes(name), options.workload.seed));
  array = std::make_unique<RemoteArray>(site, *this, options.costs, random());
  const auto start_process = [&](std::optional<Process>& slot, const auto& start_daemon) {
    Process& process = slot.emplace(partition.get_clock(), random());
    require_value(process.disk.create_directories(kDataDirectory));
    process.tasks.spawn_task(
        start_daemon({.runtime = process.get_runtime(),
                      .network = network,
                      .array = *array,
                      .storage = {process.disk, process.executor, kDataDirectory}}),
        [&process](auto daemon) { process.daemon = require_value(std::move(daemon)); });
  };
  // The disk tier is off, because it hashes what it reads and blocks have no content.
  if (site.repository.get_catalog().hosts.at(name).node_address) {
    start_process(node, [&](const DaemonEnvironment& environment) {
      return start_node(environment, {.name = name,
                                      .memory_bytes = options.node_memory_bytes,
                                      .disk_bytes = 0,
                                      .use_preloading = options.cache_state == "prepared"});
    });
  }
  start_process(agent, [&](const DaemonEnvironment& environment) {
    return start_agent(environment, *frontend,
                       {.name = name,
                        .run_directory = kRunDirectory,
                        .memory_bytes = options.agent_memory_bytes,
                        .disk_bytes = 0,
                        .use_preloading = options.cache_state == "prepared"});
  });
}

ParallelSite::ParallelSite(const StormSimulationOptions& options)
    : clock(options.costs.round_trip_time / 2, options.thread_count),
      repository(array_file_system, "/repository", options.workload.array_reads_per_second),
      array(array_partition.get_clock(), array_file_system, repository.get_directory(),
            {.reads_per_second = options.workload.array_reads_per_second}),
      network(options.costs) {
  while (hosts.size() < options.workload.host_count) {
    Host host{.name = fmt::format("host{}", hosts.size())};
    if (hosts.size() < options.max_node_count) host.node_address = {host.name, 7000};
    host.agent_address = {host.name, 7001};
    repository.add_host(host);
    hosts.emplace_back(*this, host.name, options);
  }
}

}  // namespace bootcache
