#include "cluster/membership/ownership.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <limits>
#include <map>
#include <mutex>

#include "common/assert.h"

namespace bootcache {
namespace {

// The partition count and the score function are part of the protocol: processes that differ in
// them disagree about every owner.
constexpr std::uint64_t kPartitionCount = 1 << 18;

// Returns output number `partition` of the SplitMix64 generator with seed `name_hash`.
std::uint64_t compute_score(std::uint64_t name_hash, std::uint64_t partition) {
  std::uint64_t value = name_hash + partition * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

class Ownership::PartitionTable {
 public:
  using NameHashes = std::vector<std::uint64_t>;
  using FirstNodes = std::array<std::uint16_t, 2>;

  explicit PartitionTable(NameHashes name_hashes) : name_hashes_(std::move(name_hashes)) {
    BOOTCACHE_ASSERT(entries_ && name_hashes_.size() <= std::numeric_limits<std::uint16_t>::max());
  }

  static std::shared_ptr<PartitionTable> get_shared_table(const NameHashes& name_hashes) {
    static std::mutex mutex;
    static std::map<NameHashes, std::weak_ptr<PartitionTable>> tables;
    const std::scoped_lock lock(mutex);
    std::erase_if(tables, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<PartitionTable>& weak_table = tables[name_hashes];
    auto table = weak_table.lock();
    if (!table) weak_table = table = std::make_shared<PartitionTable>(name_hashes);
    return table;
  }

  // Precondition: there is at least one node. A single node is returned twice.
  FirstNodes get_first_nodes(std::uint64_t partition) {
    const std::atomic_ref entry(entries_.get()[partition]);
    if (const std::uint32_t value = entry.load(std::memory_order_relaxed)) {
      return std::bit_cast<FirstNodes>(value);
    }
    FirstNodes nodes{};
    nodes[0] = *find_best_node(partition, [](std::size_t) { return true; });
    nodes[1] = find_best_node(partition, [&](std::size_t index) {
                 return index != nodes[0];
               }).value_or(nodes[0]);
    entry.store(std::bit_cast<std::uint32_t>(nodes), std::memory_order_relaxed);
    return nodes;
  }

  template <typename Predicate>
  std::optional<std::size_t> find_best_node(std::uint64_t partition, Predicate is_eligible) const {
    std::optional<std::size_t> best_index;
    std::uint64_t best_score = 0;
    for (std::size_t index = 0; index < name_hashes_.size(); ++index) {
      const std::uint64_t score = compute_score(name_hashes_[index], partition);
      if (score >= best_score && is_eligible(index)) {
        best_index = index;
        best_score = score;
      }
    }
    return best_index;
  }

 private:
  NameHashes name_hashes_;
  // Zero means not yet computed. calloc leaves the pages untouched until they are used.
  std::unique_ptr<std::uint32_t, decltype(&std::free)> entries_{
      static_cast<std::uint32_t*>(std::calloc(kPartitionCount, sizeof(std::uint32_t))), &std::free};
};

void write_node(ByteWriter& writer, const ClusterNode& node) {
  writer.write_string(node.name);
  writer.write_string(node.address.host);
  writer.write_value(node.address.port);
}

ClusterNode read_node(ByteReader& reader) {
  return {reader.read_string(), {reader.read_string(), reader.read_value<std::uint16_t>()}};
}

std::vector<ClusterNode> list_owning_nodes(const Catalog& catalog, const std::string& site) {
  std::vector<ClusterNode> nodes;
  for (const auto& [name, host] : catalog.hosts) {
    if (host.node_address && !host.is_drained && catalog.get_site(name) == site)
      nodes.push_back({name, *host.node_address});
  }
  return nodes.empty() && site != kMainSite ? list_owning_nodes(catalog) : nodes;
}

Ownership::Ownership(std::vector<ClusterNode> nodes) : nodes_(std::move(nodes)) {
  if (nodes_.empty()) return;
  PartitionTable::NameHashes name_hashes;
  for (const ClusterNode& node : nodes_) {
    name_hashes.push_back(compute_checksum(to_bytes(node.name)));
  }
  table_ = PartitionTable::get_shared_table(name_hashes);
}

const ClusterNode* Ownership::find_owner(const Fingerprint& fingerprint) const {
  const auto index = find_owner_index(fingerprint, [](std::size_t) { return true; });
  return index ? &nodes_[*index] : nullptr;
}

std::optional<std::size_t> Ownership::find_owner_index(
    const Fingerprint& fingerprint, absl::FunctionRef<bool(std::size_t)> is_eligible) const {
  if (nodes_.empty()) return std::nullopt;
  const std::uint64_t partition = fingerprint.words[1] % kPartitionCount;
  for (const std::size_t index : table_->get_first_nodes(partition)) {
    if (is_eligible(index)) return index;
  }
  return table_->find_best_node(partition, is_eligible);
}

std::vector<NetworkAddress> Ownership::rank_nodes(
    const Fingerprint& fingerprint, std::size_t max_count,
    absl::FunctionRef<bool(const ClusterNode&)> is_eligible) const {
  std::vector<NetworkAddress> addresses;
  while (addresses.size() < max_count) {
    const auto index = find_owner_index(fingerprint, [&](std::size_t node_index) {
      const ClusterNode& node = nodes_[node_index];
      return std::ranges::count(addresses, node.address) == 0 && is_eligible(node);
    });
    if (!index) break;
    addresses.push_back(nodes_[*index].address);
  }
  return addresses;
}

}  // namespace bootcache
