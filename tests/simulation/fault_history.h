#pragma once

#include <vector>

#include "support/simulated_cluster.h"

namespace bootcache {

// What a fault impairs. The values are bits.
struct Impairment {
  enum : unsigned {
    kNone = 0,
    kAgent = 1 << 0,  // It does not run, or its disk does not answer.
    kAgentDiskSpace = 1 << 1,
    kAgentDiskCalls = 1 << 2,  // They return I/O errors, but lose nothing.
    kAgentWriteback = 1 << 3,  // Unflushed writes may be lost.
    kAgentArrayPath = 1 << 4,
    kNode = 1 << 5,  // It does not run, is no member, or its disk has a fault.
    kNodeArrayPath = 1 << 6,
    kNetwork = 1 << 7,
    kArrayExtents = 1 << 8,  // Some blocks hang or fail on every path.
    kArrayPaths = kAgentArrayPath | kNodeArrayPath,
  };
};

struct TimeInterval {
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
};

// When each fault was active. The checks derive from it what the product could have done.
class FaultHistory {
 public:
  struct Entry {
    unsigned impairments;
    const SimulatedHost* host;  // Null for all hosts.
    TimeInterval interval;
  };

  // The result stays valid. Set its end time when the fault is repaired.
  Entry& add_fault(const Entry& entry) { return entries_.emplace_back(entry); }

  // Returns whether `host`, or any host if it is null, had one of `impairments` during `interval`.
  [[nodiscard]] bool has_fault(unsigned impairments, const SimulatedHost* host,
                               TimeInterval interval) const;

  // Returns the parts of `interval` that last `duration` and start at its start or just after a
  // repair. If any part of that duration has none of some set of faults, one of these has none.
  [[nodiscard]] std::vector<TimeInterval> list_windows(TimeInterval interval,
                                                       Duration duration) const;

 private:
  std::deque<Entry> entries_;
};

}  // namespace bootcache
