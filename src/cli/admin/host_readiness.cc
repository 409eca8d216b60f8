#include "cli/admin/host_readiness.h"

#include <fmt/format.h>

#include <set>

#include "cli/admin/boot_set_queries.h"
#include "cluster/membership/agent_identity.h"
#include "cluster/membership/node_reachability.h"
#include "node/warm_up.h"
#include "repository/removal.h"

namespace bootcache {
namespace {

// The memory that one version's boots need, relative to its boot set; see docs/sizing.md.
constexpr double kMemoryPerBootSetByte = 1.4;
constexpr std::uint64_t kAssumedBootSetBytes = 512 * kMiB;  // Without a profile.
// A daemon with a small --memory routinely yields this much to its own connections and buffers.
constexpr double kToleratedMemoryLossBytes = 32 * kMiB;

// By host name: the NAME or NAME@VERSION that each of its desktops boots next.
using DesktopVersions = std::map<std::string, std::set<std::string>>;

// By host name.
using HostProblems = std::map<std::string, std::vector<std::string>>;

// The hosts that have skipped a check, by its name and the reason.
using SkippedChecks = std::map<std::pair<std::string, std::string>, std::set<std::string>>;

// Returns the hosts whose agents have not answered.
std::set<std::string> add_daemon_problems(std::span<const DaemonReport> reports,
                                          HostProblems& problems) {
  std::set<std::string> down_host_names;
  for (const DaemonReport& report : reports) {
    const DaemonAddress& daemon = report.daemon;
    if (daemon.is_drained) continue;
    const std::string role = to_string(daemon.role);
    if (!report.status) {
      problems[daemon.name].push_back(
          fmt::format("the {} is down: {}", role, report.status.error().message));
      if (daemon.role == DaemonRole::kAgent) down_host_names.insert(daemon.name);
      continue;
    }
    if (const Status health = report.check_health(); !health)
      problems[daemon.name].push_back(fmt::format("the {} {}", role, health.error().message));
    if (sum_metric(report.status->metrics, "bootcache_disk_degraded") > 0)
      problems[daemon.name].push_back(fmt::format("the {}'s disk is slow, full or failing", role));
  }
  return down_host_names;
}

// Returns the memory that an agent needs to boot each of `versions`.
double estimate_needed_memory(std::span<const ImageVersion> versions,
                              std::span<const HostBootSets> hosts) {
  std::uint64_t total_bytes = 0;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    std::uint64_t block_count = 0;
    for (const HostBootSets& host : hosts) {
      if (host.report)
        block_count = std::max(block_count, host.report->boot_sets[index].block_count);
    }
    total_bytes += block_count > 0 ? block_count * kBlockSize
                                   : std::min(versions[index].size_bytes, kAssumedBootSetBytes);
  }
  return kMemoryPerBootSetByte * total_bytes;
}

// A small --memory is the administrator's choice, so only a cache that has shrunk is a problem.
void add_memory_problems(std::span<const DaemonReport> reports, double agent_bytes,
                         std::size_t node_count, HostProblems& problems) {
  for (const auto& [daemon, status] : reports) {
    if (!status || daemon.is_drained) continue;
    const double capacity_bytes = sum_metric(status->metrics, "bootcache_memory_capacity_bytes");
    // Releases up to 0.4.0 lack this metric.
    const double limit_bytes = sum_metric(status->metrics, "bootcache_memory_limit_bytes");
    const double needed_bytes =
        daemon.role == DaemonRole::kAgent ? agent_bytes : agent_bytes / node_count;
    if (limit_bytes == 0 ||
        limit_bytes >= std::min(needed_bytes, capacity_bytes - kToleratedMemoryLossBytes))
      continue;
    problems[daemon.name].push_back(fmt::format(
        "the {}'s memory cache has shrunk to {} of its --memory of {}, and boots need about {}; "
        "free memory on the host, or raise --memory and the service's MemoryMax",
        to_string(daemon.role), format_size(limit_bytes), format_size(capacity_bytes),
        format_size(needed_bytes)));
  }
}

// Returns the versions that some boot would get now: current and assigned ones, and those of
// `desktop_versions`.
std::vector<ImageVersion> list_booted_versions(const Catalog& catalog,
                                               const DesktopVersions& desktop_versions) {
  std::set<std::string> names;
  for (const auto& [label, order] : catalog.label_orders)
    names.insert(order.assignment.image.to_string());
  for (const auto& [host_name, host_versions] : desktop_versions)
    names.insert(host_versions.begin(), host_versions.end());
  std::vector<ImageVersion> versions;
  for (const ImageVersion* version : catalog.list_versions()) {
    if (catalog.is_current(*version) || names.contains(version->to_string()))
      versions.push_back(*version);
  }
  return versions;
}

void add_agent_problems(const HostBootSets& host, const Catalog& catalog,
                        std::span<const ImageVersion> versions,
                        const std::set<std::string>& desktop_versions, std::uint64_t min_free_bytes,
                        HostProblems& problems) {
  if (!host.report) {
    problems[host.host_name].push_back(
        fmt::format("cannot check the boot sets: {}", host.report.error().message));
    return;
  }
  if (host.report->free_bytes < min_free_bytes) {
    problems[host.host_name].push_back(
        fmt::format("the agent's data directory has {} of free space, less than --min-free-space",
                    format_size(host.report->free_bytes)));
  }
  for (std::size_t index = 0; index < versions.size(); ++index) {
    if (!catalog.is_current(versions[index]) &&
        !desktop_versions.contains(versions[index].to_string()))
      continue;
    if (const Status status = check_boot_set(host.report->boot_sets[index]); !status) {
      problems[host.host_name].push_back(
          fmt::format("for {} it {}", versions[index].to_string(), status.error().message));
    }
  }
}

Task<> add_start_problems(CommandContext& context, const DaemonAddress& daemon,
                          const InstallationOptions& options, DesktopVersions& desktop_versions,
                          SkippedChecks& skipped_checks, HostProblems& problems) {
  ControlClient agent(context.get_loop(), *context.get_network().value(), daemon.address);
  for (const auto& [name, finding] : co_await fetch_start_checks(agent, options.qemu_user)) {
    if (!finding) {
      problems[daemon.name].push_back(finding.error().message);
    } else if (finding->starts_with("not checked")) {
      skipped_checks[{name, *finding}].insert(daemon.name);
    }
  }
  const auto desktops = co_await agent.list_desktops();
  if (!desktops) co_return;
  if (const Status status = check_desktop_states(*desktops); !status)
    problems[daemon.name].push_back(status.error().message);
  for (const DesktopInfo& desktop : *desktops)
    desktop_versions[daemon.name].insert(
        desktop.next_image.value_or(desktop.settings.image).to_string());
}

// Reports the nodes that answer this command, but not the agent `daemon`.
Task<> add_partition_problem(CommandContext& context, const DaemonAddress& daemon,
                             const std::set<std::string>& live_node_names, HostProblems& problems) {
  auto names = co_await fetch_unreachable_nodes(context.get_loop(), *context.get_network().value(),
                                                daemon.address);
  if (names) {
    std::erase_if(*names, [&](const std::string& name) { return !live_node_names.contains(name); });
    if (names->empty()) co_return;
    problems[daemon.name].push_back(
        fmt::format("the agent cannot reach {} of the running nodes, starting with {}; check the "
                    "network and the firewalls",
                    names->size(), names->front()));
  } else {
    problems[daemon.name].push_back(
        fmt::format("cannot check the agent's access to the nodes: {}", names.error().message));
  }
}

// Removals also need the agents of drained and unconfirmed hosts.
Task<> add_directory_problems(CommandContext& context, Catalog catalog,
                              const std::set<std::string>& down_host_names,
                              HostProblems& problems) {
  std::vector<Host> hosts = list_agent_hosts(catalog);
  std::erase_if(hosts, [&](const Host& host) { return down_host_names.contains(host.name); });
  const auto ids = co_await call_concurrently(context.get_loop(), hosts, [&](const Host& host) {
    return fetch_directory_id(context.get_loop(), *context.get_network().value(), catalog,
                              {host.name, DaemonRole::kAgent, *host.agent_address});
  });
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (!ids[index] && ids[index].error().code == ErrorCode::kFailedPrecondition)
      problems[hosts[index].name].push_back(ids[index].error().message);
  }
}

