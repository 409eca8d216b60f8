#include "common/async/readiness_watcher.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <thread>

#include "common/async/async.h"
#include "common/os/file_descriptor.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

Task<bool> wait_for_first_event(AsioEventLoop& loop, const FileDescriptor& descriptor) {
  WaitQueue events(loop);
  const ReadinessWatcher watcher(loop, descriptor.get(), [&](Readiness) { events.notify_all(); });
  co_return co_await events.wait_for_notification(/*timeout=*/60s);
}

// A deferred task registers the descriptor while the idle loop's thread is in epoll_wait. On one
// core, that thread preempts it, and receives the event before any operation is queued.
TEST(ReadinessWatcherTest, WatcherCreatedByAnotherThreadReportsEarlierInput) {
  const std::jthread caller_thread([] {
    pin_to_current_core();
    const FileDescriptor descriptor(::eventfd(1, EFD_CLOEXEC));
    AsioEventLoop caller_loop;
    TaskScope scope;
    EventLoopPool workers("test", 1);
    AsioEventLoop& loop = workers.select_loop();
    for (int attempt = 0; attempt < 200; ++attempt) {
      run_until_complete(caller_loop, sleep_for(caller_loop, 200us));  // Both loops become idle.
      Task<bool> task =
          run_on_loop(caller_loop, loop, scope, wait_for_first_event(loop, descriptor));
      ASSERT_TRUE(run_until_complete(caller_loop, std::move(task))) << "attempt=" << attempt;
    }
  });
}

}  // namespace
}  // namespace bootcache
