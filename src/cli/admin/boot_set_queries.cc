#include "cli/admin/boot_set_queries.h"

#include <algorithm>

#include "cli/framework/progress_bar.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr Duration kMinBootSetPollInterval = 500ms;
// Loading takes minutes, and each poll costs a handshake and a call to the owner of every plan.
constexpr Duration kBootSetPollIntervalPerAgent = 5ms;
constexpr Duration kMaxBootSetPollInterval = 5s;  // An agent reports a failure for 10 s.

bool is_pending(const BootSetQuery& query, const Result<BootSetReport>& report) {
  return report && std::ranges::any_of(report->boot_sets, [&](const BootSetStatus& status) {
           return status.is_verifying ||
                  (query.starts_loading && status.state == BootSetState::kPending);
         });
}

void show_progress(ProgressBar& progress_bar, std::span<const HostBootSets> hosts) {
  std::uint64_t cached_block_count = 0;
  std::uint64_t block_count = 0;
  for (const HostBootSets& host : hosts) {
    if (!host.report) continue;
    for (const BootSetStatus& status : host.report->boot_sets) {
      cached_block_count += status.cached_block_count;
      block_count += status.block_count;
    }
  }
  progress_bar.update_progress(cached_block_count * kBlockSize, block_count * kBlockSize);
}

// Repeats `query` while the agent verifies, or loads on request.
Task<> query_host(EventLoop& loop, Network& network, const DaemonAddress& agent,
                  const BootSetQuery& query, Duration poll_interval, HostBootSets& host,
                  Callback on_progress) {
  while (true) {
    auto report = co_await query_boot_sets(loop, network, agent.address, query);
    host = {agent.name, std::move(report)};
    if (!is_pending(query, host.report)) co_return;
    on_progress();
    co_await sleep_for(loop, query.starts_loading ? poll_interval : kMinBootSetPollInterval);
  }
}

}  // namespace

Task<Result<std::vector<HostBootSets>>> query_host_boot_sets(CommandContext& context,
                                                             std::span<const ImageVersion> versions,
                                                             BootSetQuery query) {
  Network* network = CO_TRY(context.get_network());
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  query.sequence_number = reader->get_catalog().sequence_number;
  query.checksum = reader->get_catalog().checksum;
  query.job_id = context.get_runtime().random() | 1U;
  for (const ImageVersion& version : versions) query.versions.push_back(version.to_string());
  std::vector<DaemonAddress> agents = list_daemons(reader->get_catalog(), DaemonRole::kAgent);
  std::erase_if(agents, std::mem_fn(&DaemonAddress::is_drained));

  EventLoop& loop = context.get_loop();
  ProgressBar progress_bar("Loading boot sets");
  std::vector<HostBootSets> hosts(agents.size());
  const Duration poll_interval =
      std::clamp<Duration>(agents.size() * kBootSetPollIntervalPerAgent, kMinBootSetPollInterval,
                           kMaxBootSetPollInterval);
  co_await run_concurrently(loop, agents.size(), SIZE_MAX, [&](std::size_t index) {
    return query_host(loop, *network, agents[index], query, poll_interval, hosts[index],
                      [&] { show_progress(progress_bar, hosts); });
  });
  co_return hosts;
}

bool lacks_profile(std::span<const HostBootSets> hosts, std::size_t version_index) {
  bool has_reply = false;
  for (const HostBootSets& host : hosts) {
    if (!host.report) continue;
    if (host.report->boot_sets[version_index].state != BootSetState::kNoProfile) return false;
    has_reply = true;
  }
  return has_reply;
}

Status check_boot_set(const BootSetStatus& status) {
  const auto make_failure = [&](std::string_view detail) {
    return make_error(ErrorCode::kUnavailable, "has {} of the boot set's {} blocks; {}",
                      status.cached_block_count, status.block_count, detail);
  };
  switch (status.state) {
    case BootSetState::kNoProfile:
    case BootSetState::kLoaded:
      return {};
    case BootSetState::kPending:
      return make_failure("it is still loading");
    case BootSetState::kNotLoaded:
      return make_failure("run 'bootcache image warm'");
    case BootSetState::kNoSpace:
      return make_failure("raise the agent's --disk, or free space on its disk");
    case BootSetState::kFailed:
      return make_failure(status.error);
  }
}

}  // namespace bootcache
