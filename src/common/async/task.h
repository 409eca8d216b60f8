#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "common/intrusive_list.h"

namespace bootcache {
namespace detail {

template <typename T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// A coroutine that starts when it is awaited. It is independent of Asio, so the same logic runs on
// a simulated EventLoop. Errors are returned, never thrown.
//
// A reference or span parameter must stay valid until the task completes. That holds for
// `co_await function(argument)`; a function that is passed to spawn_task takes values instead.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskValue<T> {
    struct ResumeContinuation : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    ResumeContinuation final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  using Value = T;

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

template <typename T>
Task<T> make_ready_task(T value) {
  co_return value;
}

// Owns background tasks. Destroying the scope cancels them by destroying their suspended frames,
// so declare it after the members that they use. A task must not destroy its own scope.
//
// Cancellation does not stop work that a task handed to another thread (async.h). If that work
// refers to the task's frame or its owner, destroy the scope only when is_empty(), or after the
// other thread has stopped.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_tasks(); }

  // Runs `task` inline until it first suspends.
  void spawn_task(Task<> task);

  // Like spawn_task, and passes the task's value, if any, to `on_complete`.
  template <typename T, typename CompletionHandler>
  void spawn_task(Task<T> task, CompletionHandler on_complete) {
    spawn_task(forward_value(std::move(task), std::move(on_complete)));
  }

  void cancel_tasks();
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry : IntrusiveListHook {
    std::coroutine_handle<> handle;
  };
  struct RootTask;

  RootTask run_root_task(Task<> task);

  template <typename T, typename CompletionHandler>
  static Task<> forward_value(Task<T> task, CompletionHandler on_complete) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      on_complete();
    } else {
      on_complete(co_await task);
    }
  }

  IntrusiveList<Entry> entries_;
};

}  // namespace bootcache
