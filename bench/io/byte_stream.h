#pragma once

#include <memory>

#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/bytes.h"
#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace bootcache::bench {

// A buffered stream socket. Callers generate and check bytes inside its buffers, so only the kernel
// copies them. One task may read while another writes. Destroy the stream when either is cancelled.
class ByteStream {
 public:
  ByteStream(AsioEventLoop& loop, FileDescriptor socket);
  ByteStream(const ByteStream&) = delete;
  ByteStream& operator=(const ByteStream&) = delete;
  ~ByteStream();

  // Returns exactly `length` bytes, valid until the next read, or kUnavailable if the stream ends.
  Task<Result<ByteSpan>> read_bytes(std::size_t length);

  template <Encodable T>
  Task<Result<T>> read_object() {
    const ByteSpan bytes = CO_TRY(co_await read_bytes(sizeof(T)));
    co_return ByteReader(bytes).read_value<T>();
  }

  // Appends `length` bytes to the output. The caller fills them before its next call.
  MutableByteSpan extend_output(std::size_t length);
  void append_bytes(ByteSpan bytes);
  void append_object(const Encodable auto& object) { append_bytes(view_object_bytes(object)); }

  // Starts sending the appended bytes. After a send error, output is discarded and reads fail.
  void send_output();
  // Returns when the kernel has accepted all output.
  Task<> wait_until_sent();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace bootcache::bench
