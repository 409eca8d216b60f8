#include <fmt/format.h>

#include "cli/admin/catalog_sync.h"
#include "cli/admin/drain_check.h"
#include "cli/admin/repository_access.h"
#include "cli/admin/usage_confirmation.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "cluster/membership/agent_identity.h"
#include "common/json.h"
#include "node/transfer_status.h"
#include "repository/hosts.h"
#include "repository/removal.h"

namespace bootcache {
namespace {

struct AddArguments {
  Host host;
  std::optional<std::string> site;
  bool should_replace = false;
};

struct HostTargetsArguments {
  std::uint32_t node_port = 9710;
  std::uint32_t agent_port = 9711;
};

struct DrainArguments {
  std::string name;
  bool is_drained = false;
  bool should_wait = false;
};

struct HostRemoveArguments {
  std::string name;
  bool is_forced = false;
};

Task<Status> accept_data_directory(CommandContext& context, RepositoryWriter& writer,
                                   DaemonAddress agent) {
  const Result<Network*> network = context.get_network();
  Result<std::uint64_t> id = 0;
  if (network) {
    id = co_await fetch_directory_id(context.get_loop(), **network, writer.get_catalog(), agent);
    // The data directory has not changed.
    if (id) co_return record_agent_directory(writer, agent.name, *id);
    if (id.error().code == ErrorCode::kFailedPrecondition) {
      CO_TRY(record_agent_directory(writer, agent.name, /*directory_id=*/0));
      co_await inform_daemons(context, writer);  // This records the new ID.
      co_return {};
    }
  }
  fmt::print(stderr,
             "warning: to accept a new data directory, repeat the command while the agent "
             "answers: {}\n",
             (network ? id.error() : network.error()).message);
  co_return {};
}

// Returns whether `catalog` has each address of `host` for a registered or unconfirmed host.
bool has_addresses(const Catalog& catalog, const Host& host) {
  const auto& hosts =
      catalog.unconfirmed_hosts.contains(host.name) ? catalog.unconfirmed_hosts : catalog.hosts;
  const auto entry = hosts.find(host.name);
  return entry != hosts.end() && entry->second.agent_address == host.agent_address &&
         (!host.node_address || entry->second.node_address == host.node_address);
}

Status run_add_command(CommandContext& context, const AddArguments& arguments) {
  RepositoryWriter writer = TRY(open_repository_writer(context));
  const Host& host = arguments.host;
  const bool keeps_addresses = has_addresses(writer.get_catalog(), host);
  const std::size_t voter_count = list_voters(writer.get_catalog()).size();
  TRY(add_host(writer, host,
               arguments.should_replace ? AddressChange::kAllow : AddressChange::kRefuse,
               arguments.site));
  if (arguments.should_replace && keeps_addresses && host.agent_address) {
    const DaemonAddress agent{host.name, DaemonRole::kAgent, *host.agent_address};
    TRY(context.run_task(accept_data_directory(context, writer, agent)));
  }
  // Otherwise the next change of a version could need the link of the host's new site.
  if (list_voters(writer.get_catalog()).size() < voter_count)
    context.run_task(inform_daemons(context, writer));
  const Catalog& catalog = writer.get_catalog();
  const bool has_site = arguments.site || catalog.is_remote_host(host.name);
  fmt::print("Registered host {}{}\n", host.name,
             has_site ? " at site " + catalog.get_site(host.name) : "");
  return {};
}

std::string format_address(const std::optional<NetworkAddress>& address) {
  return address ? address->to_string() : "";
}

Json describe_address(const std::optional<NetworkAddress>& address) {
  return address ? Json(address->to_string()) : Json();
}

Task<Status> run_host_list_command(CommandContext& context, const NoArguments& /*arguments*/) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  auto objects = Json::array();
  std::vector<TableRow> rows = {{"HOST", "NODE", "AGENT", "STATE", "SITE"}};
  for (const auto& [name, host] : reader->get_catalog().hosts) {
    const char* state = host.is_drained ? "drained" : "active";
    const std::string site = reader->get_catalog().get_site(name);
    rows.push_back({host.name, format_address(host.node_address),
                    format_address(host.agent_address), state, site});
    objects.push_back({{"name", host.name},
                       {"node", describe_address(host.node_address)},
                       {"agent", describe_address(host.agent_address)},
                       {"state", state},
                       {"site", site}});
  }
  context.print_result(objects, format_table(rows));
  co_return {};
}

Task<Status> run_host_targets_command(CommandContext& context,
                                      const HostTargetsArguments& arguments) {
  if (const auto port = std::max(arguments.node_port, arguments.agent_port); port > UINT16_MAX) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid port {}: expected 1 to {}", port,
                         UINT16_MAX);
  }
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  auto groups = Json::array();
  for (const auto& [role, port] : {std::pair(DaemonRole::kNode, arguments.node_port),
                                   std::pair(DaemonRole::kAgent, arguments.agent_port)}) {
    for (const DaemonAddress& daemon : list_daemons(reader->get_catalog(), role)) {
      const NetworkAddress target{daemon.address.host, static_cast<std::uint16_t>(port)};
      groups.push_back({{"targets", Json::array({target.to_string()})},
                        {"labels",
                         {{"host", daemon.name},
                          {"role", to_string(role)},
                          {"__meta_host_state", daemon.is_drained ? "drained" : "active"}}}});
      if (reader->get_catalog().is_remote_host(daemon.name))
        groups.back()["labels"]["site"] = reader->get_catalog().get_site(daemon.name);
    }
  }
  print_json(groups);
  co_return {};
}

