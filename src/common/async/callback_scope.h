#pragma once

#include <memory>
#include <variant>

#include "common/async/event_loop.h"

namespace bootcache {

// Posts callbacks that refer to the scope's owner. Those that have not run when the scope is
// destroyed, which must happen on `loop`, never run.
class CallbackScope {
 public:
  explicit CallbackScope(EventLoop& loop) : loop_(loop) {}
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

  // These two are thread-safe; see EventLoop.
  void post_callback(auto callback) const {
    loop_.post_callback(make_cancellable(std::move(callback)));
  }
  void defer_callback(auto callback) const {
    loop_.defer_callback(make_cancellable(std::move(callback)));
  }

  // Precondition: no other thread is in post_callback or defer_callback.
  void cancel_callbacks() { token_ = std::make_shared<std::monostate>(); }

 private:
  [[nodiscard]] Callback make_cancellable(auto callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)]() mutable {
      if (!token.expired()) callback();
    };
  }

  EventLoop& loop_;
  std::shared_ptr<std::monostate> token_ = std::make_shared<std::monostate>();
};

}  // namespace bootcache
