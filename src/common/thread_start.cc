#include "common/thread_start.h"

#include <atomic>
#include <chrono>
#include <cstdlib>

#include "common/log_output.h"

namespace bootcache {
namespace {

constexpr std::chrono::seconds kThreadStartTimeout{5};
constexpr std::chrono::milliseconds kThreadStartInterval{50};

std::atomic<bool> has_thread_start_timeout = true;

}  // namespace

void retry_thread_start(const std::function<bool()>& try_start) {
  const auto deadline = std::chrono::steady_clock::now() + kThreadStartTimeout;
  while (!try_start()) {
    if (has_thread_start_timeout && std::chrono::steady_clock::now() >= deadline) {
      write_fatal_message("bootcache: cannot start a thread; raise 'ulimit -u' or TasksMax\n");
      // Other threads still use the objects that exit() would destroy.
      std::_Exit(EXIT_FAILURE);
    }
    std::this_thread::sleep_for(kThreadStartInterval);
  }
}

void disable_thread_start_timeout() { has_thread_start_timeout = false; }

}  // namespace bootcache
