#pragma once

#include <memory>
#include <set>
#include <vector>

#include "cluster/fetch/cluster_source.h"
#include "node/node.h"
#include "support/simulated_array.h"
#include "support/simulated_file_system.h"
#include "support/simulated_network.h"
#include "support/test_repository.h"

namespace bootcache {

// Simulated hosts, each with a production node (without a disk tier) and a bare ClusterSource. No
// host cache is in front of it, so every read depends on a node.
class FailoverCluster {
 public:
  struct Process : SimulatedProcess {
    Process(FailoverCluster& cluster, const std::string& host_name);

    std::unique_ptr<Network> network;
    SimulatedArrayClient array;
  };
  struct Node : Process {
    using Process::Process;
    std::unique_ptr<Daemon> daemon;
  };
  struct Agent : Process {
    using Process::Process;
    std::unique_ptr<PeerClient> peers = make_peer_client(get_runtime(), *network);
    std::unique_ptr<CatalogReader> catalog;
    std::unique_ptr<BlockSource> fallback_source;
    std::unique_ptr<ClusterSource> source;
    TaskScope reads;
  };

  FailoverCluster(std::size_t host_count, std::size_t block_count, std::uint64_t seed = 1);

  static std::string get_host_name(std::size_t host_index);

  // The node starts with an empty cache.
  void start_node(std::size_t host_index);

  // Returns the indexes of the blocks that the host's node owns.
  [[nodiscard]] std::vector<std::size_t> list_owned_blocks(std::size_t host_index) const;

  // A failed or wrong read aborts the program.
  void start_read(std::size_t host_index, std::size_t block_index);
  // Starts desktops on every host that each read random blocks, one at a time, forever.
  void start_readers(std::size_t readers_per_host, Duration think_time);
  void stop_readers();

  // Includes pending reads, and forgets completed ones.
  Duration take_longest_read();
  [[nodiscard]] std::size_t get_pending_read_count() const { return read_start_times_.size(); }
  [[nodiscard]] std::uint64_t get_repeated_array_read_count() const {
    return array_read_count_ - array_fingerprints_.size();
  }
  // Counts only the image's blocks.
  [[nodiscard]] std::uint64_t get_array_read_count() const { return array_read_count_; }
  double sum_agent_metric(const std::string& name);

  SimulatedClock clock;
  SimulatedNetwork network;
  SimulatedFileSystem file_system;
  TestRepository repository{file_system};
  SimulatedArray array{clock, file_system, repository.get_directory()};
  std::vector<BlockRequest> requests;
  std::vector<std::unique_ptr<Node>> nodes;  // Resetting one kills it.
  std::vector<std::unique_ptr<Agent>> agents;

 private:
  Task<> read_block(Agent& agent, std::size_t block_index);
  Task<> read_random_blocks(Agent& agent, Duration think_time);

  Random random_;
  std::multiset<TimePoint> read_start_times_;
  Duration longest_read_{};
  std::uint64_t array_read_count_ = 0;
  std::set<Fingerprint> array_fingerprints_;
};

}  // namespace bootcache
