#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "repository/catalog/catalog.h"

namespace bootcache {

struct ClusterNode {
  std::string name;
  NetworkAddress address;

  bool operator==(const ClusterNode&) const = default;
};

// The encoding in arguments of methods.
void write_node(ByteWriter& writer, const ClusterNode& node);
ClusterNode read_node(ByteReader& reader);

// Returns the nodes that own the fingerprints for `site`, sorted by name: those of its hosts that
// are not drained or, if it has none, those of the main site.
std::vector<ClusterNode> list_owning_nodes(const Catalog& catalog,
                                           const std::string& site = kMainSite);

// Ranks a fixed list of nodes for each fingerprint by rendezvous hashing. The relative order of two
// nodes depends only on their names, so a node that joins or leaves moves only its own share.
//
// A fingerprint belongs to one of 2^18 partitions. A partition's first two nodes are computed when
// it is first used, and stored in a table of at most 1 MiB that all instances with the same names
// share. Copyable and thread-safe.
class Ownership {
 public:
  explicit Ownership(std::vector<ClusterNode> nodes = {});

  [[nodiscard]] const std::vector<ClusterNode>& get_nodes() const { return nodes_; }

  // Returns the first node in the ranking, or nullptr if there are no nodes. O(1).
  [[nodiscard]] const ClusterNode* find_owner(const Fingerprint& fingerprint) const;

  // Returns the index in get_nodes() of the first node in the ranking for which `is_eligible`
  // returns true. O(1) unless it rejects the first two.
  [[nodiscard]] std::optional<std::size_t> find_owner_index(
      const Fingerprint& fingerprint,
      absl::FunctionRef<bool(std::size_t node_index)> is_eligible) const;

  // Returns the addresses of the first `max_count` eligible nodes in the ranking.
  [[nodiscard]] std::vector<NetworkAddress> rank_nodes(
      const Fingerprint& fingerprint, std::size_t max_count,
      absl::FunctionRef<bool(const ClusterNode&)> is_eligible) const;

 private:
  class PartitionTable;

  std::vector<ClusterNode> nodes_;
  std::shared_ptr<PartitionTable> table_;
};

}  // namespace bootcache
