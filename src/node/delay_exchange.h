#pragma once

#include "array/delay_estimator.h"
#include "cluster/peer/peer_client.h"
#include "node/membership.h"

namespace bootcache {

// Compares this node's array delay with those of a few other nodes. A queue in the array delays all
// readers equally, so any excess comes from this node's own host or path. If the others have
// finished preloading, and so have no delay to report, they probe the array.
class DelayExchange {
 public:
  // Adds the method through which the other nodes poll this one to `methods`.
  DelayExchange(EventLoop& loop, Membership& membership, PeerClient& peers,
                DelayEstimator& estimator, MethodTable& methods);

  // Call it after each array read. It polls the other nodes only while the delay is significant.
  void record_array_read(const BlockRequest& request, const Priority& priority);

 private:
  Task<> compare_delays(Duration local_mean, std::optional<BlockRequest> probed_block);
  // Returns the lowest delay that a few of `addresses` measure for `block`, or `local_mean`.
  Task<Duration> probe_through_peers(std::span<const NetworkAddress> addresses, BlockRequest block,
                                     Duration local_mean);
  std::vector<NetworkAddress> select_peers();

  EventLoop& loop_;
  Membership& membership_;
  PeerClient& peers_;
  DelayEstimator& estimator_;
  TimePoint next_poll_time_;
  TimePoint next_probe_time_;
  std::size_t probe_count_ = 0;
  TaskScope tasks_;
};

}  // namespace bootcache
