#include "support/failover_cluster.h"

#include "array/array_source.h"
#include "cluster/membership/ownership.h"
#include "common/async/async.h"
#include "support/test_helpers.h"

namespace bootcache {

FailoverCluster::Process::Process(FailoverCluster& cluster, const std::string& host_name)
    : SimulatedProcess(cluster.clock, cluster.random_()),
      network(cluster.network.attach_process(loop, host_name)),
      array(cluster.array, loop) {
  array.set_read_observer([&cluster](const Block& block, bool /*is_faulty*/) {
    if (block.get_bytes().size() != kBlockSize) return;
    ++cluster.array_read_count_;
    cluster.array_fingerprints_.insert(block.get_fingerprint());
  });
}

FailoverCluster::FailoverCluster(std::size_t host_count, std::size_t block_count,
                                 std::uint64_t seed)
    : network(clock, seed), nodes(host_count), random_(seed) {
  const Bytes content = make_random_bytes(block_count * kBlockSize, seed);
  const ImageVersion version = repository.publish_image("image", content);
  requests = make_block_requests(version, content);
  for (std::size_t index = 0; index < host_count; ++index) {
    repository.add_node_and_agent(get_host_name(index));
  }
  for (std::size_t index = 0; index < host_count; ++index) {
    start_node(index);
    Agent& agent = *agents.emplace_back(std::make_unique<Agent>(*this, get_host_name(index)));
    agent.catalog = require_value(run_until_complete(
        agent.loop, open_catalog_reader(agent.get_runtime(), agent.array, std::nullopt)));
    agent.fallback_source = make_array_source(agent.get_runtime(), agent.array, *agent.catalog);
  }
  // A ClusterSource connects at once, and a node that has not started would refuse.
  for (const auto& agent : agents) {
    agent->source = make_cluster_source(agent->get_runtime(), *agent->peers, *agent->catalog,
                                        agent->array, *agent->fallback_source);
  }
}

std::string FailoverCluster::get_host_name(std::size_t host_index) {
  return fmt::format("host-{:04}", host_index);
}

void FailoverCluster::start_node(std::size_t host_index) {
  const std::string name = get_host_name(host_index);
  nodes[host_index] = std::make_unique<Node>(*this, name);
  Node& node = *nodes[host_index];
  const LocalStorage storage{file_system, node.executor, "/" + name};
  require_value(file_system.create_directories(storage.directory));
  node.daemon = require_value(run_until_complete(
      node.loop, bootcache::start_node({node.get_runtime(), *node.network, node.array, storage},
                                       {.name = name, .disk_bytes = 0, .use_preloading = false})));
}

std::vector<std::size_t> FailoverCluster::list_owned_blocks(std::size_t host_index) const {
  const Ownership ownership(list_owning_nodes(repository.get_catalog()));
  std::vector<std::size_t> block_indexes;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (ownership.find_owner(requests[index].fingerprint)->name == get_host_name(host_index)) {
      block_indexes.push_back(index);
    }
  }
  return block_indexes;
}

void FailoverCluster::start_read(std::size_t host_index, std::size_t block_index) {
  agents[host_index]->reads.spawn_task(read_block(*agents[host_index], block_index));
}

void FailoverCluster::start_readers(std::size_t readers_per_host, Duration think_time) {
  for (const auto& agent : agents) {
    for (std::size_t index = 0; index < readers_per_host; ++index) {
      agent->reads.spawn_task(read_random_blocks(*agent, think_time));
    }
  }
}

void FailoverCluster::stop_readers() {
  for (const auto& agent : agents) agent->reads.cancel_tasks();
  read_start_times_.clear();
}

Duration FailoverCluster::take_longest_read() {
  const Duration longest_read = std::exchange(longest_read_, {});
  if (read_start_times_.empty()) return longest_read;
  return std::max(longest_read, clock.get_time() - *read_start_times_.begin());
}

double FailoverCluster::sum_agent_metric(const std::string& name) {
  double sum = 0;
  for (const auto& agent : agents) sum += agent->metrics.export_values().at(name);
  return sum;
}

Task<> FailoverCluster::read_block(Agent& agent, std::size_t block_index) {
  const auto start_time = read_start_times_.insert(clock.get_time());
  Demand demand({.waiter_count = 1});
  const Result<FetchedBlock> result =
      co_await agent.source->fetch_block(requests[block_index], demand);
  BOOTCACHE_ASSERT(result && result->block.get_fingerprint() == requests[block_index].fingerprint);
  longest_read_ = std::max(longest_read_, clock.get_time() - *start_time);
  read_start_times_.erase(start_time);
}

Task<> FailoverCluster::read_random_blocks(Agent& agent, Duration think_time) {
  while (true) {
    co_await sleep_for(agent.loop, Duration(random_() % (2 * think_time.count() + 1)));
    co_await read_block(agent, random_() % requests.size());
  }
}

}  // namespace bootcache
