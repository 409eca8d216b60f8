#include "cli/daemon/mount_holder.h"

#include <poll.h>
#include <systemd/sd-daemon.h>

#include <array>
#include <thread>

#include "cli/daemon/descriptor_store.h"
#include "common/log.h"
#include "common/os/descriptor_passing.h"
#include "common/os/file_system.h"
#include "common/os/socket.h"
#include "common/os/subprocess.h"

namespace bootcache {
namespace {

constexpr Duration kUnusedMountTimeout = 30s;
constexpr std::chrono::milliseconds kHolderPollInterval = 1s;
constexpr Duration kAcquireTimeout = 10s;
constexpr Duration kAcquireRetryDelay = 20ms;
constexpr const char* kStoredDeviceName = "device";
constexpr const char* kStoredStateName = "state";

// A desktop ID cannot start with an underscore.
std::string get_holder_socket_path(const std::string& run_directory) {
  return run_directory + "/_mount";
}

Result<FuseMount> resume_or_create_mount(const std::string& directory) {
  auto stored = take_stored_descriptors();
  if (stored[kStoredDeviceName] && stored[kStoredStateName]) {
    FuseMount mount = TRY(FuseMount::adopt_mount(std::move(stored[kStoredDeviceName]),
                                                 std::move(stored[kStoredStateName])));
    if (mount.is_mounted()) return mount;
  }
  remove_stored_descriptor(kStoredDeviceName);
  remove_stored_descriptor(kStoredStateName);
  FuseMount mount = TRY(FuseMount::create_mount(directory));
  store_descriptor(kStoredDeviceName, mount.get_device(), /*closes_on_hangup=*/false);
  store_descriptor(kStoredStateName, mount.get_state_file());
  return mount;
}

void hold_mount(const FuseMount& mount, const FileDescriptor& listener) {
  TimePoint use_time = std::chrono::steady_clock::now();
  while (mount.is_mounted()) {
    // A process that polls the device is woken by every request.
    pollfd entry{.fd = listener.get(), .events = POLLIN};
    ::poll(&entry, 1, kHolderPollInterval.count());
    const TimePoint now = std::chrono::steady_clock::now();
    if (entry.revents != 0) {
      const FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      send_with_descriptor(socket, to_bytes("d"), mount.get_device().get());
      send_with_descriptor(socket, to_bytes("s"), mount.get_state_file().get());
      use_time = now;
    } else if (mount.try_lock_mount()) {
      if (now - use_time >= kUnusedMountTimeout) mount.unmount_if_unused();
      mount.unlock_mount();
    } else {
      use_time = now;
    }
  }
}

// Returns kUnavailable if the holder exits or stalls.
Result<FuseMount> receive_mount(const FileDescriptor& socket) {
  std::vector<FileDescriptor> descriptors;
  for (std::array<std::byte, 1> byte{}; descriptors.size() < 2;) {
    pollfd entry{.fd = socket.get(), .events = POLLIN};
    ::poll(&entry, 1, kHolderPollInterval.count());
    if (receive_with_descriptors(socket, byte, descriptors) <= 0)
      return make_error(ErrorCode::kUnavailable, "the mount holder did not answer");
  }
  FuseMount mount =
      TRY(FuseMount::adopt_mount(std::move(descriptors[0]), std::move(descriptors[1])));
  if (mount.try_lock_mount() && mount.is_mounted()) return mount;
  return make_error(ErrorCode::kUnavailable, "another process is using the mount");
}

Status start_detached_holder(const std::string& directory, const std::string& run_directory) {
  // The holder must not report its state as that of the agent's service.
  const CommandOutput output = TRY(run_command(
      {"env", "-u", "NOTIFY_SOCKET", get_executable_path(), "hold-mount", "--detach", "--config",
       "/dev/null", "--mount", directory, "--run-directory", run_directory}));
  if (output.exit_code == 0) return {};
  if (output.exit_code == 2)
    return make_error(ErrorCode::kInvalidArgument, "{}", output.standard_error);
  return make_error(ErrorCode::kIoError,
                    "{}--mount needs root or fusermount3; for the packaged service, set 'mount' in "
                    "the configuration file and check 'systemctl status bootcache-mount'",
                    output.standard_error);
}

}  // namespace

Status run_mount_holder(const std::string& directory, const std::string& run_directory,
                        HolderMode mode) {
  TRY(get_posix_file_system().create_directories(run_directory, 0711));
  const FuseMount mount = TRY(resume_or_create_mount(directory));
  const FileDescriptor listener = TRY(listen_on_unix(get_holder_socket_path(run_directory)));
  if (mode == HolderMode::kDetached && ::daemon(/*nochdir=*/0, /*noclose=*/0) != 0)
    return make_errno_error("cannot detach the holder of '{}'", directory);
  ::sd_notify(0, "READY=1");
  log_info("mount_held", "directory={}", mount.get_directory());
  hold_mount(mount, listener);
  return {};
}

Result<FuseMount> acquire_mount(const std::string& directory, const std::string& run_directory) {
  const std::string socket_path = get_holder_socket_path(run_directory);
  const TimePoint deadline = std::chrono::steady_clock::now() + kAcquireTimeout;
  for (;; std::this_thread::sleep_for(kAcquireRetryDelay)) {
    Result<FileDescriptor> socket = connect_to_unix(socket_path);
    if (!socket) {
      TRY(start_detached_holder(directory, run_directory));
      socket = TRY(connect_to_unix(socket_path));
    }
    Result<FuseMount> mount = receive_mount(*socket);
    if (mount && mount->get_directory() != directory) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "--mount is '{0}', but '{1}' is still mounted, and overlays name their base "
          "by its path; keep '{1}', or stop its guests and run 'umount --lazy {1}'",
          directory, mount->get_directory());
    }
    if (mount || mount.error().code != ErrorCode::kUnavailable ||
        std::chrono::steady_clock::now() > deadline)
      return mount;
  }
}

}  // namespace bootcache
