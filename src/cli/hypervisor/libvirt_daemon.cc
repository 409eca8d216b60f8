#include "cli/hypervisor/libvirt_daemon.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <pugixml.hpp>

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

}  // namespace

std::optional<LibvirtDaemon> LibvirtDaemon::find_calling_daemon() {
  const std::optional<std::string> pid = find_daemon_pid();
  if (!pid) return std::nullopt;
  LibvirtDaemon daemon;
  if (::geteuid() == 0) {
    daemon.uri_ = "qemu:///system";
    daemon.state_directory_ = "/run/libvirt/qemu";
    daemon.save_directory_ = "/var/lib/libvirt/qemu/save";
    return daemon;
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
  daemon.uri_ = "qemu+unix:///session?socket=" + (::access(modular_socket.c_str(), F_OK) == 0
                                                      ? modular_socket
                                                      : runtime_directory + "/libvirt-sock");
  daemon.state_directory_ = runtime_directory + "/qemu/run";
  daemon.save_directory_ =
      get_variable("XDG_CONFIG_HOME", home + "/.config") + "/libvirt/qemu/save";
  return daemon;
}

bool LibvirtDaemon::has_managed_save(const std::string& domain_name) const {
  return ::access(fmt::format("{}/{}.save", save_directory_, domain_name).c_str(), F_OK) == 0;
}

std::optional<std::string> LibvirtDaemon::read_async_job(const std::string& domain_name) const {
  pugi::xml_document document;
  if (!document.load_file(fmt::format("{}/{}.xml", state_directory_, domain_name).c_str())) {
    return std::nullopt;
  }
  return document.child("domstatus").child("job").attribute("async").as_string("none");
}

Status LibvirtDaemon::start_live_metadata_update(int domain_id, const std::string& namespace_uri,
                                                 const std::string& element) const {
  // libvirt waits until every copy of the hook's output pipes is closed.
  constexpr const char* kDetachScript = R"("$@" </dev/null >/dev/null 2>&1 &)";
  TRY(run_checked_command({"sh", "-c", kDetachScript, "sh", "virsh", "--connect", uri_, "metadata",
                           std::to_string(domain_id), "--live", "--uri", namespace_uri, "--key",
                           "bootcache-run", "--set", element}));
  return {};
}

}  // namespace bootcache
