#include "cli/hypervisor/libvirt_daemon.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <pugixml.hpp>
#include <set>

#include "cli/hypervisor/libvirt_domain.h"
#include "common/os/file_system.h"
#include "common/os/subprocess.h"

namespace bootcache {
namespace {

// Returns the rest of the first entry that starts with `prefix` in the file /proc/`pid`/`name`.
std::optional<std::string> find_process_entry(const std::string& pid, std::string_view name,
                                              char separator, std::string_view prefix) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, name));
  for (std::string entry; std::getline(file, entry, separator);) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return std::nullopt;
}

std::optional<std::string> find_daemon_pid() {
  std::optional<std::string> pid = "self";
  while ((pid = find_process_entry(*pid, "status", '\n', "PPid:\t"))) {
    const auto command = find_process_entry(*pid, "cmdline", '\0', "");
    const std::string program = std::filesystem::path(command.value_or("")).filename();
    if (program == "libvirtd" || program == "virtqemud") break;
  }
  return pid;
}

struct DaemonLocations {
  std::string uri = "qemu:///system";
  std::string config_directory = "/etc/libvirt/qemu";
  std::string state_directory = "/run/libvirt/qemu";
  std::string save_directory = "/var/lib/libvirt/qemu/save";
};

// Returns the locations of a session daemon that has the environment of process `pid`.
DaemonLocations find_session_locations(const std::string& pid) {
  const auto get_variable = [&](const std::string& name, const std::string& default_value) {
    return find_process_entry(pid, "environ", '\0', name + "=").value_or(default_value);
  };
  const std::string home = get_variable("HOME", "");
  const std::string runtime_directory =
      get_variable("XDG_RUNTIME_DIR", get_variable("XDG_CACHE_HOME", home + "/.cache")) +
      "/libvirt";
  const std::string modular_socket = runtime_directory + "/virtqemud-sock";
  const std::string socket = ::access(modular_socket.c_str(), F_OK) == 0
                                 ? modular_socket
                                 : runtime_directory + "/libvirt-sock";
  const std::string config_directory =
      get_variable("XDG_CONFIG_HOME", home + "/.config") + "/libvirt/qemu";
  return {"qemu+unix:///session?socket=" + socket, config_directory,
          runtime_directory + "/qemu/run", config_directory + "/save"};
}

// Adds the defined and active domains to `uuids`. Returns false if any of them is unreadable.
bool collect_domain_uuids(const DaemonLocations& locations, std::set<std::string>& uuids) {
  for (const std::string& directory : {locations.config_directory, locations.state_directory}) {
    const auto names = get_posix_file_system().list_directory(directory);
    if (!names && names.error().code == ErrorCode::kNotFound) continue;
    if (!names) return false;
    for (const std::string& name : *names) {
      if (!name.ends_with(".xml")) continue;
      const std::string path = fmt::format("{}/{}", directory, name);
      if (::access(path.c_str(), R_OK) != 0 && errno == EACCES) return false;
      if (pugi::xml_document document; document.load_file(path.c_str())) {
        uuids.insert(
            document.select_node("/domain/uuid | /domstatus/domain/uuid").node().text().get());
      }
    }
  }
  uuids.erase("");
  return true;
}

class LocalLibvirtDaemon final : public LibvirtDaemon {
 public:
  explicit LocalLibvirtDaemon(DaemonLocations locations) : locations_(std::move(locations)) {}

  [[nodiscard]] bool has_domain(const std::string& uuid) const override {
    std::set<std::string> uuids;
    return !collect_domain_uuids(locations_, uuids) || uuids.contains(uuid);
  }

  [[nodiscard]] bool has_managed_save(const std::string& domain_name) const override {
    return ::access(fmt::format("{}/{}.save", locations_.save_directory, domain_name).c_str(),
                    F_OK) == 0;
  }

  [[nodiscard]] std::optional<std::string> read_async_job(
      const std::string& domain_name) const override {
    pugi::xml_document document;
    if (!document.load_file(
            fmt::format("{}/{}.xml", locations_.state_directory, domain_name).c_str())) {
      return std::nullopt;
    }
    return document.child("domstatus").child("job").attribute("async").as_string("none");
  }

  void start_run_label_update(int domain_id, const GuestRun& run) override {
    // libvirt waits until every copy of the hook's output pipes is closed.
    constexpr const char* kDetachScript = R"("$@" </dev/null >/dev/null 2>&1 &)";
    // Without the label, a later restore is checked against the guest state only.
    std::ignore = run_checked_command({"sh", "-c", kDetachScript, "sh", "virsh", "--connect",
                                       locations_.uri, "metadata", std::to_string(domain_id),
                                       "--live", "--uri", kRunNamespace, "--key", "bootcache-run",
                                       "--set", format_run_element(run)});
  }

 private:
  DaemonLocations locations_;
};

}  // namespace

std::unique_ptr<LibvirtDaemon> find_calling_daemon() {
  const std::optional<std::string> pid = find_daemon_pid();
  if (!pid) return nullptr;
  // A session daemon does not pass its XDG variables to a hook.
  return std::make_unique<LocalLibvirtDaemon>(::geteuid() == 0 ? DaemonLocations()
                                                               : find_session_locations(*pid));
}

std::string describe_leftover_desktops(const std::vector<DesktopInfo>& desktops) {
  std::set<std::string> uuids;
  bool has_libvirt = false;
  for (const DaemonLocations& locations : {DaemonLocations(), find_session_locations("self")}) {
    if (!collect_domain_uuids(locations, uuids)) return "";
    has_libvirt |= ::access(locations.config_directory.c_str(), F_OK) == 0;
  }
  std::vector<std::string> ids;
  std::uint64_t byte_count = 0;
  for (const DesktopInfo& desktop : desktops) {
    // libvirt also forgets a transient domain when it is saved.
    if (desktop.owner_uuid.empty() || uuids.contains(desktop.owner_uuid) ||
        !desktop.client_pids.empty() || desktop.guest_state == GuestState::kSaved) {
      continue;
    }
    ids.push_back(desktop.id);
    byte_count += desktop.overlay_bytes;
  }
  if (!has_libvirt || ids.empty()) return "";
  return fmt::format(
      "leftover desktops, whose domains are undefined on this host, hold {}; if no guest needs "
      "them, run 'bootcache desktop delete {}'",
      format_size(byte_count), fmt::join(ids, " "));
}

}  // namespace bootcache
