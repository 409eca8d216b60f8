#include "node/warm_up.h"

#include <map>

#include "cluster/ownership.h"
#include "common/async/async.h"
#include "node/warm_method.h"

namespace bootcache {
namespace {

constexpr std::size_t kConcurrentPageCount = 8;
// At kWarmUp, each map page would wait behind the data blocks of every running warm-up.
constexpr MapClientOptions kWarmUpClientOptions = {.urgency = Urgency::kScan,
                                                   .max_attempt_count = 4};
constexpr int kMaxLoadPassCount = 5;

class VersionWarmer {
 public:
  VersionWarmer(Runtime runtime, Network& network, const Catalog& catalog, ImageVersion version,
                WarmUpOptions options)
      : loop_(runtime.loop),
        peers_(make_peer_client(runtime, network)),
        client_(loop_, *peers_, Ownership(list_owning_nodes(catalog)), kWarmUpClientOptions),
        version_(std::move(version)),
        options_(std::move(options)) {}

  Task<Result<WarmUpReport>> check_version() {
    CO_TRY(co_await run_pass(/*is_check_only=*/true));
    for (const std::size_t index : client_.get_failed_node_indexes()) {
      report_.failed_node_names.push_back(client_.get_ownership().get_nodes()[index].name);
    }
    co_return report_;
  }

  // A failed node takes the blocks that it had loaded with it, so a check follows each pass.
  Task<Result<WarmUpReport>> load_version() {
    for (int pass_count = 0; pass_count < kMaxLoadPassCount; ++pass_count) {
      const std::uint64_t old_failure_count = count_failures();
      CO_TRY(co_await run_pass(/*is_check_only=*/false));
      const WarmUpReport report = CO_TRY(co_await check_version());
      if (report.cached_block_count == report.block_count) co_return report;
      if (count_failures() > old_failure_count) continue;
      co_return make_error(ErrorCode::kNoSpace,
                           "the nodes hold only {} of the {} blocks of {}; raise their --disk "
                           "or --memory, free space on their disks, or add nodes",
                           report.cached_block_count, report.block_count, version_.to_string());
    }
    co_return make_error(ErrorCode::kUnavailable, "nodes failed during each of {} passes: {}",
                         kMaxLoadPassCount, client_.get_last_failure_message());
  }

 private:
  Task<Status> run_pass(bool is_check_only) {
    is_check_pass_ = is_check_only;
    report_ = {};
    finished_page_count_ = 0;
    pages_ = CO_TRY(co_await client_.list_pages(version_));
    if (!is_check_only && !version_.profile_fingerprint.is_zero()) {
      CO_TRY(co_await client_.fetch_metadata_block(
          {version_.profile_fingerprint, {version_.digest, VersionFile::kProfile, 0}}));
    }
    report_progress();
    co_return co_await run_until_first_error(
        loop_, pages_.size(), kConcurrentPageCount,
        [this](std::size_t index) { return warm_page(pages_[index]); });
  }

  Task<Status> warm_page(MapEntry page) {
    const Block block =
        CO_TRY(co_await client_.fetch_metadata_block(make_page_request(version_, page)));
    const std::vector<MapEntry> entries = list_page_entries(block, page.index);
    CO_TRY(co_await send_to_owners(entries));
    ++finished_page_count_;
    report_progress();
    co_return {};
  }

  Task<Status> send_to_owners(const std::vector<MapEntry>& entries) {
    std::map<std::size_t, std::vector<MapEntry>> entries_by_owner;
    for (const MapEntry& entry : entries) {
      const std::size_t node_index = CO_TRY(client_.find_live_owner(entry.fingerprint));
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
    const Result<WarmReply> reply = co_await client_.request_with_retries<WarmReply>(
        node_index, [&](const NetworkAddress& address) {
          return warm_blocks(client_.get_peers(), address, batch);
        });
    if (reply) {
      const auto previous_id = std::exchange(instance_ids_[node_index], reply->instance_id);
      if (previous_id && previous_id != reply->instance_id) ++restart_count_;
      report_.block_count += batch.entries.size();
      report_.cached_block_count += reply->cached_count;
      co_return {};
    }
    if (!is_node_failure(reply.error())) co_return Failure(reply.error());
    co_return co_await send_to_owners(batch.entries);
  }

  [[nodiscard]] std::uint64_t count_failures() const {
    return client_.get_failure_count() + restart_count_;
  }

  void report_progress() {
    if (options_.on_progress && is_check_pass_ == options_.is_check_only) {
      options_.on_progress(finished_page_count_, pages_.size());
    }
  }

  EventLoop& loop_;
  std::unique_ptr<PeerClient> peers_;
  MapClient client_;
  ImageVersion version_;
  WarmUpOptions options_;
  std::map<std::size_t, std::optional<std::uint64_t>> instance_ids_;
  std::uint64_t restart_count_ = 0;

  // The state of the current pass.
  bool is_check_pass_ = false;
  std::vector<MapEntry> pages_;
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
