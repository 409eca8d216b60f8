#pragma once

#include <string>

#include "hypervisor/libvirt_hook.h"

// Follows one run of a guest through libvirt's files, for the events at which no hook runs.

namespace bootcache {

struct MonitoredGuest {
  std::string domain_id;  // libvirt's number for the run.
  std::string uri;
  std::string status_path;
  std::string log_path;
  std::string managed_save_path;
  std::string definition_path;  // Of the persistent XML.
  std::string run_directory;    // The agent's.
  Duration reboot_timeout{};
};

// Returns once the run has ended and has no managed save image, or at once if it has a monitor.
// - It reverts each change of the action for a power-off to a restart, which would keep the disk.
// - It makes the next power-off final if the guest ignores `virsh reboot` for `reboot_timeout`.
// - It keeps QEMU from saving a snapshot that bypasses libvirt.
// - It gives the run a label if the hook could not, and a new one after a snapshot.
// - It resumes a guest that an agent restart has paused because its disk lacks <reconnect>.
// - It reports a save that the hook has missed, and the removal of a managed save image.
// - It names the host of that image in the domain's definition, which a migration carries.
Task<> monitor_guest(const HookEnvironment& environment, MonitoredGuest guest);

}  // namespace bootcache
