#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "agent/control/control_messages.h"

// Reads and edits libvirt's domain XML.

namespace bootcache {

// Reads at most a few MiB from `path`, where "-" is stdin.
Result<std::string> read_domain_xml(const std::string& path);

struct AttachOptions {
  bool has_nbd_reconnect = false;            // True from libvirt 9.2.
  std::optional<std::uint64_t> sector_size;  // Of the image, if it is known.
  std::vector<DesktopInfo> host_desktops;    // The metadata lists those that are further disks.
};

struct AttachedDomain {
  std::string xml;
  std::vector<std::string> removed_settings;  // They applied only to the disk's former source.
};

// Returns `domain_xml` with `desktop` as the source of its first disk, and with the metadata for
// the hook. Attaching again replaces the earlier result.
Result<AttachedDomain> attach_desktop(std::string_view domain_xml, const DesktopInfo& desktop,
                                      const AttachOptions& options);

using DesktopRuns = std::map<std::string, GuestRun>;  // By desktop ID.

struct DomainDesktop {
  std::string id;
  DesktopSettings initial_settings;  // Apply unless the host has more recent ones.
  std::string domain_uuid;
  std::string configured_uuid;  // The domain's UUID at attach_desktop, or empty if it had none.
  std::string hardware_uuid;    // From <hwuuid>, or empty.
  int domain_id = -1;           // libvirt's number for the current run.
  // False if the desktop is only a backing store, or no disk at all.
  bool is_attached_directly = false;
  std::optional<GuestRun> run;       // From the element of format_run_element.
  std::uint32_t snapshot_count = 0;  // The same.
  std::string refusal;               // From set_domain_refusal, or empty.
  std::string saved_host;            // From the element in kSaveNamespace, or empty.
  Status lifecycle_status;  // An error if libvirt would restart the guest without calling the hook.
  // The names of the other disks' sockets, without ".sock", that are beside the desktop's socket.
  std::set<std::string> other_disk_ids;
  std::set<std::string> layered_disk_ids;  // The same for sockets that are only backing stores.
  std::string socket_directory;            // Empty if no disk refers to the desktop.
  DesktopRuns other_runs;
  std::map<std::string, DesktopSettings> other_initial_settings;

  // Returns the settings that the metadata has for the first or a further desktop.
  [[nodiscard]] std::optional<DesktopSettings> find_settings(const std::string& desktop_id) const;
};

// Returns the metadata that attach_desktop wrote, or nullopt for an unrelated domain.
Result<std::optional<DomainDesktop>> find_domain_desktop(std::string_view domain_xml);

// The namespace of the metadata element that names the host of a managed save image.
inline constexpr const char* kSaveNamespace = "urn:bootcache:save:1";

// The metadata element that names a run, and its namespace.
inline constexpr const char* kRunNamespace = "urn:bootcache:run:1";
std::string format_run_element(const GuestRun& run, const DesktopRuns& other_runs,
                               std::uint32_t snapshot_count = 0);

// Returns `domain_xml` with that element, which replaces an earlier one.
Result<std::string> set_domain_run(std::string_view domain_xml, const GuestRun& run,
                                   const DesktopRuns& other_runs = {});

// Returns `domain_xml`, a result of attach_desktop, with the reason why it must not start.
Result<std::string> set_domain_refusal(std::string_view domain_xml, const std::string& reason);

}  // namespace bootcache
