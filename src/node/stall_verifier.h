#pragma once

#include <map>

#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"

namespace bootcache {

// The ArrayCheck of a command, which reads no block itself: another node probes the stalled block.
class StallVerifier {
 public:
  StallVerifier(EventLoop& loop, Network& network, std::vector<ClusterNode> nodes)
      : loop_(loop), network_(network), nodes_(std::move(nodes)) {}

  // Also returns true once the report is 30 s old, so that an outage ends the command.
  bool has_array_answered_since(const StallReport& report);

 private:
  struct Verification {
    TimePoint next_probe_time;
    TimePoint failover_time;
  };

  EventLoop& loop_;
  Network& network_;
  std::vector<ClusterNode> nodes_;
  std::size_t probe_count_ = 0;
  std::map<std::pair<std::string, TimePoint>, Verification> verifications_;  // By node and report.
  TaskScope probes_;
};

}  // namespace bootcache
