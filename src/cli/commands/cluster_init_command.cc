#include <sys/stat.h>

#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "cli/admin/catalog_sync.h"
#include "cli/admin/repository_access.h"
#include "cli/commands/commands.h"
#include "cluster/catalog/catalog_announcement.h"
#include "cluster/membership/known_directories.h"
#include "cluster/transport/cluster_key.h"
#include "repository/garbage_collection.h"
#include "repository/permissions.h"
#include "repository/removal.h"
#include "repository/restore.h"

namespace bootcache {
namespace {

struct InitArguments {
  std::optional<double> array_reads_per_second;
  std::optional<std::string> group;
  std::optional<bool> has_outage_boots;
  bool confirms_stopped_agents = false;
};

// Creates the key first, so that a crash never leaves a repository without one.
Result<InitializeClusterRecord> prepare_new_cluster(const std::string& key_file,
                                                    const InitArguments& arguments) {
  if (arguments.array_reads_per_second.value_or(0) < 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a new repository needs --array-reads-per-second with the array's rated "
                      "capacity, at least 1");
  }
  if (!load_key_file(key_file)) {
    ::umask(S_IWGRP | S_IWOTH);  // The daemons must be able to traverse new parent directories.
    const Status status = create_key_file(key_file);
    if (!status && status.error().code != ErrorCode::kAlreadyExists) return Failure(status.error());
    TRY(load_key_file(key_file));
  }
  return InitializeClusterRecord{to_string(boost::uuids::random_generator()()),
                                 *arguments.array_reads_per_second};
}

Result<InitializeClusterRecord> prepare_existing_cluster(const std::string& key_file,
                                                         const InitArguments& arguments,
                                                         const Catalog& catalog) {
  if (const auto keys = load_key_file(key_file); !keys) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the repository exists, and a new key would split its cluster: {}",
                      keys.error().message);
  }
  return InitializeClusterRecord{catalog.cluster_id, arguments.array_reads_per_second.value_or(
                                                         catalog.array_reads_per_second)};
}

Result<RepositoryWriter> write_repository(const std::string& directory,
                                          const InitializeClusterRecord& settings,
                                          const InitArguments& arguments, bool is_new) {
  // The daemons of an existing repository may depend on its permissions.
  if (is_new || arguments.group) {
    const gid_t group_id = TRY(restrict_repository_to_group(directory, arguments.group));
    fmt::print(stderr,
               "Only the owner and group ID {} can read the repository; the daemons of every host "
               "must be in that group\n",
               group_id);
  }
  return RepositoryWriter::initialize_repository(get_posix_file_system(), directory, settings);
}

// A new setting needs no majority, because each later change does.
Status configure_outage_boots(CommandContext& context, RepositoryWriter& writer,
                              const InitArguments& arguments) {
  if (!arguments.has_outage_boots && !arguments.confirms_stopped_agents) return {};
  TRY(writer.update_catalog([&](const Catalog& catalog) -> CatalogUpdate {
    const bool is_enabled = arguments.has_outage_boots.value_or(catalog.has_outage_boots);
    if (is_enabled == catalog.has_outage_boots && catalog.has_leases()) return std::nullopt;
    return SetOutageBootsRecord{is_enabled};
  }));
  const ChangeReport report = context.run_task(inform_daemons(
      context, writer,
      arguments.confirms_stopped_agents ? FormerVoters::kHaveStopped : FormerVoters::kMayRun));
  fmt::print("Outage boots are {}\n", writer.get_catalog().has_outage_boots ? "on" : "off");
  if (!report.majority_status) {
    fmt::print(stderr, "warning: a change of a version would now fail, because {}\n",
               report.majority_status.error().message);
  }
  return {};
}

Status run_init_command(CommandContext& context, const InitArguments& arguments) {
  const std::string directory = TRY(get_repository_directory(context));
  const std::string& key_file = context.get_options().key_file;
  const Result<RepositoryWriter> existing = open_repository_writer(context);
  if (!existing && existing.error().code != ErrorCode::kNotFound) return Failure(existing.error());
  const InitializeClusterRecord settings =
      TRY(existing ? prepare_existing_cluster(key_file, arguments, existing->get_catalog())
                   : prepare_new_cluster(key_file, arguments));
  Result<RepositoryWriter> writer = write_repository(directory, settings, arguments, !existing);
  if (!writer) return Failure(explain_repository_error(writer.error()));
  // This enables leases, and stops commands of 0.4.0, which no new repository has had to serve.
  if (!existing && !arguments.has_outage_boots) TRY(writer->append_record(SetOutageBootsRecord()));
  reserve_catalog_space(*writer);
  fmt::print("{} repository {} for an array of {} reads/s, with key file {}\n",
             existing ? "Kept" : "Created", directory, writer->get_catalog().array_reads_per_second,
             key_file);
  if (const Status access = check_service_access(context.get_options()); !access)
    fmt::print(stderr, "Warning: {}\n", access.error().message);
  return configure_outage_boots(context, *writer, arguments);
}

