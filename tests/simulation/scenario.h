#pragma once

#include <set>

#include "simulation/fault_history.h"
#include "simulation/sector_model.h"
#include "simulation/simulation.h"
#include "support/simulated_cluster.h"

namespace bootcache {

// Which faults a seed may have. Fewer kinds allow stricter checks.
enum class FaultProfile {
  kNone,       // The whole cluster reads no fingerprint twice from the array.
  kCache,      // Nodes and the network fail, so the array is always a source.
  kWarmCache,  // The array fails and nodes are interrupted, but every block stays at its owner.
  kAll,
};

struct ImageModel {
  std::string name;
  // Sorted. Most requests go to these blocks, which are the only ones that can have data.
  std::vector<std::uint64_t> active_block_indexes;
  std::map<std::uint32_t, ImageContent> versions;
  // Every value that the current version has had, oldest first.
  std::vector<std::uint32_t> current_version_history;
};

// The state that the guests, the operator and the fault injector of one simulation share.
struct Scenario {
  explicit Scenario(std::uint64_t seed) : cluster(seed) {}

  // The bounds are inclusive.
  std::uint64_t draw_integer(std::uint64_t min_value, std::uint64_t max_value) {
    return std::uniform_int_distribution(min_value, max_value)(cluster.random);
  }
  bool draw_boolean(double probability) {
    return std::bernoulli_distribution(probability)(cluster.random);
  }
  // Log-uniform, so that both races and timeouts are frequent.
  Duration draw_duration(Duration min_duration, Duration max_duration);
  auto& draw_element(auto& range) {
    return *std::next(range.begin(), draw_integer(0, range.size() - 1));
  }

  // Registers a host with random options, and checks its daemons' array reads against P4.
  SimulatedHost& add_host(bool has_node, bool has_agent);

  void record_event(const std::string& name, std::string_view details = "");
  void report_violation(std::string_view promise, std::string_view description);

  // For each daemon that P4 binds, what its process has read from the array. A node is removed when
  // a fault damages the tier that holds its blocks.
  std::map<const SimulatedDaemon*, std::set<Fingerprint>> process_array_reads;
  std::set<Fingerprint> cluster_array_reads;
  std::multiset<const SimulatedDaemon*> daemons_with_disk_fault;

  bool has_sites = false;
  std::map<std::string, SiteLink> site_links;  // By the name of a remote site.

  SimulatedCluster cluster;
  FaultProfile profile = FaultProfile::kNone;
  // Few faults and no change of members, so that a request can outlast a source's repair.
  bool has_sparse_faults = false;
  FaultHistory faults;
  // Faults, commands and sessions start only before this time.
  TimePoint end_time;
  std::deque<ImageModel> images;
  std::uint32_t next_content_id = 1;
  SimulationReport report;
};

}  // namespace bootcache
