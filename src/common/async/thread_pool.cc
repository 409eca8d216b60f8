#include "common/async/thread_pool.h"

#include <pthread.h>

namespace bootcache {

ThreadPool::ThreadPool(std::string thread_name, std::size_t max_thread_count)
    : thread_name_(std::move(thread_name)), max_thread_count_(max_thread_count) {}

ThreadPool::~ThreadPool() { stop_threads(); }

void ThreadPool::submit_work(Callback work) {
  {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(std::move(work));
    if (!is_stopped_ && queue_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this] { run_worker(); });
    }
  }
  work_available_.notify_one();
}

void ThreadPool::stop_threads() {
  std::vector<std::thread> threads;
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    threads.swap(threads_);
  }
  work_available_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

void ThreadPool::run_worker() {
  ::pthread_setname_np(::pthread_self(), thread_name_.c_str());
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    work_available_.wait(lock, [this] { return is_stopped_ || !queue_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) return;
    Callback work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    work();
    work = nullptr;
    lock.lock();
  }
}

}  // namespace bootcache
