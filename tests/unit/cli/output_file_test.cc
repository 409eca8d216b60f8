#include "cli/framework/output_file.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(OutputFileTest, NeverReplacesALinkThatAppearsBeforeTheCommit) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/disk.raw";
  {
    OutputFile output(path);
    ASSERT_TRUE(output.create_file());
    std::filesystem::create_symlink("missing", path);
    EXPECT_TRUE(has_error(output.commit_file(), ErrorCode::kAlreadyExists));
  }
  EXPECT_TRUE(has_error(OutputFile(path).create_file(), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(std::filesystem::is_symlink(path));
  EXPECT_EQ(require_value(get_posix_file_system().list_directory(directory.get_path())).size(), 1U);
}

}  // namespace
}  // namespace bootcache
