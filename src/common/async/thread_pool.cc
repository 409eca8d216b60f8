#include "common/async/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <system_error>
#include <utility>

namespace bootcache {

ThreadPool::ThreadPool(std::string thread_name, std::size_t max_thread_count, Duration idle_timeout)
    : thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      idle_timeout_(idle_timeout) {}

ThreadPool::~ThreadPool() { stop_threads(); }

void ThreadPool::submit_work(Callback work) {
  {
    const MutexLock lock(mutex_);
    queue_.push_back(std::move(work));
    if (!is_stopped_ && queue_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      try {
        threads_.emplace_back([this] { run_worker(); });
      } catch (const std::system_error&) {
        // At the limit of threads, the existing ones do the work.
        if (threads_.empty()) throw;
      }
    }
  }
  work_available_.notify_one();
}

void ThreadPool::stop_threads() {
  std::vector<std::thread> threads;
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
    threads.swap(threads_);
    if (exited_thread_.joinable()) threads.push_back(std::move(exited_thread_));
  }
  work_available_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

void ThreadPool::disable_idle_timeout() {
  const MutexLock lock(mutex_);
  idle_deadline_ = Clock::time_point::max();
}

void ThreadPool::run_worker() {
  ::pthread_setname_np(::pthread_self(), thread_name_.c_str());
  std::thread previous_thread = run_queued_work();
  if (previous_thread.joinable()) previous_thread.join();
}

std::thread ThreadPool::run_queued_work() {
  MutexLock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    while (!is_stopped_ && queue_.empty() && Clock::now() < idle_deadline_) {
      work_available_.wait_until(lock, idle_deadline_);
    }
    --idle_thread_count_;
    if (is_stopped_) return {};
    if (queue_.empty()) break;
    if (idle_thread_count_ == 0) {
      idle_deadline_ = std::max(idle_deadline_, Clock::now() + idle_timeout_);
    }
    Callback work = std::move(queue_.front());
    queue_.pop_front();
    mutex_.unlock();
    work();
    work = nullptr;
    mutex_.lock();
  }
  const auto entry = std::ranges::find(threads_, std::this_thread::get_id(), &std::thread::get_id);
  std::thread previous_thread = std::exchange(exited_thread_, std::move(*entry));
  threads_.erase(entry);
  return previous_thread;
}

}  // namespace bootcache
