#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/async/asio_event_loop.h"
#include "common/os/file_descriptor.h"
#include "frontend/block_device.h"
#include "frontend/virtual_machine.h"

namespace bootcache {

enum class FrontendProtocol : std::uint8_t { kNbd, kVhostUser };

// Identifies a client process, such as a QEMU, across restarts of the agent and reuse of its pid.
struct ClientIdentity {
  std::int32_t pid = 0;  // 0 outside the agent's PID namespace.
  // For pid 0, the inode number of the process's pidfd instead. It is 0 if unknown.
  std::uint64_t start_time_ticks = 0;
  std::string host_boot_id;  // Empty if unknown.

  bool operator==(const ClientIdentity&) const = default;

  // Whether /proc hides the process, so that it may be a virtual machine or a tool.
  [[nodiscard]] bool is_hidden() const { return pid == 0 || start_time_ticks == 0; }
  // Whether nothing distinguishes it from other processes, as before Linux 6.9.
  [[nodiscard]] bool is_anonymous() const { return pid == 0 && start_time_ticks == 0; }
  // Like ==, but an unknown field matches any value.
  [[nodiscard]] bool matches_process(const ClientIdentity& other) const {
    return pid == other.pid &&
           (start_time_ticks == other.start_time_ticks || start_time_ticks == 0 ||
            other.start_time_ticks == 0) &&
           (host_boot_id == other.host_boot_id || host_boot_id.empty() ||
            other.host_boot_id.empty());
  }
};

// A desktop as its front end sees it. Called on the export's loop.
class DeviceProvider {
 public:
  virtual ~DeviceProvider() = default;

  // Returns the size that an open would see now, without starting a boot.
  virtual Task<Result<std::uint64_t>> get_device_size() = 0;

  // Connects a client. The first open after a create or reset is a boot.
  virtual Task<Result<std::unique_ptr<BlockDevice>>> open_device(ClientIdentity client) = 0;
};

// One desktop's listening socket and connections. It belongs to the export's loop. Destroy it after
// stop_serving, or after that loop's thread has stopped.
class DeviceExport {
 public:
  virtual ~DeviceExport() = default;

  // Stops accepting, finishes the requests in progress, closes the connections without an error
  // reply so that QEMU reconnects, and destroys their devices. The socket file stays.
  virtual Task<> stop_serving() = 0;

  // Returns whether a client has closed a connection whose requests still hold its device.
  [[nodiscard]] virtual bool has_closed_connection() const = 0;
};

struct ExportOptions {
  FrontendProtocol protocol = FrontendProtocol::kNbd;
  std::string socket_path;
  std::string export_name;
};

// The guest-facing side of an agent, which the simulation replaces with direct calls. Thread-safe.
class Frontend {
 public:
  virtual ~Frontend() = default;

  // Returns the loop for a new desktop. It may be the main loop.
  virtual EventLoop& select_loop() = 0;
  // Says that a desktop no longer uses `loop`, a result of select_loop.
  virtual void release_loop(EventLoop& /*loop*/) {}

  // Call it on `loop`, a result of select_loop. `provider` outlives the export.
  virtual Result<std::unique_ptr<DeviceExport>> start_export(EventLoop& loop,
                                                             const ExportOptions& options,
                                                             DeviceProvider& provider) = 0;

  // Removes the socket of a deleted desktop.
  virtual void remove_socket(const std::string& socket_path) = 0;

  [[nodiscard]] virtual bool is_client_alive(const ClientIdentity& client) const = 0;
  // Also true for a process outside the agent's PID namespace, until the host reboots.
  [[nodiscard]] virtual bool may_client_be_alive(const ClientIdentity& client) const = 0;

  // Returns nullopt for a tool such as qemu-img, and for a process that is hidden.
  virtual Task<Result<std::optional<VirtualMachine>>> inspect_client(EventLoop& loop,
                                                                     ClientIdentity client) = 0;
};

// Supplies the desktops' listening sockets, with their access rights. Under systemd, an NBD socket
// stays open while the agent restarts. Thread-safe.
class SocketProvider {
 public:
  virtual ~SocketProvider() = default;
  virtual Result<FileDescriptor> open_listening_socket(const std::string& path,
                                                       FrontendProtocol protocol) = 0;
  // Keeps one connection of the socket at `path` open until the next process takes it.
  virtual void preserve_connection(const std::string& /*path*/, const FileDescriptor& /*socket*/) {}
  // Returns a closed descriptor if the previous process has preserved none.
  virtual FileDescriptor take_preserved_connection(const std::string& /*path*/) { return {}; }
  virtual void remove_socket(const std::string& path) = 0;
};

std::unique_ptr<Frontend> make_socket_frontend(EventLoopPool& workers, SocketProvider& sockets);

}  // namespace bootcache
