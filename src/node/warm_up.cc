#include "node/warm_up.h"

#include <fmt/format.h>

#include <set>

#include "cluster/peer/peer_client.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

// One node's path can cause these errors, so the block counts as damaged only after this many.
constexpr int kMaxReadErrorCount = 3;
constexpr std::size_t kMaxNamedNodeCount = 5;

bool is_read_error(const Error& error) {
  return error.code == ErrorCode::kIoError || error.code == ErrorCode::kCorruption ||
         error.code == ErrorCode::kNotFound || error.code == ErrorCode::kPermissionDenied;
}

// Polls one job on each of `nodes`, until all have finished or one has failed.
class JobPoller {
 public:
  JobPoller(EventLoop& loop, PeerClient& peers, const LoadRequest& request,
            std::span<const ClusterNode> nodes, WarmUpOptions& options)
      : loop_(loop), peers_(peers), options_(options), progress_(nodes.size()), result_(loop) {
    ByteWriter writer(argument_);
    writer.write_value(request);
    for (const ClusterNode& node : nodes) write_node(writer, node);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      tasks_.spawn_task(poll_node(nodes[index], progress_[index]),
                        std::bind_front(&JobPoller::finish_node, this, nodes[index].name));
    }
  }

  Task<Result<std::vector<LoadProgress>>> wait_for_jobs() {
    while (!co_await result_.wait_until_ready(kLoadPollInterval)) report_progress();
    // An unavailable source fails the jobs of all nodes, which must not take a round each.
    const TimePoint deadline = loop_.get_time() + kLoadAttemptCount * kLoadPollInterval;
    while (!retrying_names_.empty() && loop_.get_time() < deadline)
      co_await node_finished_.wait_for_notification(deadline - loop_.get_time());
    CO_TRY(Status(result_.get_value()));
    report_progress();
    co_return progress_;
  }

  // After an error of wait_for_jobs, returns the nodes whose error was an outage or the first one.
  [[nodiscard]] const std::set<std::string>& get_failed_names() const { return failed_names_; }

 private:
  void finish_node(const std::string& name, Status status) {
    retrying_names_.erase(name);
    node_finished_.notify_all();
    if (!status && (is_outage(status.error()) || !result_.is_ready())) failed_names_.insert(name);
    if (result_.is_ready() || (status && ++finished_count_ < progress_.size())) return;
    result_.set_value(std::move(status));
  }

  Task<Status> poll_node(ClusterNode node, LoadProgress& progress) {
    for (int failure_count = 0; progress.is_finished == 0;) {
      const Result<std::string> reply = co_await peers_.call_method(
          node.address, {.method = kLoadMethod, .argument = std::string(to_text(argument_))});
      if (reply) {
        const std::uint32_t old_page_count = progress.finished_page_count;
        progress = ByteReader(to_bytes(*reply)).read_value<LoadProgress>();
        // A repeated job that fails at the same page must exhaust the attempts.
        if (progress.finished_page_count > old_page_count) failure_count = 0;
        progress.finished_page_count = std::max(progress.finished_page_count, old_page_count);
      } else if (reply.error().code == ErrorCode::kUnsupported) {
        co_return make_error(ErrorCode::kUnsupported, "upgrade the node at {}: {}",
                             node.address.to_string(), reply.error().message);
      } else if (!is_outage(reply.error()) || ++failure_count == kLoadAttemptCount) {
        co_return Failure(reply.error());
      } else {
        retrying_names_.insert(node.name);
        co_await sleep_for(loop_, kLoadPollInterval);
      }
    }
    co_return {};
  }

  void report_progress() {
    const LoadProgress slowest =
        std::ranges::min(progress_, {}, &LoadProgress::finished_page_count);
    if (options_.on_progress && slowest.page_count > 0)
      options_.on_progress(slowest.finished_page_count, slowest.page_count);
  }

  EventLoop& loop_;
  PeerClient& peers_;
  WarmUpOptions& options_;
  Bytes argument_;
  std::vector<LoadProgress> progress_;
  std::size_t finished_count_ = 0;
  std::set<std::string> retrying_names_;  // Unfinished, and have had a failed call.
  std::set<std::string> failed_names_;
  WaitQueue node_finished_{loop_};
  Future<Status> result_;
  TaskScope tasks_;
};

