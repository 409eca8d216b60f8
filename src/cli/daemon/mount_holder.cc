#include "cli/daemon/mount_holder.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <systemd/sd-daemon.h>

#include <array>
#include <thread>

#include "cli/daemon/descriptor_store.h"
#include "common/assert.h"
#include "common/log.h"
#include "common/os/descriptor_passing.h"
#include "common/os/file_system.h"
#include "common/os/socket.h"
#include "common/os/subprocess.h"
#include "common/thread_start.h"

namespace bootcache {
namespace {

constexpr Duration kUnusedMountTimeout = 30s;
constexpr std::chrono::milliseconds kHolderPollInterval = 1s;
constexpr Duration kAcquireTimeout = 10s;
constexpr Duration kAcquireRetryDelay = 20ms;
constexpr const char* kStoredDeviceName = "device";
constexpr const char* kStoredStateName = "state";
// A desktop ID cannot start with an underscore.
constexpr const char* kHolderSocketName = "/_mount";
constexpr const char* kAgentSocketName = "/_mount-agent";
// The bytes that carry the descriptors. The second says whether systemd restarts the sender.
constexpr std::string_view kDeviceTag = "d";
constexpr std::string_view kStateTag = "s";
constexpr std::string_view kServiceStateTag = "S";

bool wait_until_readable(const FileDescriptor& descriptor) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  return ::poll(&entry, 1, kHolderPollInterval.count()) > 0;
}

// Waits for a client of `listener`, and returns its connection.
FileDescriptor send_mount(const FuseMount& mount, const FileDescriptor& listener, bool is_service) {
  FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket) return socket;
  send_with_descriptor(socket, to_bytes(kDeviceTag), mount.get_device().get());
  send_with_descriptor(socket, to_bytes(is_service ? kServiceStateTag : kStateTag),
                       mount.get_state_file().get());
  return socket;
}

// Returns kNotFound if nothing listens, and kUnavailable if the sender exits or stalls.
Result<ReceivedMount> receive_mount(const std::string& socket_path) {
  Result<FileDescriptor> socket = connect_to_unix(socket_path);
  if (!socket) return make_error(ErrorCode::kNotFound, "{}", socket.error().message);
  std::vector<FileDescriptor> descriptors;
  std::array<std::byte, 1> tag{};
  while (descriptors.size() < 2) {
    wait_until_readable(*socket);
    if (receive_with_descriptors(*socket, tag, descriptors) <= 0)
      return make_error(ErrorCode::kUnavailable, "'{}' did not answer", socket_path);
  }
  FuseMount mount =
      TRY(FuseMount::adopt_mount(std::move(descriptors[0]), std::move(descriptors[1])));
  return ReceivedMount{std::move(mount), socket.take_value(), to_text(tag) == kServiceStateTag};
}

// Returns the mount of an earlier holder, which systemd or the agent has kept.
Result<std::optional<FuseMount>> resume_mount(const std::string& run_directory) {
  auto stored = take_stored_descriptors();
  if (stored[kStoredDeviceName] && stored[kStoredStateName]) {
    FuseMount mount = TRY(FuseMount::adopt_mount(std::move(stored[kStoredDeviceName]),
                                                 std::move(stored[kStoredStateName])));
    if (mount.is_mounted()) return mount;
  }
  remove_stored_descriptor(kStoredDeviceName);
  remove_stored_descriptor(kStoredStateName);
  Result<ReceivedMount> received = receive_mount(run_directory + kAgentSocketName);
  if (received && received->mount.is_mounted()) return std::move(received->mount);
  return std::nullopt;
}

void hold_mount(const FuseMount& mount, const FileDescriptor& listener, HolderMode mode) {
  TimePoint use_time = std::chrono::steady_clock::now();
  FileDescriptor agent_socket;  // Its end tells the agent that this process has exited.
  while (mount.is_mounted()) {
    // A process that polls the device is woken by every request.
    const bool has_client = wait_until_readable(listener);
    const TimePoint now = std::chrono::steady_clock::now();
    if (has_client) {
      agent_socket = send_mount(mount, listener, mode == HolderMode::kService);
      use_time = now;
    } else if (mount.try_lock_mount()) {
      if (now - use_time >= kUnusedMountTimeout) mount.unmount_if_unused();
      mount.unlock_mount();
    } else {
      use_time = now;
    }
  }
}

Status start_detached_holder(const std::string& executable_path,
                             const std::optional<std::string>& directory,
                             const std::string& run_directory) {
  // The holder must not report its state as that of the agent's service.
  std::vector<std::string> arguments{"env", "--unset=NOTIFY_SOCKET", executable_path};
  arguments.insert(arguments.end(), {"hold-mount", "--detach", "--config=/dev/null",
                                     "--run-directory", run_directory});
  if (directory) arguments.insert(arguments.end(), {"--mount", *directory});
  const CommandOutput output = TRY(run_command(arguments));
  if (output.exit_code == 0) return {};
  if (output.exit_code == 2)
    return make_error(ErrorCode::kInvalidArgument, "{}", output.standard_error);
  return make_error(ErrorCode::kIoError,
                    "{}--mount needs root or fusermount3; for the packaged service, set 'mount' in "
                    "the configuration file and check 'systemctl status bootcache-mount'",
                    output.standard_error);
}

// Starts a holder for `directory` if none runs.
Result<ReceivedMount> connect_to_holder(const std::optional<std::string>& directory,
                                        const std::string& run_directory) {
  Result<ReceivedMount> received = receive_mount(run_directory + kHolderSocketName);
  if (received || received.error().code != ErrorCode::kNotFound || !directory) return received;
  TRY(start_detached_holder(get_executable_path(), directory, run_directory));
  return receive_mount(run_directory + kHolderSocketName);
}

