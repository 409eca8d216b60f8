#pragma once

#include <deque>
#include <thread>

#include "bench/array/array_model.h"
#include "common/asio_event_loop.h"
#include "common/socket.h"
#include "common/task.h"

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

// Returns the URI of an export, or of the repository if `export_name` is empty.
std::string format_array_uri(const NetworkAddress& array_address,
                             std::string_view export_name = "");

}  // namespace bootcache::bench
