#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <deque>

#include "cluster/transport/connection.h"
#include "cluster/transport/host_resolver.h"
#include "cluster/transport/network.h"
#include "common/async/async.h"
#include "common/async/hedge.h"
#include "common/log.h"
#include "common/os/socket.h"

namespace bootcache {
namespace {

// A connection must authenticate before this many later ones have been accepted. The listener gives
// it kMinAuthenticationTime, and leaves further connections in the kernel's backlog meanwhile.
constexpr std::size_t kMaxUnauthenticatedConnections = 1024;
constexpr Duration kMinAuthenticationTime = 2s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kClientHelloTimeout = 10s;
// TCP repeats a lost SYN only after 1 s, when the node already counts as failed.
constexpr HedgePolicy kConnectPolicy{
    .attempt_count = 3, .delay = 200ms, .is_first_error_final = true};

// Accepted sockets inherit these options from the listening socket.
void set_tcp_options(const FileDescriptor& socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Replies wait in the SendQueue, where urgent ones can overtake, instead of in socket buffers.
  set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, int{2 * kBlockSize});
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, int{4 * kBlockSize});
  // Frees the connection, and its queued blocks, if the peer is unreachable or has stopped reading.
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, /*milliseconds*/ 20'000);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, /*seconds*/ 120);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  // An outgoing connection's ephemeral port must not keep a daemon from listening on that port.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
}

// The main loop's reference to a connection.
class ConnectionHandle final : public Channel {
 public:
  explicit ConnectionHandle(std::shared_ptr<Connection> connection)
      : connection_(std::move(connection)) {}
  ~ConnectionHandle() override { connection_->stop_io(); }

  std::size_t send_message(Message message) override {
    return connection_->send_message(std::move(message));
  }
  std::size_t get_unsent_message_count() override {
    return connection_->get_unsent_message_count();
  }
  void promote_reply(std::uint64_t request_id) override { connection_->promote_reply(request_id); }
  ChannelActivity poll_activity() override { return connection_->poll_activity(); }
  bool is_acknowledged() override { return connection_->is_acknowledged(); }

 private:
  std::shared_ptr<Connection> connection_;
};

struct SocketListener final : ChannelListener {
  TaskScope tasks;
};

class TlsNetwork final : public Network {
 public:
  TlsNetwork(AsioEventLoop& main_loop, EventLoopPool& workers, const std::string& key_file_path,
             std::shared_ptr<HostResolver> resolver)
      : main_loop_(main_loop),
        workers_(workers),
        key_store_(key_file_path),
        resolver_(resolver ? std::move(resolver) : std::make_shared<HostResolver>(main_loop, "")) {}

  std::unique_ptr<Channel> open_channel(const Endpoint& endpoint,
                                        ChannelHandler& handler) override {
    AsioEventLoop& io_loop = select_io_loop(endpoint);
    auto connection = std::make_shared<Connection>(main_loop_, io_loop, key_store_);
    connection->start_io(
        std::visit(
            [&](const auto& address) { return connect_stream(io_loop, address, *connection); },
            endpoint),
        handler);
    return std::make_unique<ConnectionHandle>(std::move(connection));
  }

  Result<std::unique_ptr<ChannelListener>> start_listener(const Endpoint& endpoint,
                                                          AcceptFunction on_accept) override {
    auto listener = std::make_unique<SocketListener>();
    if (const auto* address = std::get_if<NetworkAddress>(&endpoint)) {
      TRY(key_store_.get_keys());
      listener->tasks.spawn_task(TRY(resolver_->listen_on_address(
          *address,
          [this, endpoint, on_accept = std::move(on_accept)](FileDescriptor socket) mutable {
            set_tcp_options(socket);
            return accept_connections(std::move(socket), endpoint, std::ref(on_accept));
          })));
    } else {
      listener->tasks.spawn_task(
          accept_connections(TRY(listen_on_unix(std::get<LocalAddress>(endpoint).path)), endpoint,
                             std::move(on_accept)));
    }
    return listener;
  }

  std::vector<std::string> get_key_ids() override {
    std::vector<std::string> key_ids;
    for (const ClusterKey& key : key_store_.reload_keys().value_or(ClusterKeys())) {
      key_ids.push_back(key.compute_id());
    }
    return key_ids;
  }

 private:
  AsioEventLoop& select_io_loop(const Endpoint& endpoint) {
    return std::holds_alternative<LocalAddress>(endpoint) ? main_loop_ : workers_.select_loop();
  }

  static OpenedStream make_stream(std::unique_ptr<AsyncSocket> socket, bool is_server = false) {
    return {.stream = std::make_unique<MessageStream>(std::move(socket), is_server)};
  }

  Task<> accept_connections(FileDescriptor descriptor, Endpoint endpoint,
                            AcceptFunction on_accept) {
    AsyncSocket listening_socket(main_loop_, std::move(descriptor));
    std::deque<std::pair<std::weak_ptr<Connection>, TimePoint>> recent_connections;
    co_await listening_socket.wait_until_readable();
    while (true) {
      Result<FileDescriptor> socket = listening_socket.accept_connection();
      if (!socket) {
        log_warning("rpc_accept_failed", "address={} error=\"{}\"", to_string(endpoint),
                    socket.error().message);
        co_await sleep_for(main_loop_, kAcceptRetryDelay);
      } else if (!*socket) {
        co_await listening_socket.wait_until_readable();
      } else {
        recent_connections.emplace_back(start_connection(socket.take_value(), endpoint, on_accept),
                                        main_loop_.get_time());
      }
      if (recent_connections.size() > kMaxUnauthenticatedConnections) {
        const auto& [connection, accept_time] = recent_connections.front();
        co_await end_handshake(connection.lock(), accept_time + kMinAuthenticationTime);
        recent_connections.pop_front();
      }
    }
  }

