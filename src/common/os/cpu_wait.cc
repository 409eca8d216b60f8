#include "common/os/cpu_wait.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

namespace bootcache {

Duration read_cpu_wait_time(std::int32_t pid) {
  // Bounds the cost for a process with many I/O threads.
  constexpr int kMaxThreadCount = 16;
  Duration max_wait_time{};
  std::error_code error;
  std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error);
  for (int count = 0; count < kMaxThreadCount && thread != end(thread); ++count) {
    std::int64_t run_ns = 0;
    std::int64_t wait_ns = 0;
    std::ifstream(thread->path() / "schedstat") >> run_ns >> wait_ns;
    max_wait_time = std::max<Duration>(max_wait_time, std::chrono::nanoseconds(wait_ns));
    thread.increment(error);
  }
  return max_wait_time;
}

}  // namespace bootcache
