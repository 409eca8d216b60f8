#pragma once

#include <vector>

#include "cluster/membership/ownership.h"
#include "profile/plan_replica.h"

// A version's boot set is its map and the blocks of its load plan.
namespace bootcache {

struct BootSet {
  // Images with equal content have separate plans, so a digest does not identify a boot set.
  [[nodiscard]] bool is_no_copy() const;
  [[nodiscard]] VersionKey get_key() const { return version.get_key(); }

  ImageVersion version;
  // A desktop of this host boots the version, or will once it is promoted.
  bool is_used = false;
  std::shared_ptr<const PlannedBlocks> blocks;
  std::string plan_basis;  // See VersionPlans::describe_basis.
  // Of the previous version, until the plan has settled. They get only spare space. It may be null.
  std::shared_ptr<const PlannedBlocks> inherited_blocks;
};

// Returns the current and staged versions and those that `desktop_images` name, without blocks.
// Each key appears once. Used versions come first, and current ones precede staged ones.
std::vector<BootSet> select_boot_sets(const Catalog& catalog,
                                      std::span<const ImageReference> desktop_images);

// Makes them bulk requests, and brings those of each owner together, so that they share transfers.
// A request moves by less than 2,048 positions.
void group_requests_by_owner(const Ownership& ownership, std::span<BlockRequest> requests);

}  // namespace bootcache
