#include "unit/node/node_fixture.h"

#include "common/metrics.h"

namespace bootcache {

NodeFixture::NodeFixture() {
  static const Bytes content = make_random_bytes(kBlockCount * kBlockSize, /*seed=*/1);
  version = cluster.repository.publish_image("image", content);
  requests = make_block_requests(version, content);
  catalog_ = require_value(run_task(open_catalog_reader(cluster.runtime, array_, std::nullopt)));
  fallback_source_ = make_array_source(cluster.runtime, array_, *catalog_);
  cluster_source_ =
      make_cluster_source(cluster.runtime, *peers_, *catalog_, array_, *fallback_source_);
}

SimulatedDaemon& NodeFixture::register_node(NodeOptions options) {
  options.use_preloading = use_preloading;
  SimulatedHost& host = cluster.add_host({.node = options, .agent = std::nullopt});
  node_addresses_.push_back(*cluster.repository.get_catalog().hosts.at(host.name).node_address);
  return *host.node;
}

void NodeFixture::start_nodes(std::size_t node_count, const NodeOptions& options) {
  for (std::size_t count = 0; count < node_count; ++count) register_node(options);
  cluster.start_daemons();
  cluster.clock.advance_time(3s);
}

Task<> NodeFixture::read_block(std::uint64_t block_index, Priority priority) {
  const TimePoint start_time = cluster.clock.get_time();
  priority.waiter_count = 1;
  Demand demand(priority);
  const auto fetched = co_await cluster_source_->fetch_block(requests[block_index], demand);
  EXPECT_TRUE(fetched && verify_block(requests[block_index], fetched->block, "node"));
  longest_read_time = std::max(longest_read_time, cluster.clock.get_time() - start_time);
}

std::uint64_t NodeFixture::read_blocks(std::uint64_t begin_index, std::uint64_t end_index,
                                       Priority priority) {
  const std::uint64_t initial_count = count_array_reads();
  for (std::uint64_t index = begin_index; index < end_index; ++index) {
    run_task(read_block(index, priority));
  }
  return count_array_reads() - initial_count;
}

std::uint64_t NodeFixture::count_array_reads() const {
  std::uint64_t read_count = 0;
  for (std::uint64_t index = 0; index < kBlockCount; ++index) {
    read_count += cluster.array.get_read_count(version.data_object, index * kBlockSize);
  }
  return read_count;
}

double NodeFixture::sum_metric(const std::string& name) {
  double sum = 0;
  for (SimulatedDaemon* daemon : cluster.list_daemons()) {
    if (daemon->is_ready()) sum += daemon->get_process()->metrics.export_values().at(name);
  }
  return sum;
}

}  // namespace bootcache
