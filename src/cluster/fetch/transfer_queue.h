#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "common/async/callback_scope.h"
#include "common/async/runtime.h"
#include "common/async/wait_queue.h"
#include "image/block_source.h"

namespace bootcache {

// Groups an agent's bulk fetches by owner, and paces them. The fetches of one transfer start in
// one callback, so their requests share a packet and their replies share large writes. It decides
// only when a fetch starts; the miss policy is that of any fetch. See journal/bulk-delivery.md.
//
// Transfers start in the order of their first fetches while the window has room. Versions share the
// window equally, and preloads use what boots leave. A more urgent request for a queued block
// starts its transfer at once.
class TransferQueue {
 public:
  static constexpr std::size_t kMaxTransferBlockCount = 16;
  // A demand read finds fewer than this many blocks and one more transfer ahead of it on the link.
  static constexpr std::size_t kWindowBlockCount = 24;
  // A transfer of this age waits for the array or a failing node, and no longer uses the window.
  static constexpr Duration kTransferTimeout = 100ms;
  // Limits the started fetches of one version, whatever their age.
  static constexpr std::size_t kMaxStartedBlockCount = 256;

 private:
  struct Transfer;

 public:
  // One fetch's membership in a transfer. Destroy it when the fetch ends or is cancelled.
  class Entry {
   public:
    Entry(TransferQueue& queue, const VersionDigest& digest, std::size_t owner_index,
          Demand& demand);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    Task<> wait_for_start();

   private:
    TransferQueue& queue_;
    std::shared_ptr<Transfer> transfer_;
    Demand::Observer observer_;
  };

  explicit TransferQueue(Runtime runtime);

 private:
  struct LaneKey {
    bool is_preload;
    VersionDigest digest;
    auto operator<=>(const LaneKey&) const = default;
  };

  struct Transfer : IntrusiveListHook {  // Linked in its lane's queue, and then in the window.
    Transfer(EventLoop& loop, const LaneKey& lane_key, std::size_t owner_index)
        : lane_key(lane_key), owner_index(owner_index), start(loop) {}

    LaneKey lane_key;
    std::size_t owner_index;
    std::size_t block_count = 0;  // Of the fetches that have not ended.
    std::optional<TimePoint> start_time;
    WaitQueue start;
  };

  // The fetches of one version for boots, or for preloading.
  struct Lane {
    IntrusiveList<Transfer> queued_transfers;
    // For each owner, the last of its queued transfers.
    boost::unordered_flat_map<std::size_t, std::shared_ptr<Transfer>> open_transfers;
    std::size_t started_block_count = 0;
  };

  std::shared_ptr<Transfer> add_fetch(const LaneKey& lane_key, std::size_t owner_index);
  void remove_fetch(Transfer& transfer);
  void schedule_dispatch();
  void dispatch_transfers();
  // Returns nullptr if no lane may start a transfer.
  Lane* select_lane();
  void start_transfer(Transfer& transfer);
  static void close_transfer(Lane& lane, const Transfer& transfer);

  EventLoop& loop_;
  Counter& transfer_count_;
  Counter& block_count_;
  std::map<LaneKey, Lane> lanes_;
  IntrusiveList<Transfer> window_;  // Oldest first.
  bool is_dispatch_scheduled_ = false;
  Timer timeout_timer_;
  CallbackScope callbacks_{loop_};
};

}  // namespace bootcache
