#include "repository/source/nbd_source.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "array/libnbd_handle.h"
#include "common/function.h"
#include "common/os/file_descriptor.h"
#include "common/thread_start.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxConnectionCount = 4;
constexpr std::uint64_t kMaxBlockStatusLength = 2 * kGiB;

// Timeouts count expired polls, so that a pause of this process is not attributed to the server.
constexpr std::chrono::milliseconds kNbdPollInterval = 1s;
// A server at its client limit leaves further connections in its listen queue.
constexpr Duration kExtraHandshakeTimeout = 2s;

// Returns the result of an nbd_aio_connect_* call.
using ConnectFunction = Function<int(nbd_handle*) const>;

// The longest silences of a server.
struct ServerTimeouts {
  Duration handshake = Duration::max();
  Duration reply = Duration::max();
};

Failure make_nbd_error(const std::string& source_name) {
  return make_error(ErrorCode::kUnavailable, "cannot read source '{}': {}", source_name,
                    get_libnbd_error());
}

// Lets many threads block on commands of one handle. libnbd's own blocking calls hold the handle's
// lock until their reply arrives, which allows only one command in flight.
class SourceConnection {
 public:
  SourceConnection(std::string source_name, ServerTimeouts timeouts)
      : source_name_(std::move(source_name)), timeouts_(timeouts) {}

  ~SourceConnection() {
    if (!poll_thread_.joinable()) return;
    poll_thread_.request_stop();
    ::eventfd_write(wake_event_.get(), 1);
    poll_thread_.join();
    nbd_aio_disconnect(get_handle(), 0);
  }

  Status connect_handle(const ConnectFunction& connect) {
    if (!wake_event_) return make_errno_error("cannot connect to source '{}'", source_name_);
    if (!handle_ || nbd_add_meta_context(get_handle(), LIBNBD_CONTEXT_BASE_ALLOCATION) != 0 ||
        connect(get_handle()) != 0) {
      return make_nbd_error(source_name_);
    }
    for (Duration silence{}; nbd_aio_is_connecting(get_handle()) == 1;) {
      const int event_count = nbd_poll(get_handle(), kNbdPollInterval.count());
      if (event_count < 0) return make_nbd_error(source_name_);
      if (event_count == 0) silence += kNbdPollInterval;
      if (silence >= timeouts_.handshake) return make_timeout_error(timeouts_.handshake);
    }
    if (nbd_aio_is_ready(get_handle()) != 1) return make_nbd_error(source_name_);
    poll_thread_ = start_required_thread<std::jthread>(
        [this](const std::stop_token& stop) { poll_socket(stop); });
    return {};
  }

  [[nodiscard]] nbd_handle* get_handle() const { return handle_.get(); }

  // `submit_command` passes its argument to an nbd_aio_* command and returns that call's result.
  Status run_command(const auto& submit_command) {
    using Promise = std::promise<int>;
    auto* promise = new Promise;
    std::future<int> completion = promise->get_future();
    const nbd_completion_callback callback{
        .callback =
            [](void* user_data, int* error_number) {
              static_cast<Promise*>(user_data)->set_value(*error_number);
              return 1;  // Retires the command.
            },
        .user_data = promise,
        .free = [](void* user_data) { delete static_cast<Promise*>(user_data); }};
    if (submit_command(callback) < 0)
      return has_timed_out_ ? make_timeout_error(timeouts_.reply) : make_nbd_error(source_name_);
    if (is_write_pending()) ::eventfd_write(wake_event_.get(), 1);
    const int error_number = completion.get();
    if (error_number == 0) return {};
    if (has_timed_out_) return make_timeout_error(timeouts_.reply);
    return make_system_error(error_number, fmt::format("cannot read source '{}'", source_name_));
  }

 private:
  [[nodiscard]] Failure make_timeout_error(Duration timeout) const {
    return make_error(ErrorCode::kUnavailable,
                      "cannot read source '{}': the server did not answer in {:g} s; check that it "
                      "is running, and admits another client",
                      source_name_, to_seconds(timeout));
  }

  [[nodiscard]] bool is_write_pending() const {
    return (nbd_aio_get_direction(get_handle()) & LIBNBD_AIO_DIRECTION_WRITE) != 0;
  }

  // When the connection ends, libnbd completes every command with an error.
  void poll_socket(const std::stop_token& stop) {
    Duration silence{};
    while (!stop.stop_requested() && nbd_aio_is_dead(get_handle()) == 0 &&
           nbd_aio_is_closed(get_handle()) == 0) {
      std::array descriptors = {pollfd{.fd = nbd_aio_get_fd(get_handle()), .events = POLLIN},
                                pollfd{.fd = wake_event_.get(), .events = POLLIN}};
      auto& [socket, wake_event] = descriptors;
      if (is_write_pending()) socket.events |= POLLOUT;
      const int event_count =
          ::poll(descriptors.data(), descriptors.size(), kNbdPollInterval.count());
      if (event_count < 0) continue;
      if (event_count == 0) silence += kNbdPollInterval;
      if (socket.revents != 0 || nbd_aio_in_flight(get_handle()) <= 0) silence = {};
      if (silence >= timeouts_.reply) {
        has_timed_out_ = true;
        ::shutdown(socket.fd, SHUT_RDWR);
      }
      eventfd_t wake_count = 0;
      if (wake_event.revents != 0) ::eventfd_read(wake_event.fd, &wake_count);
      if ((socket.revents & ~POLLOUT) != 0) {
        nbd_aio_notify_read(get_handle());
      } else if (socket.revents != 0) {
        nbd_aio_notify_write(get_handle());
      }
    }
  }

