#pragma once

#include <string>

#include "agent/control/control_client.h"
#include "common/os/local_storage.h"
#include "hypervisor/libvirt_daemon.h"

// Translates libvirt's hook calls to guest events; the agent decides. journal/libvirt.md lists the
// sequences of calls.

namespace bootcache {

inline constexpr Duration kDefaultAgentTimeout = 30s;

struct HookEnvironment {
  EventLoop& loop;
  ControlClient& agent;
  LocalStorage desktop_storage;  // The agent's, for the stops that it misses.
  LibvirtDaemon* daemon;         // Null if libvirt is not the caller.
  Duration agent_timeout = kDefaultAgentTimeout;
};

struct HookCall {
  std::string domain_name;
  std::string operation;
  std::string shutoff_reason = "-";
  std::string domain_xml;
  // See GuestEvent. Only a guest's monitor sets these.
  bool is_from_monitor = false;
  bool has_managed_save = false;
};

bool is_handled_operation(std::string_view operation);

// Returns the edited XML, or an empty string if it is unchanged.
// Precondition: is_handled_operation(call.operation).
Task<Result<std::string>> run_libvirt_hook(const HookEnvironment& environment, HookCall call);

}  // namespace bootcache
