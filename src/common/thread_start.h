#pragma once

#include <system_error>
#include <thread>
#include <utility>

namespace bootcache {

// The result is not joinable if the process is at its limit of threads.
template <typename Thread = std::thread, typename Work>
Thread try_start_thread(Work work) {
  try {
    return Thread(std::move(work));
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace bootcache