// A node's progress refers to sequence numbers, which mean nothing on another history.
Task<Status> announce_drain(CommandContext& context, RepositoryWriter& writer, const Host& host) {
  const ChangeReport report = co_await inform_daemons(context, writer);
  for (const auto& [daemon, error] : report.uninformed_daemons) {
    const bool is_sender = daemon.address == host.node_address;
    const bool is_refusal = error.code == ErrorCode::kFailedPrecondition;
    if (daemon.role != DaemonRole::kNode) continue;
    if (!is_sender && (!is_refusal || daemon.is_drained)) continue;
    co_return make_error(error.code,
                         "host '{}' is drained, but the node of {} has not confirmed that: {}",
                         host.name, daemon.name, error.message);
  }
  co_return {};
}

Task<Status> wait_until_transferred(CommandContext& context, const Host& host,
                                    std::uint64_t sequence_number) {
  constexpr Duration kPollInterval = 200ms;
  constexpr int kProbeCount = 3;
  // A receiver may first have to compact its disk tier.
  constexpr Duration kProgressTimeout = 15min;
  if (!host.node_address) co_return {};
  Network* network = CO_TRY(context.get_network());
  TimePoint first_stall_time = TimePoint::max();
  TimePoint progress_time = context.get_loop().get_time();
  std::uint64_t offered_block_count = 0;
  while (true) {
    const TransferStatus status =
        CO_TRY(co_await fetch_transfer_status(context.get_loop(), *network, *host.node_address));
    if (status.is_finished(sequence_number)) co_return {};
    const bool is_stalled =
        status.catalog_sequence_number >= sequence_number &&
        status.unreachable_node_names.size() == status.pending_node_names.size();
    const TimePoint now = context.get_loop().get_time();
    if (std::exchange(offered_block_count, status.offered_block_count) !=
        status.offered_block_count)
      progress_time = now;
    if (now - progress_time >= kProgressTimeout) {
      co_return make_error(ErrorCode::kTimeout,
                           "host '{}' is drained, but has transferred no block for {:g} s; check "
                           "its disk; stopping it now causes additional array reads",
                           host.name, to_seconds(kProgressTimeout));
    }
    // A miss of an agent that has not seen the drain also stalls it, until the next probe.
    const Duration timeout =
        kProbeCount * compute_probe_interval(status.unreachable_node_names.size());
    if (is_stalled) first_stall_time = std::min(first_stall_time, now);
    if (is_stalled && now - first_stall_time >= timeout) {
      co_return make_error(ErrorCode::kUnavailable,
                           "host '{}' is drained, but cannot transfer blocks to the nodes {}; "
                           "stopping it now causes additional array reads",
                           host.name, fmt::join(status.unreachable_node_names, ", "));
    }
    co_await sleep_for(context.get_loop(), kPollInterval);
  }
}

Task<Status> run_drain_or_resume_command(CommandContext& context, const DrainArguments& arguments) {
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  DrainBaseline baseline;
  if (arguments.should_wait)
    baseline = co_await measure_drain_baseline(context, writer.get_catalog(), arguments.name);
  CO_TRY(set_host_drained(writer, arguments.name, arguments.is_drained));
  const Catalog& catalog = writer.get_catalog();
  if (arguments.should_wait) {
    const Host host = CO_TRY(catalog.get_host(arguments.name));
    const std::uint64_t sequence_number = catalog.sequence_number;
    if (host.node_address) CO_TRY(co_await announce_drain(context, writer, host));
    CO_TRY(co_await wait_until_transferred(context, host, sequence_number));
    CO_TRY(co_await check_drain_result(context, writer, baseline, host.name));
  }
  const auto nodes = list_daemons(catalog, DaemonRole::kNode);
  fmt::print("{} host {}; {} of {} nodes are active\n",
             arguments.is_drained ? "Drained" : "Resumed", arguments.name,
             std::ranges::count(nodes, false, &DaemonAddress::is_drained), nodes.size());
  co_return {};
}

