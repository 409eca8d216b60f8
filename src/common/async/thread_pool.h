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
// others are busy, and its idle threads exit after `idle_timeout` in which some thread was always
// idle. Use one pool per device that can hang.
class ThreadPool final : public BlockingExecutor {
 public:
  ThreadPool(std::string thread_name, std::size_t max_thread_count, Duration idle_timeout = 10s);
  ~ThreadPool() override;

  void submit_work(Callback work) override;

  // Waits for running work. Queued and later work never runs. Call it before destroying the
  // objects that work refers to.
  void stop_threads();

  // Afterwards, only stop_threads ends threads.
  void disable_idle_timeout();

 private:
  using Clock = std::chrono::steady_clock;

  void run_worker();
  // Moves this thread to `exited_thread_`, and joins the previous one after releasing `lock`.
  void remove_current_thread(std::unique_lock<std::mutex> lock);

  std::string thread_name_;
  std::size_t max_thread_count_;
  Duration idle_timeout_;
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::deque<Callback> queue_;
  std::vector<std::thread> threads_;
  std::size_t idle_thread_count_ = 0;
  std::thread exited_thread_;
  Clock::time_point idle_deadline_;
  bool is_stopped_ = false;
};

}  // namespace bootcache
