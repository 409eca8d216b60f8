#pragma once

#include <cstdint>
#include <memory>

#include "common/async/asio_event_loop.h"

namespace bootcache {

enum class Readiness : std::uint8_t { kInput, kOutput, kHangup };

// Reports a descriptor's edge-triggered epoll events on an event loop, with no system call or
// allocation per event. Asio's public operations cost one extra call each: async_wait an epoll_ctl,
// and async_read_some a recv that fails with EAGAIN (journal/event-loop.md).
class ReadinessWatcher {
 public:
  // Calls `on_ready` whenever input arrives, and after a hangup. An event may be spurious.
  // `on_ready` may destroy the watcher. `descriptor` outlives it.
  ReadinessWatcher(AsioEventLoop& loop, int descriptor, Function<void(Readiness)> on_ready);
  ReadinessWatcher(const ReadinessWatcher&) = delete;
  ReadinessWatcher& operator=(const ReadinessWatcher&) = delete;
  ~ReadinessWatcher();

  // If not, no event follows, and a socket has been shut down.
  [[nodiscard]] bool is_registered() const;

  // Requests one kOutput event. Call it after a write has found the descriptor full.
  void request_output_event();

 private:
  class Registration;

  void dispatch_event(Readiness readiness);

  AsioEventLoop& loop_;
  int descriptor_;
  Function<void(Readiness)> on_ready_;
  std::unique_ptr<Registration> registration_;
};

}  // namespace bootcache
