#pragma once

#include <deque>
#include <thread>

#include "bench/array/array_model.h"
#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/os/socket.h"

namespace bootcache::bench {

// Serves `model` over NBD to the clients of a listening TCP socket, until destruction.
class ArrayServer {
 public:
  ArrayServer(ArrayModel& model, FileDescriptor listener, std::size_t thread_count);
  ~ArrayServer();

 private:
  struct Worker {
    AsioEventLoop loop;
    TaskScope connections;
  };

  void accept_connections();

  ArrayModel& model_;
  FileDescriptor listener_;
  std::deque<Worker> workers_;
  std::thread accept_thread_;
};

}  // namespace bootcache::bench
