#pragma once

#include "cli/framework/command_context.h"
#include "repository/background_scheduler.h"

namespace bootcache {

// Keeps the activity of `scheduler` up to date from the counters of a few daemons of `catalog`,
// until the task is cancelled. Without the key, the activity stays unknown.
Task<> monitor_cluster_activity(CommandContext& context, const Catalog& catalog,
                                BackgroundScheduler& scheduler);

}  // namespace bootcache
