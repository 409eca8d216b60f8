#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "array/array_object.h"
#include "array/libnbd_handle.h"
#include "common/nbd_uri.h"
#include "common/os/file_descriptor.h"
#include "common/os/socket.h"

namespace bootcache {
namespace {

using Socket = boost::asio::posix::stream_descriptor;

constexpr std::chrono::milliseconds kHandshakeStepTimeout = 5s;

// A server that is reachable but answers nothing for a minute is disconnected. Checks are counted
// instead of time, so that a pause of this process is not attributed to the server.
constexpr Duration kReplyCheckInterval = 10s;
constexpr int kMaxChecksWithoutReply = 6;

struct Connection {
  LibnbdHandle handle = create_libnbd_handle();
  // A duplicate, because libnbd closes its descriptor on an error while Asio still polls it.
  FileDescriptor socket;
  std::uint64_t size_bytes = 0;
};

Failure make_nbd_error(ErrorCode code, std::string_view uri) {
  return make_error(code, "cannot read '{}': {}", uri, get_libnbd_error());
}

// Makes the kernel report a server that is unreachable for 10 s. It does nothing on a Unix socket.
void enable_keepalive(const FileDescriptor& socket) {
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
}

// Returns when the handle is ready, or is waiting for the next option.
Status wait_for_negotiation(nbd_handle* handle, const std::string& uri) {
  while (::nbd_aio_is_connecting(handle) == 1) {
    const int event_count = ::nbd_poll(handle, kHandshakeStepTimeout.count());
    if (event_count == 0) break;
    if (event_count < 0) return make_nbd_error(ErrorCode::kUnavailable, uri);
  }
  if (::nbd_aio_is_ready(handle) == 1 || ::nbd_aio_is_negotiating(handle) == 1) return {};
  return make_error(ErrorCode::kUnavailable,
                    "cannot read '{}': the server did not complete the NBD handshake", uri);
}

// The export is selected in a separate step, because nbd_aio_connect_uri would report ENOENT both
// for a missing Unix socket and, if the server answers fast enough, for a missing export.
Status complete_handshake(nbd_handle* handle, const std::string& uri) {
  TRY(wait_for_negotiation(handle, uri));
  if (::nbd_aio_is_negotiating(handle) == 1 && ::nbd_aio_opt_go(handle, {}) != 0) {
    return make_nbd_error(ErrorCode::kUnavailable, uri);
  }
  TRY(wait_for_negotiation(handle, uri));
  if (::nbd_aio_is_ready(handle) == 1) return {};
  Failure refusal = make_nbd_error(
      ::nbd_get_errno() == ENOENT ? ErrorCode::kNotFound : ErrorCode::kUnavailable, uri);
  ::nbd_aio_opt_abort(handle);
  return refusal;
}

Result<Connection> connect_to_export(const std::string& uri, const std::string& resolved_uri,
                                     bool is_short_lived) {
  Connection connection;
  nbd_handle* handle = connection.handle.get();
  // Without block size negotiation, a server accepts unaligned reads. Buffers need no clearing,
  // because every byte is verified by a fingerprint or checksum.
  if (handle == nullptr || ::nbd_set_request_block_size(handle, false) != 0 ||
      ::nbd_set_pread_initialize(handle, false) != 0 || ::nbd_set_opt_mode(handle, true) != 0 ||
      ::nbd_set_request_structured_replies(handle, !is_short_lived) != 0 ||
      ::nbd_aio_connect_uri(handle, resolved_uri.c_str()) != 0) {
    return make_nbd_error(ErrorCode::kUnavailable, uri);
  }
  TRY(complete_handshake(handle, uri));
  const std::int64_t size_bytes = ::nbd_get_size(handle);
  if (size_bytes < 0) return make_nbd_error(ErrorCode::kUnavailable, uri);
  connection.size_bytes = size_bytes;
  connection.socket.reset(::fcntl(::nbd_aio_get_fd(handle), F_DUPFD_CLOEXEC, 0));
  if (!connection.socket) return make_errno_error("cannot duplicate the socket of '{}'", uri);
  enable_keepalive(connection.socket);
  return connection;
}

// Without `addresses`, libnbd resolves the host of `uri`.
Result<Connection> connect_to_any_address(const std::string& uri, const IpAddresses& addresses,
                                          bool is_short_lived) {
  if (addresses.empty()) return connect_to_export(uri, uri, is_short_lived);
  for (std::size_t index = 0;; ++index) {
    auto connection =
        connect_to_export(uri, replace_nbd_host_name(uri, addresses[index]), is_short_lived);
    if (connection || connection.error().code != ErrorCode::kUnavailable ||
        index + 1 == addresses.size()) {
      return connection;
    }
  }
}

// Owned by libnbd, so that the buffer outlives a cancelled task.
struct ReadCommand {
  Buffer buffer;
  Future<int> completion;
  int error_number = ENOTCONN;

  static int store_error_number(void* command, int* error_number) {
    static_cast<ReadCommand*>(command)->error_number = *error_number;
    return 1;  // Retires the command.
  }

