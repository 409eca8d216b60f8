#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/framework/command_context.h"
#include "repository/repository_writer.h"

// What writing commands exchange with the daemons around a change. None of it needs a daemon.

namespace bootcache {

struct UninformedDaemon {
  DaemonAddress daemon;
  Error error;  // kFailedPrecondition if it has answered.
};

// Gives the catalog of `writer` to every daemon that answers, and returns the others. It also
// records the data directories of agents that have none recorded.
Task<std::vector<UninformedDaemon>> inform_daemons(CommandContext& context,
                                                   RepositoryWriter& writer);

// Runs inform_daemons on the context's loop, and warns about the agents that have not confirmed.
void announce_version_change(CommandContext& context, RepositoryWriter& writer);

// Completes a restore that could not reach the daemons; see preserve_lost_names. Returns the
// highest serial of any order, including lost ones.
Task<Result<std::uint32_t>> recover_lost_names(CommandContext& context, RepositoryWriter& writer);

void print_registered_hosts(const std::vector<std::string>& names);

// Joins at most ten items, and counts the rest.
std::string join_first_items(const std::vector<std::string>& items, std::string_view separator);

}  // namespace bootcache