// Without a profile there is no boot set, and the best case is that the nodes have every block.
Task<Result<std::string>> check_unprofiled_version(CommandContext& context, ImageVersion version) {
  Network* network = CO_TRY(context.get_network());
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const WarmUpReport report = CO_TRY(co_await warm_version(
      context.get_runtime(), *network, reader->get_catalog(), version, {.is_check_only = true}));
  const std::string finding = fmt::format(
      "no profile, and the nodes have {}; boot it once, or run 'bootcache image profile {} "
      "--record'",
      report.describe_cached_blocks(), version.to_string());
  if (report.cached_block_count == report.block_count) co_return finding;
  co_return make_error(
      ErrorCode::kUnavailable,
      "{}; or load it with 'bootcache image warm {}', which fails if a node's --disk is too small",
      finding, version.to_string());
}

}  // namespace

Task<Result<std::vector<CheckResult>>> check_host_readiness(CommandContext& context,
                                                            const InstallationOptions& options) {
  const std::vector<DaemonReport> daemons = CO_TRY(co_await query_daemons(context));
  if (daemons.empty()) CO_TRY(check_readiness(daemons));
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  const Catalog catalog = reader->get_catalog();

  HostProblems problems;
  const std::set<std::string> down_host_names = add_daemon_problems(daemons, problems);
  DesktopVersions desktop_versions;
  SkippedChecks skipped_checks;
  std::vector<DaemonAddress> agents;
  std::set<std::string> live_node_names;
  for (const auto& [daemon, status] : daemons) {
    if (status && daemon.role == DaemonRole::kNode) live_node_names.insert(daemon.name);
    if (status && daemon.role == DaemonRole::kAgent && !daemon.is_drained) agents.push_back(daemon);
  }
  co_await run_concurrently(context.get_loop(), agents.size(), SIZE_MAX, [&](std::size_t index) {
    return add_start_problems(context, agents[index], options, desktop_versions, skipped_checks,
                              problems);
  });
  const std::vector<ImageVersion> versions = list_booted_versions(catalog, desktop_versions);
  const std::vector<HostBootSets> hosts = CO_TRY(co_await query_host_boot_sets(context, versions));
  for (const HostBootSets& host : hosts) {
    if (down_host_names.contains(host.host_name)) continue;
    add_agent_problems(host, catalog, versions, desktop_versions[host.host_name],
                       options.min_free_bytes, problems);
  }
  add_memory_problems(daemons, estimate_needed_memory(versions, hosts),
                      std::max<std::size_t>(list_owning_nodes(catalog).size(), 1), problems);
  co_await run_concurrently(context.get_loop(), agents.size(), SIZE_MAX, [&](std::size_t index) {
    return add_partition_problem(context, agents[index], live_node_names, problems);
  });
  co_await add_directory_problems(context, catalog, down_host_names, problems);

  std::vector<CheckResult> checks;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    // A boot makes the same call.
    if (const auto version =
            catalog.resolve_version({versions[index].image_name, versions[index].version});
        !version) {
      checks.push_back({versions[index].to_string(), Failure(version.error())});
      continue;
    }
    if (!lacks_profile(hosts, index)) continue;
    Result<std::string> finding = co_await check_unprofiled_version(context, versions[index]);
    checks.push_back({versions[index].to_string(), std::move(finding)});
  }
  for (const auto& [name, descriptions] : problems) {
    checks.push_back(
        {"host " + name, make_error(ErrorCode::kUnavailable, "{}", fmt::join(descriptions, "; "))});
  }
  for (const auto& [check, host_names] : skipped_checks) {
    const auto& [name, reason] = check;
    checks.push_back({name, fmt::format("{} (hosts: {}, starting with {})", reason,
                                        host_names.size(), *host_names.begin())});
  }
  if (problems.empty()) {
    checks.push_back(
        {"hosts", fmt::format("ready agents: {}, versions: {}", hosts.size(), versions.size())});
  }
  co_return checks;
}

}  // namespace bootcache
