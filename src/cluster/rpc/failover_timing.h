#pragma once

#include "common/units.h"

// The timeouts that add up to the delay of a read when nodes fail (journal/peer-health.md).

namespace bootcache {

// The most that one failed node, and that any number of them, may delay a read. A fetch that has
// waited for kFailoverTarget turns to other sources as well.
inline constexpr Duration kFailoverTarget = 1s;
inline constexpr Duration kMultipleFailoverTarget = 10s;

// The interval between calls of Peer::check_health.
inline constexpr Duration kHealthCheckInterval = 50ms;
// While a desktop waits for a node that sends no block.
inline constexpr Duration kDemandHeartbeatInterval = 2 * kHealthCheckInterval;
inline constexpr Duration kMinHeartbeatTimeout = 700ms;
inline constexpr Duration kMaxHeartbeatTimeout = 3s;

// A successor's lookup in the cache of the previous owner, which may be the node that has failed.
inline constexpr Duration kPreviousOwnerTimeout = 120ms;
inline constexpr Duration kSuspectOwnerTimeout = 50ms;
static_assert(kSuspectOwnerTimeout < kPreviousOwnerTimeout);
static_assert(kDemandHeartbeatInterval + kMinHeartbeatTimeout + kPreviousOwnerTimeout <
              kFailoverTarget);

// A desktop's requests fail after this long without a reply, even if the cause is a backlog of this
// process or a queued handshake. The peer stays healthy and keeps its channel.
inline constexpr Duration kReplyDeadline = kMaxHeartbeatTimeout + kFailoverTarget;
// After slow failures, a desktop waits this long for nodes in total, which leaves the time to
// detect one more failure.
inline constexpr Duration kMaxFailoverDuration = kMultipleFailoverTarget - kReplyDeadline;
static_assert(kMaxFailoverDuration >= kReplyDeadline + kFailoverTarget,
              "the successor must get a request after the slowest failure of the owner");

// Between the attempts of one fetch.
inline constexpr Duration kMinFetchRetryDelay = kFailoverTarget / 4;
inline constexpr Duration kMaxFetchRetryDelay = 2 * kFailoverTarget;

}  // namespace bootcache
