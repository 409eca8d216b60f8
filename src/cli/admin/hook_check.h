#pragma once

#include "cli/admin/start_checks.h"

namespace bootcache {

// Runs the installed hook as libvirt does at a power-on, and checks that it reaches `agent`. It
// blocks.
Finding check_hook(const AgentInstallation& agent, const std::vector<DesktopInfo>& desktops);

}  // namespace bootcache
