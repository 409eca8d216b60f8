#include "hypervisor/libvirt_daemon.h"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <pugixml.hpp>
#include <set>

#include "common/os/file_system.h"
#include "common/os/subprocess.h"
#include "hypervisor/libvirt_domain.h"

namespace bootcache {
namespace {

// Runs its arguments again whenever a signal ends them.
constexpr const char* kRestartScript = R"(while "$@"; [ $? -gt 128 ]; do sleep 0.1; done)";

// Returns the rest of the first entry that starts with `prefix` in the file /proc/`pid`/`name`.
std::optional<std::string> find_process_entry(const std::string& pid, std::string_view name,
                                              char separator, std::string_view prefix) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, name));
  for (std::string entry; std::getline(file, entry, separator);) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return std::nullopt;
}

bool is_daemon_process(const std::string& pid) {
  const auto command = find_process_entry(pid, "cmdline", '\0', "");
  const std::string program = std::filesystem::path(command.value_or("")).filename();
  return program == "libvirtd" || program == "virtqemud";
}

std::optional<std::string> find_daemon_pid() {
  std::optional<std::string> pid = "self";
  while ((pid = find_process_entry(*pid, "status", '\n', "PPid:\t"))) {
    if (is_daemon_process(*pid)) break;
  }
  return pid;
}

struct DaemonLocations {
  std::string uri = "qemu:///system";
  std::string config_directory = "/etc/libvirt/qemu";
  std::string state_directory = "/run/libvirt/qemu";
  std::string save_directory = "/var/lib/libvirt/qemu/save";
  std::string log_directory = "/var/log/libvirt/qemu";
};

// Returns the locations of a session daemon that has the environment of process `pid`.
DaemonLocations find_session_locations(const std::string& pid) {
  const auto get_variable = [&](const std::string& name, const std::string& default_value) {
    return find_process_entry(pid, "environ", '\0', name + "=").value_or(default_value);
  };
  const std::string home = get_variable("HOME", "");
  const std::string cache_directory = get_variable("XDG_CACHE_HOME", home + "/.cache");
  const std::string runtime_directory =
      get_variable("XDG_RUNTIME_DIR", cache_directory) + "/libvirt";
  const std::string modular_socket = runtime_directory + "/virtqemud-sock";
  const std::string socket = ::access(modular_socket.c_str(), F_OK) == 0
                                 ? modular_socket
                                 : runtime_directory + "/libvirt-sock";
  const std::string config_directory =
      get_variable("XDG_CONFIG_HOME", home + "/.config") + "/libvirt/qemu";
  return {"qemu+unix:///session?socket=" + socket, config_directory,
          runtime_directory + "/qemu/run", config_directory + "/save",
          cache_directory + "/libvirt/qemu/log"};
}

