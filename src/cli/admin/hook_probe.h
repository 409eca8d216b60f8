#pragma once

#include "agent/control/control_client.h"

// The hook's side of check_hook.

namespace bootcache {

// libvirt permits no slash in the name of a real domain.
inline constexpr const char* kHookProbeDomain = "bootcache/diagnose";
inline constexpr std::string_view kHookProbeReplyPrefix = "storage_directory=";

// Prints the storage directory of `agent`, which identifies it on its host.
inline Task<Status> answer_hook_probe(ControlClient& agent) {
  const AgentLocations locations = CO_TRY(co_await agent.get_locations());
  fmt::print("{}{}\n", kHookProbeReplyPrefix, locations.storage_directory);
  co_return {};
}

}  // namespace bootcache
