#include "cli/admin/hook_check.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "cli/admin/file_access.h"
#include "cli/admin/hook_probe.h"
#include "cli/framework/settings.h"
#include "common/os/file_system.h"
#include "common/os/subprocess.h"
#include "common/text.h"

namespace bootcache {
namespace {

// It passes the packaged hook's filter, but names no desktop.
constexpr const char* kHookProbeXml =
    "<domain><description>urn:bootcache:desktop:1</description></domain>";
constexpr int kHookProbeTimeoutSeconds = 10;
constexpr int kTimeoutCommandExitCode = 124;
constexpr int kNotExecutableExitCode = 126;
// What systemd gives libvirt's daemon.
constexpr const char* kServicePathVariable =
    "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

bool has_file(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

bool has_uncommented_text(const std::string& path, std::string_view text) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(text) < line.find('#')) return true;
  }
  return false;
}

bool is_bootcache_hook(const std::string& path) {
  const Result<struct stat> file = get_file_status(path);
  if (!file || !S_ISREG(file->st_mode) || (file->st_mode & S_IXUSR) == 0) return false;
  return ::access(path.c_str(), R_OK) != 0 || has_uncommented_text(path, "bootcache");
}

// A hook inherits the profile of `daemon_name`, which may execute /usr/bin/* but not
// /usr/local/bin/*.
Status check_apparmor_profile(const std::string& daemon_name) {
  const auto get_profile_path = [&](std::string_view subdirectory) {
    return fmt::format("/etc/apparmor.d/{}usr.sbin.{}", subdirectory, daemon_name);
  };
  const std::string profile = get_profile_path("");
  const std::string local_rules = get_profile_path("local/");
  const bool is_enforced = has_uncommented_text("/sys/module/apparmor/parameters/enabled", "Y") &&
                           has_file(profile) && !has_file(get_profile_path("disable/")) &&
                           !has_uncommented_text(profile, "complain");
  if (!is_enforced || has_file("/usr/bin/bootcache") || !has_file("/usr/local/bin/bootcache") ||
      has_uncommented_text(profile, "/usr/local/bin/") ||
      has_uncommented_text(local_rules, "/usr/local/")) {
    return {};
  }
  return make_check_error(
      "AppArmor denies the hook's command; add '/usr/local/bin/bootcache PUx,' to {} and run "
      "'systemctl reload apparmor'",
      local_rules);
}

// `env` would pass any other file to the shell, which libvirt does not.
bool has_executable_format(const std::string& path) {
  std::string magic(4, '\0');
  std::ifstream(path).read(magic.data(), std::ssize(magic));
  return magic.starts_with("#!") || magic == "\177ELF";
}

// The hook does not get the agent's BOOTCACHE_* variables from libvirt.
Result<CommandOutput> call_hook(const std::string& path, const std::string& operation) {
  std::vector<std::string> arguments = {"/usr/bin/env", "--unset=NOTIFY_SOCKET"};
  for (const auto& [name, value] : get_process_variables()) arguments.push_back("--unset=" + name);
  arguments.insert(
      arguments.end(),
      {kServicePathVariable, "LC_ALL=C", "sh", "-c", R"(echo "$0" | timeout --kill-after=1 "$@")",
       kHookProbeXml, std::to_string(kHookProbeTimeoutSeconds), path, kHookProbeDomain, operation,
       operation == "release" ? "end" : "begin", "-"});
  return run_command(arguments);
}

// libvirt runs the hook as root, which a site's own additions to it can require.
bool has_lacked_privileges(const std::string& path, const CommandOutput& output) {
  if (output.exit_code == kNotExecutableExitCode) return ::access(path.c_str(), X_OK) != 0;
  constexpr std::array kMessages = {"Permission denied", "Operation not permitted",
                                    "Read-only file system"};
  return ::geteuid() != 0 && std::ranges::any_of(kMessages, [&](const char* message) {
           return output.standard_error.find(message) != std::string::npos;
         });
}

bool has_reached_agent(const AgentInstallation& agent, std::string_view output) {
  const std::size_t offset = output.find(kHookProbeReplyPrefix);
  if (offset == std::string_view::npos) return false;
  output.remove_prefix(offset + kHookProbeReplyPrefix.size());
  std::error_code error;
  return std::filesystem::equivalent(take_token(output, '\n'), agent.storage_directory, error);
}

Finding probe_hooks(const AgentInstallation& agent, const std::vector<std::string>& paths) {
  Finding finding = make_check_error(
      "the hook {} does not call this agent; install the packaged hook, and check run-directory in "
      "the default configuration file",
      paths.front());
  for (const std::string& path : paths) {
    if (::access(path.c_str(), R_OK) == 0 && !has_executable_format(path))
      return make_check_error("libvirt cannot execute the hook {}, which lacks a #! line", path);
    const CommandOutput output = TRY(call_hook(path, "prepare"));
    if (output.exit_code == kTimeoutCommandExitCode) {
      return make_check_error("the hook {} did not exit within {} s", path,
                              kHookProbeTimeoutSeconds);
    }
    std::ignore = call_hook(path, "release");  // A site's additions may have acquired something.
    if (output.exit_code == 0) {
      if (has_reached_agent(agent, output.standard_output)) finding = "installed";
    } else if (has_lacked_privileges(path, output)) {
      finding = fmt::format("not checked; only root can run {}", path);
    } else {
      std::string message(trim_text(output.standard_error, "\n"));
      std::ranges::replace_if(message, [](char byte) { return byte == '\n' || byte == '\r'; }, ' ');
      return make_check_error("the hook {} fails a power-on with exit code {}: {}", path,
                              output.exit_code, message);
    }
  }
  return finding;
}

}  // namespace

Finding check_hook(const AgentInstallation& agent, const std::vector<DesktopInfo>& desktops) {
  const std::string directory = "/etc/libvirt/hooks/qemu.d/";
  // libvirt looks for hooks only when it starts, so an installed hook may not be loaded.
  if (const auto desktop = std::ranges::find_if(desktops, &DesktopInfo::has_missed_hook);
      desktop != desktops.end()) {
    return make_check_error(
        "libvirt started the guest of desktop {} without the hook; install it in {}, run "
        "'systemctl restart libvirtd', and define the domain with 'bootcache desktop config'",
        desktop->id, directory);
  }
  const bool is_modular = has_file("/run/libvirt/virtqemud-sock");
  if (!is_modular && !has_file("/run/libvirt/libvirt-sock"))
    return "not checked; /run/libvirt has no socket";
  const std::string daemon_name = is_modular ? "virtqemud" : "libvirtd";
  TRY(check_apparmor_profile(daemon_name));
  const auto names = get_posix_file_system().list_directory(directory);
  if (!names && names.error().code == ErrorCode::kPermissionDenied)
    return "not checked; " + names.error().message;
  std::vector<std::string> paths = {"/etc/libvirt/hooks/qemu"};
  for (const std::string& name : names.value_or(std::vector<std::string>()))
    paths.push_back(directory + name);
  std::erase_if(paths, std::not_fn(is_bootcache_hook));
  if (!paths.empty()) return probe_hooks(agent, paths);
  return make_check_error(
      "libvirt has no executable bootcache hook; install it in {} and run 'systemctl restart {}'",
      directory, daemon_name);
}

}  // namespace bootcache
