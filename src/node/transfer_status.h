#pragma once

#include <string>
#include <vector>

#include "cluster/rpc/rpc.h"

namespace bootcache {

// A node's progress in transferring the blocks that it does not own to their owners.
struct TransferStatus {
  // Returns whether the node has seen catalog record `sequence_number` and has nothing left to
  // transfer. A drained node can then stop without causing an array read.
  [[nodiscard]] bool is_finished(std::uint64_t sequence_number) const {
    return catalog_sequence_number >= sequence_number && pending_node_names.empty();
  }

  std::uint64_t catalog_sequence_number = 0;
  // Since the node started.
  std::uint64_t offered_block_count = 0;
  // The nodes that may still lack blocks, and those among them that await a probe, because they
  // did not answer, or because this node has read one of their blocks from the array.
  std::vector<std::string> pending_node_names;
  std::vector<std::string> unreachable_node_names;
};

// Returns the time between a node's attempts to reach its `unreachable_node_names`.
Duration compute_probe_interval(std::size_t unreachable_count);

Task<Result<TransferStatus>> fetch_transfer_status(EventLoop& loop, Network& network,
                                                   NetworkAddress node_address);

}  // namespace bootcache
