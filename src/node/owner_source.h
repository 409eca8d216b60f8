#pragma once

#include "array/recent_failures.h"
#include "cluster/fetch/block_fetch.h"

namespace bootcache {

// Reads a node's misses from the array: through `array_source` or, while that path is late or
// fails, through other nodes of its site. The node remains the blocks' owner, so its clients need
// no failover.
class OwnerSource final : public BlockSource {
 public:
  OwnerSource(Runtime runtime, PeerClient& peers, CatalogReader& catalog, Array& array,
              ArraySource& array_source, std::string host_name)
      : readers_(runtime, peers, catalog, array, std::move(host_name),
                 /*includes_own_node=*/false, &array_source) {}

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override {
    if (request.is_delegated) return readers_.array_source->fetch_block(request, demand);
    return fetch_from_any_reader(request, demand);
  }

  [[nodiscard]] std::optional<ReadState> find_remote_state(const Fingerprint& fingerprint) const {
    return readers_.find_remote_state(fingerprint);
  }

 private:
  Task<Result<FetchedBlock>> fetch_from_any_reader(BlockRequest request, Demand& demand);

  BlockFetch::Context readers_;
  RecentFailures damaged_blocks_{1min};
};

}  // namespace bootcache
