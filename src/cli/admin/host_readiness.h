#pragma once

#include "cli/admin/installation_checks.h"

namespace bootcache {

// Checks whether every host that is not drained could boot every current version, and
// those of its own desktops, at full speed.
// Returns a failed check for each host that could not, and one for each version without a profile.
Task<Result<std::vector<CheckResult>>> check_host_readiness(CommandContext& context,
                                                            const InstallationOptions& options);

}  // namespace bootcache
