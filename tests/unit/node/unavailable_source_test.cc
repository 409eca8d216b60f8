#include "node/warm_up.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

// The image "external" is published with --no-copy, and its source hangs.
class UnavailableSourceTest : public NodeFixture {
 protected:
  static constexpr const char* kExternalPath = "/external.raw";

  UnavailableSourceTest() {
    require_value(cluster.array_file_system.replace_file(kExternalPath, external_content));
    MemoryImageSource source(external_content);
    external_version_ = require_value(
        publish_image(cluster.repository.get_writer(), source,
                      {.image_name = "external", .external_data_object = kExternalPath}));
    cluster.array.set_object_hung(kExternalPath, true);
  }

  Future<Result<WarmUpReport>> start_external_warm_up(bool is_check_only = false) {
    return start_task(cluster.loop, scope_,
                      warm_version(cluster.runtime, *network, cluster.repository.get_catalog(),
                                   external_version_, {.is_check_only = is_check_only}));
  }

  const Bytes external_content = make_random_bytes(200 * kBlockSize, /*seed=*/2);

 private:
  ImageVersion external_version_;
  TaskScope scope_;
};

TEST_F(UnavailableSourceTest, WarmUpFailsOnAllNodesInOneRound) {
  start_nodes(12);
  const auto result = start_external_warm_up();
  ASSERT_TRUE(cluster.clock.wait_until([&] { return result.is_ready(); }, 40s));
  EXPECT_TRUE(has_error(result.get_value(), ErrorCode::kUnavailable, "source"));
}

TEST_F(UnavailableSourceTest, WarmUpOutlastsAPauseOfTenSeconds) {
  start_nodes(3);
  const auto result = start_external_warm_up();
  cluster.clock.advance_time(10s);
  cluster.array.set_object_hung(kExternalPath, false);
  ASSERT_TRUE(cluster.clock.wait_until([&] { return result.is_ready(); }, 10s));
  EXPECT_TRUE(require_value(result.get_value()).failed_node_names.empty());
  EXPECT_EQ(cluster.array.get_repeated_read_count(), 0);
}

TEST_F(UnavailableSourceTest, WarmUpUsesTheSuccessorsOfANodeThatLacksTheSource) {
  cluster.array.set_object_hung(kExternalPath, false);
  start_nodes(3);
  const auto check = start_external_warm_up(/*is_check_only=*/true);  // It loads the map.
  ASSERT_TRUE(cluster.clock.wait_until([&] { return check.is_ready(); }, 10s));
  get_node(1).set_array_unmounted(true);
  const auto result = start_external_warm_up();
  ASSERT_TRUE(cluster.clock.wait_until([&] { return result.is_ready(); }, 20s));
  ASSERT_TRUE(result.get_value()) << result.get_value().error().message;
  EXPECT_EQ(result.get_value()->cached_block_count, 200);
  EXPECT_TRUE(result.get_value()->failed_node_names.empty());
}

TEST_F(UnavailableSourceTest, WarmUpUsesTheSuccessorsOfANodeThatGetsIoErrors) {
  cluster.array.set_object_hung(kExternalPath, false);
  start_nodes(3);
  const auto check = start_external_warm_up(/*is_check_only=*/true);  // It loads the map.
  ASSERT_TRUE(cluster.clock.wait_until([&] { return check.is_ready(); }, 10s));
  get_node(1).get_process()->array.inject_read_fault(ArrayReadFault::kIoError,
                                                     SimulatedArrayClient::kAlways);
  const auto result = start_external_warm_up();
  ASSERT_TRUE(cluster.clock.wait_until([&] { return result.is_ready(); }, 20s));
  ASSERT_TRUE(result.get_value()) << result.get_value().error().message;
  EXPECT_EQ(result.get_value()->cached_block_count, 200);
  EXPECT_TRUE(result.get_value()->failed_node_names.empty());
}

TEST_F(UnavailableSourceTest, WarmUpOfADeletedSourceNamesTheFile) {
  cluster.array.set_object_hung(kExternalPath, false);
  require_value(cluster.array_file_system.remove_file(kExternalPath));
  start_nodes(3);
  const auto result = start_external_warm_up();
  ASSERT_TRUE(cluster.clock.wait_until([&] { return result.is_ready(); }, 20s));
  EXPECT_TRUE(has_error(result.get_value(), ErrorCode::kUnavailable, kExternalPath));
}

TEST_F(UnavailableSourceTest, PublishOfACopyEndsTheBackoffOfPreloading) {
  cluster.array.set_object_hung(kExternalPath, false);
  require_value(cluster.array_file_system.remove_file(kExternalPath));
  use_preloading = true;
  start_nodes(1);
  cluster.clock.advance_time(3h);
  ASSERT_EQ(sum_metric("bootcache_preload_incomplete_versions"), 1);
  cluster.repository.publish_image("external", external_content);
  cluster.clock.advance_time(20s);
  EXPECT_EQ(sum_metric("bootcache_preload_incomplete_versions"), 0);
  EXPECT_EQ(sum_metric("bootcache_preload_pending_versions"), 0);
}

}  // namespace
}  // namespace bootcache
