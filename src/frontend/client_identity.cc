#include "frontend/client_identity.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <optional>
#include <sstream>

#include "common/os/host_boot_id.h"
#include "common/os/task_stat.h"

namespace bootcache {
namespace {

// SO_PEERPIDFD and PID_FS_MAGIC, which the headers of older kernels lack.
constexpr int kPeerPidfdOption = 77;
constexpr long kPidFileSystemType = 0x50494446;

// Returns a closed descriptor if the process is hidden or has exited.
Result<FileDescriptor> open_process_file(pid_t pid, std::string_view name) {
  const std::string path = fmt::format("/proc/{}/{}", pid, name);
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file || errno == ENOENT || errno == ESRCH || errno == EACCES || errno == EPERM) return file;
  return make_errno_error("cannot identify the client from '{}'", path);
}

// The result is empty if the process is hidden or has exited.
Result<std::string> read_process_file(pid_t pid, std::string_view name) {
  const FileDescriptor file = TRY(open_process_file(pid, name));
  std::string text;
  for (std::array<char, 4096> buffer{}; file;) {
    const ssize_t length = TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size()));
    if (length == 0 || (length < 0 && errno == ESRCH)) break;
    if (length < 0) return make_errno_error("cannot read '/proc/{}/{}'", pid, name);
    text.append(buffer.data(), length);
  }
  return text;
}

// Returns a number that no other process has until the host reboots, or 0 before Linux 6.9.
Result<std::uint64_t> get_pidfd_inode(const FileDescriptor& socket) {
  int descriptor = -1;
  socklen_t length = sizeof(descriptor);
  if (::getsockopt(socket.get(), SOL_SOCKET, kPeerPidfdOption, &descriptor, &length) != 0) {
    if (errno != EMFILE && errno != ENFILE && errno != ENOMEM) return 0;
    return make_errno_error("cannot identify the client by SO_PEERPIDFD");
  }
  const FileDescriptor pidfd(descriptor);
  struct statfs file_system{};
  struct stat attributes{};
  if (::fstatfs(pidfd.get(), &file_system) != 0 || ::fstat(pidfd.get(), &attributes) != 0) {
    return make_errno_error("cannot get the attributes of the client's pidfd");
  }
  return file_system.f_type == kPidFileSystemType ? attributes.st_ino : 0;
}

Result<std::optional<TaskStat>> read_process_status(pid_t pid) {
  return parse_task_stat(TRY(read_process_file(pid, "stat")));
}

}  // namespace

pid_t get_client_pid(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length);
  return credentials.pid;
}

Result<ClientIdentity> get_client_identity(const FileDescriptor& socket) {
  ClientIdentity client{.pid = get_client_pid(socket), .host_boot_id = get_host_boot_id()};
  if (client.pid == 0) {
    client.start_time_ticks = TRY(get_pidfd_inode(socket));
    return client;
  }
  const std::optional<TaskStat> status = TRY(read_process_status(client.pid));
  // A security module can hide the command line alone.
  const FileDescriptor command_line = TRY(open_process_file(client.pid, "cmdline"));
  if (status && command_line) client.start_time_ticks = status->start_time_ticks;
  return client;
}

bool is_process_alive(const ClientIdentity& client) {
  return client.pid > 0 && may_process_be_alive(client);
}

bool may_process_be_alive(const ClientIdentity& client) {
  ClientIdentity current{.pid = client.pid, .host_boot_id = get_host_boot_id()};
  if (client.pid > 0) {
    if (const auto status = read_process_status(client.pid).value_or(std::nullopt)) {
      if (status->state == 'Z' || status->state == 'X') return false;
      current.start_time_ticks = status->start_time_ticks;
    } else if (::kill(client.pid, 0) != 0 && errno == ESRCH) {
      return false;
    }
  }
  return client.matches_process(current);
}

Result<std::optional<VirtualMachine>> inspect_process(const ClientIdentity& client) {
  std::istringstream command_line(TRY(read_process_file(client.pid, "cmdline")));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    arguments.push_back(argument);
  }
  // Only root and the process's own user can read this link.
  std::error_code error;
  const std::string executable_path =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", client.pid), error);
  return parse_qemu_command_line(arguments, executable_path);
}

}  // namespace bootcache
