#include "node/membership.h"

#include <algorithm>

namespace bootcache {
namespace {

// Much longer than a node takes to see a change of the catalog and to send its first offer.
constexpr Duration kLeaseDuration = 60s;
// The next node in the ranking can be empty, because it joined at the same time or left earlier.
// The last candidate is always a source, in case most of the cluster is new.
constexpr std::size_t kMaxPreviousOwnerCount = 4;

bool contains_node(const std::vector<ClusterNode>& sorted_nodes, const std::string& name) {
  return std::ranges::binary_search(sorted_nodes, name, {}, &ClusterNode::name);
}

}  // namespace

Membership::Membership(EventLoop& loop, const CatalogReader& catalog, ClusterNode local_node)
    : loop_(loop),
      catalog_(catalog),
      local_node_(std::move(local_node)),
      sequence_number_(catalog.get_catalog().sequence_number),
      ownership_(list_site_nodes()),
      joining_expiry_time_(loop.get_time() + kLeaseDuration) {}

const Ownership& Membership::get_ownership() {
  apply_catalog_changes();
  return ownership_;
}

std::vector<PreviousOwner> Membership::find_previous_owners(const Fingerprint& fingerprint) {
  apply_catalog_changes();
  update_extended_ownership();
  const std::vector<ClusterNode>& nodes = extended_ownership_.get_nodes();
  const bool skips_local_node = is_joining();
  std::vector<std::size_t> indexes;
  const auto is_candidate = [&](std::size_t index) {
    if (nodes[index].name == local_node_.name) return !skips_local_node;
    if (std::ranges::count(indexes, index) > 0) return false;
    return indexes.size() + 1 < kMaxPreviousOwnerCount || sources_.contains(nodes[index].name);
  };
  std::vector<PreviousOwner> owners;
  while (owners.size() < kMaxPreviousOwnerCount) {
    const auto index = extended_ownership_.find_owner_index(fingerprint, is_candidate);
    if (!index || nodes[*index].name == local_node_.name) break;
    indexes.push_back(*index);
    owners.push_back({.address = nodes[*index].address,
                      .is_suspect = !sources_.contains(nodes[*index].name) &&
                                    ownership_.find_owner(fingerprint)->name != local_node_.name});
  }
  return owners;
}

void Membership::renew_source(const ClusterNode& node) {
  Source& source = sources_[node.name];
  if (source.node != node) extended_ownership_expiry_time_ = {};
  source = {.node = node, .expiry_time = loop_.get_time() + kLeaseDuration};
}

void Membership::renew_joining() {
  if (is_joining()) joining_expiry_time_ = loop_.get_time() + kLeaseDuration;
}

std::vector<ClusterNode> Membership::list_site_nodes() const {
  const Catalog& catalog = catalog_.get_catalog();
  return list_owning_nodes(catalog, catalog.get_site(local_node_.name));
}

void Membership::apply_catalog_changes() {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(sequence_number_, catalog.sequence_number) == catalog.sequence_number) return;
  std::vector<ClusterNode> nodes = list_site_nodes();
  for (const ClusterNode& node : ownership_.get_nodes()) {
    if (node.name != local_node_.name && !contains_node(nodes, node.name)) renew_source(node);
  }
  // The array is faster than a link, so blocks do not follow a host to another site.
  std::erase_if(sources_, [&](const auto& entry) {
    return catalog.get_site(entry.first) != catalog.get_site(local_node_.name);
  });
  if (contains_node(nodes, local_node_.name) &&
      !contains_node(ownership_.get_nodes(), local_node_.name)) {
    joining_expiry_time_ = loop_.get_time() + kLeaseDuration;
  }
  ownership_ = Ownership(std::move(nodes));
  extended_ownership_expiry_time_ = {};
}

void Membership::update_extended_ownership() {
  const TimePoint time = loop_.get_time();
  if (time < extended_ownership_expiry_time_) return;
  std::erase_if(sources_, [time](const auto& entry) { return entry.second.expiry_time <= time; });
  std::vector<ClusterNode> nodes = ownership_.get_nodes();
  extended_ownership_expiry_time_ = TimePoint::max();
  for (const auto& [name, source] : sources_) {
    if (!contains_node(ownership_.get_nodes(), name)) nodes.push_back(source.node);
    extended_ownership_expiry_time_ = std::min(extended_ownership_expiry_time_, source.expiry_time);
  }
  extended_ownership_ = Ownership(std::move(nodes));
}

}  // namespace bootcache
