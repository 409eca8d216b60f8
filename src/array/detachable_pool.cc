#include "array/detachable_pool.h"

#include "common/async/thread_pool.h"

namespace bootcache {

struct DetachablePool::State {
  State(EventLoop& loop, std::string thread_name, std::size_t max_thread_count)
      : loop(&loop), threads(std::move(thread_name), max_thread_count) {}

  std::mutex mutex;
  std::condition_variable work_finished;
  EventLoop* loop;  // Null once the pool is destroyed.
  std::size_t pending_work_count = 0;
  ThreadPool threads;
};

DetachablePool::DetachablePool(EventLoop& loop, std::string thread_name,
                               std::size_t max_thread_count)
    : loop_(loop),
      state_(std::make_unique<State>(loop, std::move(thread_name), max_thread_count)) {}

DetachablePool::~DetachablePool() {
  state_->threads.disable_idle_timeout();
  std::unique_lock lock(state_->mutex);
  state_->loop = nullptr;
  if (!join_deadline_) start_join_timeout();
  if (state_->work_finished.wait_until(lock, *join_deadline_,
                                       [this] { return state_->pending_work_count == 0; }))
    return;
  // The threads stay until the process exits. A thread that ended unjoined could race with the
  // exit handlers of OpenSSL.
  std::ignore = state_.release();
}

bool DetachablePool::is_idle() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->pending_work_count == 0;
}

void DetachablePool::submit_work(Function<Callback()> work) {
  {
    const std::scoped_lock lock(state_->mutex);
    ++state_->pending_work_count;
  }
  state_->threads.submit_work([&state = *state_, work = std::move(work)]() mutable {
    Callback on_complete = std::exchange(work, nullptr)();
    const std::scoped_lock lock(state.mutex);
    --state.pending_work_count;
    state.work_finished.notify_one();
    if (state.loop != nullptr) state.loop->post_callback(std::move(on_complete));
  });
}

}  // namespace bootcache
