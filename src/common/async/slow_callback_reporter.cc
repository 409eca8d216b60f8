#include "common/async/slow_callback_reporter.h"

#include <absl/debugging/symbolize.h>
#include <execinfo.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>
#include <span>

#include "common/log.h"

namespace bootcache {
namespace {

// Without constinit, a thread's first access could run thread_local initializers, which allocate.
constinit thread_local std::array<void*, 24> sampled_frames{};
constinit thread_local std::atomic<int> sampled_frame_count = 0;

void sample_stack(int /*signal_number*/) {
  const int saved_errno = errno;
  sampled_frame_count = ::backtrace(sampled_frames.data(), sampled_frames.size());
  errno = saved_errno;
}

void install_stack_sampler() {
  ::backtrace(sampled_frames.data(), 1);  // The first call allocates, which a handler must not.
  struct sigaction action{};
  action.sa_handler = sample_stack;
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGRTMIN, &action, nullptr);
}

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

SlowCallbackReporter::SlowCallbackReporter(Duration threshold)
    : start_time_(std::chrono::steady_clock::now()), start_cpu_time_(get_thread_cpu_time()) {
  static std::once_flag installation;
  std::call_once(installation, install_stack_sampler);
  sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = ::gettid();
  has_timer_ = ::timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0;
  const itimerspec expiry{.it_value = {.tv_sec = threshold / 1s, .tv_nsec = threshold % 1s / 1ns}};
  if (has_timer_) ::timer_settime(timer_, /*flags=*/0, &expiry, nullptr);
}

SlowCallbackReporter::~SlowCallbackReporter() {
  if (has_timer_) ::timer_delete(timer_);
  const int frame_count = sampled_frame_count.exchange(0);
  if (frame_count == 0) return;
  const Duration duration = std::chrono::steady_clock::now() - start_time_;
  const Duration cpu_time = get_thread_cpu_time() - start_cpu_time_;
  std::string stack;
  for (const void* frame : std::span(sampled_frames).first(frame_count)) {
    std::array<char, 128> name{};
    if (absl::Symbolize(frame, name.data(), name.size())) stack += fmt::format("{};", name.data());
  }
  log_info("slow_callback", "duration_ms={} cpu_ms={} stack=\"{}\"", duration / 1ms, cpu_time / 1ms,
           stack);
}

}  // namespace bootcache
