#include <gmock/gmock.h>
#include <unistd.h>

#include "common/async/asio_event_loop.h"

namespace bootcache {
namespace {

// Only the reporter's signal ends it.
[[gnu::noinline]] void block_until_signal() { EXPECT_EQ(::pause(), -1); }

std::string capture_log_of_callback(Duration threshold, Callback callback) {
  AsioEventLoop loop;
  loop.report_slow_callbacks(threshold);
  loop.post_callback(std::move(callback));
  loop.post_callback([&loop] { loop.request_stop(); });
  testing::internal::CaptureStderr();
  loop.run_until_stopped();
  return testing::internal::GetCapturedStderr();
}

TEST(SlowCallbackReporterTest, ReportNamesTheFunctionThatBlocksTheLoop) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer defers signal handlers";
#endif
  EXPECT_THAT(capture_log_of_callback(500ms, block_until_signal),
              testing::ContainsRegex("slow_callback duration_ms=.*block_until_signal"));
}

TEST(SlowCallbackReporterTest, CallbackBelowTheThresholdIsNotReported) {
  EXPECT_EQ(capture_log_of_callback(1h, [] {}), "");
}

}  // namespace
}  // namespace bootcache
