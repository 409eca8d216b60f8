#include "cli/admin/start_checks.h"

#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>
#include <mutex>

#include "cli/admin/file_access.h"
#include "cli/admin/hook_check.h"
#include "common/os/file_system.h"
#include "common/os/socket.h"
#include "hypervisor/placeholder_disk.h"

namespace bootcache {
namespace {

// A boot creates several files, and a host's desktops boot together.
constexpr std::uint64_t kMinFreeInodeCount = 1000;

// A file system that has failed can still report a writable directory with free space.
Status write_probe_file(const std::string& directory) {
  FileSystem& file_system = get_posix_file_system();
  // A desktop ID cannot start with an underscore.
  const std::string path = directory + "/_write-check";
  const Status status = [&]() -> Status {
    const auto file = TRY(file_system.open_file(path, OpenMode::kCreateOrTruncate));
    TRY(file->write_at(0, Bytes(kDirectIoAlignment, std::byte{1})));
    return file->sync_data();
  }();
  const Status removal = file_system.remove_file(path);
  return status ? removal : status;
}

Finding check_file_creation(const AgentInstallation& agent) {
  for (const std::string& directory :
       {agent.storage_directory, agent.storage_directory + "/desktops", agent.run_directory}) {
    struct statvfs volume{};
    if (::statvfs(directory.c_str(), &volume) != 0)
      return make_errno_error("the agent cannot create files in '{}'", directory);
    // A file system without an inode limit reports f_files=0.
    if (volume.f_files > 0 && volume.f_favail < kMinFreeInodeCount) {
      return make_check_error("'{}' has only {} free inodes; delete files on its file system",
                              directory, volume.f_favail);
    }
    if (const Status status = write_probe_file(directory); !status) {
      return make_check_error("the agent cannot create files in '{}': {}", directory,
                              status.error().message);
    }
  }
  return "the agent can create files";
}

// It does not connect to a desktop's socket, which would start a boot.
Status check_run_files(const std::string& run_directory, const std::vector<DesktopInfo>& desktops) {
  TRY(connect_to_unix(get_control_address(run_directory).path));
  TRY(get_file_status(get_placeholder_path(run_directory)));
  for (const DesktopInfo& desktop : desktops) {
    if (desktop.state == DesktopState::kDamaged) continue;
    const struct stat file = TRY(get_file_status(desktop.socket_path));
    if (!S_ISSOCK(file.st_mode))
      return make_check_error("'{}' is not a socket", desktop.socket_path);
  }
  return {};
}

Finding check_sockets(const AgentInstallation& agent, const std::string& user_name,
                      const std::vector<DesktopInfo>& desktops) {
  if (const Status status = check_run_files(agent.run_directory, desktops); !status) {
    return make_check_error("{}; restart the agent to create the run directory's files again",
                            status.error().message);
  }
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

StartCheck make_start_check(std::string name, const Finding& finding) {
  return {std::move(name), finding.has_value(), finding ? *finding : finding.error().message};
}

}  // namespace

std::vector<StartCheck> run_start_checks(const AgentInstallation& agent,
                                         const StartCheckRequest& request,
                                         const std::vector<DesktopInfo>& desktops) {
  return {make_start_check("files", check_file_creation(agent)),
          make_start_check("sockets", check_sockets(agent, request.qemu_user, desktops)),
          make_start_check("hook", check_hook(agent, desktops))};
}

Status check_desktop_states(const std::vector<DesktopInfo>& desktops) {
  const auto damaged = std::ranges::find(desktops, DesktopState::kDamaged, &DesktopInfo::state);
  if (damaged == desktops.end()) return {};
  return make_check_error("{}; 'bootcache desktop reset {}' discards its writes", damaged->error,
                          damaged->id);
}

Task<std::vector<CheckResult>> fetch_start_checks(ControlClient agent,
                                                  std::optional<std::string> qemu_user) {
  const auto checks = co_await agent.run_start_checks({qemu_user.value_or("")});
  std::vector<CheckResult> results;
  if (checks) {
    for (const auto& [name, is_successful, detail] : *checks)
      results.push_back(
          {name, is_successful ? Finding(detail) : Finding(make_check_error("{}", detail))});
  } else {
    results.push_back(
        {"starts", make_check_error("cannot run the start checks: {}", checks.error().message)});
  }
  co_return results;
}

}  // namespace bootcache
