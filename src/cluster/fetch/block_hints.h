#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/membership/ownership.h"
#include "cluster/peer/peer_client.h"

// Both ends of the method through which agents tell owners what to read in idle array time.

namespace bootcache {

// A data block near one that a desktop has read.
struct BlockHint {
  Fingerprint fingerprint;
  std::uint32_t block_index = 0;
  std::uint32_t distance = 0;  // In blocks. Lower distances are read first.
};

struct VersionBlockHint {
  VersionDigest digest;
  BlockHint block;
};

// Collects hints for each node, and sends them in batches. A node has one batch in flight, and its
// reply can delay the next. It outlives neither `loop` nor `peers`.
class HintSender {
 public:
  HintSender(EventLoop& loop, PeerClient& peers) : loop_(loop), peers_(peers) {}

  // Adds each hint to its owner's batch. A full batch drops its oldest hint.
  void add_hints(const Ownership& ownership, const VersionDigest& digest,
                 std::span<const BlockHint> hints);

 private:
  using Batch = std::deque<VersionBlockHint>;

  Task<> send_batches(ClusterNode node, Batch& batch);

  EventLoop& loop_;
  PeerClient& peers_;
  // Determines the interval between a node's batches and their size, which bounds both totals.
  std::size_t node_count_ = 1;
  std::map<std::string, Batch> batches_;  // By node name. Each has a send_batches task.
  TaskScope tasks_;
};

// Receives one batch, oldest hint first, and returns the minimum delay of its sender's next batch.
using HintHandler = Function<Duration(const std::vector<VersionBlockHint>&)>;

void add_hint_method(MethodTable& methods, HintHandler handle_hints);

}  // namespace bootcache
