#include "common/async/inline_executor.h"

#include <pthread.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <fstream>
#include <string>
#include <utility>

#include "common/assert.h"
#include "common/async/asio_event_loop.h"
#include "common/thread_start.h"

namespace bootcache {
namespace {

// Each check is a wake-up, which costs more than several calls.
constexpr Duration kCheckInterval = 10ms;
constexpr Duration kMaxCallDuration = 1ms;
constexpr int kFallbackCheckCount = 500ms / kCheckInterval;

// A thread that has only been preempted is runnable. Returns false if the state is unavailable.
bool is_thread_runnable(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/stat"), line);
  return line.find(") R ") != std::string::npos;
}

}  // namespace

class InlineExecutors::LoopExecutor final : public BlockingExecutor {
 public:
  LoopExecutor(InlineExecutors& owner, AsioEventLoop& loop) : owner_(owner), loop_(loop) {}

  void submit_work(Callback work) override {
    submit_work_with_completion(loop_, [work = std::move(work)]() mutable {
      work();
      return [] {};
    });
  }

  void submit_work_with_completion(EventLoop& loop, Function<Callback()> work) override {
    BOOTCACHE_ASSERT(&loop == &loop_);
    {
      const MutexLock lock(mutex_);
      queue_.push_back(std::move(work));
    }
    // The capture fits into a Callback without an allocation.
    loop_.post_unlocked_call([this] { run_next_call(); });
  }

  // Returns whether further checks are needed.
  bool check_progress() {
    const MutexLock lock(mutex_);
    const bool has_new_call = std::exchange(has_new_call_, false);
    if (remaining_fallback_check_count_ > 0) --remaining_fallback_check_count_;
    if (is_in_call_ && loop_.get_time() - call_start_time_ > kMaxCallDuration &&
        (substitute_.joinable() || !is_thread_runnable(thread_id_))) {
      remaining_fallback_check_count_ = kFallbackCheckCount;
      if (!substitute_.joinable()) {
        substitute_ = try_start_thread<std::jthread>(
            [this](const std::stop_token& token) { run_substitute(token); });
      }
    }
    return has_new_call || is_in_call_ || remaining_fallback_check_count_ > 0;
  }

 private:
  // It blocks only the loop's own thread, and without the loop's lock.
  void run_next_call() {
    Function<Callback()> work;
    if (!begin_call(work))
      return owner_.fallback_.submit_work_with_completion(loop_, std::move(work));
    owner_.wake_watchdog();
    Callback completion = work();
    end_call();
    const auto lock = loop_.lock_loop();
    std::exchange(completion, nullptr)();
  }

  // Takes the oldest `work`, and returns false if it must not run on this thread.
  bool begin_call(Function<Callback()>& work) {
    const MutexLock lock(mutex_);
    work = std::move(queue_.front());
    queue_.pop_front();
    if (remaining_fallback_check_count_ > 0) return false;
    thread_local const pid_t current_thread_id = ::gettid();
    thread_id_ = current_thread_id;
    call_start_time_ = loop_.get_time();
    is_in_call_ = has_new_call_ = true;
    return true;
  }

  void end_call() {
    std::jthread substitute;  // Stopped and joined after the mutex is released.
    const MutexLock lock(mutex_);
    is_in_call_ = false;
    substitute.swap(substitute_);
  }

  // It polls `stop_token`, because Asio defers what the loop's own thread posts during a callback.
  void run_substitute(const std::stop_token& stop_token) {
    boost::asio::io_context& io_context = loop_.get_io_context();
    while (!stop_token.stop_requested() && !io_context.stopped()) io_context.run_one_for(1ms);
  }

  InlineExecutors& owner_;
  AsioEventLoop& loop_;
  Mutex mutex_;
  std::deque<Function<Callback()>> queue_ ABSL_GUARDED_BY(mutex_);
  pid_t thread_id_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint call_start_time_ ABSL_GUARDED_BY(mutex_);
  bool is_in_call_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_new_call_ ABSL_GUARDED_BY(mutex_) = false;
  int remaining_fallback_check_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::jthread substitute_ ABSL_GUARDED_BY(mutex_);
};

InlineExecutors::InlineExecutors(BlockingExecutor& fallback) : fallback_(fallback) {}

InlineExecutors::~InlineExecutors() {
  watchdog_.request_stop();
  wake_watchdog();
}

BlockingExecutor& InlineExecutors::get_executor(EventLoop& loop) {
  auto* const asio_loop = dynamic_cast<AsioEventLoop*>(&loop);
  if (asio_loop == nullptr) return fallback_;
  const MutexLock lock(mutex_);
  if (!watchdog_.joinable()) {
    watchdog_ = try_start_thread<std::jthread>(
        [this](const std::stop_token& token) { run_watchdog(token); });
    if (!watchdog_.joinable()) return fallback_;
  }
  std::unique_ptr<LoopExecutor>& executor = executors_[&loop];
  if (!executor) executor = std::make_unique<LoopExecutor>(*this, *asio_loop);
  return *executor;
}

void InlineExecutors::wake_watchdog() {
  if (is_watchdog_idle_ && is_watchdog_idle_.exchange(false)) is_watchdog_idle_.notify_one();
}

void InlineExecutors::run_watchdog(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "inline-watchdog");
  while (!stop_token.stop_requested()) {
    // The flag is set first, so a call that this check misses clears it.
    is_watchdog_idle_ = true;
    if (check_executors() || stop_token.stop_requested()) is_watchdog_idle_ = false;
    is_watchdog_idle_.wait(true);
    std::this_thread::sleep_for(kCheckInterval);
  }
}

bool InlineExecutors::check_executors() {
  const MutexLock lock(mutex_);
  bool is_active = false;
  for (const auto& [loop, executor] : executors_) is_active |= executor->check_progress();
  return is_active;
}

}  // namespace bootcache
