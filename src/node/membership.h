#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/membership/ownership.h"
#include "repository/catalog/catalog_reader.h"

namespace bootcache {

// Another node that may have a block that this node lacks.
struct PreviousOwner {
  NetworkAddress address;
  // No change of membership is known. Either the requester has seen one first, or it failed over
  // from that node, which is then unlikely to answer.
  bool is_suspect = false;
};

// One node's view of who owns each fingerprint for its site, and of who did before the recent
// changes.
//
// A "source" is a node that has recently stopped owning fingerprints or offered blocks to this one.
// This node is "joining" while other nodes may hold its share. Both states expire unless renewed.
class Membership {
 public:
  Membership(EventLoop& loop, const CatalogReader& catalog, ClusterNode local_node);

  [[nodiscard]] const ClusterNode& get_local_node() const { return local_node_; }
  // Follows the catalog, so its content changes whenever the calling task is suspended.
  const Ownership& get_ownership();

  // Returns the first few owning nodes and sources in the ranking. Unless this node is joining, the
  // list ends before it, and is therefore empty for its own share of a stable cluster.
  std::vector<PreviousOwner> find_previous_owners(const Fingerprint& fingerprint);

  void renew_source(const ClusterNode& node);
  // A node starts as joining. This ends that state, because the cluster is known to be cold.
  void finish_joining() { joining_expiry_time_ = {}; }
  // Does nothing if the node is not joining.
  void renew_joining();

 private:
  struct Source {
    ClusterNode node;
    TimePoint expiry_time;
  };

  [[nodiscard]] std::vector<ClusterNode> list_site_nodes() const;
  void apply_catalog_changes();
  void update_extended_ownership();
  [[nodiscard]] bool is_joining() const { return loop_.get_time() < joining_expiry_time_; }

  EventLoop& loop_;
  const CatalogReader& catalog_;
  ClusterNode local_node_;
  std::uint64_t sequence_number_;
  Ownership ownership_;
  std::map<std::string, Source> sources_;
  TimePoint joining_expiry_time_;
  // Ranks the owning nodes together with the sources.
  Ownership extended_ownership_;
  TimePoint extended_ownership_expiry_time_;
};

}  // namespace bootcache
