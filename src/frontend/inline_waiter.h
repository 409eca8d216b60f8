#pragma once

#include <coroutine>
#include <utility>

namespace bootcache {

// Lets one task wait for an I/O callback. Unlike WaitQueue, it resumes the task inside that
// callback, without an allocation or another iteration of the loop. It outlives the task.
class InlineWaiter {
 public:
  [[nodiscard]] auto wait_for_resumption() {
    struct Awaiter : std::suspend_always {
      explicit Awaiter(InlineWaiter& owner) : waiter(owner) {}
      ~Awaiter() { waiter.handle_ = nullptr; }  // Also when the task is cancelled.
      void await_suspend(std::coroutine_handle<> handle) { waiter.handle_ = handle; }
      InlineWaiter& waiter;
    };
    return Awaiter(*this);
  }

  // Does nothing if no task waits. The task may destroy this object.
  void resume_task() {
    if (handle_) std::exchange(handle_, nullptr).resume();
  }

 private:
  std::coroutine_handle<> handle_;
};

}  // namespace bootcache