struct RestoreArguments {
  bool confirms_hosts = false;
};

// A daemon that has seen a lost record appear on its own mount was running before the restore. Any
// other may have started on a backup, and have been off while a host was added.
Task<HostEvidence> fetch_host_evidence(EventLoop& loop, Network& network, const CatalogLog& log) {
  const auto statuses = co_await fetch_statuses(loop, network, list_daemons(log.get_catalog()));
  const bool has_witness = std::ranges::any_of(statuses, [&](const Result<DaemonStatus>& status) {
    return status && status->cluster_id == log.get_catalog().cluster_id &&
           !log.contains_position(
               {status->repository_sequence_number, status->repository_checksum});
  });
  co_return has_witness ? HostEvidence::kRunningDaemon : HostEvidence::kNone;
}

Task<Status> run_restore_command(CommandContext& context, const RestoreArguments& arguments) {
  RepositoryWriter writer =
      CO_TRY(open_repository_writer(context, RepositoryWriter::open_restored_repository));
  std::vector<Catalog> lost_catalogs;
  HostEvidence evidence = arguments.confirms_hosts ? HostEvidence::kOperator : HostEvidence::kNone;
  if (const Result<Network*> network = context.get_network()) {
    lost_catalogs = co_await fetch_lost_catalogs(context.get_loop(), **network, writer.get_log(),
                                                 LostCatalogs::kAll);
    for (Catalog& lost : lost_catalogs)
      co_await add_seen_directory_ids(context.get_loop(), **network, writer.get_catalog(), lost);
    if (!arguments.confirms_hosts && !lost_catalogs.empty())
      evidence = co_await fetch_host_evidence(context.get_loop(), **network, writer.get_log());
  } else {
    fmt::print(stderr, "warning: cannot compare the backup with the daemons' catalogs: {}\n",
               network.error().message);
  }
  const auto run_restore = [&]() -> Result<RestoreReport> {
    // A failed attempt can leave the writer without a catalog.
    if (writer.get_catalog().sequence_number == 0) TRY(writer.refresh_catalog());
    return restore_repository(writer, lost_catalogs, context.get_loop().get_wall_time(), evidence);
  };
  // Removals wait for the confirmation, also on a full array.
  const RestoreReport report =
      CO_TRY(arguments.confirms_hosts ? run_with_reserve(writer, run_restore) : run_restore());
  if (writer.get_catalog().has_leases()) co_await sleep_for(context.get_loop(), kLeaseExpiryDelay);
  print_registered_hosts(report.registered_hosts);
  for (const std::string& warning : report.warnings) fmt::print(stderr, "warning: {}\n", warning);
  for (const ImageVersion* version : writer.get_catalog().list_versions()) {
    if (writer.get_catalog().is_current(*version))
      co_await warn_about_unreadable_source(context, *version);
  }
  if (const Status status = check_hosts_are_known(writer.get_catalog()); !status)
    fmt::print(stderr, "warning: {}\n", status.error().message);
  fmt::print("Marked repository {} as restored; restart every node and agent {}\n",
             writer.get_directory(), arguments.confirms_hosts ? "that `status` names" : "now");
  co_return report.status;
}

}  // namespace

void add_cluster_restore_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "cluster restore",
       .summary = "Make daemons accept a repository that was restored from a backup",
       .example = "--repository /srv/bootcache",
       .details = "Daemons refuse a repository that lacks a change that they have seen, because a "
                  "stale mount looks the same. The command takes newer hosts and version numbers "
                  "from the running daemons, and rolls back a current version that lacks its "
                  "files. Restart every daemon afterwards."},
      run_restore_command);
  command
      .add_flag("confirm-hosts", arguments.confirms_hosts,
                "Declare that `host list` has every host that was added after the backup, so that "
                "removals can complete")
      .restrict_to_command();
}

void add_cluster_init_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "cluster init",
       .summary = "Create the repository and the key file",
       .example = "--repository /srv/bootcache --array-reads-per-second 15000",
       .details = "Copy the key file to every host afterwards. On an existing repository, the "
                  "command only updates the given settings, and never creates a key."},
      run_init_command);
  command.add_option("array-reads-per-second", kNumberValue, arguments.array_reads_per_second,
                     "The array's rated capacity in 64 KiB reads; required for a new repository");
  command
      .add_option(
          "group", kTextValue, arguments.group,
          "The only group that may read the repository; for a new one, bootcache if omitted")
      .restrict_to_command();
  command
      .add_option("outage-boots", kBooleanValue, arguments.has_outage_boots,
                  "Let current versions boot while the array is down; changes of versions and "
                  "orders then need a majority of the agents. --outage-boots=false turns it off")
      .restrict_to_command()
      .kind = Option::Kind::kFlag;
  command
      .add_flag(
          "confirm-agents-stopped", arguments.confirms_stopped_agents,
          "Declare that the silent agents at removed addresses and remote sites have stopped, "
          "so that --outage-boots needs no answer from them")
      .restrict_to_command();
}

}  // namespace bootcache