// Returns the locations of the system daemon, and those of this user's session daemons.
std::vector<DaemonLocations> list_own_locations() {
  std::vector locations = {DaemonLocations(), find_session_locations("self")};
  for (const std::string& pid :
       get_posix_file_system().list_directory("/proc").value_or(std::vector<std::string>())) {
    if (struct stat status{}; ::stat(("/proc/" + pid).c_str(), &status) == 0 &&
                              status.st_uid == ::geteuid() && is_daemon_process(pid)) {
      locations.push_back(find_session_locations(pid));
    }
  }
  return locations;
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

// Returns the readable persistent domains that have a desktop, by name.
std::map<std::string, DomainDesktop> list_defined_domains(const DaemonLocations& locations) {
  std::map<std::string, DomainDesktop> domains;
  const auto file_names = get_posix_file_system().list_directory(locations.config_directory);
  if (!file_names) return domains;
  for (const std::filesystem::path file_name : *file_names) {
    if (file_name.extension() != ".xml") continue;
    const std::string xml = read_domain_xml(locations.config_directory / file_name).value_or("");
    if (const auto domain = find_domain_desktop(xml).value_or(std::nullopt))
      domains.emplace(file_name.stem(), *domain);
  }
  return domains;
}

bool uses_desktop(const DomainDesktop& domain, const std::string& id) {
  return id == domain.id || domain.other_disk_ids.contains(id);
}

void start_detached_process(std::vector<std::string> arguments) {
  // libvirt waits until every copy of the hook's output pipes is closed.
  arguments.insert(arguments.begin(), {"sh", "-c", R"("$@" </dev/null >/dev/null 2>&1 &)", "sh"});
  std::ignore = run_checked_command(arguments);
}

class LocalLibvirtDaemon final : public LibvirtDaemon {
 public:
  LocalLibvirtDaemon(std::string pid, DaemonLocations locations, Duration reboot_timeout = {})
      : pid_(std::move(pid)), locations_(std::move(locations)), reboot_timeout_(reboot_timeout) {}

  [[nodiscard]] bool has_domain(const std::string& uuid) const override {
    std::set<std::string> uuids;
    return !collect_domain_uuids(locations_, uuids) || uuids.contains(uuid);
  }

  [[nodiscard]] bool has_managed_save(const std::string& domain_name,
                                      std::uint64_t min_time_ms) const override {
    const std::string path = get_managed_save_path(domain_name);
    const std::optional<SaveImageHeader> image = read_save_image_header(path);
    return image ? image->is_complete && image->time_ms >= min_time_ms
                 : ::access(path.c_str(), F_OK) == 0;
  }

  [[nodiscard]] std::vector<SaveImageHeader> list_restored_images(
      const std::string& domain_name) const override {
    std::vector<SaveImageHeader> images = list_open_save_images(pid_);
    const LoggedStop stop = read_logged_stop(domain_name).value_or(LoggedStop{});
    const std::string snapshot_directory =
        fmt::format("{}/snapshot/{}", get_parent_directory(locations_.save_directory), domain_name);
    for (SaveImageHeader& image : images) {
      // An image that precedes the stop is no later copy, but can equal a paused guest's snapshot.
      if (image.time_ms > stop.time_ms)
        image.time_ms = find_original_time_ms(image, snapshot_directory);
    }
    return images;
  }

  [[nodiscard]] std::optional<LoggedStop> read_logged_stop(
      const std::string& domain_name) const override {
    return read_stop_from_log(get_log_path(domain_name));
  }

  void cancel_logged_stop(const std::string& domain_name) override {
    cancel_stop_in_log(get_log_path(domain_name));
  }

  void sync_log(const std::string& domain_name) override {
    FileSystem& file_system = get_posix_file_system();
    // A rotation may have moved the start's line to a backup.
    for (const char* suffix : {"", ".0", ".1"}) {
      auto file = file_system.open_file(get_log_path(domain_name) + suffix, OpenMode::kReadOnly);
      if (file) std::ignore = (*file)->sync_data();
    }
    std::ignore = file_system.sync_directory(locations_.log_directory);
  }

  [[nodiscard]] std::uint64_t read_status_time_ms(const std::string& domain_name) const override {
    const std::string path = get_status_path(domain_name);
    pugi::xml_document document;
    document.load_file(path.c_str());
    // libvirt 11.3 writes the file again after a saved guest's QEMU has exited.
    return document.select_node("/domstatus/job[@async='save']/@asyncStarted")
        .attribute()
        .as_ullong(read_modification_time_ms(path));
  }

  [[nodiscard]] bool has_destroy_job(const std::string& domain_name) const override {
    pugi::xml_document document;
    document.load_file(get_status_path(domain_name).c_str());
    return document.select_node("/domstatus/job[@type='destroy']");
  }

  [[nodiscard]] std::optional<std::string> read_async_job(
      const std::string& domain_name) const override {
    pugi::xml_document document;
    if (!document.load_file(get_status_path(domain_name).c_str())) {
      return std::nullopt;
    }
    return document.child("domstatus").child("job").attribute("async").as_string("none");
  }

  void start_run_label_update(int domain_id, const GuestRun& run,
                              const DesktopRuns& other_runs) override {
    // Without the label, a later restore is checked against the guest state and the time only.
    start_detached_process(make_run_label_command(locations_.uri, domain_id, run, other_runs));
  }

  void start_lifecycle_monitor(const std::string& domain_name, int domain_id) override {
    start_detached_process({"sh", "-c", kRestartScript, "sh", get_executable_path(), "hook",
                            "libvirt", fmt::format("--reboot-timeout={}ms", reboot_timeout_ / 1ms),
                            "--", std::to_string(domain_id), kMonitorOperation, locations_.uri,
                            get_status_path(domain_name), get_log_path(domain_name),
                            get_managed_save_path(domain_name),
                            fmt::format("{}/{}.xml", locations_.config_directory, domain_name)});
  }

 private:
  [[nodiscard]] std::string get_managed_save_path(const std::string& domain_name) const {
    return fmt::format("{}/{}.save", locations_.save_directory, domain_name);
  }

  [[nodiscard]] std::string get_log_path(const std::string& domain_name) const {
    return fmt::format("{}/{}.log", locations_.log_directory, domain_name);
  }

  [[nodiscard]] std::string get_status_path(const std::string& domain_name) const {
    return fmt::format("{}/{}.xml", locations_.state_directory, domain_name);
  }

  std::string pid_;
  DaemonLocations locations_;
  Duration reboot_timeout_;
};

}  // namespace

