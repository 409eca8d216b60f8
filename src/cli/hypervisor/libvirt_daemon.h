#pragma once

#include <optional>
#include <string>

#include "common/result.h"

namespace bootcache {

// The libvirt daemon that has started this process as a hook. That daemon waits for the hook, so a
// call to its API would deadlock; these functions read its files instead.
class LibvirtDaemon {
 public:
  // Returns nullopt if no ancestor of this process is a libvirt daemon.
  static std::optional<LibvirtDaemon> find_calling_daemon();

  [[nodiscard]] bool has_managed_save(const std::string& domain_name) const;

  // Returns the job in an active domain's status file, such as "save", "snapshot" or "none", or
  // nullopt if that file is unreadable.
  [[nodiscard]] std::optional<std::string> read_async_job(const std::string& domain_name) const;

  // Starts `virsh metadata` in a detached process. It runs once the domain's start has finished.
  [[nodiscard]] Status start_live_metadata_update(int domain_id, const std::string& namespace_uri,
                                                  const std::string& element) const;

 private:
  std::string uri_;
  std::string state_directory_;
  std::string save_directory_;
};

}  // namespace bootcache
