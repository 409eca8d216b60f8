#include "support/simulated_frontend.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr Duration kReconnectDelay = 100ms;

using ReplySlot = std::optional<Result<DiskReply>>;

struct QueuedRequest {
  DiskRequest request;
  std::shared_ptr<ReplySlot> reply;
};

}  // namespace

struct SimulatedHypervisor::Connection {
  Connection(Export& server, ClientIdentity client, EventLoop& client_loop)
      : server(&server), client(std::move(client)), state_changed(client_loop) {}

  [[nodiscard]] bool is_open() const { return server != nullptr && !is_closed_by_client; }

  Export* server;  // Null once the connection is closed.
  ClientIdentity client;
  WaitQueue state_changed;
  std::unique_ptr<BlockDevice> device;
  std::deque<QueuedRequest> input;
  std::size_t request_count = 0;
  std::size_t write_count = 0;
  bool is_closed_by_client = false;
  bool has_end_of_input = false;  // It follows `input`.
  bool is_closing = false;        // It closes after the requests in progress.
};

class SimulatedHypervisor::Export final : public DeviceExport {
 public:
  Export(SimulatedHypervisor& hypervisor, EventLoop& loop, std::string name,
         DeviceProvider& provider)
      : hypervisor_(hypervisor),
        loop_(loop),
        name_(std::move(name)),
        provider_(provider),
        connection_closed_(loop) {
    BOOTCACHE_ASSERT(hypervisor_.exports_.emplace(name_, this).second);
  }

  ~Export() override {
    hypervisor_.exports_.erase(name_);
    requests_.cancel_tasks();
    while (!connections_.empty()) close_connection(*connections_.back());
  }

  Task<> stop_serving() override {
    hypervisor_.exports_.erase(name_);
    for (const auto& connection : std::vector(connections_)) start_closing(*connection);
    while (!connections_.empty()) co_await connection_closed_.wait_for_notification();
  }

  [[nodiscard]] bool has_closed_connection() const override {
    return std::ranges::any_of(connections_, [](const auto& connection) {
      return connection->device && connection->is_closed_by_client;
    });
  }

  std::shared_ptr<Connection> accept_client(const ClientIdentity& client) {
    return connections_.emplace_back(
        std::make_shared<Connection>(*this, client, hypervisor_.client_loop_));
  }

  // These two take effect on the agent's loop, so they wait while the agent is paused.
  void post_request(std::shared_ptr<Connection> connection, DiskRequest request,
                    std::shared_ptr<ReplySlot> reply) {
    loop_.post_callback([this, connection = std::move(connection), request = std::move(request),
                         reply = std::move(reply)] {
      if (connection->server == nullptr) return;
      connection->input.push_back({request, reply});
      process_input(connection);
    });
  }

  void post_disconnect(std::shared_ptr<Connection> connection) {
    loop_.post_callback([this, connection = std::move(connection)] {
      connection->has_end_of_input = true;
      if (connection->server != nullptr) process_input(connection);
    });
  }

 private:
  void process_input(const std::shared_ptr<Connection>& connection) {
    std::deque<QueuedRequest>& input = connection->input;
    while (!input.empty() && !connection->is_closing &&
           connection->write_count < hypervisor_.max_concurrent_write_count_) {
      auto [request, reply] = std::move(input.front());
      input.pop_front();
      // The NBD server does the same, by polling its socket.
      if (connection->is_closed_by_client && request.is_modifying()) continue;
      requests_.spawn_task(serve_request(connection, std::move(request), std::move(reply)));
    }
    if (connection->is_closing || (input.empty() && connection->has_end_of_input))
      start_closing(*connection);
  }

  Task<> serve_request(std::shared_ptr<Connection> connection, DiskRequest request,
                       std::shared_ptr<ReplySlot> reply) {
    const std::size_t write_count = request.type == DiskRequest::Type::kWrite ? 1 : 0;
    ++connection->request_count;
    connection->write_count += write_count;
    Result<DiskReply> result = co_await execute_request(*connection, request);
    --connection->request_count;
    connection->write_count -= write_count;
    if (result || !connection->is_closing) *reply = std::move(result);
    connection->state_changed.notify_all();
    process_input(connection);
  }

  Task<Result<DiskReply>> execute_request(Connection& connection, const DiskRequest& request) {
    using enum DiskRequest::Type;
    std::unique_ptr<BlockDevice>& device = connection.device;
    DiskReply reply;
    switch (request.type) {
      case kOpen:
        device = CO_TRY(co_await provider_.open_device(connection.client));
        co_await device->wait_for_writes();
        reply.size_bytes = device->get_size_bytes();
        break;
      case kRead:
        if (device->try_read_cached(request.range, reply.segments)) break;
        reply.segments = CO_TRY(co_await device->read_range(request.range));
        break;
      case kWrite:
        CO_TRY(co_await device->write_bytes(request.range.offset, *request.payload));
        break;
      case kWriteZeroes:
        CO_TRY(co_await device->write_zeroes(request.range, /*must_allocate=*/false));
        break;
      case kTrim:
        CO_TRY(co_await device->trim_range(request.range));
        break;
      case kFlush:
        CO_TRY(co_await device->flush_writes());
        break;
      case kGetAllocation:
        reply.allocation = CO_TRY(co_await device->get_allocation(request.range));
        break;
    }
    co_return reply;
  }

