#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/async/event_loop.h"

namespace bootcache {

// The production BlockingExecutor. Unlike asio::thread_pool, it starts a thread only when all
// others are busy, so an idle daemon has none. Use one pool per device that can hang.
class ThreadPool final : public BlockingExecutor {
 public:
  ThreadPool(std::string thread_name, std::size_t max_thread_count);
  ~ThreadPool() override;

  void submit_work(Callback work) override;

  // Waits for running work. Queued and later work never runs. Call it before destroying the
  // objects that work refers to.
  void stop_threads();

 private:
  void run_worker();

  std::string thread_name_;
  std::size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::deque<Callback> queue_;
  std::vector<std::thread> threads_;
  std::size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace bootcache