  // libnbd calls this exactly once, even if the command is rejected or the handle is closed.
  static void complete_command(void* pointer) {
    const std::unique_ptr<ReadCommand> command(static_cast<ReadCommand*>(pointer));
    command->buffer = {};
    command->completion.set_value(command->error_number);
  }
};

class NbdObject final : public ArrayObject, public std::enable_shared_from_this<NbdObject> {
 public:
  NbdObject(AsioEventLoop& loop, std::string uri, Connection connection)
      : loop_(loop),
        uri_(std::move(uri)),
        connection_(std::move(connection)),
        socket_(loop.get_io_context(), connection_.socket.release()) {}

  ~NbdObject() override {
    if (is_connected()) ::nbd_aio_disconnect(get_handle(), 0);
  }

  Task<Result<Block>> read_block(std::uint64_t offset, std::uint32_t length) override {
    if (offset + length > get_size_bytes()) co_return make_truncation_error(uri_, offset, length);
    Buffer buffer = Buffer::allocate_bytes(length);
    int error_number = ENOTCONN;
    if (is_connected()) error_number = co_await send_read_command(buffer, offset);
    if (error_number == 0) co_return Block(std::move(buffer));
    const bool is_outage = error_number == ENOTCONN || error_number == ESHUTDOWN;
    co_return make_error(is_outage ? ErrorCode::kUnavailable : ErrorCode::kIoError,
                         "cannot read '{}' at offset {}: {}", uri_, offset,
                         std::generic_category().message(error_number));
  }

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return connection_.size_bytes; }
  [[nodiscard]] bool is_connected() const override { return get_handle() != nullptr; }

 private:
  [[nodiscard]] nbd_handle* get_handle() const { return connection_.handle.get(); }

  Future<int> send_read_command(Buffer& buffer, std::uint64_t offset) {
    Future<int> completion(loop_);
    const MutableByteSpan bytes = buffer.get_mutable_bytes();
    ::nbd_aio_pread(get_handle(), bytes.data(), bytes.size(), offset,
                    {.callback = &ReadCommand::store_error_number,
                     .user_data = new ReadCommand{.buffer = buffer, .completion = completion},
                     .free = &ReadCommand::complete_command},
                    /*flags=*/0);
    if (!reply_check_timer_) schedule_reply_check();
    poll_socket();
    return completion;
  }

  // Waits for the events that libnbd's state machine needs next.
  void poll_socket() {
    if (::nbd_aio_is_dead(get_handle()) == 1 || ::nbd_aio_is_closed(get_handle()) == 1) {
      close_connection();
      return;
    }
    wait_for_event(LIBNBD_AIO_DIRECTION_READ, Socket::wait_read, &::nbd_aio_notify_read);
    wait_for_event(LIBNBD_AIO_DIRECTION_WRITE, Socket::wait_write, &::nbd_aio_notify_write);
  }

  void wait_for_event(unsigned direction, Socket::wait_type wait_type,
                      int (*notify_handle)(nbd_handle*)) {
    if ((::nbd_aio_get_direction(get_handle()) & direction & ~awaited_directions_) == 0) return;
    awaited_directions_ |= direction;
    socket_.async_wait(wait_type,
                       [=, &loop = loop_, weak_self = weak_from_this()](boost::system::error_code) {
                         const auto lock = loop.lock_loop();
                         const std::shared_ptr<NbdObject> self = weak_self.lock();
                         if (!self || !self->is_connected()) return;
                         self->awaited_directions_ &= ~direction;
                         self->checks_without_reply_ = 0;
                         if ((::nbd_aio_get_direction(self->get_handle()) & direction) != 0) {
                           notify_handle(self->get_handle());
                         }
                         self->poll_socket();
                       });
  }

  void schedule_reply_check() {
    reply_check_timer_ = loop_.start_timer(kReplyCheckInterval, [this] {
      reply_check_timer_ = nullptr;
      if (::nbd_aio_in_flight(get_handle()) <= 0) return;
      if (++checks_without_reply_ < kMaxChecksWithoutReply) {
        schedule_reply_check();
      } else {
        close_connection();
      }
    });
  }

  // Fails the outstanding commands with ENOTCONN.
  void close_connection() {
    reply_check_timer_ = nullptr;
    socket_ = Socket(loop_.get_io_context());
    connection_.handle.reset();
  }

  AsioEventLoop& loop_;
  std::string uri_;
  Connection connection_;
  Socket socket_;
  unsigned awaited_directions_ = 0;
  int checks_without_reply_ = 0;
  Timer reply_check_timer_;
};

}  // namespace

Task<OpenResult> open_nbd_object(AsioEventLoop& loop, std::shared_ptr<DetachablePool> pool,
                                 HostLookup& lookup, std::string uri, bool is_short_lived) {
  IpAddresses addresses;
  if (const auto host = find_nbd_host_name(uri); host && lookup) {
    Result<IpAddresses> result = co_await lookup(*host);
    if (!result) {
      co_return make_error(ErrorCode::kUnavailable, "cannot read '{}': {}", uri,
                           result.error().message);
    }
    addresses = result.take_value();
  }
  Connection connection = CO_TRY(co_await pool->run_work(
      [=] { return connect_to_any_address(uri, addresses, is_short_lived); }));
  co_return std::make_shared<NbdObject>(loop, std::move(uri), std::move(connection));
}

}  // namespace bootcache
