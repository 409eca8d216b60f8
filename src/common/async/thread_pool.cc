#include "common/async/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <utility>

#include "common/log.h"
#include "common/thread_start.h"

namespace bootcache {

// Its mutex is locked before a pool's.
class ThreadPool::StartRetrier {
 public:
  static inline std::atomic<StartRetrier*> instance = nullptr;  // Never destroyed.

  void add_pool(ThreadPool* pool) {
    const MutexLock lock(mutex_);
    if (!retry_start(pool)) pools_.insert(pool);
    pool_added_.notify_one();
  }

  void remove_pool(ThreadPool* pool) {
    const MutexLock lock(mutex_);
    pools_.erase(pool);
  }

  [[noreturn]] void run_retries() {
    ::pthread_setname_np(::pthread_self(), "thread-retry");
    for (;; std::this_thread::sleep_for(kRetryInterval)) {
      MutexLock lock(mutex_);
      while (pools_.empty()) pool_added_.wait(lock);
      std::erase_if(pools_, retry_start);
    }
  }

  static bool retry_start(ThreadPool* pool) {
    const MutexLock lock(pool->mutex_);
    return pool->start_needed_thread();
  }

 private:
  static constexpr Duration kRetryInterval = 50ms;

  Mutex mutex_;
  std::condition_variable pool_added_;
  std::set<ThreadPool*> pools_ ABSL_GUARDED_BY(mutex_);
};

void ThreadPool::enable_start_retries() {
  if (StartRetrier::instance != nullptr) return;
  StartRetrier::instance = new StartRetrier;
  start_required_thread([] { StartRetrier::instance.load()->run_retries(); }).detach();
  disable_thread_start_timeout();
}

ThreadPool::ThreadPool(std::string thread_name, std::size_t max_thread_count, Duration idle_timeout)
    : thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      idle_timeout_(idle_timeout) {}

ThreadPool::~ThreadPool() { stop_threads(); }

void ThreadPool::submit_work(Callback work) {
  bool has_thread = false;
  {
    const MutexLock lock(mutex_);
    queue_.push_back(std::move(work));
    has_thread = start_needed_thread();
  }
  work_available_.notify_one();
  if (has_thread) return;
  StartRetrier* const retrier = StartRetrier::instance;
  if (retrier == nullptr)
    return retry_thread_start([this] { return StartRetrier::retry_start(this); });
  log_warning("thread_not_started", "name={}", thread_name_);
  retrier->add_pool(this);
}

bool ThreadPool::start_needed_thread() {
  if (is_stopped_ || queue_.size() <= idle_thread_count_ || threads_.size() >= max_thread_count_)
    return true;
  // At the limit of threads, the existing ones do the work.
  if (std::thread thread = try_start_thread([this] { run_worker(); }); thread.joinable())
    threads_.push_back(std::move(thread));
  return !threads_.empty();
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
  if (StartRetrier* const retrier = StartRetrier::instance) retrier->remove_pool(this);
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
