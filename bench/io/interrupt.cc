#include "bench/io/interrupt.h"

#include <atomic>
#include <csignal>
#include <thread>

#include "bench/io/clock.h"

namespace bootcache::bench {
namespace {

std::atomic<int> received_signal = 0;

}  // namespace

void install_interrupt_handler() {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int number) { received_signal = number; });
  }
}

Result<bool> wait_until(const std::function<bool()>& is_satisfied, TimePoint deadline) {
  while (received_signal == 0) {
    if (is_satisfied()) return true;
    if (get_steady_time() >= deadline) return false;
    std::this_thread::sleep_until(std::min<TimePoint>(deadline, get_steady_time() + 20ms));
  }
  return make_error(ErrorCode::kUnavailable, "interrupted by signal {}", received_signal.load());
}

Status sleep_until(TimePoint deadline) {
  TRY(wait_until([] { return false; }, deadline));
  return {};
}

Status retry_until_success(const std::function<Status()>& attempt, Duration timeout) {
  Status status = attempt();
  if (!status)
    TRY(wait_until([&] { return (status = attempt()).has_value(); }, get_steady_time() + timeout));
  return status;
}

}  // namespace bootcache::bench
