#pragma once

#include <map>
#include <set>

#include "common/async/future.h"
#include "frontend/frontend.h"

namespace bootcache {

struct DiskRequest {
  enum class Type { kOpen, kRead, kWrite, kWriteZeroes, kTrim, kFlush, kGetAllocation };

  [[nodiscard]] bool is_modifying() const {
    return type == Type::kWrite || type == Type::kWriteZeroes || type == Type::kTrim;
  }

  Type type = Type::kRead;
  ByteRange range;
  std::shared_ptr<const Bytes> payload;  // For kWrite.
};

struct DiskReply {
  std::uint64_t size_bytes = 0;              // For kOpen.
  ReadSegments segments;                     // For kRead.
  std::vector<AllocationExtent> allocation;  // For kGetAllocation.
};

// What a host keeps across restarts of its agent: the desktops' sockets and the client processes.
// It outlives its front ends and clients.
class SimulatedHypervisor {
 public:
  // Clients run on `client_loop`.
  explicit SimulatedHypervisor(EventLoop& client_loop) : client_loop_(client_loop) {}

  // Returns the Frontend of one agent process, which replaces sockets with direct calls.
  std::unique_ptr<Frontend> make_frontend(EventLoop& desktop_loop);

  // Like a front end whose buffers are full, a connection then leaves further requests in its
  // socket.
  void set_max_concurrent_write_count(std::size_t count) { max_concurrent_write_count_ = count; }

 private:
  friend class SimulatedClient;
  class DirectFrontend;
  class Export;
  struct Connection;

  EventLoop& client_loop_;
  std::map<std::string, Export*> exports_;
  std::set<std::int32_t> live_pids_;
  std::map<std::int32_t, VirtualMachine> virtual_machines_;
  std::int32_t next_pid_ = 1000;
  std::size_t max_concurrent_write_count_ = SIZE_MAX;
};

// A process that uses a desktop's disk. Like QEMU, it reconnects when the agent goes away, and
// resends only the unanswered requests. Destroying it, after its tasks, is the process's exit.
class SimulatedClient {
 public:
  SimulatedClient(SimulatedHypervisor& hypervisor, std::string desktop_id);
  SimulatedClient(const SimulatedClient&) = delete;
  SimulatedClient& operator=(const SimulatedClient&) = delete;
  ~SimulatedClient();

  // By default the process is a tool, such as qemu-io.
  void set_virtual_machine(VirtualMachine machine);
  // Moves the process out of the agent's PID namespace. Call it before open_disk.
  // Without `has_pidfd`, the kernel does not identify it either.
  void hide_process(bool has_pidfd = true) {
    identity_.start_time_ticks = has_pidfd ? identity_.pid : 0;
    identity_.pid = 0;
  }

  // Waits for the agent, connects and returns the disk's size. Call it before any request.
  Task<Result<std::uint64_t>> open_disk();

  // Returns the agent's answer, or the reason why it refused a reconnection. Calls may overlap.
  Task<Result<DiskReply>> run_request(DiskRequest request);

  // Closes the connection, as after a timeout. Unanswered requests are resent on a new one.
  void close_connection();

  // For direct calls, which bypass reconnection. Precondition: the disk is open.
  BlockDevice& get_device();

 private:
  using Connection = SimulatedHypervisor::Connection;

  // Returns std::nullopt if `connection` closes before the reply.
  static Task<std::optional<Result<DiskReply>>> send_request(std::shared_ptr<Connection> connection,
                                                             DiskRequest request);
  [[nodiscard]] bool is_connected() const;

  SimulatedHypervisor& hypervisor_;
  std::string desktop_id_;
  ClientIdentity identity_;
  std::shared_ptr<Connection> connection_;
  bool is_opening_ = false;
  WaitQueue open_finished_;
};

}  // namespace bootcache
