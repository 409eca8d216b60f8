#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "common/os/file_system.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// A file in /dev/shm is mapped after its first value, and one on a disk is written each time.
TEST(VolatileValueTest, AnotherHandleLoadsEachStoredValue) {
  FileSystem& file_system = get_posix_file_system();
  for (const std::string& directory : {std::string("/dev/shm"), testing::TempDir()}) {
    const std::string path = fmt::format("{}/volatile-value-{}", directory, ::getpid());
    const absl::Cleanup remove_file = [&] { std::ignore = file_system.remove_file(path); };
    const auto writer =
        require_value(file_system.open_volatile_value(path, OpenMode::kCreateIfMissing));
    const auto reader = require_value(file_system.open_volatile_value(path, OpenMode::kReadOnly));
    for (std::uint64_t value = 1; value <= 3; ++value) {
      ASSERT_TRUE(writer->store_value(/*key=*/7, value));
      EXPECT_EQ(require_value(reader->load_value(/*key=*/7)), value) << path;
      EXPECT_EQ(require_value(reader->load_value(/*key=*/8)), 0U) << path;
    }
  }
}

}  // namespace
}  // namespace bootcache
