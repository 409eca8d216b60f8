#include "cli/admin/installation_checks.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <set>

#include "cli/admin/agent_queries.h"
#include "cli/admin/file_access.h"
#include "cli/admin/host_readiness.h"
#include "cli/admin/outage_status.h"
#include "cli/admin/repository_access.h"
#include "cli/admin/site_status.h"
#include "cluster/transport/cluster_key.h"
#include "hypervisor/libvirt_daemon.h"
#include "image/fingerprint_map.h"
#include "repository/permissions.h"

namespace bootcache {
namespace {

Finding check_key(const std::string& path) {
  const ClusterKeys keys = TRY(load_key_file(path));
  const struct stat file = TRY(get_file_status(path));
  if ((file.st_mode & S_IRWXO) != 0)
    return make_check_error("all users can access the key; run 'chmod 600 {}'", path);
  const passwd* service_user =
      path == CommonOptions().key_file ? ::getpwnam(kServiceAccountName) : nullptr;
  if (service_user != nullptr && !has_permission(*service_user, file, R_OK)) {
    return make_check_error("the services cannot read the key; run 'chown bootcache: {}'", path);
  }
  return fmt::format("current key {}{}", keys.front().compute_id(),
                     keys.size() > 1 ? "; 'bootcache key prune' finishes the rotation" : "");
}

Task<Finding> check_repository(CommandContext& context) {
  const CatalogReader* reader = CO_TRY(co_await context.get_catalog_reader());
  CO_TRY(check_service_access(context.get_options()));
  const Catalog& catalog = reader->get_catalog();
  co_return fmt::format("cluster {}, hosts: {}", catalog.cluster_id, catalog.hosts.size());
}

// Reading the last byte finds a missing, unreadable or truncated file.
Task<Finding> check_images(CommandContext& context, const Catalog& catalog) {
  Array* array = CO_TRY(context.get_array());
  const std::vector<const ImageVersion*> versions = catalog.list_versions();
  for (const ImageVersion* version : versions) {
    const std::uint64_t map_size_bytes =
        ImageGeometry{version->size_bytes}.get_map_file_block_count() * kBlockSize;
    const std::array extents = {ArrayExtent{version->data_object, version->size_bytes - 1, 1},
                                ArrayExtent{version->map_object, map_size_bytes - 1, 1}};
    for (const ArrayExtent& extent : extents) {
      const Result<Block> block = co_await array->read_block(extent);
      if (block) continue;
      co_return make_check_error("{}: {}; restore the file, or publish its source again",
                                 version->to_string(), block.error().message);
    }
  }
  co_return fmt::format("readable versions: {}", versions.size());
}

Task<Finding> check_peers(CommandContext& context, std::vector<DaemonReport>& reports) {
  std::vector<DaemonReport> replies = CO_TRY(co_await query_daemons(context));
  reports = std::move(replies);
  CO_TRY(check_readiness(reports));
  std::set<std::string> releases;
  for (const DaemonReport& report : reports) {
    if (report.status) releases.insert(report.status->release);
  }
  co_return fmt::format("daemons: {}, releases: {}", reports.size(), fmt::join(releases, " "));
}

Task<Finding> check_outage_boots(CommandContext& context, const Catalog& catalog) {
  const std::vector<DaemonReport> reports = CO_TRY(co_await query_daemons(context, catalog, {}));
  const OutageBootStatus status = summarize_outage_boots(catalog, reports);
  if (status.has_majority()) co_return status.to_string();
  co_return make_check_error(
      "{}; an agent votes if it has release 0.5 or later, and has read the repository since its "
      "start",
      status.to_string());
}

Finding check_registration(const Catalog& catalog, const std::string& name) {
  TRY(check_host_name_spelling(catalog, name));
  if (!catalog.hosts.contains(name)) {
    return make_check_error(
        "host {0} is not registered; run 'bootcache host add {0}', or set --name", name);
  }
  return fmt::format("host {}{}", name, catalog.hosts.at(name).is_drained ? ", drained" : "");
}

Finding check_space(const std::string& path, const InstallationOptions& options) {
  const Result<DiskSpace> space = get_posix_file_system().get_disk_space(path);
  if (!space)
    return make_check_error("{}; start a daemon, or set --data-directory", space.error().message);
  if (struct statfs volume{};
      ::statfs(path.c_str(), &volume) == 0 && volume.f_type == NFS_SUPER_MAGIC) {
    return make_check_error("'{}' is on NFS; move --data-directory to a local disk", path);
  }
  std::string text = fmt::format("{} free in {}", format_size(space->available_bytes), path);
  if (space->available_bytes >= options.min_free_bytes) return text;
  return make_check_error("only {}; free some space, or lower the node's --disk", text);
}

Task<Finding> check_desktops(CommandContext& context) {
  ControlClient agent = make_local_client(context);
  const std::vector<DesktopInfo> desktops = CO_TRY(co_await agent.list_desktops());
  CO_TRY(check_desktop_states(desktops));
  const std::string leftovers = describe_leftover_desktops(desktops);
  co_return fmt::format("desktops: {}{}{}", desktops.size(), leftovers.empty() ? "" : "; ",
                        leftovers);
}

}  // namespace

Task<InstallationReport> check_installation(CommandContext& context,
                                            const InstallationOptions& options) {
  InstallationReport report;
  const auto add_result = [&report](std::string name, const Finding& finding) {
    report.checks.push_back({std::move(name), finding});
    return finding.has_value();
  };
  bool has_agent = true;
  add_result("key", check_key(context.get_options().key_file));
  const Status access = co_await context.fall_back_to_local_catalog();
  if (!access) add_result("repository", Failure(access.error()));
  if (!access || add_result("repository", co_await check_repository(context))) {
    const Catalog catalog = (co_await context.get_catalog_reader()).value()->get_catalog();
    if (access)
      add_result("images", co_await context.apply_array_timeout(check_images(context, catalog)));
    std::ranges::copy(co_await check_sites(context, catalog), std::back_inserter(report.checks));
    if (catalog.has_outage_boots)
      add_result("outage boots", co_await check_outage_boots(context, catalog));
    if (options.checks_all_hosts) {
      const auto checks = co_await check_host_readiness(context, options);
      if (!checks) add_result("hosts", Failure(checks.error()));
      if (checks) std::ranges::copy(*checks, std::back_inserter(report.checks));
      co_return report;
    }
    if (add_result("registration", check_registration(catalog, options.host_name))) {
      has_agent = catalog.hosts.at(options.host_name).agent_address.has_value();
    }
    if (context.get_network()) add_result("peers", co_await check_peers(context, report.daemons));
  }
  if (options.checks_all_hosts) co_return report;
  add_result("space", check_space(context.get_options().data_directory, options));
  if (has_agent && add_result("desktops", co_await check_desktops(context))) {
    std::ranges::move(co_await fetch_start_checks(make_local_client(context), options.qemu_user),
                      std::back_inserter(report.checks));
  }
  co_return report;
}

}  // namespace bootcache
