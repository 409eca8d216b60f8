#include "overlay/overlay_removal.h"

#include <gtest/gtest.h>

#include "support/simulated_file_system.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

struct QueueExecutor final : BlockingExecutor {
  void submit_work(Callback work) override { queue.push_back(std::move(work)); }
  std::vector<Callback> queue;
};

TEST(OverlayRemovalTest, FileIsClosedInTheBackgroundOnlyIfFreeSpaceIsAmple) {
  constexpr const char* kPath = "/data/d1.overlay";
  SimulatedFileSystem file_system;
  ASSERT_TRUE(file_system.create_directories("/data"));
  for (const std::uint64_t capacity_bytes : {2 * kGiB, kGiB / 2}) {
    file_system.set_capacity_bytes(capacity_bytes);
    ASSERT_TRUE(file_system.replace_file(kPath, make_random_bytes(kMiB, 1)));
    QueueExecutor executor;
    const LocalStorage storage{file_system, executor, "/data"};
    ASSERT_TRUE(remove_overlay_file(storage, kPath));
    EXPECT_TRUE(require_value(file_system.list_directory("/data")).empty());
    EXPECT_EQ(executor.queue.size(), capacity_bytes > kGiB ? 1 : 0);
    EXPECT_TRUE(remove_overlay_file(storage, kPath));
  }
}

}  // namespace
}  // namespace bootcache
