#include "common/os/subprocess.h"

#include <csignal>

#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(SubprocessTest, ArgumentsAreNotInterpretedByAShell) {
  EXPECT_EQ(require_value(run_checked_command({"printf", "%s", "$HOME; *"})), "$HOME; *");
}

TEST(SubprocessTest, FailureReportsTheExitCodeAndStandardError) {
  EXPECT_TRUE(has_error(run_checked_command({"sh", "-c", "echo reason >&2; exit 3"}),
                        ErrorCode::kIoError, "code 3: reason"));
  EXPECT_TRUE(has_error(run_command({"/nonexistent/program"}), ErrorCode::kNotFound));
}

TEST(SubprocessTest, FatalSignalIsReportedInTheExitCode) {
  Subprocess process = require_value(Subprocess::start_process({.arguments = {"sleep", "600"}}));
  EXPECT_EQ(process.poll_exit_code(), std::nullopt);
  process.send_signal(SIGKILL);
  EXPECT_EQ(process.wait_for_exit(), 128 + SIGKILL);
}

}  // namespace
}  // namespace bootcache
