#pragma once

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "common/os/socket.h"
#include "frontend/frontend.h"
#include "support/memory_block_device.h"
#include "support/test_helpers.h"

namespace bootcache {

// Exports a MemoryDisk on a Unix socket from a worker thread. The test's thread is the client.
class ExportFixture : public testing::Test, private SocketProvider {
 protected:
  static constexpr std::uint64_t kDiskBytes = 36 * kMiB;

  explicit ExportFixture(FrontendProtocol protocol) : protocol_(protocol) { start_export(); }

 public:
  ~ExportFixture() override { workers_.stop_threads(); }

 protected:
  static const Bytes& get_initial_content() {
    static const Bytes content = make_random_bytes(kDiskBytes, /*seed=*/1);
    return content;
  }

  static bool is_initial_content(std::uint64_t offset, ByteSpan bytes) {
    return to_text(bytes) == to_text(get_initial_content()).substr(offset, bytes.size());
  }

  // Calls `function` on the export's loop, where it may use `disk`.
  template <typename Work>
  std::invoke_result_t<Work> call_on_loop(Work function) {
    std::packaged_task<std::invoke_result_t<Work>()> task(function);
    auto result = task.get_future();
    loop_.post_callback(std::move(task));
    return result.get();
  }

  // Polls `predicate` on the export's loop. Returns false after a timeout.
  template <typename Predicate>
  bool wait_until(Predicate predicate) {
    const TimePoint deadline = loop_.get_time() + 60s;
    while (!call_on_loop(predicate)) {
      if (loop_.get_time() > deadline) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  }

  void start_export() {
    export_ = call_on_loop([this] {
      return require_value(frontend_->start_export(
          loop_, {.protocol = protocol_, .socket_path = socket_path, .export_name = "lab-1"},
          disk));
    });
  }

  // The result is ready when stop_serving has completed.
  std::future<void> stop_export() {
    return call_on_loop([this] {
      std::promise<void> promise;
      std::future<void> stopped = promise.get_future();
      tasks_.spawn_task(export_->stop_serving(),
                        [promise = std::move(promise)]() mutable { promise.set_value(); });
      return stopped;
    });
  }

  // Abandons the requests in progress, as the death of the process would.
  void destroy_export() {
    call_on_loop([this] { export_.reset(); });
  }

 private:
  Result<FileDescriptor> open_listening_socket(const std::string& path,
                                               FrontendProtocol /*protocol*/) override {
    return listen_on_unix(path);
  }
  void remove_socket(const std::string& path) override { ::unlink(path.c_str()); }

  FrontendProtocol protocol_;
  TemporaryDirectory directory_;
  EventLoopPool workers_{"worker", 1};
  std::unique_ptr<Frontend> frontend_ = make_socket_frontend(workers_, *this);
  EventLoop& loop_ = frontend_->select_loop();

 protected:
  const std::string socket_path = directory_.get_path() + "/socket";
  MemoryDisk disk{loop_, get_initial_content()};

 private:
  std::unique_ptr<DeviceExport> export_;
  TaskScope tasks_;
};

}  // namespace bootcache
