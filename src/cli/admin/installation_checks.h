#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/admin/cluster_status.h"
#include "cli/admin/start_checks.h"

namespace bootcache {

struct InstallationOptions {
  std::string host_name;
  std::optional<std::string> qemu_user;  // By default, libvirt's user if it exists.
  std::uint64_t min_free_bytes = 10 * kGiB;
  bool checks_all_hosts = false;  // Replaces the checks of this host with check_host_readiness.
};

struct InstallationReport {
  std::vector<CheckResult> checks;
  std::vector<DaemonReport> daemons;
};

// Checks this host. It changes nothing, and contacts only the repository and registered daemons.
// A check is omitted if one that it depends on fails.
Task<InstallationReport> check_installation(CommandContext& context,
                                            const InstallationOptions& options);

}  // namespace bootcache
