#pragma once

#include <span>
#include <string>
#include <vector>

#include "agent/preload/boot_set_method.h"
#include "cli/framework/command_context.h"

namespace bootcache {

struct HostBootSets {
  std::string host_name;
  Result<BootSetReport> report;
};

// Asks the agent of every host that is not drained about `versions`, in parallel. With
// query.starts_loading, it waits while any load is pending. It sets the other fields of `query`.
Task<Result<std::vector<HostBootSets>>> query_host_boot_sets(CommandContext& context,
                                                             std::span<const ImageVersion> versions,
                                                             BootSetQuery query = {});

// Returns whether an agent has answered, and none has a profile for the version at `version_index`.
bool lacks_profile(std::span<const HostBootSets> hosts, std::size_t version_index);

// Returns an Error with the corrective action, unless the set is loaded or there is no profile.
Status check_boot_set(const BootSetStatus& status);

}  // namespace bootcache