  // Returns when the handshake has ended, and aborts it at `deadline`. `connection` may be null.
  Task<> end_handshake(std::shared_ptr<Connection> connection, TimePoint deadline) {
    if (!connection) co_return;
    while (connection->is_handshake_pending() && main_loop_.get_time() < deadline)
      co_await sleep_for(main_loop_, kAcceptRetryDelay);
    connection->abort_handshake();
  }

  std::shared_ptr<Connection> start_connection(FileDescriptor socket, const Endpoint& endpoint,
                                               AcceptFunction& on_accept) {
    AsioEventLoop& io_loop = select_io_loop(endpoint);
    auto connection = std::make_shared<Connection>(main_loop_, io_loop, key_store_);
    connection->start_io(
        accept_stream(io_loop, std::move(socket), std::holds_alternative<NetworkAddress>(endpoint)),
        on_accept(std::make_unique<ConnectionHandle>(connection)));
    return connection;
  }

  // The tasks below run on `io_loop`.

  // A silent client costs no TLS state, and one that has left a paused server costs no CPU time.
  static Task<Status> wait_for_client_hello(EventLoop& io_loop, AsyncSocket& socket) {
    if (!socket.is_readable()) {
      const Future<> readiness(io_loop);
      TaskScope scope;
      scope.spawn_task(socket.wait_until_readable(), [&readiness] { readiness.set_value(); });
      // After a pause of this process, the timeout can precede an earlier arrival's event.
      if (!co_await readiness.wait_until_ready(kClientHelloTimeout) && !socket.is_readable())
        co_return make_error(ErrorCode::kTimeout, "the client did not start the TLS handshake");
    }
    if (!socket.is_closed_by_peer()) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "the client left before the TLS handshake");
  }

  Task<Result<OpenedStream>> accept_stream(AsioEventLoop& io_loop, FileDescriptor socket,
                                           bool uses_tls) {
    auto async_socket = std::make_unique<AsyncSocket>(io_loop, std::move(socket));
    if (uses_tls) CO_TRY(co_await wait_for_client_hello(io_loop, *async_socket));
    OpenedStream opened = make_stream(std::move(async_socket), /*is_server=*/true);
    if (!uses_tls) co_return opened;
    ClusterKeys keys = CO_TRY(key_store_.get_keys());
    const ClusterKey key = CO_TRY(
        co_await opened.stream->authenticate_peer(TlsSession::Role::kServer, std::move(keys)));
    co_return OpenedStream{std::move(opened.stream), key};
  }

  static Task<Result<OpenedStream>> connect_stream(AsioEventLoop& io_loop, LocalAddress address,
                                                   Connection& /*connection*/) {
    Result<FileDescriptor> socket = connect_to_unix(address.path);
    if (socket) co_return make_stream(std::make_unique<AsyncSocket>(io_loop, socket.take_value()));
    if (socket.error().code == ErrorCode::kNotFound) socket.error().code = ErrorCode::kUnavailable;
    co_return Failure(socket.error());
  }

  Task<Result<IpAddresses>> resolve_host(AsioEventLoop& io_loop, std::string host) {
    if (is_ip_address(host)) co_return IpAddresses{host};
    co_return co_await run_on_loop(io_loop, main_loop_, lookup_tasks_,
                                   resolver_->resolve_host(host));
  }

  // Offers each key in turn, because during a rotation the server may have only an older one.
  Task<Result<OpenedStream>> connect_stream(AsioEventLoop& io_loop, NetworkAddress address,
                                            Connection& connection) {
    const ClusterKeys keys = CO_TRY(key_store_.get_keys());
    connection.set_connecting(true);
    const IpAddresses ip_addresses = CO_TRY(co_await resolve_host(io_loop, address.host));
    const auto connect_socket = [&](std::size_t /*attempt_index*/) {
      return AsyncSocket::connect_to_address(io_loop, ip_addresses, address.port, set_tcp_options);
    };
    for (std::size_t key_index = 0;; ++key_index) {
      auto socket = CO_TRY(co_await run_hedged(io_loop, kConnectPolicy, connect_socket));
      connection.set_connecting(false);
      const Duration network_delay = 2 * socket->get_round_trip_time();  // TCP and TLS.
      OpenedStream opened = make_stream(std::move(socket));
      const Result<ClusterKey> key =
          co_await opened.stream->authenticate_peer(TlsSession::Role::kClient, {keys[key_index]});
      if (key) co_return OpenedStream{std::move(opened.stream), *key, network_delay};
      if (key.error().code != ErrorCode::kPermissionDenied || key_index + 1 == keys.size()) {
        co_return Failure(key.error());
      }
    }
  }

  AsioEventLoop& main_loop_;
  EventLoopPool& workers_;
  KeyStore key_store_;
  std::shared_ptr<HostResolver> resolver_;
  TaskScope lookup_tasks_;
};

}  // namespace

std::unique_ptr<Network> make_tls_network(AsioEventLoop& main_loop, EventLoopPool& workers,
                                          const std::string& key_file_path,
                                          std::shared_ptr<HostResolver> resolver) {
  return std::make_unique<TlsNetwork>(main_loop, workers, key_file_path, std::move(resolver));
}

}  // namespace bootcache
