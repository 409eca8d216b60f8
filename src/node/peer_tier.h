#pragma once

#include "cache/reread_counter.h"
#include "cluster/peer/peer_client.h"
#include "node/membership.h"

namespace bootcache {

// The tier in front of the array. Around a change of membership, it asks a block's previous owner
// with a cache-only request. At other times it passes every miss straight to `array_source`.
// A relayed request goes only to the block's owner.
class PeerTier final : public BlockSource {
 public:
  PeerTier(Runtime runtime, Membership& membership, PeerClient& peers, BlockSource& array_source,
           Function<void(const BlockRequest&, const Priority&)> on_array_read);

  Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) override;

 private:
  Task<Result<FetchedBlock>> fetch_from_owner(BlockRequest request, Demand& demand);
  Task<Result<FetchedBlock>> read_from_array(const BlockRequest& request, Demand& demand);
  // Returns only with the block, once the node of `rank` precedes this one and has it cached.
  Task<Result<FetchedBlock>> poll_preceding_node(const Fingerprint& fingerprint, std::size_t rank);
  // Increments `progress_count` for each reply that the node is reading the block.
  Task<Result<FetchedBlock>> fetch_from_previous_owner(NetworkAddress address,
                                                       Fingerprint fingerprint,
                                                       std::size_t& progress_count);
  Task<Result<FetchedBlock>> fetch_from_any(const std::vector<PreviousOwner>& owners,
                                            const Fingerprint& fingerprint, const Demand& demand);

  EventLoop& loop_;
  Membership& membership_;
  PeerClient& peers_;
  BlockSource& array_source_;
  Function<void(const BlockRequest&, const Priority&)> on_array_read_;
  RereadCounter reread_counter_;
  Counter& lookups_;
  Counter& hits_;
};

}  // namespace bootcache
