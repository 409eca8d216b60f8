#pragma once

#include <string>

namespace bootcache {

// Returns the virsh commands after which the running QEMU of `domain_uuid` fails QMP's
// snapshot-save, whose device list can omit the desktop. libvirt's own saves and dumps succeed, and
// disable the blocker until the commands run again. See journal/bug-d63-qmp-snapshot-load.md.
std::string format_snapshot_blocker_commands(const std::string& domain_uuid);

}  // namespace bootcache
