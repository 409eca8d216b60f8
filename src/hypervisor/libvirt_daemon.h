#pragma once

#include <memory>
#include <optional>
#include <string>

#include "hypervisor/libvirt_domain.h"
#include "hypervisor/libvirt_files.h"

namespace bootcache {

// The libvirt daemon that has started this process as a hook. That daemon waits for the hook, so a
// call to its API would deadlock; these functions read its files instead.
class LibvirtDaemon {
 public:
  virtual ~LibvirtDaemon() = default;

  // Whether the domain is defined or active. Also true if that cannot be determined.
  [[nodiscard]] virtual bool has_domain(const std::string& uuid) const = 0;

  // An image that is incomplete, or older than `min_time_ms`, does not count.
  [[nodiscard]] virtual bool has_managed_save(const std::string& domain_name,
                                              std::uint64_t min_time_ms) const = 0;

  // Returns the save images that the daemon is restoring. A copy of the memory of one of the
  // domain's snapshots has the time of the original.
  [[nodiscard]] virtual std::vector<SaveImageHeader> list_restored_images(
      const std::string& domain_name) const = 0;

  // Returns the stop of the domain's last QEMU, if its log has that stop.
  [[nodiscard]] virtual std::optional<LoggedStop> read_logged_stop(
      const std::string& domain_name) const = 0;

  // For a running guest. A daemon that crashes during a stop can have logged it already.
  virtual void cancel_logged_stop(const std::string& domain_name) = 0;

  // Makes the domain's log durable, so that a power failure cannot leave an earlier QEMU's stop as
  // its last entry. Errors are ignored, because a guest can run without a log.
  virtual void sync_log(const std::string& domain_name) = 0;

  // Returns the start of the save that an active domain's status file names, or else when the
  // daemon last wrote that file, or 0.
  [[nodiscard]] virtual std::uint64_t read_status_time_ms(const std::string& domain_name) const = 0;

  // Whether the domain's status file names the job in which libvirt handles a power-off, a crash of
  // QEMU or `virsh destroy`.
  [[nodiscard]] virtual bool has_destroy_job(const std::string& domain_name) const = 0;

  // Returns the job in an active domain's status file, such as "start", "save", "snapshot" or
  // "none", or nullopt if that file is unreadable.
  [[nodiscard]] virtual std::optional<std::string> read_async_job(
      const std::string& domain_name) const = 0;

  // Puts `run` in the domain's live XML, once its start has succeeded. It does not wait.
  virtual void start_run_label_update(int domain_id, const GuestRun& run,
                                      const DesktopRuns& other_runs) = 0;

  // Starts a process that runs monitor_guest for the domain. It does not wait.
  virtual void start_lifecycle_monitor(const std::string& domain_name, int domain_id) = 0;
};

// Returns the command that puts `run` in the live XML of libvirt's run `domain_id`, and of no
// other.
std::vector<std::string> make_run_label_command(const std::string& uri, int domain_id,
                                                const GuestRun& run, const DesktopRuns& other_runs,
                                                std::uint32_t snapshot_count = 0);

// Returns null if no ancestor of this process is a libvirt daemon. The monitors that the result
// starts get `reboot_timeout`.
std::unique_ptr<LibvirtDaemon> find_calling_daemon(Duration reboot_timeout);

// The operation of `hook libvirt` that calls monitor_guest.
inline constexpr const char* kMonitorOperation = "monitor-lifecycle";

// Returns the IDs of those `desktops` whose guest state is unknown to the agent, and whose domain
// libvirt's files show as saved.
std::set<std::string> find_unreported_saves(const std::vector<DesktopInfo>& desktops);

// Returns the domains of the desktops `ids` in `run_directory`, as far as this user can read
// libvirt's files. The settings of a further desktop that the metadata lacks have only the UUID.
DefinedDomains find_defined_domains(const std::vector<std::string>& ids,
                                    const std::string& run_directory);

// Whether this user can read the files of every domain that find_defined_domains considers.
bool can_read_domain_definitions();

// Returns an error if libvirt's files may show a save of `desktop`, and this user cannot read them.
Status check_saves_are_readable(const DesktopInfo& desktop);

// Returns a sentence that names those of `desktops` whose domain has been undefined or moved to
// another host, which calls no hook. It is empty if there is none, or if that cannot be determined.
std::string describe_leftover_desktops(const std::vector<DesktopInfo>& desktops);

}  // namespace bootcache
