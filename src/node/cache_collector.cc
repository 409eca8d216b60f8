#include "node/cache_collector.h"

#include "cache/block_marker.h"
#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// A map file that hangs must not keep the lock. It covers the failover from three nodes.
constexpr Duration kCollectionReadTimeout = 100s;
constexpr Duration kVersionRetentionDuration = 1min;
// Desktops add garbage, so a full cache is collected again after this time.
constexpr Duration kReclamationLifetime = 10min;
constexpr Duration kOwnershipTimeout = 5s;
constexpr Duration kOwnershipPollInterval = 100ms;

// A collision merely admits an obsolete block.
std::uint32_t get_admission_key(const Fingerprint& fingerprint) {
  return static_cast<std::uint32_t>(fingerprint.words[3]);
}

std::vector<ImageVersion> list_all_versions(const Catalog& catalog) {
  std::vector<ImageVersion> versions;
  for (const ImageVersion* version : catalog.list_versions()) versions.push_back(*version);
  return versions;
}

}  // namespace

std::vector<ImageVersion> list_preloaded_versions(const Catalog& catalog) {
  std::set<std::string> assigned_names;
  for (const auto& [label, order] : catalog.label_orders)
    assigned_names.insert(order.assignment.image.to_string());
  for (const auto& [id, assignment] : catalog.desktop_assignments)
    assigned_names.insert(assignment.image.to_string());
  std::vector<ImageVersion> versions;
  for (const ImageVersion* version : catalog.list_versions()) {
    const bool is_assigned = !version->is_retired && !version->is_removal_pending &&
                             assigned_names.contains(version->to_string());
    if (is_assigned || catalog.is_current_or_staged(*version)) versions.push_back(*version);
  }
  std::ranges::sort(versions, {}, [&](const ImageVersion& version) {
    return std::tuple(version.is_staged, !catalog.is_current(version),
                      version.publish_sequence_number);
  });
  return versions;
}

std::uint64_t count_removed_versions(const Catalog& catalog) {
  return catalog.count_published_versions() - catalog.list_versions().size();
}

std::uint64_t count_obsolete_versions(const Catalog& catalog) {
  return catalog.count_published_versions() - list_preloaded_versions(catalog).size();
}

Task<bool> CacheCollector::collect_garbage(Options options, MapBlockReader read_map_block) {
  const AsyncMutex::Lock lock = co_await mutex_.acquire_lock();
  co_return co_await run_collection(options, std::move(read_map_block),
                                    [](const Fingerprint& /*fingerprint*/) {});
}

bool CacheCollector::has_transferred_blocks() const {
  const TransferStatus status = transfers_.get_status();
  return status.offered_block_count != collected_offer_count_ &&
         status.pending_node_names == status.unreachable_node_names;
}

void CacheCollector::retain_version(const VersionDigest& digest) {
  retention_timer_ = loop_.start_timer(kVersionRetentionDuration, [this] {
    if (!std::exchange(retained_digests_, {}).empty()) reclamation_ = {};
  });
  retained_digests_.insert(digest);
  // A current version must become garbage as soon as a publish supersedes it.
  for (const ImageVersion& version : list_preloaded_versions(catalog_.get_catalog()))
    retained_digests_.erase(version.digest);
}

Task<> CacheCollector::make_space() {
  co_await cache_.wait_for_disk_recovery();
  while (needs_collection()) {
    const AsyncMutex::Lock lock = co_await mutex_.acquire_lock();
    if (needs_collection()) co_await run_next_stage();
  }
}

Task<bool> CacheCollector::admit_block(Fingerprint fingerprint) {
  // With an outdated list of nodes, a collection would take the offered blocks for garbage.
  while (!is_owned(fingerprint)) {
    if (has_space(/*reserved_block_count=*/0)) co_return true;
    std::optional<TimePoint>& deadline = update_reclamation().catalog_deadline;
    if (!deadline) deadline = loop_.get_time() + kOwnershipTimeout;
    if (loop_.get_time() >= *deadline) co_return true;
    co_await sleep_for(loop_, kOwnershipPollInterval);
  }
  co_await make_space();
  if (!reclamation_.missing_keys) co_return true;
  if (!reclamation_.missing_keys->contains(get_admission_key(fingerprint)))
    co_return has_space(reclamation_.missing_block_count);
  if (reclamation_.missing_block_count > 0) --reclamation_.missing_block_count;
  co_return true;
}

bool CacheCollector::has_space(std::uint64_t reserved_block_count) const {
  const double block_fraction = static_cast<double>(kBlockSize) / cache_.get_capacity_bytes();
  const double unwritten_fraction =
      std::min(kMaxUnwrittenBlockCount * block_fraction, kMaxPreloadFill - kMinCollectionFill);
  return cache_.has_free_space(kMaxPreloadFill - unwritten_fraction -
                               reserved_block_count * block_fraction);
}

bool CacheCollector::is_owned(const Fingerprint& fingerprint) {
  const ClusterNode* owner = membership_.get_ownership().find_owner(fingerprint);
  return owner != nullptr && owner->name == membership_.get_local_node().name;
}

