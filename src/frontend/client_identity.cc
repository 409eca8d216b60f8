#include "frontend/client_identity.h"

#include <sys/socket.h>

#include <csignal>
#include <fstream>
#include <optional>
#include <sstream>

#include "common/os/host_boot_id.h"

namespace bootcache {
namespace {

struct ProcessStatus {
  char state = 0;
  std::uint64_t start_time_ticks = 0;
};

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  // Field numbers of proc_pid_stat(5). Field 2 is "(name)", and the name may hold any character.
  constexpr int kStateField = 3;
  constexpr int kStartTimeField = 22;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  ProcessStatus status;
  fields >> status.state;
  for (int field = kStateField + 1; field < kStartTimeField; ++field) fields >> text;
  if (!(fields >> status.start_time_ticks)) return std::nullopt;
  return status;
}

}  // namespace

pid_t get_client_pid(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length);
  return credentials.pid;
}

ClientIdentity get_client_identity(const FileDescriptor& socket) {
  const pid_t pid = get_client_pid(socket);
  const ProcessStatus status = read_process_status(pid).value_or(ProcessStatus{});
  return {
      .pid = pid, .start_time_ticks = status.start_time_ticks, .host_boot_id = get_host_boot_id()};
}

bool is_process_alive(const ClientIdentity& client) {
  if (client.pid <= 0 || client.host_boot_id != get_host_boot_id()) return false;
  const std::optional<ProcessStatus> status = read_process_status(client.pid);
  if (!status) return ::kill(client.pid, 0) == 0 || errno == EPERM;
  const bool has_exited = status->state == 'Z' || status->state == 'X';
  return !has_exited &&
         (client.start_time_ticks == 0 || status->start_time_ticks == client.start_time_ticks);
}

std::vector<std::string> read_command_line(const ClientIdentity& client) {
  std::vector<std::string> arguments;
  std::ifstream file(fmt::format("/proc/{}/cmdline", client.pid));
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

}  // namespace bootcache
