#pragma once

#include <memory>

#include "agent/control/agent_options.h"
#include "cluster/daemon.h"
#include "frontend/frontend.h"

namespace bootcache {

// Returns once the agent serves its stored desktops, its control socket and its registered address.
// `frontend` outlives the agent.
Task<Result<std::unique_ptr<Daemon>>> start_agent(DaemonEnvironment environment, Frontend& frontend,
                                                  AgentOptions options);

}  // namespace bootcache