  void start_closing(Connection& connection) {
    connection.is_closing = true;
    if (connection.request_count == 0) close_connection(connection);
  }

  void close_connection(Connection& connection) {
    connection.server = nullptr;
    connection.device.reset();
    connection.state_changed.notify_all();
    connection_closed_.notify_all();
    std::erase_if(connections_, [&](const auto& element) { return element.get() == &connection; });
  }

  SimulatedHypervisor& hypervisor_;
  EventLoop& loop_;
  std::string name_;
  DeviceProvider& provider_;
  std::vector<std::shared_ptr<Connection>> connections_;
  WaitQueue connection_closed_;
  TaskScope requests_;
};

class SimulatedHypervisor::DirectFrontend final : public Frontend {
 public:
  DirectFrontend(SimulatedHypervisor& hypervisor, EventLoop& desktop_loop)
      : hypervisor_(hypervisor), desktop_loop_(desktop_loop) {}

  EventLoop& select_loop() override { return desktop_loop_; }

  Result<std::unique_ptr<DeviceExport>> start_export(EventLoop& loop, const ExportOptions& options,
                                                     DeviceProvider& provider) override {
    return std::make_unique<Export>(hypervisor_, loop, options.export_name, provider);
  }

  void remove_socket(const std::string& /*socket_path*/) override {}

  [[nodiscard]] bool is_client_alive(const ClientIdentity& client) const override {
    return hypervisor_.live_pids_.contains(client.pid);
  }

  [[nodiscard]] bool may_client_be_alive(const ClientIdentity& client) const override {
    return client.pid == 0 || is_client_alive(client);
  }

  Task<Result<std::optional<VirtualMachine>>> inspect_client(EventLoop& /*loop*/,
                                                             ClientIdentity client) override {
    const auto machine = hypervisor_.virtual_machines_.find(client.pid);
    if (machine == hypervisor_.virtual_machines_.end()) co_return std::nullopt;
    co_return machine->second;
  }

 private:
  SimulatedHypervisor& hypervisor_;
  EventLoop& desktop_loop_;
};

std::unique_ptr<Frontend> SimulatedHypervisor::make_frontend(EventLoop& desktop_loop) {
  return std::make_unique<DirectFrontend>(*this, desktop_loop);
}

SimulatedClient::SimulatedClient(SimulatedHypervisor& hypervisor, std::string desktop_id)
    : hypervisor_(hypervisor),
      desktop_id_(std::move(desktop_id)),
      identity_{.pid = hypervisor.next_pid_++, .start_time_ticks = 1, .host_boot_id = "simulated"},
      open_finished_(hypervisor.client_loop_) {
  hypervisor_.live_pids_.insert(identity_.pid);
}

void SimulatedClient::set_virtual_machine(VirtualMachine machine) {
  hypervisor_.virtual_machines_[identity_.pid] = std::move(machine);
}

SimulatedClient::~SimulatedClient() {
  hypervisor_.live_pids_.erase(identity_.pid);
  close_connection();
}

void SimulatedClient::close_connection() {
  if (!is_connected()) return;
  connection_->is_closed_by_client = true;
  connection_->state_changed.notify_all();
  connection_->server->post_disconnect(connection_);
}

BlockDevice& SimulatedClient::get_device() { return *connection_->device; }

bool SimulatedClient::is_connected() const { return connection_ && connection_->is_open(); }

Task<Result<std::uint64_t>> SimulatedClient::open_disk() {
  is_opening_ = true;
  const absl::Cleanup finish_open = [this] {
    is_opening_ = false;
    open_finished_.notify_all();
  };
  while (true) {
    if (const auto server = hypervisor_.exports_.find(desktop_id_);
        server != hypervisor_.exports_.end()) {
      connection_ = server->second->accept_client(identity_);
      if (ReplySlot result =
              co_await send_request(connection_, {.type = DiskRequest::Type::kOpen})) {
        const DiskReply reply = CO_TRY(std::move(*result));
        co_return reply.size_bytes;
      }
    }
    co_await sleep_for(hypervisor_.client_loop_, kReconnectDelay);
  }
}

Task<Result<DiskReply>> SimulatedClient::run_request(DiskRequest request) {
  while (true) {
    while (is_opening_) co_await open_finished_.wait_for_notification();
    if (!is_connected() || !connection_->device) CO_TRY(co_await open_disk());
    if (ReplySlot result = co_await send_request(connection_, request))
      co_return std::move(*result);
  }
}

Task<ReplySlot> SimulatedClient::send_request(std::shared_ptr<Connection> connection,
                                              DiskRequest request) {
  const auto reply = std::make_shared<ReplySlot>();
  if (connection->is_open())
    connection->server->post_request(connection, std::move(request), reply);
  while (!*reply && connection->is_open())
    co_await connection->state_changed.wait_for_notification();
  if (connection->is_closed_by_client) co_return std::nullopt;
  co_return std::move(*reply);
}

}  // namespace bootcache
