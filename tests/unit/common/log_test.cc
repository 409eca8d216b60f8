#include "common/log.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace bootcache {
namespace {

TEST(LogTest, RepeatedWarningIsRateLimitedAndHidesNoOtherEvent) {
  testing::internal::CaptureStderr();
  for (int index = 0; index < 1000; ++index) log_warning("repeated_event", "index={}", index);
  log_warning("other_event", "index=0");
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_LT(std::ranges::count(output, '\n'), 50);
  EXPECT_TRUE(output.ends_with("other_event index=0\n"));
}

TEST(LogTest, ValueEndsNeitherTheLineNorItsQuotes) {
  testing::internal::CaptureStderr();
  log_error("escaped_event", "error=\"{}\" count={}", std::string("a\nb\r\x1b \"c\" \\"), 2);
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_EQ(output.substr(output.find("error=")), R"(error="a\nb\x0d\x1b \"c\" \\" count=2)"
                                                  "\n");
}

}  // namespace
}  // namespace bootcache
