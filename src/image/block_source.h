#pragma once

#include <cstdint>
#include <string>

#include "common/async/event_loop.h"
#include "common/async/task.h"
#include "common/result.h"
#include "image/block.h"

namespace bootcache {

// The files of a version on the array. Each is a sequence of blocks.
enum class VersionFile : std::uint8_t {
  kData,     // The raw image.
  kMap,      // The manifest and the fingerprint map; see fingerprint_map.h.
  kProfile,  // A stored boot profile: one block of kBlockSize bytes.
};

// Where the array has a copy of a block.
struct BlockAddress {
  VersionDigest digest;
  VersionFile file = VersionFile::kData;
  std::uint64_t index = 0;

  // Returns key=value fields for messages.
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const BlockAddress&) const = default;
};

struct BlockRequest {
  Fingerprint fingerprint;  // Never the zero fingerprint.
  BlockAddress address;
};

// From most to least urgent.
enum class PriorityClass : std::uint8_t {
  kBoot,         // A desktop is waiting.
  kScan,         // A desktop that reads in bulk is waiting, or is about to be.
  kPrefetch,     // A boot profile lists the block, so a desktop will very probably read it soon.
  kSpeculation,  // Readahead. It gets only idle array time, and otherwise fails with kDeclined.
  kWarmUp,       // `image warm`. It waits until its reader has no other read queued.
};

struct Priority {
  PriorityClass priority_class = PriorityClass::kBoot;
  // The number of desktops that are waiting for the block.
  std::uint32_t waiter_count = 0;
  // The time since the oldest of them booted.
  Duration boot_age{};
  // The time that their earlier fetches for the same read, of the map, lost to failing nodes. It is
  // not transmitted.
  Duration failover_duration{};
  // The time that the request waited in this node's MissQueue. Not transmitted.
  Duration slot_wait_duration{};
  // With kSpeculation: the fetch fails with kDeclined unless a node has the block. Not transmitted.
  bool is_cache_only = false;

  bool operator==(const Priority&) const = default;
};

// The priority of one fetch, which rises while the fetch is in progress as other requests join it.
class Demand {
 public:
  // Calls `on_increase` with the argument of each add_priority, until it is destroyed.
  class Observer : public IntrusiveListHook {
   public:
    Observer(Demand& demand, Function<void(const Priority&)> on_increase);

   private:
    friend class Demand;
    Function<void(const Priority&)> on_increase_;
  };

  explicit Demand(const Priority& priority) : priority_(priority) {}

  [[nodiscard]] const Priority& get_priority() const { return priority_; }

  // Takes the more urgent class and the greater durations, and adds the waiter counts.
  void add_priority(const Priority& increase);

 private:
  Priority priority_;
  IntrusiveList<Observer> observers_;
};

// The tier that had the block when it was requested.
enum class BlockOrigin : std::uint8_t {
  kHostCache,
  kNodeMemory,
  kNodeDisk,
  kArray,          // Read by a node.
  kArrayFallback,  // Read by the agent, because no node delivered.
};

struct FetchedBlock {
  Block block;
  BlockOrigin origin;
  // The time that the read spent in an array scheduler's queue.
  Duration array_queue_time{};
  // The time that this agent waited for nodes that did not deliver the block.
  Duration failover_duration{};
};

// One tier of the read path. Tiers are chained, each reading through to the next:
//
//   agent: ReadThroughCache -> ClusterSource -> ArraySource (fallback)
//   node:  ReadThroughCache -> DiskTier -> PeerTier -> ArraySource
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Returns a block whose fingerprint is request.fingerprint. It waits through an array outage.
  // Errors: kDeclined, only while `demand` is kSpeculation; kUnavailable if a --no-copy source does
  // not answer; otherwise the reason why request.address gave no intact copy. ClusterSource retries
  // the last two for a desktop. `demand` outlives the task, which may be cancelled.
  virtual Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) = 0;
};

// Returns kCorruption, naming `source_name` and the address, unless `block` is the requested one.
Status verify_block(const BlockRequest& request, const Block& block, std::string_view source_name);

}  // namespace bootcache
