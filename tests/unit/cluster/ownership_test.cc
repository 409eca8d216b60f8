#include "cluster/membership/ownership.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::uint64_t kPartitionCount = 1 << 18;

std::vector<ClusterNode> make_nodes(std::size_t node_count) {
  std::vector<ClusterNode> nodes(node_count);
  for (std::size_t index = 0; index < node_count; ++index)
    nodes[index].name = fmt::format("host-{}", index);
  return nodes;
}

Fingerprint make_fingerprint(std::uint64_t partition) { return {{1, partition, 0, 0}}; }

TEST(OwnershipTest, LargestShareIsCloseToTheMean) {
  for (const auto& [node_count, max_ratio] :
       {std::pair{1, 1.0}, {2, 1.01}, {15, 1.03}, {150, 1.1}, {1000, 1.25}}) {
    const Ownership ownership(make_nodes(node_count));
    std::vector<double> shares(node_count);
    for (std::uint64_t partition = 0; partition < kPartitionCount; ++partition) {
      ++shares[ownership.find_owner(make_fingerprint(partition)) - ownership.get_nodes().data()];
    }
    const double ratio = std::ranges::max(shares) * node_count / kPartitionCount;
    RecordProperty(fmt::format("largest_share_of_{}", node_count), fmt::format("{:.3f}", ratio));
    EXPECT_LE(ratio, max_ratio) << "node_count=" << node_count;
  }
}

TEST(OwnershipTest, SkippingNodesEqualsRemovingThem) {
  const std::vector<ClusterNode> nodes = make_nodes(10);
  const Ownership all_nodes(nodes);
  const Ownership remaining_nodes({nodes.begin() + 6, nodes.end()});
  for (std::uint64_t partition = 0; partition < 5000; ++partition) {
    const Fingerprint fingerprint = make_fingerprint(partition);
    const auto index = all_nodes.find_owner_index(
        fingerprint, [](std::size_t node_index) { return node_index >= 6; });
    ASSERT_EQ(nodes.at(index.value()), *remaining_nodes.find_owner(fingerprint));
  }
}

TEST(OwnershipTest, NewNodeTakesOnlyItsOwnShare) {
  const Ownership before(make_nodes(9));
  const Ownership after(make_nodes(10));
  int moved_count = 0;
  for (std::uint64_t partition = 0; partition < 10'000; ++partition) {
    const ClusterNode& owner = *after.find_owner(make_fingerprint(partition));
    if (owner == *before.find_owner(make_fingerprint(partition))) continue;
    ASSERT_EQ(owner.name, "host-9");
    ++moved_count;
  }
  EXPECT_NEAR(moved_count, 1000, 100);
}

TEST(OwnershipTest, NoEligibleNodeMeansNoOwner) {
  EXPECT_EQ(Ownership().find_owner(make_fingerprint(1)), nullptr);
  EXPECT_FALSE(Ownership(make_nodes(3)).find_owner_index(make_fingerprint(1), [](std::size_t) {
    return false;
  }));
}

TEST(OwnershipTest, DrainedAndAgentOnlyHostsOwnNothing) {
  const NetworkAddress address{"host", 1};
  Catalog catalog;
  catalog.hosts["agent"] = {.agent_address = address};
  catalog.hosts["drained"] = {.node_address = address, .is_drained = true};
  catalog.hosts["node"] = {.node_address = address};
  EXPECT_EQ(list_owning_nodes(catalog), (std::vector<ClusterNode>{{"node", address}}));
}

}  // namespace
}  // namespace bootcache