// Runs one job on each of `nodes`. It moves a failed node to `failed_node_names` and starts again.
Task<Result<std::vector<LoadProgress>>> run_jobs(Runtime runtime, PeerClient& peers,
                                                 const ImageVersion& version,
                                                 WarmUpOptions& options,
                                                 std::vector<ClusterNode>& nodes,
                                                 std::vector<std::string>& failed_node_names) {
  std::string failure_message = "all are drained or at remote sites, or none is registered";
  const LoadMode check_mode = options.verifies_disk ? LoadMode::kVerify : LoadMode::kCount;
  for (int read_error_count = 0; !nodes.empty();) {
    const LoadRequest request{version.digest,
                              {version.size_bytes},
                              version.profile_fingerprint,
                              static_cast<std::uint32_t>(runtime.random()),
                              options.is_check_only ? check_mode : LoadMode::kLoad};
    if (options.on_progress) options.on_progress(0, request.geometry.get_page_count());
    JobPoller poller(runtime.loop, peers, request, nodes, options);
    auto result = co_await poller.wait_for_jobs();
    if (result) co_return result;
    const bool may_be_local = !options.is_check_only && is_read_error(result.error()) &&
                              ++read_error_count < kMaxReadErrorCount && nodes.size() > 1;
    if (!may_be_local && !is_outage(result.error())) co_return result;
    failure_message = result.error().message;
    const std::set<std::string>& names = poller.get_failed_names();
    failed_node_names.insert(failed_node_names.end(), names.begin(), names.end());
    std::ranges::sort(failed_node_names);
    std::erase_if(nodes, [&](const ClusterNode& node) { return names.contains(node.name); });
  }
  co_return make_error(ErrorCode::kUnavailable, "no node is available: {}; see 'bootcache status'",
                       failure_message);
}

}  // namespace

std::string WarmUpReport::describe_cached_blocks() const {
  std::multimap<std::uint64_t, std::string, std::greater<>> names_by_count;
  for (const auto& [name, count] : missing_block_counts) names_by_count.emplace(count, name);
  std::vector<std::string> parts;
  for (const auto& [count, name] : names_by_count) {
    if (parts.size() == kMaxNamedNodeCount) {
      parts.push_back(fmt::format("{} more nodes lack some", names_by_count.size() - parts.size()));
      break;
    }
    parts.push_back(fmt::format("{} lacks {}", name, count));
  }
  const std::string totals = fmt::format("{} of {} blocks", cached_block_count, block_count);
  return parts.empty() ? totals : fmt::format("{} ({})", totals, fmt::join(parts, ", "));
}

Task<Result<WarmUpReport>> warm_version(Runtime runtime, Network& network, const Catalog& catalog,
                                        ImageVersion version, WarmUpOptions options) {
  std::vector<ClusterNode> nodes = list_owning_nodes(catalog);
  const std::unique_ptr<PeerClient> peers = make_peer_client(runtime, network);
  std::vector<std::string> failed_node_names;
  WarmUpOptions check_options{.is_check_only = true};
  std::optional<std::uint64_t> initially_cached_count;
  std::uint64_t loaded_count = 0;
  ReloadBudget budget;
  for (int restart_count = 0; restart_count < kLoadAttemptCount;) {
    const auto jobs =
        CO_TRY(co_await run_jobs(runtime, *peers, version, options, nodes, failed_node_names));
    if (!initially_cached_count) {
      for (const LoadProgress& job : jobs) budget.block_count += job.cached_block_count;
      initially_cached_count = budget.block_count;
    }
    for (const LoadProgress& job : jobs) loaded_count += job.block_count - job.cached_block_count;
    // An eviction or a failure loses loaded blocks, so a check follows each load.
    auto checks = jobs;
    if (!options.is_check_only)
      checks = CO_TRY(
          co_await run_jobs(runtime, *peers, version, check_options, nodes, failed_node_names));
    WarmUpReport report{.initially_cached_block_count = *initially_cached_count,
                        .failed_node_names = failed_node_names};
    for (std::size_t index = 0; index < checks.size(); ++index) {
      const LoadProgress& check = checks[index];
      if (check.cached_block_count < check.block_count)
        report.missing_block_counts[nodes[index].name] =
            check.block_count - check.cached_block_count;
      report.block_count += check.block_count;
      report.cached_block_count += check.cached_block_count;
    }
    if (options.is_check_only || report.cached_block_count == report.block_count) co_return report;
    if (!std::ranges::equal(jobs, checks, {}, &LoadProgress::instance_id,
                            &LoadProgress::instance_id)) {
      ++restart_count;
      continue;
    }
    if (loaded_count < report.block_count &&
        budget.take_pass(report.block_count - report.cached_block_count))
      continue;
    co_return make_error(ErrorCode::kNoSpace, "the nodes hold only {} of {}; {}",
                         report.describe_cached_blocks(), version.to_string(), kNodeCapacityAdvice);
  }
  co_return make_error(ErrorCode::kUnavailable, "nodes failed during each of {} passes",
                       kLoadAttemptCount);
}

}  // namespace bootcache
