#include "cluster/transport/async_socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace bootcache {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using asio::posix::stream_descriptor;

// Resumes its task directly from Asio's handler, unless the task has been cancelled.
struct ReadinessAwaiter : std::suspend_always {
  void await_suspend(std::coroutine_handle<> handle) {
    waiter = std::make_shared<std::coroutine_handle<>>(handle);
    descriptor.async_wait(
        wait_type, [&loop = loop, weak_waiter = std::weak_ptr(waiter)](boost::system::error_code) {
          const auto lock = loop.lock_loop();
          if (const auto task = weak_waiter.lock()) task->resume();
        });
  }

  AsioEventLoop& loop;
  stream_descriptor& descriptor;
  stream_descriptor::wait_type wait_type;
  std::shared_ptr<std::coroutine_handle<>> waiter = nullptr;
};

Result<std::size_t> check_transfer(ssize_t length) {
  if (length >= 0) return length;
  if (errno == EAGAIN || errno == EINTR) return 0;
  return make_errno_error("connection lost");
}

bool has_poll_event(int descriptor, short event) {
  pollfd request = {.fd = descriptor, .events = event};
  return ::poll(&request, 1, /*timeout=*/0) > 0;
}

tcp_info get_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

}  // namespace

struct AsyncSocket::State {
  AsioEventLoop& loop;
  stream_descriptor descriptor;
};

AsyncSocket::AsyncSocket(AsioEventLoop& loop, FileDescriptor socket)
    : state_(std::make_unique<State>(loop, stream_descriptor(loop.get_io_context(), socket.get()))),
      descriptor_(socket.release()) {
  ::fcntl(descriptor_, F_SETFL, O_NONBLOCK);
}

AsyncSocket::~AsyncSocket() = default;

Task<Result<std::unique_ptr<AsyncSocket>>> AsyncSocket::connect_to_address(
    AsioEventLoop& loop, IpAddresses addresses, std::uint16_t port,
    void (*set_options)(const FileDescriptor&)) {
  int error_number = 0;
  for (const std::string& address : addresses) {
    const tcp::endpoint endpoint(asio::ip::make_address(address), port);
    FileDescriptor descriptor(
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!descriptor) {
      error_number = errno;
      continue;
    }
    set_options(descriptor);
    auto socket = std::make_unique<AsyncSocket>(loop, std::move(descriptor));
    error_number =
        ::connect(socket->descriptor_, endpoint.data(), endpoint.size()) == 0 ? 0 : errno;
    if (error_number == EINPROGRESS) {
      while (!has_poll_event(socket->descriptor_, POLLOUT)) co_await socket->wait_until_writable();
      socklen_t length = sizeof(error_number);
      ::getsockopt(socket->descriptor_, SOL_SOCKET, SO_ERROR, &error_number, &length);
    }
    if (error_number == 0) co_return socket;
  }
  co_return make_system_error(error_number, "cannot connect");
}

Task<> AsyncSocket::wait_until_readable() {
  co_await ReadinessAwaiter{{}, state_->loop, state_->descriptor, stream_descriptor::wait_read};
}

Task<> AsyncSocket::wait_until_writable() {
  co_await ReadinessAwaiter{{}, state_->loop, state_->descriptor, stream_descriptor::wait_write};
}

Result<std::size_t> AsyncSocket::receive_bytes(MutableByteSpan destination) {
  const ssize_t length = ::recv(descriptor_, destination.data(), destination.size(), 0);
  if (length == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  return check_transfer(length);
}

Result<std::size_t> AsyncSocket::send_bytes(ByteSpan bytes) {
  return check_transfer(::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Result<FileDescriptor> AsyncSocket::accept_connection() {
  FileDescriptor socket(::accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC));
  if (socket || errno == EAGAIN || errno == ECONNABORTED) return socket;
  return make_errno_error("cannot accept a connection");
}

bool AsyncSocket::is_readable() const { return has_poll_event(descriptor_, POLLIN); }

bool AsyncSocket::is_closed_by_peer() const { return has_poll_event(descriptor_, POLLRDHUP); }

bool AsyncSocket::is_retransmitting() const {
  return get_tcp_info(descriptor_).tcpi_retransmits > 0;
}

Duration AsyncSocket::get_round_trip_time() const {
  return std::chrono::microseconds(get_tcp_info(descriptor_).tcpi_rtt);
}

}  // namespace bootcache
