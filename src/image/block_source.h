#pragma once

#include <cstdint>
#include <string>
#include <tuple>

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
  // The node that receives it fetches a missing block from its owner, and never from the array.
  bool is_relayed = false;
  // One of many planned blocks, which may wait for a transfer (TransferQueue). Not transmitted.
  bool is_bulk = false;
  // It goes from a remote site to a node of the main site, which replies with zstd.
  bool crosses_link = false;
  // A node loads the block on its own initiative. Not transmitted.
  bool is_unrequested = false;
  // The node that receives it reads a missing block itself, and asks no other daemon.
  bool is_delegated = false;
  // How long the desktop's read had waited when the request was sent.
  Duration wait_duration{};
};

// Who needs a block, from most to least urgent. Every queue of the read path has this order.
enum class ReadClass : std::uint8_t {
  kDemand,    // A desktop is waiting.
  kPrefetch,  // A desktop will probably read the block within seconds.
  kPreload,   // No desktop is expected to read it soon.
};

// Under which load the array is read for a request. A kPrefetch request that is not kAlways fails
// with kDeclined instead of waiting.
enum class Admission : std::uint8_t {
  kAlways,
  kUnlessSaturated,  // Only for kPrefetch.
  kIdleOnly,         // Not for kDemand. It has no failover, and its array errors are not retried.
};

// What a request implies about later requests for its block, from least to most.
enum class Retention : std::uint8_t {
  kNone,
  kRead,       // A second one shows that the block is shared.
  kReadahead,  // Other hosts will request the block if a leading boot reads it, seconds later.
  kCommon,     // Every host that boots the version will request the block.
};

struct Priority {
  ReadClass read_class = ReadClass::kDemand;
  // Only for kDemand: a desktop that reads in bulk is waiting, or is about to be.
  bool is_scan = false;
  Admission admission = Admission::kAlways;
  Retention retention = get_default_retention();
  // The number of desktops that are waiting for the block.
  std::uint32_t waiter_count = 0;
  // The time since the oldest of them booted.
  Duration boot_age{};
  // The time that their earlier fetches for the same read, of the map, lost to failing nodes. It is
  // not transmitted.
  Duration failover_duration{};

  [[nodiscard]] bool is_awaited() const { return read_class == ReadClass::kDemand; }
  [[nodiscard]] bool is_urgent() const { return is_awaited() && !is_scan; }
  [[nodiscard]] bool is_preload() const { return read_class == ReadClass::kPreload; }
  [[nodiscard]] bool is_idle_only() const { return admission == Admission::kIdleOnly; }
  // Returns true if the request may fail with kDeclined.
  [[nodiscard]] bool is_speculative() const {
    return read_class == ReadClass::kPrefetch && admission != Admission::kAlways;
  }
  [[nodiscard]] bool is_idle_preload() const { return is_preload() && is_idle_only(); }
  // A lower rank is more urgent.
  [[nodiscard]] auto get_rank() const { return std::tuple(read_class, is_scan, admission); }
  [[nodiscard]] constexpr Retention get_default_retention() const {
    if (is_scan || read_class == ReadClass::kPreload) return Retention::kNone;
    if (read_class == ReadClass::kDemand) return Retention::kRead;
    return admission == Admission::kAlways ? Retention::kCommon : Retention::kReadahead;
  }
  bool operator==(const Priority&) const = default;
};

// Of a node's speculation and of automatic preloading.
inline constexpr Priority kIdlePreload = {.read_class = ReadClass::kPreload,
                                          .admission = Admission::kIdleOnly};
// Of a guess that only the nodes' caches and idle array time serve.
inline constexpr Priority kIdlePrefetch = {.read_class = ReadClass::kPrefetch,
                                           .admission = Admission::kIdleOnly};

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

  // Takes a class that satisfies both requests and the greater retention and durations, and adds
  // the waiter counts.
  void add_priority(const Priority& increase);
  // Subtracts `waiter_count` desktops that no longer wait. Observers are not called.
  void remove_waiters(std::uint32_t waiter_count);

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
  kHostDisk,       // Never transmitted.
};

struct FetchedBlock {
  Block block;
  BlockOrigin origin;
  // The time that the read spent in an array scheduler's queue.
  Duration array_queue_time{};
  // The time that this agent waited for slow or failing nodes.
  Duration failover_duration{};
  // Of the block in a node's reply, which may have been compressed.
  std::uint32_t encoded_size = kBlockSize;
};

// One tier of the read path. Tiers are chained, each reading through to the next:
//
//   agent: ReadThroughCache -> HostDisk -> AgentGroup -> ClusterSource -> ArraySource (fallback)
//   node:  ReadThroughCache -> DiskTier -> PeerTier -> SiteUplink -> OwnerSource -> ArraySource
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Returns a block whose fingerprint is request.fingerprint. It waits through an array outage.
  // Errors: kDeclined, only while `demand` is speculative; kUnavailable if a --no-copy source does
  // not answer; otherwise the reason why request.address gave no intact copy. ClusterSource retries
  // the last two for a desktop. `demand` outlives the task, which may be cancelled.
  virtual Task<Result<FetchedBlock>> fetch_block(BlockRequest request, Demand& demand) = 0;
};

// Returns kCorruption, naming `source_name` and the address, unless `block` is the requested one.
Status verify_block(const BlockRequest& request, const Block& block, std::string_view source_name);

}  // namespace bootcache
