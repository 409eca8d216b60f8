#include "frontend/client_identity.h"

#include <gtest/gtest.h>

#include "common/os/socket.h"
#include "common/os/subprocess.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(ClientIdentityTest, ProcessIsAliveOnlyIfPidStartTimeAndBootIdMatch) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/socket";
  const FileDescriptor listener = require_value(listen_on_unix(path));
  const auto [pid, start_time, boot_id] =
      require_value(get_client_identity(require_value(connect_to_unix(path))));
  EXPECT_TRUE(is_process_alive({pid, start_time, boot_id}));
  EXPECT_FALSE(is_process_alive({pid, start_time + 1, boot_id}));
  EXPECT_FALSE(is_process_alive({pid, start_time, "previous boot"}));
  EXPECT_FALSE(is_process_alive({0, 0, boot_id}));
  EXPECT_TRUE(is_process_alive({pid, start_time, ""}));
  EXPECT_TRUE(may_process_be_alive({0, 0, boot_id}));
  EXPECT_FALSE(may_process_be_alive({0, 0, "previous boot"}));

  Subprocess child = require_value(Subprocess::start_process({.arguments = {"true"}}));
  child.wait_for_exit();
  EXPECT_FALSE(is_process_alive({child.get_pid(), 0, boot_id}));
}

}  // namespace
}  // namespace bootcache
