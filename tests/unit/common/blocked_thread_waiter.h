#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <string>
#include <thread>

namespace bootcache {

// Lets a test hold a lock until another thread has started to wait for it.
class BlockedThreadWaiter {
 public:
  // The other thread calls this just before the call that is expected to block.
  void register_this_thread() { thread_id_ = ::gettid(); }

  // Returns once that thread sleeps in the kernel.
  void wait_until_blocked() const {
    while (thread_id_ == 0 || read_thread_state() != 'S') std::this_thread::yield();
  }

 private:
  // See proc_pid_stat(5): the state follows the parenthesized name.
  [[nodiscard]] char read_thread_state() const {
    std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread_id_.load()));
    std::string line;
    std::getline(file, line);
    return line.at(line.rfind(')') + 2);
  }

  std::atomic<pid_t> thread_id_ = 0;
};

}  // namespace bootcache
