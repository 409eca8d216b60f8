#pragma once

#include <vector>

#include "cli/command_context.h"

namespace bootcache {

struct DaemonReport {
  DaemonAddress daemon;
  // An Error if the daemon did not answer, or if another daemon answered at its address.
  Result<DaemonStatus> status;
};

// Asks every registered daemon for its status, in parallel.
Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context, Duration timeout);

// Returns the sum of the samples of metric `name` whose labels contain the text `label`.
double sum_metric(const DaemonStatus& status, std::string_view name, std::string_view label = "");

}  // namespace bootcache
