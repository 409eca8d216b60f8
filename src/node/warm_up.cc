#include "node/warm_up.h"

#include <map>
#include <set>

#include "cluster/ownership.h"
#include "common/async/async.h"
#include "image/fingerprint_map.h"
#include "image/map_reader.h"
#include "node/warm_method.h"

namespace bootcache {
namespace {

constexpr std::size_t kConcurrentPageCount = 8;
// A node that restarts within these attempts keeps its share.
constexpr int kMaxAttemptCount = 4;
constexpr Duration kRetryInterval = 1s;
constexpr int kMaxLoadPassCount = 5;

bool is_node_failure(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// Returns the non-zero blocks of map page `page_index`.
std::vector<WarmEntry> list_page_entries(const Block& page, std::uint64_t page_index) {
  std::vector<WarmEntry> entries;
  for (std::size_t index = 0; index < kFingerprintsPerPage; ++index) {
    const Fingerprint fingerprint = get_page_entry(page, index);
    if (fingerprint.is_zero()) continue;
    entries.push_back({fingerprint, page_index * kFingerprintsPerPage + index});
  }
  return entries;
}

class VersionWarmer {
 public:
  VersionWarmer(Runtime runtime, Network& network, const Catalog& catalog, ImageVersion version,
                WarmUpOptions options)
      : loop_(runtime.loop),
        peers_(make_peer_client(runtime, network)),
        ownership_(list_owning_nodes(catalog)),
        version_(std::move(version)),
        options_(std::move(options)) {}

  Task<Result<WarmUpReport>> check_version() {
    CO_TRY(co_await run_pass(/*is_check_only=*/true));
    for (const std::size_t index : failed_node_indexes_) {
      report_.failed_node_names.push_back(ownership_.get_nodes()[index].name);
    }
    co_return report_;
  }

  // A failed node takes the blocks that it had loaded with it, so a check follows each pass.
  Task<Result<WarmUpReport>> load_version() {
    for (int pass_count = 0; pass_count < kMaxLoadPassCount; ++pass_count) {
      has_node_failed_ = false;
      CO_TRY(co_await run_pass(/*is_check_only=*/false));
      const WarmUpReport report = CO_TRY(co_await check_version());
      if (report.cached_block_count == report.block_count) co_return report;
      if (has_node_failed_) continue;
      co_return make_error(ErrorCode::kNoSpace,
                           "the nodes hold only {} of the {} blocks of {}; raise their --disk "
                           "or --memory, free space on their disks, or add nodes",
                           report.cached_block_count, report.block_count, version_.to_string());
    }
    co_return make_error(ErrorCode::kUnavailable, "nodes failed during each of {} passes: {}",
                         kMaxLoadPassCount, last_failure_message_);
  }

 private:
  Task<Status> run_pass(bool is_check_only) {
    is_check_pass_ = is_check_only;
    report_ = {};
    finished_page_count_ = 0;
    CO_TRY(co_await list_pages());
    if (!is_check_only && !version_.profile_fingerprint.is_zero()) {
      CO_TRY(co_await fetch_metadata_block(version_.profile_fingerprint, VersionFile::kProfile, 0));
    }
    report_progress();
    co_return co_await run_until_first_error(
        loop_, pages_.size(), kConcurrentPageCount,
        [this](std::size_t index) { return warm_page(pages_[index]); });
  }

  Task<Status> list_pages() {
    const auto fetch_map_block = [this](Fingerprint fingerprint, std::uint64_t file_index) {
      return fetch_metadata_block(fingerprint, VersionFile::kMap, file_index);
    };
    const std::vector<Fingerprint> fingerprints = CO_TRY(
        co_await fetch_page_fingerprints(version_.digest, {version_.size_bytes}, fetch_map_block));
    pages_.clear();
    for (std::size_t index = 0; index < fingerprints.size(); ++index) {
      if (!fingerprints[index].is_zero()) pages_.push_back({fingerprints[index], index});
    }
    co_return {};
  }

  Task<Status> warm_page(WarmEntry page) {
    const Block block = CO_TRY(co_await fetch_metadata_block(
        page.fingerprint, VersionFile::kMap,
        ImageGeometry{version_.size_bytes}.get_page_file_index(page.block_index)));
    const std::vector<WarmEntry> entries = list_page_entries(block, page.block_index);
    CO_TRY(co_await send_to_owners(entries));
    ++finished_page_count_;
    report_progress();
    co_return {};
  }

  Task<Status> send_to_owners(const std::vector<WarmEntry>& entries) {
    std::map<std::size_t, std::vector<WarmEntry>> entries_by_owner;
    for (const WarmEntry& entry : entries) {
      const std::size_t node_index = CO_TRY(find_live_owner(entry.fingerprint));
      entries_by_owner[node_index].push_back(entry);
    }
    std::vector<Task<Status>> calls;
    calls.reserve(entries_by_owner.size());
    for (auto& [node_index, owned_entries] : entries_by_owner) {
      calls.push_back(
          send_batch(node_index, {version_.digest, is_check_pass_, std::move(owned_entries)}));
    }
    for (const Status& status : co_await gather_results(loop_, std::move(calls))) CO_TRY(status);
    co_return {};
  }

  Task<Status> send_batch(std::size_t node_index, WarmBatch batch) {
    const Result<WarmReply> reply = co_await request_with_retries<WarmReply>(
        node_index,
        [&](const NetworkAddress& address) { return warm_blocks(*peers_, address, batch); });
    if (reply) {
      const auto previous_id = std::exchange(instance_ids_[node_index], reply->instance_id);
      if (previous_id && previous_id != reply->instance_id) has_node_failed_ = true;
      report_.block_count += batch.entries.size();
      report_.cached_block_count += reply->cached_count;
      co_return {};
    }
    if (!is_node_failure(reply.error())) co_return Failure(reply.error());
    co_return co_await send_to_owners(batch.entries);
  }

  Task<Result<Block>> fetch_metadata_block(Fingerprint fingerprint, VersionFile file,
                                           std::uint64_t index) {
    const BlockRequest request{fingerprint, {version_.digest, file, index}};
    // At kWarmUp, each map page would wait behind the data blocks of every running warm-up.
    Demand demand({.urgency = Urgency::kScan});
    while (true) {
      const std::size_t node_index = CO_TRY(find_live_owner(fingerprint));
      Result<FetchedBlock> fetched = co_await request_with_retries<FetchedBlock>(
          node_index, [&](const NetworkAddress& address) {
            return peers_->fetch_block(address, request, demand);
          });
      if (!fetched && is_node_failure(fetched.error())) continue;
      if (!fetched) co_return Failure(std::move(fetched.error()));
      if (fetched->block.get_bytes().size() == kBlockSize) co_return fetched->block;
      co_return make_error(ErrorCode::kCorruption, "short metadata block: {} size={}",
                           request.address.to_string(), fetched->block.get_bytes().size());
    }
  }

  // If the result is a node failure, the node is excluded from later requests.
  template <typename T>
  Task<Result<T>> request_with_retries(
      std::size_t node_index, Function<Task<Result<T>>(const NetworkAddress&)> send_request) {
    const ClusterNode& node = ownership_.get_nodes()[node_index];
    for (int attempt_count = 1;; ++attempt_count) {
      Result<T> result = co_await send_request(node.address);
      if (result || !is_node_failure(result.error())) co_return result;
      has_node_failed_ = true;
      last_failure_message_ = result.error().message;
      if (attempt_count == kMaxAttemptCount) {
        failed_node_indexes_.insert(node_index);
        co_return result;
      }
      co_await sleep_for(loop_, kRetryInterval);
    }
  }

  Result<std::size_t> find_live_owner(const Fingerprint& fingerprint) const {
    const std::optional<std::size_t> node_index = ownership_.find_owner_index(
        fingerprint, [this](std::size_t index) { return !failed_node_indexes_.contains(index); });
    if (node_index) return *node_index;
    return make_error(ErrorCode::kUnavailable, "no node is available: {}; see 'bootcache status'",
                      last_failure_message_);
  }

  void report_progress() {
    if (options_.on_progress && is_check_pass_ == options_.is_check_only) {
      options_.on_progress(finished_page_count_, pages_.size());
    }
  }

  EventLoop& loop_;
  std::unique_ptr<PeerClient> peers_;
  Ownership ownership_;
  ImageVersion version_;
  WarmUpOptions options_;
  std::set<std::size_t> failed_node_indexes_;
  std::map<std::size_t, std::optional<std::uint64_t>> instance_ids_;
  bool has_node_failed_ = false;
  std::string last_failure_message_ = "all are drained, or none is registered";

  // The state of the current pass.
  bool is_check_pass_ = false;
  std::vector<WarmEntry> pages_;
  std::uint64_t finished_page_count_ = 0;
  WarmUpReport report_;
};

}  // namespace

Task<Result<WarmUpReport>> warm_version(Runtime runtime, Network& network, const Catalog& catalog,
                                        ImageVersion version, WarmUpOptions options) {
  const bool is_check_only = options.is_check_only;
  VersionWarmer warmer(runtime, network, catalog, std::move(version), std::move(options));
  co_return co_await (is_check_only ? warmer.check_version() : warmer.load_version());
}

}  // namespace bootcache
