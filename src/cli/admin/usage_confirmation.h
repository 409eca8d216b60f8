#pragma once

#include "cli/framework/command_context.h"
#include "repository/removal.h"

namespace bootcache {

// The production ConfirmUnused: asks the agents in parallel.
ConfirmUnused make_usage_confirmation(CommandContext& context, RepositoryWriter& writer);

}  // namespace bootcache
