#pragma once

#include "cli/framework/command_context.h"
#include "repository/removal.h"

namespace bootcache {

// The production ConfirmUnused: asks the agents in parallel.
Task<Status> confirm_unused(CommandContext& context, UsageQuery query);

}  // namespace bootcache