  std::string source_name_;
  ServerTimeouts timeouts_;
  std::atomic<bool> has_timed_out_ = false;
  LibnbdHandle handle_ = create_libnbd_handle();
  FileDescriptor wake_event_{::eventfd(0, EFD_CLOEXEC)};
  std::jthread poll_thread_;
};

// Accumulates block status replies.
struct ExtentScan {
  std::uint64_t size_bytes = 0;
  std::uint64_t offset = 0;
  std::vector<ByteRange> data_extents;

  // `entries` alternates lengths and flags. A hole without the zero flag has undefined content.
  static int add_entries(void* user_data, const char* /*context*/, std::uint64_t /*offset*/,
                         std::uint32_t* entries, std::size_t entry_count, int* /*error*/) {
    auto& scan = *static_cast<ExtentScan*>(user_data);
    for (std::size_t index = 0; index + 1 < entry_count; index += 2) {
      const auto length = std::min<std::uint64_t>(entries[index], scan.size_bytes - scan.offset);
      if (length > 0 && (entries[index + 1] & LIBNBD_STATE_ZERO) == 0) {
        scan.data_extents.push_back({scan.offset, length});
      }
      scan.offset += length;
    }
    return 0;
  }
};

class NbdSource final : public ImageSource {
 public:
  Status add_connections(const std::string& source_name, std::size_t total_count,
                         ServerTimeouts timeouts, const ConnectFunction& connect) {
    while (connections_.size() < total_count) {
      auto connection = std::make_unique<SourceConnection>(source_name, timeouts);
      TRY(connection->connect_handle(connect));
      connections_.push_back(std::move(connection));
    }
    size_bytes_ = nbd_get_size(get_first_handle());
    const std::int64_t max_length = nbd_get_block_size(get_first_handle(), LIBNBD_SIZE_MAXIMUM);
    if (max_length > 0) max_read_length_ = max_length;
    return {};
  }

  [[nodiscard]] nbd_handle* get_first_handle() const { return connections_.front()->get_handle(); }

  [[nodiscard]] std::uint64_t get_size() const override { return size_bytes_; }

  // Whatever the server does not describe counts as data.
  Result<std::vector<ByteRange>> list_data_extents() override {
    ExtentScan scan{.size_bytes = size_bytes_};
    while (scan.offset < size_bytes_) {
      const std::uint64_t offset = scan.offset;
      const Status status =
          connections_.front()->run_command([&](nbd_completion_callback callback) {
            return nbd_aio_block_status(
                get_first_handle(), std::min(size_bytes_ - offset, kMaxBlockStatusLength), offset,
                {.callback = ExtentScan::add_entries, .user_data = &scan}, callback, 0);
          });
      if (!status || scan.offset == offset) return std::vector<ByteRange>{{0, size_bytes_}};
    }
    return std::move(scan.data_extents);
  }

  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override {
    SourceConnection& connection = *connections_[read_count_++ % connections_.size()];
    while (!destination.empty()) {
      const std::size_t length = std::min(destination.size(), max_read_length_);
      TRY(connection.run_command([&](nbd_completion_callback callback) {
        return nbd_aio_pread(connection.get_handle(), destination.data(), length, offset, callback,
                             0);
      }));
      offset += length;
      destination = destination.subspan(length);
    }
    return {};
  }

 private:
  std::vector<std::unique_ptr<SourceConnection>> connections_;
  std::uint64_t size_bytes_ = 0;
  std::size_t max_read_length_ = 32 * kMiB;
  std::atomic<std::size_t> read_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<ImageSource>> connect_nbd_source(const std::string& uri, Duration timeout) {
  const ConnectFunction connect = [&](nbd_handle* handle) {
    return nbd_aio_connect_uri(handle, uri.c_str());
  };
  auto source = std::make_unique<NbdSource>();
  TRY(source->add_connections(uri, 1, {timeout, timeout}, connect));
  // Without this flag, a server may accept only one client at a time.
  if (nbd_can_multi_conn(source->get_first_handle()) == 1) {
    // Further connections only add speed.
    std::ignore = source->add_connections(uri, kMaxConnectionCount,
                                          {kExtraHandshakeTimeout, timeout}, connect);
  }
  return source;
}

Result<std::unique_ptr<ImageSource>> start_nbd_source(std::vector<std::string> server_command,
                                                      const std::string& source_name) {
  std::vector<char*> arguments(server_command.size() + 1);
  std::ranges::transform(server_command, arguments.begin(),
                         [](std::string& argument) { return argument.data(); });
  auto source = std::make_unique<NbdSource>();
  TRY(source->add_connections(
      source_name, kMaxConnectionCount, ServerTimeouts{}, [&](nbd_handle* handle) {
        return nbd_aio_connect_systemd_socket_activation(handle, arguments.data());
      }));
  return source;
}

}  // namespace bootcache
