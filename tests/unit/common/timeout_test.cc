
#include "common/async/asio_event_loop.h"
#include "common/async/async.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

Task<Result<int>> return_after_delay(EventLoop& loop, Duration delay) {
  co_await sleep_for(loop, delay);
  co_return 7;
}

TEST(TimeoutTest, ReturnsTheValueOrTheTimeoutError) {
  AsioEventLoop loop;
  const auto run_with_timeout = [&](Duration delay, Duration timeout) {
    return run_until_complete(loop, apply_timeout(loop, return_after_delay(loop, delay), timeout,
                                                  make_error(ErrorCode::kTimeout, "expired")));
  };
  EXPECT_EQ(require_value(run_with_timeout(1ms, 1h)), 7);
  EXPECT_TRUE(has_error(run_with_timeout(1h, 1ms), ErrorCode::kTimeout, "expired"));
}

}  // namespace
}  // namespace bootcache
