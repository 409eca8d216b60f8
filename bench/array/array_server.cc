#include "bench/array/array_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "bench/array/array_connection.h"
#include "common/log.h"

namespace bootcache::bench {

ArrayServer::ArrayServer(ArrayModel& model, FileDescriptor listener, std::size_t thread_count)
    : model_(model), listener_(std::move(listener)), workers_(thread_count) {
  for (Worker& worker : workers_) worker.loop.start_thread("array");
  accept_thread_ = std::thread([this] { accept_connections(); });
}

ArrayServer::~ArrayServer() {
  ::shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  for (Worker& worker : workers_) worker.loop.stop_thread();
}

void ArrayServer::accept_connections() {
  for (std::size_t index = 0;; ++index) {
    FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EINVAL) return;  // The destructor has shut the listener down.
      log_warning("array_accept_failed", "errno={}", errno);
      std::this_thread::sleep_for(10ms);
      continue;
    }
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    Worker& worker = workers_[index % workers_.size()];
    worker.loop.post_callback([this, &worker, socket = std::move(socket)]() mutable {
      worker.connections.spawn_task(serve_array_connection(worker.loop, model_, std::move(socket)));
    });
  }
}

}  // namespace bootcache::bench
