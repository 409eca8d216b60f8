#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/socket.h>

#include <list>
#include <map>

#include "common/async/async.h"
#include "common/async/thread_pool.h"
#include "common/log.h"
#include "common/mutex.h"
#include "frontend/client_identity.h"
#include "frontend/frontend.h"
#include "frontend/nbd/server.h"
#include "frontend/socket_stream.h"
#include "frontend/vhost_user/server.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxConnectionsPerExport = 512;
constexpr std::size_t kMaxInspectionThreadCount = 8;
constexpr Duration kAcceptRetryDelay = 100ms;
// How long a client has to take its last replies when the export stops.
constexpr Duration kShutdownOutputTimeout = 1s;
constexpr Duration kPreviousClientTimeout = 5s;

class SocketExport final : public DeviceExport {
 public:
  SocketExport(AsioEventLoop& loop, FileDescriptor listener, ExportOptions options,
               DeviceProvider& provider, SocketProvider& sockets,
               std::shared_ptr<SharedBufferBudget> budget)
      : loop_(loop),
        listener_(std::move(listener)),
        options_(std::move(options)),
        provider_(provider),
        sockets_(sockets),
        budget_(std::move(budget)),
        nbd_connections_(loop),
        disconnections_(loop) {
    watcher_.emplace(loop, listener_.get(), [this](Readiness) { accept_connections(); });
    if (options_.protocol != FrontendProtocol::kVhostUser) return;
    FileDescriptor socket = sockets_.take_preserved_connection(options_.socket_path);
    if (socket && ::fcntl(socket.get(), F_SETFL, O_NONBLOCK) == 0)
      start_connection(std::move(socket), /*is_inherited=*/true);
  }

  Task<> stop_serving() override {
    watcher_.reset();
    retry_timer_.reset();
    // QEMU 7.2 never recovers from a disconnection while its device is stopped.
    SocketStream* client =
        is_client_transferable_ ? vhost_user_clients_.front() : inherited_stream_;
    if (client != nullptr && listener_)
      sockets_.preserve_connection(options_.socket_path, client->get_socket());
    listener_.reset();
    for (SocketStream& stream : streams_) stream.start_shutdown(kShutdownOutputTimeout);
    while (!streams_.empty()) co_await disconnections_.wait_for_notification();
  }

  // A vhost-user client is served only after the previous one has released its device.
  [[nodiscard]] bool has_closed_connection() const override {
    return nbd_connections_.has_closed_connection();
  }

 private:
  void accept_connections() {
    // The iteration limit keeps a flood of connections from monopolizing the loop.
    for (std::size_t count = 0; count < kMaxConnectionsPerExport; ++count) {
      FileDescriptor socket(
          ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (!socket) {
        if (errno == EAGAIN) return;
        log_warning("accept_failed", "desktop={} errno={}", options_.export_name, errno);
        break;
      }
      start_connection(std::move(socket));
    }
    retry_timer_ = loop_.start_timer(kAcceptRetryDelay, [this] { accept_connections(); });
  }

  void start_connection(FileDescriptor socket, bool is_inherited = false) {
    if (streams_.size() >= kMaxConnectionsPerExport) {
      log_warning("connection_limit_reached", "desktop={} limit={}", options_.export_name,
                  kMaxConnectionsPerExport);
      return;
    }
    const auto stream = streams_.emplace(streams_.end(), loop_, std::move(socket), *budget_);
    if (is_inherited) inherited_stream_ = &*stream;
    tasks_.spawn_task(serve_connection(*stream), [this, stream](const Status& status) {
      if (!status) {
        log_warning("connection_failed", "desktop={} error=\"{}\"", options_.export_name,
                    status.error().message);
      }
      streams_.erase(stream);
      disconnections_.notify_all();
    });
  }

  Task<Status> serve_connection(SocketStream& stream) {
    return options_.protocol == FrontendProtocol::kNbd
               ? nbd::serve_connection(stream, options_.export_name, provider_, nbd_connections_)
               : serve_vhost_user_connection(stream);
  }

  Task<Status> serve_vhost_user_connection(SocketStream& stream) {
    // A silent connection is not a client yet. It has no timeout, because a paused QEMU is silent.
    auto first_message = co_await vhost_user::receive_message(stream);
    if (&stream == inherited_stream_) inherited_stream_ = nullptr;
    std::optional<vhost_user::Message> message = CO_TRY(std::move(first_message));
    if (!message) co_return {};
    vhost_user_clients_.push_back(&stream);
    const absl::Cleanup remove_client = [&] { vhost_user_clients_.remove(&stream); };
    // The previous connection's requests must end before a reconnected client's are resubmitted.
    while (&stream != vhost_user_clients_.front()) {
      if (co_await disconnections_.wait_for_notification(kPreviousClientTimeout)) continue;
      // A slow disk can delay the requests of a closed connection for any time.
      if (!vhost_user_clients_.front()->is_disconnected() || stream.is_disconnected()) {
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "another vhost-user client is connected");
      }
    }
    co_return co_await vhost_user::serve_connection(
        stream, std::move(*message), options_.export_name, provider_, is_client_transferable_);
  }

