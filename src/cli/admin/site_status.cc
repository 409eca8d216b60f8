#include "cli/admin/site_status.h"

#include <fmt/format.h>

#include <ranges>

#include "cluster/rpc/rpc_client.h"
#include "common/async/async.h"
#include "common/json.h"
#include "common/metrics.h"
#include "node/transfer.h"

namespace bootcache {
namespace {

// Exceeds the round trips within a data center, even between virtual machines.
constexpr Duration kMaxRoundTripSpread = 5ms;
constexpr int kRoundTripSampleCount = 5;
constexpr std::size_t kMeasurementConcurrency = 32;
constexpr std::size_t kMaxListedHostCount = 5;

using RoundTrips = std::map<std::string, Duration>;  // The shortest, by host name.

// Times a few calls on one channel, and adds nothing unless the daemon answers all of them.
Task<> measure_round_trip(EventLoop& loop, Network& network, DaemonAddress daemon,
                          RoundTrips& round_trips) {
  RpcClient client(loop, network, daemon.address);
  Duration round_trip = Duration::max();
  for (int count = 0; count < kRoundTripSampleCount; ++count) {
    const TimePoint start_time = loop.get_time();
    const auto reply = co_await client.call_method({.method = kCacheStateMethod, .timeout = 1s});
    // An agent replies that it lacks the method.
    if (!reply && reply.error().code != ErrorCode::kUnsupported) co_return;
    round_trip = std::min(round_trip, loop.get_time() - start_time);
  }
  Duration& shortest = round_trips.try_emplace(daemon.name, round_trip).first->second;
  shortest = std::min(shortest, round_trip);
}

}  // namespace

void to_json(Json& json, const SiteStatus& site) {
  json = {{"name", site.name},
          {"hosts", site.hosts},
          {"ready_node_count", site.ready_node_count},
          {"link_received_bytes", site.link_received_bytes},
          {"link_round_trip_seconds", site.link_round_trip_seconds}};
}

bool has_remote_site(const std::vector<DaemonReport>& reports) {
  return std::ranges::any_of(
      reports, [](const DaemonReport& report) { return report.daemon.site != kMainSite; });
}

std::vector<SiteStatus> summarize_sites(const std::vector<DaemonReport>& reports) {
  std::map<std::string, SiteStatus> sites;
  for (const auto& report : reports) {
    const auto& [daemon, status] = report;
    SiteStatus& site = sites[daemon.site];
    site.name = daemon.site;
    if (site.hosts.empty() || site.hosts.back() != daemon.name) site.hosts.push_back(daemon.name);
    if (daemon.role == DaemonRole::kNode && !daemon.is_drained && report.check_health())
      ++site.ready_node_count;
    if (!status || daemon.site == kMainSite) continue;
    site.link_received_bytes += sum_metric(status->metrics, kLinkBytesMetric);
    site.link_round_trip_seconds =
        std::max(site.link_round_trip_seconds,
                 sum_metric(status->metrics, "bootcache_link_round_trip_seconds"));
  }
  const auto values = std::views::values(sites);
  return {values.begin(), values.end()};
}

std::vector<TableRow> make_site_table(const std::vector<SiteStatus>& sites) {
  std::vector<TableRow> rows = {{"SITE", "HOSTS", "READY_NODES", "LINK_RECEIVED", "ROUND_TRIP"}};
  for (const SiteStatus& site : sites) {
    const double round_trip_ms = 1000 * site.link_round_trip_seconds;
    rows.push_back({site.name, std::to_string(site.hosts.size()),
                    std::to_string(site.ready_node_count),
                    site.name == kMainSite ? "" : format_size(site.link_received_bytes),
                    round_trip_ms == 0 ? "" : fmt::format("{:.1f} ms", round_trip_ms)});
  }
  return rows;
}

Task<std::vector<CheckResult>> check_sites(CommandContext& context, Catalog catalog) {
  const Result<Network*> network = context.get_network();
  if (!network) co_return {};
  std::erase_if(catalog.hosts,
                [&](const auto& entry) { return catalog.is_remote_host(entry.first); });
  const std::vector<DaemonAddress> daemons = list_daemons(catalog);
  RoundTrips round_trips;
  co_await run_concurrently(
      context.get_loop(), daemons.size(), kMeasurementConcurrency, [&](std::size_t index) {
        return measure_round_trip(context.get_loop(), **network, daemons[index], round_trips);
      });
  if (round_trips.empty()) co_return {};
  const auto [shortest, longest] = std::ranges::minmax(std::views::values(round_trips));
  std::vector<std::string> names;
  for (const auto& [name, round_trip] : round_trips) {
    if (round_trip > shortest + kMaxRoundTripSpread) names.push_back(name);
  }
  if (names.empty()) co_return {};
  const std::string warning = fmt::format(
      "warning: round trips to {} of the main site's hosts ({}{}) take up to {:.0f} ms, and to the "
      "nearest {:.1f} ms; run 'bootcache host add NAME --site SITE' for each host that a slow link "
      "separates from the array",
      names.size(), fmt::join(names | std::views::take(kMaxListedHostCount), ", "),
      names.size() > kMaxListedHostCount ? ", ..." : "", 1000 * to_seconds(longest),
      1000 * to_seconds(shortest));
  co_return {{"sites", warning}};
}

}  // namespace bootcache
