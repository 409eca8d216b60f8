#include "cli/daemon/termination.h"

#include <sys/eventfd.h>
#include <sys/time.h>

#include <atomic>
#include <csignal>

#include "cluster/transport/async_socket.h"
#include "common/assert.h"
#include "common/log_output.h"

namespace bootcache {
namespace {

// Signal handlers have no other way to reach state. asio::signal_set would start the timeout only
// once the loop runs.
std::atomic<bool> is_requested = false;
int event_descriptor = -1;
itimerval exit_timer{};

void exit_after_timeout(int /*signal_number*/) {
  write_fatal_message(
      "bootcache: shutdown timed out, so I/O in progress was abandoned; check the local disk and "
      "the array\n");
  ::_exit(1);
}

void set_signal_handler(int signal_number, void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  BOOTCACHE_ASSERT(::sigaction(signal_number, &action, nullptr) == 0);
}

}  // namespace

Status install_termination_handlers(Duration timeout) {
  event_descriptor = ::eventfd(0, EFD_CLOEXEC);
  if (event_descriptor < 0) return make_errno_error("cannot create an eventfd");
  const std::int64_t microseconds = std::max<Duration>(timeout, 1us) / 1us;
  exit_timer.it_value = {.tv_sec = microseconds / 1'000'000, .tv_usec = microseconds % 1'000'000};
  set_signal_handler(SIGPIPE, SIG_IGN);
  // A write past RLIMIT_FSIZE fails like one to a full disk.
  set_signal_handler(SIGXFSZ, SIG_IGN);
  set_signal_handler(SIGALRM, exit_after_timeout);
  for (const int signal_number : {SIGTERM, SIGINT}) {
    set_signal_handler(signal_number, [](int) { request_termination(); });
  }
  return {};
}

void request_termination() {
  if (is_requested.exchange(true)) return;
  ::setitimer(ITIMER_REAL, &exit_timer, nullptr);
  ::eventfd_write(event_descriptor, 1);
}

bool is_termination_requested() { return is_requested; }

Task<> wait_for_termination_request(AsioEventLoop& loop) {
  AsyncSocket event(loop, FileDescriptor(::dup(event_descriptor)));
  while (!event.is_readable()) co_await event.wait_until_readable();
}

}  // namespace bootcache
