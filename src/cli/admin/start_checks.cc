#include "cli/admin/start_checks.h"

#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "cli/admin/file_access.h"
#include "common/os/file_system.h"

namespace bootcache {
namespace {

// A boot creates several files, and a host's desktops boot together.
constexpr std::uint64_t kMinFreeInodeCount = 1000;

bool has_file(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

bool has_uncommented_text(const std::string& path, std::string_view text) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(text) < line.find('#')) return true;
  }
  return false;
}

Finding check_file_creation(const AgentInstallation& agent) {
  for (const std::string& directory : {agent.storage_directory, agent.run_directory}) {
    struct statvfs volume{};
    if (::access(directory.c_str(), W_OK) != 0 || ::statvfs(directory.c_str(), &volume) != 0)
      return make_errno_error("the agent cannot create files in '{}'", directory);
    // A file system without an inode limit reports f_files=0.
    if (volume.f_files > 0 && volume.f_favail < kMinFreeInodeCount) {
      return make_check_error("'{}' has only {} free inodes; delete files on its file system",
                              directory, volume.f_favail);
    }
  }
  return "the agent can create files";
}

Finding check_sockets(const AgentInstallation& agent, const std::string& user_name,
                      const std::vector<DesktopInfo>& desktops) {
  static std::mutex getpwnam_mutex;
  const std::scoped_lock lock(getpwnam_mutex);
  const passwd* user = ::getpwnam(user_name.empty() ? "libvirt-qemu" : user_name.c_str());
  if (user == nullptr && user_name.empty()) return "not checked; set --qemu-user";
  if (user == nullptr) return make_check_error("--qemu-user: user '{}' does not exist", user_name);
  std::filesystem::path directory;
  for (const std::filesystem::path& component : std::filesystem::path(agent.run_directory)) {
    directory /= component;
    if (!has_permission(*user, TRY(get_file_status(directory)), X_OK)) {
      return make_check_error("user {} cannot reach the sockets; run 'chmod o+x {}'", user->pw_name,
                              directory.string());
    }
  }
  // The hook creates a missing desktop, so a host without sockets needs the check too.
  struct stat new_socket{};
  new_socket.st_uid = ::geteuid();
  new_socket.st_gid = agent.socket_group.value_or(::getegid());
  new_socket.st_mode = agent.socket_group ? 0660 : 0600;
  bool can_connect = has_permission(*user, new_socket, W_OK);
  for (const DesktopInfo& desktop : desktops)
    can_connect &= has_permission(*user, TRY(get_file_status(desktop.socket_path)), W_OK);
  if (can_connect) return fmt::format("user {} can connect", user->pw_name);
  return make_check_error(
      "user {} cannot connect to the sockets in '{}'; set the agent's --socket-group to a group of "
      "that user",
      user->pw_name, agent.run_directory);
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

Finding check_hook(const std::vector<DesktopInfo>& desktops) {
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
  if (is_bootcache_hook("/etc/libvirt/hooks/qemu") ||
      (names && std::ranges::any_of(*names, [&](const std::string& name) {
         return is_bootcache_hook(directory + name);
       }))) {
    return "installed";
  }
  return make_check_error(
      "libvirt has no executable bootcache hook; install it in {} and run 'systemctl restart {}'",
      directory, daemon_name);
}

StartCheck make_start_check(std::string name, const Finding& finding) {
  return {std::move(name), finding.has_value(), finding ? *finding : finding.error().message};
}

}  // namespace

std::vector<StartCheck> run_start_checks(const AgentInstallation& agent,
                                         const StartCheckRequest& request,
                                         const std::vector<DesktopInfo>& desktops) {
  return {make_start_check("files", check_file_creation(agent)),
          make_start_check("sockets", check_sockets(agent, request.qemu_user, desktops)),
          make_start_check("hook", check_hook(desktops))};
}

Task<std::vector<CheckResult>> fetch_start_checks(ControlClient agent,
                                                  std::optional<std::string> qemu_user) {
  const auto checks = co_await agent.run_start_checks({qemu_user.value_or("")});
  std::vector<CheckResult> results;
  if (checks) {
    for (const auto& [name, is_successful, detail] : *checks)
      results.push_back(
          {name, is_successful ? Finding(detail) : Finding(make_check_error("{}", detail))});
  } else if (checks.error().code == ErrorCode::kUnsupported) {
    results.push_back({"starts", "not checked; upgrade the agent"});
  } else {
    results.push_back(
        {"starts", make_check_error("cannot run the start checks: {}", checks.error().message)});
  }
  co_return results;
}

}  // namespace bootcache