Task<UsageReport> store_result(Task<UsageReport> task, Status& result) {
  UsageReport report = co_await std::move(task);
  result = report.status;
  co_return report;
}

Task<Status> run_host_remove_command(CommandContext& context,
                                     const HostRemoveArguments& arguments) {
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  Status confirmation;
  if (arguments.is_forced) {
    CO_TRY(force_host_removal(writer, arguments.name));
  } else {
    ConfirmUnused confirm_unused = make_usage_confirmation(context, writer);
    const auto confirm_and_store = [&](UsageQuery query) {
      return store_result(confirm_unused(std::move(query)), confirmation);
    };
    CO_TRY(co_await remove_host(writer, arguments.name, confirm_and_store));
  }
  // This spares later commands the removed agent, if enough of the former voters still run.
  if (writer.get_catalog().has_outage_boots) co_await inform_daemons(context, writer);
  fmt::print("Removed host {}\n", arguments.name);
  if (writer.get_catalog().unconfirmed_hosts.contains(arguments.name)) {
    fmt::print(stderr,
               "warning: the agent of {0} did not confirm that it has no desktops, so `image "
               "remove` still requires its answer; if the host is decommissioned, run `bootcache "
               "host remove {0} --force`\n",
               arguments.name);
    if (!confirmation) fmt::print(stderr, "warning: {}\n", confirmation.error().message);
  }
  co_return {};
}

void add_register_command(CommandSet& commands) {
  auto [command, arguments] =
      commands.add_command({.name = "host add",
                            .summary = "Register a host with a node, an agent or both",
                            .example = "hv01 --node 10.0.0.1:7400 --agent 10.0.0.1:7401",
                            .details = "Running daemons notice the host without a restart."},
                           run_add_command);
  Host& host = arguments.host;
  command.add_positional("NAME", host.name, "The name that its daemons get as --name");
  command.add_option("node", kAddressValue, host.node_address, "Where its node listens");
  command.add_option("agent", kAddressValue, host.agent_address, "Where its agent listens");
  command
      .add_option("site", kTextValue, arguments.site,
                  "Name shared by the hosts behind one slow link; 'main' is beside the array")
      .restrict_to_command()
      .default_description = "its current site, or main";
  command
      .add_flag("replace", arguments.should_replace,
                "Change a registered address, after which its daemon needs a restart; if none "
                "changes, accept the agent's new data directory")
      .restrict_to_command();
}

void add_host_list_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "host list", .summary = "List the registered hosts", .example = "--json"},
      run_host_list_command);
  command.add_json_flag();
}

void add_host_targets_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "host targets",
       .summary = "Print the registered daemons for Prometheus's file-based service discovery",
       .example = "--node-port 9710 --agent-port 9711"},
      run_host_targets_command);
  command.add_option("node-port", kCountValue, arguments.node_port,
                     "The port of the nodes' --metrics-listen");
  command.add_option("agent-port", kCountValue, arguments.agent_port,
                     "The port of the agents' --metrics-listen");
}

void add_drain_command(CommandSet& commands) {
  auto [command, arguments] =
      commands.add_command({.name = "host drain",
                            .summary = "Move the blocks of a host's node to the other nodes",
                            .example = "hv01 --wait",
                            .details = "The host's agent keeps serving its desktops."},
                           run_drain_or_resume_command);
  arguments.is_drained = true;
  command.add_positional("NAME", arguments.name, "A registered host");
  command
      .add_flag("wait", arguments.should_wait,
                "Return once the node can stop without causing array reads")
      .restrict_to_command();
}

void add_resume_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "host resume", .summary = "Return a drained host to service", .example = "hv01"},
      run_drain_or_resume_command);
  command.add_positional("NAME", arguments.name, "A drained host");
}

void add_host_remove_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "host remove",
       .summary = "Unregister a host",
       .example = "hv01",
       .details = "It is refused while the host has desktops. Run it before stopping the agent, "
                  "which must confirm that it has none."},
      run_host_remove_command);
  command.add_positional("NAME", arguments.name, "A registered host");
  command
      .add_flag("force", arguments.is_forced,
                "Do not require the agent's answer; while it is silent, its desktops' versions can "
                "be removed")
      .restrict_to_command();
}

}  // namespace

void add_host_commands(CommandSet& commands) {
  add_register_command(commands);
  add_host_list_command(commands);
  add_host_targets_command(commands);
  add_drain_command(commands);
  add_resume_command(commands);
  add_host_remove_command(commands);
}

}  // namespace bootcache
