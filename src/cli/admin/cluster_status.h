#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "cli/framework/command_context.h"

namespace bootcache {

struct DaemonReport {
  DaemonAddress daemon;
  // An Error if the daemon did not answer, or if another daemon answered at its address.
  Result<DaemonStatus> status;

  // Returns an Error unless the daemon has answered, and can read the repository itself.
  [[nodiscard]] Status check_health() const;
};

void to_json(nlohmann::json& json, const DaemonReport& report);

struct DaemonQuery {
  Duration timeout = 5s;
  std::optional<std::string> host;  // By default, all hosts.
};

// Asks the registered daemons for their status, in parallel.
Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context,
                                                      DaemonQuery query = {});

// Like query_daemons, for the daemons in `catalog`.
Task<Result<std::vector<DaemonReport>>> query_daemons(CommandContext& context,
                                                      const Catalog& catalog, DaemonQuery query);

// Returns an Error unless every daemon that is not drained is ready.
Status check_readiness(const std::vector<DaemonReport>& reports);

}  // namespace bootcache
