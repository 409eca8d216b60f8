#pragma once

#include "cli/framework/command_context.h"
#include "profile/load_plan.h"
#include "repository/repository_writer.h"

namespace bootcache {

// Returns what the cluster has learned about `version`, after its own stored profile. It fails
// unless a node knows of a boot.
Task<Result<LoadPlan>> fetch_version_plan(CommandContext& context, RepositoryWriter& writer,
                                          ImageVersion version);

// Maps the plan of an earlier version to `version` by file, and stores it as an inherited profile
// (journal/plan-inheritance.md). It reports to stderr. A failure costs only that prediction.
void inherit_plan(CommandContext& context, RepositoryWriter& writer, const ImageVersion& version);

}  // namespace bootcache
