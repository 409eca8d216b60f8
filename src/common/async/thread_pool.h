#pragma once

#include <condition_variable>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "common/async/event_loop.h"
#include "common/mutex.h"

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

  // Starts one thread for the process, which retries for each pool that cannot start its first
  // thread. Without this call, submit_work blocks in retry_thread_start in such a pool.
  static void enable_start_retries();

 private:
  class StartRetrier;
  using Clock = std::chrono::steady_clock;

  // Starts a thread if queued work needs one. Returns false if no thread can run that work.
  bool start_needed_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_worker();
  // Runs work until the pool stops or this thread is no longer needed. Returns the thread that
  // exited before this one, if the caller must join it.
  std::thread run_queued_work();

  std::string thread_name_;
  std::size_t max_thread_count_;
  Duration idle_timeout_;
  Mutex mutex_;
  std::condition_variable work_available_;
  std::deque<Callback> queue_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::thread> threads_ ABSL_GUARDED_BY(mutex_);
  std::size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::thread exited_thread_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point idle_deadline_ ABSL_GUARDED_BY(mutex_);
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace bootcache
