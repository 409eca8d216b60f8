#pragma once

#include "array/array_source.h"
#include "cluster/fetch/cluster_source.h"
#include "common/async/async.h"
#include "common/metrics.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {

// Production nodes with one published image, and a client that routes requests as an agent does.
// The client has no host cache, so that every read reaches a node.
class NodeFixture : public testing::Test {
 protected:
  static constexpr std::uint64_t kBlockCount = 600;

  NodeFixture();

  SimulatedDaemon& register_node(NodeOptions options = {});
  // Returns after every process has seen the new hosts.
  void start_nodes(std::size_t node_count, const NodeOptions& options = {});
  SimulatedDaemon& get_node(std::size_t node_index) { return *cluster.hosts[node_index].node; }
  NetworkAddress get_node_address(std::size_t node_index) { return node_addresses_[node_index]; }

  // Fails the test unless the block is delivered.
  Task<> read_block(std::uint64_t block_index, Priority priority = {});
  // Reads one block at a time, and returns the number of array reads meanwhile.
  std::uint64_t read_blocks(std::uint64_t begin_index = 0, std::uint64_t end_index = kBlockCount,
                            Priority priority = {});

  ClusterSource& get_cluster_source() { return *cluster_source_; }

  // Reads of the image's data file.
  [[nodiscard]] std::uint64_t count_array_reads() const;
  // Over all running nodes.
  double sum_metric(const std::string& name);

  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(cluster.loop, std::move(task));
  }

  SimulatedCluster cluster{/*seed=*/1, {.reads_per_second = 1000}};
  bool use_preloading = false;  // Replaces that of each node's options.
  ImageVersion version;
  std::vector<BlockRequest> requests;  // By block index.
  Duration longest_read_time{};
  std::unique_ptr<Network> network = cluster.network.attach_process(cluster.loop, "client");

 private:
  std::vector<NetworkAddress> node_addresses_;
  SimulatedArrayClient array_{cluster.array, cluster.loop};
  std::unique_ptr<PeerClient> peers_ = make_peer_client(cluster.runtime, *network);
  std::unique_ptr<CatalogReader> catalog_;
  std::unique_ptr<ArraySource> fallback_source_;
  std::unique_ptr<ClusterSource> cluster_source_;
};

}  // namespace bootcache
