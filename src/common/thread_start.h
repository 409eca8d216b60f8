#pragma once

#include <functional>
#include <system_error>
#include <thread>
#include <utility>

#include "common/core_pinning.h"

namespace bootcache {

// The result is not joinable if the process is at its limit of threads.
template <typename Thread = std::thread, typename Work>
Thread try_start_thread(Work work) {
  release_core_pinning();
  try {
    return Thread(std::move(work));
  } catch (const std::system_error&) {
    return {};
  }
}

// Repeats `try_start` until it returns true. After 5 s, it ends the process with a message and exit
// code 1, unless disable_thread_start_timeout was called.
void retry_thread_start(const std::function<bool()>& try_start);
void disable_thread_start_timeout();

// Starts a thread that the caller cannot work without, with retry_thread_start.
template <typename Thread = std::thread, typename Work>
Thread start_required_thread(const Work& work) {
  Thread thread;
  retry_thread_start([&] {
    thread = try_start_thread<Thread>(work);
    return thread.joinable();
  });
  return thread;
}

}  // namespace bootcache
