#include "bench/io/byte_stream.h"

#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "common/async/wait_queue.h"

namespace bootcache::bench {
namespace {

namespace asio = boost::asio;

// A reply header and a typical payload arrive in one system call.
constexpr std::size_t kMinimumReceiveBytes = 132 * kKiB;

}  // namespace

// Asio's pending handlers share this state, so it outlives the ByteStream.
struct ByteStream::State : std::enable_shared_from_this<State> {
  using Protocol = asio::generic::stream_protocol;

  State(AsioEventLoop& loop, FileDescriptor descriptor)
      : loop(loop),
        socket(loop.get_io_context(), Protocol(AF_UNSPEC, 0), descriptor.release()),
        send_waiters(loop) {}

  // Resumes `reader` once `input` holds `length` bytes or the stream has ended.
  void receive_input(std::size_t length) {
    socket.async_read_some(
        input.prepare(std::max(length, kMinimumReceiveBytes) - input.size()),
        [self = shared_from_this(), length](boost::system::error_code error, std::size_t count) {
          const auto lock = self->loop.lock_loop();
          if (!self->reader) return;
          self->input.commit(count);
          self->receive_error = error;
          if (!error && self->input.size() < length) return self->receive_input(length);
          std::exchange(self->reader, nullptr).resume();
        });
  }

  void send_output() {
    while (sent_length < output_length) {
      const ssize_t count = ::send(socket.native_handle(), output.data() + sent_length,
                                   output_length - sent_length, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count >= 0) {
        sent_length += count;
      } else if (errno == EAGAIN) {
        return send_when_writable();
      } else {
        ::shutdown(socket.native_handle(), SHUT_RDWR);
        break;
      }
    }
    sent_length = output_length = 0;
    send_waiters.notify_all();
  }

  void send_when_writable() {
    is_send_blocked = true;
    socket.async_wait(asio::socket_base::wait_write,
                      [self = shared_from_this()](boost::system::error_code) {
                        const auto lock = self->loop.lock_loop();
                        self->is_send_blocked = false;
                        if (self->socket.is_open()) self->send_output();
                      });
  }

  AsioEventLoop& loop;
  asio::basic_stream_socket<Protocol, asio::io_context::executor_type> socket;
  boost::beast::flat_buffer input;
  std::coroutine_handle<> reader;
  boost::system::error_code receive_error;
  Bytes output;  // It never shrinks, so that appending does not initialize bytes.
  std::size_t output_length = 0;
  std::size_t sent_length = 0;
  bool is_send_blocked = false;
  WaitQueue send_waiters;
};

ByteStream::ByteStream(AsioEventLoop& loop, FileDescriptor socket)
    : state_(std::make_shared<State>(loop, std::move(socket))) {}

ByteStream::~ByteStream() {
  state_->reader = nullptr;
  boost::system::error_code ignored_error;
  state_->socket.close(ignored_error);
}

Task<Result<ByteSpan>> ByteStream::read_bytes(std::size_t length) {
  struct InputAwaiter {
    [[nodiscard]] bool await_ready() const { return state.input.size() >= length; }
    void await_suspend(std::coroutine_handle<> handle) const {
      state.reader = handle;
      state.receive_input(length);
    }
    [[nodiscard]] bool await_resume() const { return await_ready(); }

    State& state;
    std::size_t length;
  };
  if (!co_await InputAwaiter{*state_, length}) {
    co_return make_error(ErrorCode::kUnavailable, "connection closed: {}",
                         state_->receive_error.message());
  }
  const ByteSpan bytes(static_cast<const std::byte*>(state_->input.data().data()), length);
  state_->input.consume(length);
  co_return bytes;
}

MutableByteSpan ByteStream::extend_output(std::size_t length) {
  state_->output_length += length;
  if (state_->output.size() < state_->output_length) state_->output.resize(state_->output_length);
  return MutableByteSpan(state_->output).first(state_->output_length).last(length);
}

void ByteStream::append_bytes(ByteSpan bytes) {
  std::ranges::copy(bytes, extend_output(bytes.size()).begin());
}

void ByteStream::send_output() {
  if (!state_->is_send_blocked) state_->send_output();
}

Task<> ByteStream::wait_until_sent() {
  while (state_->is_send_blocked) co_await state_->send_waiters.wait_for_notification();
}

}  // namespace bootcache::bench
