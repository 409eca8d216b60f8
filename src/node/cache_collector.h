#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "node/cluster_map_reader.h"
#include "node/transfer.h"

namespace bootcache {

// Returns the current versions, then those that orders assign to labs or desktops, then the staged.
std::vector<ImageVersion> list_preloaded_versions(const Catalog& catalog);
std::uint64_t count_removed_versions(const Catalog& catalog);
// An obsolete version is removed, or superseded and not assigned.
std::uint64_t count_obsolete_versions(const Catalog& catalog);

// The garbage collection of a node's cache. Collections run one at a time, and may be cancelled.
class CacheCollector {
 public:
  // The most blocks that `image warm` is fetching when it calls make_space.
  static constexpr std::size_t kMaxUnwrittenBlockCount = 256;

  // What a collection frees, from the least to the most valuable. Each includes the previous ones.
  enum class Garbage {
    kRemoved,          // Blocks of no version of the catalog.
    kNeverUsed,        // Blocks of no preloaded version, unless a desktop has read them.
    kNotUsedRecently,  // The same, unless one has read them since the previous publish.
    kObsolete,         // The same, without exception.
  };

  struct Options {
    Garbage garbage = Garbage::kRemoved;
    double max_garbage_fraction = 0;  // See NodeCache.
    // Also frees live blocks that their owners have accepted.
    bool frees_transferred_blocks = false;
  };

  CacheCollector(EventLoop& loop, ClusterMapReader& maps, CatalogReader& catalog,
                 Membership& membership, NodeCache& cache, const TransferSender& transfers)
      : loop_(loop),
        maps_(maps),
        catalog_(catalog),
        membership_(membership),
        cache_(cache),
        transfers_(transfers) {}

  // Returns false if it fails.
  Task<bool> collect_garbage(Options options, MapBlockReader read_map_block);
  [[nodiscard]] bool has_transferred_blocks() const;

  // Treats a version that `image warm` loads as live, until there is no call for a minute.
  void retain_version(const VersionDigest& digest);

  // Call it before each block that `image warm` adds. A full disk tier deletes its
  // oldest segments, which often have current blocks, so this frees garbage first.
  Task<> make_space();
  // Makes space for a block that another node offers. Returns false for an obsolete block whose
  // space this node's share of the live versions needs.
  Task<bool> admit_block(Fingerprint fingerprint);

 private:
  // The progress of make_space. It is valid for one catalog, and for a limited time.
  struct Reclamation {
    std::uint64_t sequence_number = 0;
    Garbage next_garbage = Garbage::kRemoved;  // It never frees kObsolete.
    bool has_failed = false;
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
  Task<> run_next_stage();
  // Precondition: mutex_ is locked.
  Task<bool> run_collection(Options options, MapBlockReader read_map_block,
                            Function<void(const Fingerprint&)> visit_live_block);
  [[nodiscard]] std::set<std::string> list_receiver_names(const TransferStatus& status) const;

  EventLoop& loop_;
  ClusterMapReader& maps_;
  CatalogReader& catalog_;
  Membership& membership_;
  NodeCache& cache_;
  const TransferSender& transfers_;
  AsyncMutex mutex_{loop_};
  std::uint64_t collected_offer_count_ = 0;  // See TransferStatus.
  std::set<VersionDigest> retained_digests_;
  Timer retention_timer_;
  Reclamation reclamation_;
  Timer reclamation_timer_;
};

}  // namespace bootcache
