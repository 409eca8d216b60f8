#pragma once

#include <memory>

#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/bytes.h"
#include "common/os/socket.h"

namespace bootcache {

// A non-blocking socket whose readiness tasks can await. It owns no buffer, so an idle connection
// costs almost no memory. Tasks run on `loop`, may be cancelled, and must not outlive the socket.
class AsyncSocket {
 public:
  AsyncSocket(AsioEventLoop& loop, FileDescriptor socket);
  ~AsyncSocket();

  // Tries each of `addresses`. `set_options` gets each socket before it connects.
  static Task<Result<std::unique_ptr<AsyncSocket>>> connect_to_address(
      AsioEventLoop& loop, IpAddresses addresses, std::uint16_t port,
      void (*set_options)(const FileDescriptor&));

  // At most one task may wait for each direction. A wake-up may be spurious.
  Task<> wait_until_readable();
  Task<> wait_until_writable();

  // The functions below may be called on any thread.

  // Both return the number of bytes transferred, which is zero if the call would block. The end of
  // the stream is kUnavailable.
  Result<std::size_t> receive_bytes(MutableByteSpan destination);
  Result<std::size_t> send_bytes(ByteSpan bytes);

  // For a listening socket. The result is empty if no connection is waiting.
  Result<FileDescriptor> accept_connection();

  [[nodiscard]] bool is_readable() const;
  [[nodiscard]] bool is_closed_by_peer() const;
  // For TCP sockets. They return false and zero for others.
  [[nodiscard]] bool is_retransmitting() const;
  [[nodiscard]] Duration get_round_trip_time() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
  int descriptor_;
};

}  // namespace bootcache
