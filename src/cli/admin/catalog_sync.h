#pragma once

#include <string>
#include <vector>

#include "cli/framework/command_context.h"
#include "cluster/catalog/agent_majority.h"

// What writing commands exchange with the daemons around a change.

namespace bootcache {

// Runs announce_change, and records the data directories of agents that have none recorded.
Task<ChangeReport> inform_daemons(CommandContext& context, RepositoryWriter& writer,
                                  FormerVoters former_voters = FormerVoters::kMayRun);

// Explains a failed ChangeReport::majority_status. `change` is what the command has stored, and
// `command` asks the agents again.
Status check_majority(const ChangeReport& report, std::string_view change,
                      std::string_view command = "this command");

// Runs inform_daemons on the context's loop, and warns about the agents that have not confirmed.
// Fails without the majority that outage boots need to make `version` current.
Status announce_version_change(CommandContext& context, RepositoryWriter& writer,
                               const ImageVersion& version);

// Completes a restore that could not reach the daemons; see preserve_lost_names. Returns the
// highest serial of any order, including lost ones.
Task<Result<std::uint32_t>> recover_lost_names(CommandContext& context, RepositoryWriter& writer);

void print_registered_hosts(const std::vector<std::string>& names);

// Joins at most ten items, and counts the rest.
std::string join_first_items(const std::vector<std::string>& items, std::string_view separator);

}  // namespace bootcache
