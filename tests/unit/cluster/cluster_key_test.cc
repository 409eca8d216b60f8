#include "cluster/transport/cluster_key.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "cluster/transport/key_store.h"
#include "common/units.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

using std::filesystem::perms;

class ClusterKeyTest : public testing::Test {
 protected:
  void write_file(const std::string& text) const { std::ofstream(path) << text; }

  TemporaryDirectory directory;
  std::string path = directory.get_path() + "/cluster.key";
};

TEST_F(ClusterKeyTest, NewFileIsPrivateAndIsNeverOverwritten) {
  require_value(create_key_file(path));
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms(0600));
  const ClusterKeys keys = require_value(load_key_file(path));
  EXPECT_TRUE(has_error(create_key_file(path), ErrorCode::kAlreadyExists));
  EXPECT_EQ(require_value(load_key_file(path)), keys);
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory.get_path())), 1);
}

TEST_F(ClusterKeyTest, RotationKeepsOldKeyUntilRemovalAndKeepsMode) {
  require_value(create_key_file(path));
  std::filesystem::permissions(path, perms(0640));
  const ClusterKey old_key = require_value(load_key_file(path)).front();
  const ClusterKeys keys = require_value(rotate_key(path));
  EXPECT_THAT(keys, testing::ElementsAre(testing::Ne(old_key), old_key));
  require_value(remove_old_keys(path, keys.front()));
  EXPECT_THAT(require_value(load_key_file(path)), testing::ElementsAre(keys.front()));
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms(0640));
}

TEST_F(ClusterKeyTest, RemovalAfterAnotherRotationChangesNothing) {
  require_value(create_key_file(path));
  const ClusterKey confirmed_key = require_value(rotate_key(path)).front();
  const ClusterKeys keys = require_value(rotate_key(path));
  EXPECT_TRUE(has_error(remove_old_keys(path, confirmed_key), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(require_value(load_key_file(path)), keys);
}

TEST_F(ClusterKeyTest, ConcurrentRotationsLoseNoKey) {
  require_value(create_key_file(path));
  std::array<std::thread, 3> threads;
  for (std::thread& thread : threads)
    thread = std::thread([this] { EXPECT_TRUE(rotate_key(path)); });
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(require_value(load_key_file(path)).size(), 1 + threads.size());
}

TEST_F(ClusterKeyTest, RotationBeyondTheKeyLimitIsRefused) {
  require_value(create_key_file(path));
  for (int index = 0; index < 3; ++index) require_value(rotate_key(path));
  EXPECT_TRUE(has_error(rotate_key(path), ErrorCode::kFailedPrecondition, "maximum of 4"));
}

TEST_F(ClusterKeyTest, LineEndsByteOrderMarkAndLetterCaseDoNotMatter) {
  write_file("bootcache-cluster-keys 1\n" + std::string(64, 'a') + "\n");
  const ClusterKeys expected_keys = require_value(load_key_file(path));
  write_file("\uFEFFbootcache-cluster-keys 1\r\n\r\n" + std::string(64, 'A'));
  EXPECT_EQ(require_value(load_key_file(path)), expected_keys);
  write_file("BOOTCACHE-CLUSTER-KEYS 1\n" + std::string(64, 'A'));
  EXPECT_EQ(require_value(load_key_file(path)), expected_keys);
}

TEST_F(ClusterKeyTest, ErrorsNameTheCauseButNoSecret) {
  EXPECT_TRUE(has_error(load_key_file(path), ErrorCode::kInvalidArgument, path));
  write_file("bootcache-cluster-keys 2\n");
  EXPECT_TRUE(has_error(load_key_file(path), ErrorCode::kInvalidArgument, "format version is 2"));
  write_file("bootcache-cluster-keys 1\n");
  EXPECT_TRUE(has_error(load_key_file(path), ErrorCode::kInvalidArgument, "has 0 keys"));
  const std::string truncated_secret(63, 'a');
  write_file("bootcache-cluster-keys 1\n" + truncated_secret);
  EXPECT_TRUE(has_error(load_key_file(path), ErrorCode::kInvalidArgument, "key 1 is not 64"));
  EXPECT_FALSE(has_error(load_key_file(path), ErrorCode::kInvalidArgument, truncated_secret));
}

TEST_F(ClusterKeyTest, StoreNoticesAChangedFileByItself) {
  require_value(create_key_file(path));
  KeyStore store(path);
  ASSERT_EQ(require_value(store.get_keys()).size(), 1);
  require_value(rotate_key(path));
  const TimePoint deadline = std::chrono::steady_clock::now() + 1min;
  while (require_value(store.get_keys()).size() == 1) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(10ms);
  }
}

TEST_F(ClusterKeyTest, StoreKeepsItsKeysWhileTheFileIsInvalidOrHangs) {
  require_value(create_key_file(path));
  KeyStore store(path);
  const ClusterKeys keys = require_value(store.get_keys());
  write_file("");
  EXPECT_EQ(require_value(store.reload_keys()), keys);

  std::filesystem::remove(path);
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);  // Opening it blocks until it has a writer.
  EXPECT_EQ(require_value(store.reload_keys()), keys);
  const std::fstream writer(path, std::ios::in | std::ios::out);
}

}  // namespace
}  // namespace bootcache