CacheCollector::Reclamation& CacheCollector::update_reclamation() {
  const std::uint64_t sequence_number = catalog_.get_catalog().sequence_number;
  if (reclamation_.sequence_number != sequence_number)
    reclamation_ = {.sequence_number = sequence_number};
  return reclamation_;
}

bool CacheCollector::needs_collection() {
  const Reclamation& reclamation = update_reclamation();
  return !reclamation.has_failed && !has_space(/*reserved_block_count=*/0) &&
         (reclamation.next_garbage != Garbage::kObsolete || has_transferred_blocks());
}

Task<> CacheCollector::run_next_stage() {
  const Catalog& catalog = catalog_.get_catalog();
  const Garbage garbage = std::min(reclamation_.next_garbage, Garbage::kNotUsedRecently);
  const bool is_last = garbage == Garbage::kNotUsedRecently;
  Reclamation next{.sequence_number = catalog.sequence_number,
                   .next_garbage = static_cast<Garbage>(static_cast<int>(garbage) + 1)};
  const Options options{.garbage = garbage, .frees_transferred_blocks = has_transferred_blocks()};
  const std::uint64_t dead_version_count = garbage == Garbage::kRemoved
                                               ? count_removed_versions(catalog)
                                               : count_obsolete_versions(catalog);
  boost::unordered_flat_set<std::uint32_t> missing_keys;
  const auto record_if_missing = [&](const Fingerprint& fingerprint) {
    if (is_last && missing_keys.size() < cache_.get_capacity_bytes() / kBlockSize &&
        is_owned(fingerprint) && !cache_.is_block_stored(fingerprint)) {
      missing_keys.insert(get_admission_key(fingerprint));
    }
  };
  if (dead_version_count > 0 || options.frees_transferred_blocks) {
    next.has_failed = !co_await run_collection(
        options, std::bind_front(&ClusterMapReader::fetch_block, &maps_, /*is_urgent=*/true),
        record_if_missing);
    if (is_last && !next.has_failed) {
      next.missing_block_count = missing_keys.size();
      next.missing_keys = std::move(missing_keys);
    }
  }
  reclamation_ = std::move(next);
  reclamation_timer_ = loop_.start_timer(kReclamationLifetime, [this] { reclamation_ = {}; });
}

// It reads whole map pages, because a node also holds blocks that others own.
Task<bool> CacheCollector::run_collection(Options options, MapBlockReader read_map_block,
                                          Function<void(const Fingerprint&)> visit_live_block) {
  const Catalog& catalog = catalog_.get_catalog();
  std::vector<ImageVersion> live_versions = options.garbage == Garbage::kRemoved
                                                ? list_all_versions(catalog)
                                                : list_preloaded_versions(catalog);
  for (const VersionDigest& digest : retained_digests_) {
    if (const ImageVersion* version = catalog.find_version(digest))
      live_versions.push_back(*version);
  }
  const Ownership ownership = membership_.get_ownership();
  const TransferStatus transfer_status = transfers_.get_status();
  std::set<std::string> receiver_names;
  if (options.frees_transferred_blocks) receiver_names = list_receiver_names(transfer_status);
  cache_.clear_marks();
  const Result<MapState> marking = co_await mark_versions(
      loop_, live_versions,
      [&](BlockRequest request) {
        return apply_timeout(loop_, read_map_block(request), kCollectionReadTimeout,
                             make_error(ErrorCode::kTimeout, "a map read timed out: {}",
                                        request.address.to_string()));
      },
      [&](const Fingerprint& fingerprint) {
        if (receiver_names.empty() ||
            !receiver_names.contains(ownership.find_owner(fingerprint)->name))
          cache_.mark_block(fingerprint);
        visit_live_block(fingerprint);
      });
  if (!marking) {
    log_warning("garbage_collection_failed", "error=\"{}\"", marking.error().message);
    co_return false;
  }
  // Running desktops can still have the part of the map that the array has lost.
  if (options.garbage == Garbage::kNeverUsed) {
    co_await cache_.mark_used_blocks(UINT16_MAX);
  } else if (options.garbage == Garbage::kNotUsedRecently || *marking == MapState::kDamaged) {
    co_await cache_.mark_used_blocks(/*max_age=*/1);
  }
  co_await cache_.erase_unmarked_blocks(options.max_garbage_fraction);
  if (options.frees_transferred_blocks)
    collected_offer_count_ = transfer_status.offered_block_count;
  co_return true;
}

// The blocks of an owner that is down stay, because this node may be serving them.
std::set<std::string> CacheCollector::list_receiver_names(const TransferStatus& status) const {
  std::set<std::string> names;
  for (const ClusterNode& node : membership_.get_ownership().get_nodes()) names.insert(node.name);
  for (const std::string& name : status.pending_node_names) names.erase(name);
  names.erase(membership_.get_local_node().name);
  return names;
}

}  // namespace bootcache
