#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <optional>

#include "cluster/transport/message.h"

namespace bootcache {

// Shared by the MissQueues of one server, and outlives them.
struct MissBudget {
  std::size_t shared_slot_count = 0;
  std::size_t active_count = 0;
  std::size_t connection_count = 0;
};

// Admission control for one connection's misses; see journal/pending-requests.md. An active miss
// holds kilobytes of coroutine frames, and then a block. A queued one holds only its request.
//
// A miss starts if the server has fewer than `shared_slot_count` active misses, or if its
// connection has less than an equal share of that number. No connection therefore waits for
// another, and a queue that is not empty has an active miss. Boot, scan and background misses each
// have such a share, because the last two can wait seconds for the array. A version without an
// active miss may start one that a desktop awaits, because the others' sources may hang.
class MissQueue {
 public:
  struct Miss {
    std::uint64_t request_id;
    FetchRequest request;
  };

  explicit MissQueue(MissBudget& budget);
  MissQueue(const MissQueue&) = delete;
  MissQueue& operator=(const MissQueue&) = delete;
  // Releases the slots of the active misses.
  ~MissQueue();

  void push_miss(const Miss& miss) { misses_.push_back(miss); }
  // Returns false if `request_id` is not queued.
  bool promote_miss(std::uint64_t request_id, const Priority& increase);
  // Removes the oldest miss of the most urgent group that has a free slot, and acquires the slot.
  std::optional<Miss> admit_miss();
  // `request` is the one that admit_miss returned.
  void release_slot(const FetchRequest& request);

  [[nodiscard]] std::size_t get_queued_count() const { return misses_.size(); }
  [[nodiscard]] std::size_t get_reserved_slot_count() const;

 private:
  MissBudget& budget_;
  std::list<Miss> misses_;
  std::array<std::size_t, 3> active_counts_{};  // Boot, scan and background.
  boost::unordered_flat_map<VersionDigest, std::size_t> version_active_counts_;
};

}  // namespace bootcache
