#pragma once

#include <string>
#include <vector>

namespace bootcache {

// Returns the command after which the running QEMU of `domain_uuid` fails QMP's
// snapshot-save, whose device list can omit the desktop. libvirt's own saves and dumps succeed, and
// disable the blocker until it runs again. See journal/bug-d63-qmp-snapshot-load.md.
std::vector<std::string> make_blocker_update(const std::string& uri,
                                             const std::string& domain_uuid);

// Returns a command that fails if a job has disabled the blocker. It leaves the status file alone.
std::vector<std::string> make_blocker_check(const std::string& uri, const std::string& domain_uuid);

}  // namespace bootcache
