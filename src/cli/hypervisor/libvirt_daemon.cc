#include "cli/hypervisor/libvirt_daemon.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <pugixml.hpp>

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

class LocalLibvirtDaemon final : public LibvirtDaemon {
 public:
  LocalLibvirtDaemon(std::string uri, std::string config_directory, std::string state_directory,
                     std::string save_directory)
      : uri_(std::move(uri)),
        config_directory_(std::move(config_directory)),
        state_directory_(std::move(state_directory)),
        save_directory_(std::move(save_directory)) {}

  [[nodiscard]] bool has_domain(const std::string& uuid) const override {
    for (const std::string& directory : {config_directory_, state_directory_}) {
      const auto names = get_posix_file_system().list_directory(directory);
      if (!names && names.error().code == ErrorCode::kNotFound) continue;
      if (!names) return true;
      for (const std::string& name : *names) {
        pugi::xml_document document;
        if (name.ends_with(".xml") &&
            document.load_file(fmt::format("{}/{}", directory, name).c_str()) &&
            document.select_node("/domain/uuid | /domstatus/domain/uuid").node().child_value() ==
                uuid) {
          return true;
        }
      }
    }
    return false;
  }

  [[nodiscard]] bool has_managed_save(const std::string& domain_name) const override {
    return ::access(fmt::format("{}/{}.save", save_directory_, domain_name).c_str(), F_OK) == 0;
  }

  [[nodiscard]] std::optional<std::string> read_async_job(
      const std::string& domain_name) const override {
    pugi::xml_document document;
    if (!document.load_file(fmt::format("{}/{}.xml", state_directory_, domain_name).c_str())) {
      return std::nullopt;
    }
    return document.child("domstatus").child("job").attribute("async").as_string("none");
  }

  void start_run_label_update(int domain_id, const GuestRun& run) override {
    // libvirt waits until every copy of the hook's output pipes is closed.
    constexpr const char* kDetachScript = R"("$@" </dev/null >/dev/null 2>&1 &)";
    // Without the label, a later restore is checked against the guest state only.
    std::ignore = run_checked_command({"sh", "-c", kDetachScript, "sh", "virsh", "--connect", uri_,
                                       "metadata", std::to_string(domain_id), "--live", "--uri",
                                       kRunNamespace, "--key", "bootcache-run", "--set",
                                       format_run_element(run)});
  }

 private:
  std::string uri_;
  std::string config_directory_;
  std::string state_directory_;
  std::string save_directory_;
};

}  // namespace

std::unique_ptr<LibvirtDaemon> find_calling_daemon() {
  const std::optional<std::string> pid = find_daemon_pid();
  if (!pid) return nullptr;
  if (::geteuid() == 0) {
    return std::make_unique<LocalLibvirtDaemon>("qemu:///system", "/etc/libvirt/qemu",
                                                "/run/libvirt/qemu", "/var/lib/libvirt/qemu/save");
  }
  // A session daemon does not pass its XDG variables to a hook.
  const auto get_variable = [&](const std::string& name, const std::string& default_value) {
    return find_process_entry(*pid, "environ", '\0', name + "=").value_or(default_value);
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
  return std::make_unique<LocalLibvirtDaemon>("qemu+unix:///session?socket=" + socket,
                                              config_directory, runtime_directory + "/qemu/run",
                                              config_directory + "/save");
}

}  // namespace bootcache
