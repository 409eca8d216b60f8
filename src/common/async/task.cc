#include "common/async/task.h"

namespace bootcache {

// A coroutine that starts at once, is listed in its scope while it runs, and destroys itself.
struct TaskScope::RootTask {
  struct promise_type {
    promise_type(TaskScope& scope, const Task<>& /*task*/) {
      entry.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.entries_.push_back(entry);
    }

    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    Entry entry;
  };
};

TaskScope::RootTask TaskScope::run_root_task(Task<> task) { co_await task; }

void TaskScope::spawn_task(Task<> task) { run_root_task(std::move(task)); }

void TaskScope::cancel_tasks() {
  while (!entries_.empty()) entries_.back().handle.destroy();
}

}  // namespace bootcache
