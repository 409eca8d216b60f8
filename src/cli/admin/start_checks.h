#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "agent/control/control_client.h"

// Checks of what the start of a guest needs on its host. The agent runs them for `diagnose`.

namespace bootcache {

// What a check has found, or an Error with the cause and the corrective action.
using Finding = Result<std::string>;

template <typename... Args>
Failure make_check_error(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::kFailedPrecondition, format, std::forward<Args>(args)...);
}

struct CheckResult {
  std::string name;
  Finding finding;
};

struct AgentInstallation {
  std::string storage_directory;
  std::string run_directory;
  std::optional<gid_t> socket_group;
};

// Runs in the agent's process. It blocks, and leaves nothing changed.
std::vector<StartCheck> run_start_checks(const AgentInstallation& agent,
                                         const StartCheckRequest& request,
                                         const std::vector<DesktopInfo>& desktops);

// Fails if a desktop is damaged, and therefore refuses its next start.
Status check_desktop_states(const std::vector<DesktopInfo>& desktops);

Task<std::vector<CheckResult>> fetch_start_checks(ControlClient agent,
                                                  std::optional<std::string> qemu_user);

}  // namespace bootcache
