#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "node/page_share.h"
#include "node/transfer.h"

namespace bootcache {

// Returns the current versions, then those that orders assign to labs or desktops, then the staged.
std::vector<ImageVersion> list_preloaded_versions(const Catalog& catalog);
std::vector<ImageVersion> list_all_versions(const Catalog& catalog);
std::uint64_t count_removed_versions(const Catalog& catalog);
// An obsolete version is removed, or superseded and not assigned.
std::uint64_t count_obsolete_versions(const Catalog& catalog);

// The garbage collection of a node's cache. Collections run one at a time, and may be cancelled.
class CacheCollector {
 public:
  // The most blocks that `image warm` is fetching when it calls make_space.
  static constexpr std::size_t kMaxUnwrittenBlockCount = 256;

  struct Options {
    std::vector<ImageVersion> live_versions;
    double max_garbage_fraction = 0;  // See NodeCache.
    // Also keeps the blocks of MemoryCache::visit_used_blocks. A publish starts a period.
    std::optional<std::uint16_t> max_use_age;
    // Also frees live blocks that their owners have accepted.
    bool frees_transferred_blocks = false;
  };

  CacheCollector(EventLoop& loop, PeerClient& peers, CatalogReader& catalog, Membership& membership,
                 NodeCache& cache, const TransferSender& transfers)
      : loop_(loop),
        peers_(peers),
        catalog_(catalog),
        membership_(membership),
        cache_(cache),
        transfers_(transfers) {}

  // The node's readers share what they know about outages.
  PageShareReader make_reader(Ownership ownership, const Priority& priority) {
    return {loop_, peers_, membership_, outages_, std::move(ownership), priority};
  }

  // Returns false if it fails.
  Task<bool> collect_garbage(Options options, MapBlockReader read_map_block);
  [[nodiscard]] bool has_transferred_blocks() const;

  // Treats a version that `image warm` loads as live, until there is no call for a minute.
  void retain_version(const VersionDigest& digest);

  // Call it before each block that `image warm` adds. A full disk tier deletes its
  // oldest segments, which often have current blocks, so this frees garbage first. It reads maps
  // through the nodes of `ownership`.
  Task<> make_space(const Ownership& ownership);
  // Makes space for a block that another node offers. Returns false for an obsolete block whose
  // space this node's share of the live versions needs.
  Task<bool> admit_block(Fingerprint fingerprint);

 private:
  // The collections of make_space, from the least to the most valuable garbage.
  enum class Stage { kRemovedOrTransferred, kNeverUsed, kNotUsedRecently, kFinished, kFailed };

  // The progress of make_space. It is valid for one catalog, and for a limited time.
  struct Reclamation {
    std::uint64_t sequence_number = 0;
    Stage stage = Stage::kRemovedOrTransferred;
    // After the last stage: the keys of the live blocks that this node owns and lacked.
    std::optional<boost::unordered_flat_set<std::uint32_t>> missing_keys;
    std::uint64_t missing_block_count = 0;
    // Offers of other nodes' blocks wait until then for the catalog that explains them.
    std::optional<TimePoint> catalog_deadline;
  };

  [[nodiscard]] bool has_space(std::uint64_t reserved_block_count) const;
  [[nodiscard]] bool is_owned(const Fingerprint& fingerprint);
  Reclamation& update_reclamation();
  [[nodiscard]] bool needs_collection();
  Task<> run_next_stage(Ownership ownership);
  // Reports damage only if the owner's successors do too, because one node's mount can be at fault.
  Task<Result<Block>> read_with_confirmation(MapBlockReader& read_map_block, BlockRequest request);
  // Precondition: mutex_ is locked.
  Task<bool> run_collection(Options options, MapBlockReader read_map_block,
                            Function<void(const Fingerprint&)> visit_live_block);
  [[nodiscard]] std::set<std::string> list_receiver_names(const TransferStatus& status) const;

  EventLoop& loop_;
  PeerClient& peers_;
  CatalogReader& catalog_;
  Membership& membership_;
  NodeCache& cache_;
  const TransferSender& transfers_;
  NodeOutages outages_{loop_, peers_};
  AsyncMutex mutex_{loop_};
  std::uint64_t collected_offer_count_ = 0;  // See TransferStatus.
  std::set<VersionDigest> retained_digests_;
  Timer retention_timer_;
  Reclamation reclamation_;
  Timer reclamation_timer_;
};

}  // namespace bootcache