  AsioEventLoop& loop_;
  FileDescriptor listener_;
  ExportOptions options_;
  DeviceProvider& provider_;
  SocketProvider& sockets_;
  std::shared_ptr<SharedBufferBudget> budget_;
  std::optional<ReadinessWatcher> watcher_;
  Timer retry_timer_;
  std::list<SocketStream> streams_;
  nbd::ConnectionGroup nbd_connections_;
  std::list<SocketStream*> vhost_user_clients_;  // Only the first is served.
  bool is_client_transferable_ = false;
  SocketStream* inherited_stream_ = nullptr;  // From the previous process, until its first message.
  WaitQueue disconnections_;
  TaskScope tasks_;
};

class SocketFrontend final : public Frontend {
 public:
  SocketFrontend(EventLoopPool& workers, SocketProvider& sockets)
      : workers_(workers), sockets_(sockets) {}

  // A loop whose desktops have all been deleted comes first.
  EventLoop& select_loop() override {
    const MutexLock lock(mutex_);
    const auto unused =
        std::ranges::find_if(desktop_counts_, [](const auto& entry) { return entry.second == 0; });
    EventLoop& loop = unused != desktop_counts_.end() ? *unused->first : workers_.select_loop();
    ++desktop_counts_[&loop];
    return loop;
  }

  void release_loop(EventLoop& loop) override {
    const MutexLock lock(mutex_);
    --desktop_counts_.at(&loop);
  }

  Result<std::unique_ptr<DeviceExport>> start_export(EventLoop& loop, const ExportOptions& options,
                                                     DeviceProvider& provider) override {
    FileDescriptor listener =
        TRY(sockets_.open_listening_socket(options.socket_path, options.protocol));
    if (::fcntl(listener.get(), F_SETFL, O_NONBLOCK) != 0) {
      return make_errno_error("cannot set O_NONBLOCK on socket {}", options.socket_path);
    }
    return std::make_unique<SocketExport>(dynamic_cast<AsioEventLoop&>(loop), std::move(listener),
                                          options, provider, sockets_, budget_);
  }

  void remove_socket(const std::string& socket_path) override {
    sockets_.remove_socket(socket_path);
  }

  [[nodiscard]] bool is_client_alive(const ClientIdentity& client) const override {
    return is_process_alive(client);
  }

  [[nodiscard]] bool may_client_be_alive(const ClientIdentity& client) const override {
    return may_process_be_alive(client);
  }

  Task<Result<std::optional<VirtualMachine>>> inspect_client(EventLoop& loop,
                                                             ClientIdentity client) override {
    return run_blocking(loop, inspection_pool_,
                        [client = std::move(client)] { return inspect_process(client); });
  }

 private:
  EventLoopPool& workers_;
  SocketProvider& sockets_;
  Mutex mutex_;
  std::map<EventLoop*, std::size_t> desktop_counts_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<SharedBufferBudget> budget_ = std::make_shared<SharedBufferBudget>();
  // Reading a command line waits for that process's memory map lock.
  ThreadPool inspection_pool_{"inspect", kMaxInspectionThreadCount};
};

}  // namespace

std::unique_ptr<Frontend> make_socket_frontend(EventLoopPool& workers, SocketProvider& sockets) {
  return std::make_unique<SocketFrontend>(workers, sockets);
}

}  // namespace bootcache
