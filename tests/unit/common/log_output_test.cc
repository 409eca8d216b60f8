#include "common/log_output.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "common/assert.h"

namespace bootcache {
namespace {

// Each test runs in a child process, because start_log_thread cannot be undone.
class LogOutputDeathTest : public testing::Test {
 protected:
  LogOutputDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  // Replaces stderr with a pipe, and logs more than the pipe and the queue hold.
  void overflow_blocked_log() {
    original_descriptor = ::dup(STDERR_FILENO);
    BOOTCACHE_ASSERT(::pipe(pipe_descriptors.data()) == 0);
    ::dup2(pipe_descriptors[1], STDERR_FILENO);
    start_log_thread();
    for (int index = 0; index < 10'000; ++index) log_info("test_event", "index={}", index);
  }

  int original_descriptor = -1;
  std::array<int, 2> pipe_descriptors{};
};

TEST_F(LogOutputDeathTest, FatalMessageFollowsTheQueuedLines) {
  const auto fail_after_logging = [] {
    start_log_thread();
    for (int index = 0; index < 100; ++index) log_info("test_event", "index={}", index);
    BOOTCACHE_ASSERT(false);
  };
  EXPECT_DEATH(fail_after_logging(), "index=99\n.*assertion failed");
}

TEST_F(LogOutputDeathTest, BlockedLogPreventsNoExit) {
  const auto exit_with_blocked_log = [this] {
    overflow_blocked_log();
    write_fatal_message("failure\n");
    std::_Exit(3);
  };
  EXPECT_EXIT(exit_with_blocked_log(), testing::ExitedWithCode(3), "");
}

TEST_F(LogOutputDeathTest, UnblockedLogReportsTheDroppedLines) {
  const auto read_log = [this] {
    overflow_blocked_log();
    std::string text;
    for (std::array<char, 4096> buffer{}; text.find("dropped count=") == std::string::npos;)
      text.append(buffer.data(), ::read(pipe_descriptors[0], buffer.data(), buffer.size()));
    ::dup2(original_descriptor, STDERR_FILENO);
    write_fatal_message(text.substr(text.find("warning")));
    std::_Exit(0);
  };
  EXPECT_EXIT(read_log(), testing::ExitedWithCode(0), "warning log_lines_dropped count=[1-9]");
}

}  // namespace
}  // namespace bootcache
