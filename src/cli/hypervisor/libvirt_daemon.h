#pragma once

#include <memory>
#include <optional>
#include <string>

#include "agent/control/control_messages.h"

namespace bootcache {

// The libvirt daemon that has started this process as a hook. That daemon waits for the hook, so a
// call to its API would deadlock; these functions read its files instead.
class LibvirtDaemon {
 public:
  virtual ~LibvirtDaemon() = default;

  // Whether the domain is defined or active. Also true if that cannot be determined.
  [[nodiscard]] virtual bool has_domain(const std::string& uuid) const = 0;

  [[nodiscard]] virtual bool has_managed_save(const std::string& domain_name) const = 0;

  // Returns the job in an active domain's status file, such as "start", "save", "snapshot" or
  // "none", or nullopt if that file is unreadable.
  [[nodiscard]] virtual std::optional<std::string> read_async_job(
      const std::string& domain_name) const = 0;

  // Puts `run` in the domain's live XML, once its start has succeeded. It does not wait.
  virtual void start_run_label_update(int domain_id, const GuestRun& run) = 0;
};

// Returns null if no ancestor of this process is a libvirt daemon.
std::unique_ptr<LibvirtDaemon> find_calling_daemon();

// Returns a sentence that names those of `desktops` whose domain has been undefined or moved to
// another host, which calls no hook. It is empty if there is none, or if that cannot be determined.
std::string describe_leftover_desktops(const std::vector<DesktopInfo>& desktops);

}  // namespace bootcache