Result<ReceivedMount> try_acquire_mount(const std::optional<std::string>& directory,
                                        const std::string& run_directory) {
  ReceivedMount received = TRY(connect_to_holder(directory, run_directory));
  const FuseMount& mount = received.mount;
  if (!directory && !mount.has_open_file())
    return make_error(ErrorCode::kNotFound, "'{}' has no open file", mount.get_directory());
  if (!mount.try_lock_mount() || !mount.is_mounted())
    return make_error(ErrorCode::kUnavailable, "another process is using the mount");
  if (!directory) {
    log_warning("mount_kept_for_open_files", "directory={}", mount.get_directory());
  } else if (mount.get_directory() != directory) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--mount is '{0}', but '{1}' is still mounted, and overlays name their base "
                      "by its path; keep '{1}', or stop its guests and run 'umount --lazy {1}'",
                      *directory, mount.get_directory());
  }
  return received;
}

}  // namespace

Status run_mount_holder(const std::optional<std::string>& directory,
                        const std::string& run_directory, HolderMode mode) {
  std::optional<FuseMount> mount = TRY(resume_mount(run_directory));
  if (!mount && !directory) {
    ::sd_notify(0, "READY=1\nSTATUS=The agent has no --mount");
    return {};
  }
  TRY(get_posix_file_system().create_directories(run_directory, 0711));
  if (!mount) mount = TRY(FuseMount::create_mount(*directory));
  // systemd ignores a descriptor that it already has.
  store_descriptor(kStoredDeviceName, mount->get_device(), /*closes_on_hangup=*/false);
  store_descriptor(kStoredStateName, mount->get_state_file());
  const FileDescriptor listener = TRY(listen_on_unix(run_directory + kHolderSocketName));
  if (mode == HolderMode::kDetached && ::daemon(/*nochdir=*/0, /*noclose=*/0) != 0)
    return make_errno_error("cannot detach the holder of '{}'", mount->get_directory());
  ::sd_notify(0, "READY=1");
  log_info("mount_held", "directory={}", mount->get_directory());
  hold_mount(*mount, listener, mode);
  return {};
}

Result<std::unique_ptr<AgentMount>> AgentMount::acquire_mount(
    const std::optional<std::string>& directory, const std::string& run_directory) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kAcquireTimeout;
  for (;; std::this_thread::sleep_for(kAcquireRetryDelay)) {
    Result<ReceivedMount> received = try_acquire_mount(directory, run_directory);
    if (received) {
      return std::make_unique<AgentMount>(received.take_value(),
                                          TRY(listen_on_unix(run_directory + kAgentSocketName)),
                                          run_directory);
    }
    const ErrorCode code = received.error().code;
    if (code == ErrorCode::kNotFound && !directory) return nullptr;
    if (code != ErrorCode::kUnavailable || std::chrono::steady_clock::now() > deadline)
      return Failure(received.error());
  }
}

AgentMount::AgentMount(ReceivedMount received, FileDescriptor listener, std::string run_directory)
    : mount_(std::move(received.mount)),
      holder_socket_(std::move(received.sender_socket)),
      listener_(std::move(listener)),
      stop_event_(::eventfd(0, EFD_CLOEXEC)),
      run_directory_(std::move(run_directory)),
      executable_path_(get_executable_path()) {
  BOOTCACHE_ASSERT(stop_event_);
  listener_thread_ = start_required_thread([this] { serve_new_holders(); });
  if (!received.is_from_service)
    replacement_thread_ = start_required_thread([this] { replace_exited_holders(); });
}

AgentMount::~AgentMount() {
  ::eventfd_write(stop_event_.get(), 1);
  if (replacement_thread_.joinable()) replacement_thread_.join();
  // Only now, because a replacement needs the listener.
  ::shutdown(listener_.get(), SHUT_RDWR);
  listener_thread_.join();
  mount_.unmount_if_unused();
}

void AgentMount::serve_new_holders() const {
  while (true) {
    if (send_mount(mount_, listener_, /*is_service=*/false)) continue;
    if (errno == EINVAL) return;  // The listener was shut down.
    std::this_thread::sleep_for(kAcquireRetryDelay);
  }
}

void AgentMount::replace_exited_holders() {
  // Descriptors are never received here: closing a copy of the state would release the lock.
  std::array<pollfd, 2> entries{{{.events = 0}, {.fd = stop_event_.get(), .events = POLLIN}}};
  auto& [holder, stop_event] = entries;
  while (stop_event.revents == 0 && mount_.is_mounted()) {
    holder.fd = holder_socket_.get();  // The only possible event is its end.
    ::poll(entries.data(), entries.size(), kHolderPollInterval.count());
    if ((holder_socket_ && holder.revents == 0) || !mount_.is_mounted()) continue;
    Result<FileDescriptor> socket = connect_to_unix(run_directory_ + kHolderSocketName);
    if (!socket) {
      const Status status = start_detached_holder(executable_path_, std::nullopt, run_directory_);
      log_warning("mount_holder_exited", "directory={} replacement=\"{}\"", mount_.get_directory(),
                  status ? "started" : status.error().message);
      socket = connect_to_unix(run_directory_ + kHolderSocketName);
    }
    holder_socket_ = socket ? socket.take_value() : FileDescriptor();
  }
}

}  // namespace bootcache