std::vector<std::string> make_run_label_command(const std::string& uri, int domain_id,
                                                const GuestRun& run, const DesktopRuns& other_runs,
                                                std::uint32_t snapshot_count) {
  // virsh takes the ID of a stopped guest for a name, unless it starts with a newline, which no
  // name contains.
  const std::string domain = fmt::format("\n{}", domain_id);
  const std::string element = format_run_element(run, other_runs, snapshot_count);
  return {"virsh", "--connect",   uri,     "metadata",      domain,  "--live",
          "--uri", kRunNamespace, "--key", "bootcache-run", "--set", element};
}

std::unique_ptr<LibvirtDaemon> find_calling_daemon(Duration reboot_timeout) {
  const std::optional<std::string> pid = find_daemon_pid();
  if (!pid) return nullptr;
  // A session daemon does not pass its XDG variables to a hook.
  return std::make_unique<LocalLibvirtDaemon>(
      *pid, ::geteuid() == 0 ? DaemonLocations() : find_session_locations(*pid), reboot_timeout);
}

std::set<std::string> find_unreported_saves(const std::vector<DesktopInfo>& desktops) {
  std::set<std::string> ids;
  if (std::ranges::count(desktops, GuestState::kUnknown, &DesktopInfo::guest_state) == 0)
    return ids;
  for (const DaemonLocations& locations : {DaemonLocations(), find_session_locations("self")}) {
    const LocalLibvirtDaemon daemon("", locations);
    for (const auto& [name, domain] : list_defined_domains(locations)) {
      if (!daemon.has_managed_save(name, 0) &&
          daemon.read_logged_stop(name).value_or(LoggedStop{}).reason != "saved") {
        continue;
      }
      for (const DesktopInfo& desktop : desktops) {
        if (desktop.guest_state == GuestState::kUnknown && uses_desktop(domain, desktop.id) &&
            (desktop.run.epoch == 0 || desktop.owner_uuid == domain.domain_uuid)) {
          ids.insert(desktop.id);
        }
      }
    }
  }
  return ids;
}

DefinedDomains find_defined_domains(const std::vector<std::string>& ids,
                                    const std::string& run_directory) {
  std::map<std::string, DefinedDomains> candidates;  // By desktop ID, then by UUID.
  for (const DaemonLocations& locations : list_own_locations()) {
    for (const auto& [name, domain] : list_defined_domains(locations)) {
      for (const std::string& id : ids) {
        if (std::error_code error;
            uses_desktop(domain, id) &&
            std::filesystem::equivalent(domain.socket_directory, run_directory, error)) {
          candidates[id][domain.domain_uuid] =
              domain.find_settings(id).value_or(DesktopSettings{.domain_uuid = domain.domain_uuid});
        }
      }
    }
  }
  DefinedDomains domains;
  for (const auto& [id, settings_by_uuid] : candidates) {
    if (settings_by_uuid.size() == 1) domains[id] = settings_by_uuid.begin()->second;
  }
  return domains;
}

bool can_read_domain_definitions() {
  std::set<std::string> uuids;
  return std::ranges::all_of(list_own_locations(), [&](const DaemonLocations& locations) {
    return collect_domain_uuids(locations, uuids);
  });
}

Status check_saves_are_readable(const DesktopInfo& desktop) {
  // A record of release 0.1 has neither an owner nor an epoch.
  const bool may_have_domain = !desktop.owner_uuid.empty() || desktop.run.epoch == 0;
  if (std::set<std::string> uuids; desktop.guest_state != GuestState::kUnknown ||
                                   !may_have_domain ||
                                   collect_domain_uuids(DaemonLocations(), uuids)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "desktop '{}' may have the disk of a saved guest, and this user cannot read "
                    "libvirt's files; run the command as root, or add --force",
                    desktop.id);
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
