#include <gtest/gtest.h>

#include <numeric>

#include "agent/preload/boot_set.h"
#include "agent/preload/boot_set_method.h"
#include "common/async/async.h"
#include "common/log.h"
#include "repository/versions.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

// One node on a host of its own, and one agent. Each version's stored profile lists all its blocks.
class PreloaderTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMapBlockCount = 3;

  PreloaderTest() { set_log_level(LogLevel::kOff); }

  void start_daemons(const AgentOptions& options = {}) {
    node = &*cluster
                 .add_host({.node = NodeOptions{.use_preloading = uses_node_preloading},
                            .agent = std::nullopt})
                 .node;
    host = &cluster.add_host({.node = std::nullopt, .agent = options});
    agent = &*host->agent;
    cluster.start_daemons();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return run_until_complete(cluster.loop, std::move(task));
  }

  void advance_time(Duration duration) { run_task(sleep_for(cluster.loop, duration)); }

  void publish_image(const std::string& name, std::uint32_t block_count, bool has_profile = true) {
    contents[name] = make_random_bytes(block_count * kBlockSize, ++content_seed);
    cluster.repository.publish_image(name, contents[name]);
    if (has_profile) store_profile(name, block_count);
  }

  void store_profile(const std::string& name, std::uint32_t block_count) {
    BlockIndexes blocks(block_count);
    std::iota(blocks.rbegin(), blocks.rend(), 0);
    require_value(bootcache::store_profile(cluster.repository.get_writer(), {.name = name},
                                           encode_stored_profile(blocks)));
  }

  BootSetStatus query_boot_set(const std::string& name, bool starts_loading = false) {
    const Catalog& catalog = cluster.repository.get_catalog();
    return require_value(
               run_task(query_boot_sets(cluster.loop, *host->command_network,
                                        *catalog.hosts.at(host->name).agent_address,
                                        {catalog.sequence_number, {name}, starts_loading})))
        .boot_sets.at(0);
  }

  void create_desktop(const std::string& name) {
    require_value(run_task(
        host->control.create_desktops({.ids = {name}, .settings = {.image = {.name = name}}})));
  }

  // Opens the desktop `name` of image `name`, and checks each block.
  void read_image(const std::string& name) {
    create_desktop(name);
    SimulatedClient client(host->hypervisor, name);
    require_value(run_task(client.open_disk()));
    const ByteSpan content = contents.at(name);
    for (std::uint64_t offset = content.size(); offset > 0;) {
      offset -= kBlockSize;
      const DiskReply reply =
          require_value(run_task(client.run_request({.range = {offset, kBlockSize}})));
      ASSERT_TRUE(
          std::ranges::equal(reply.segments.at(0).bytes, content.subspan(offset, kBlockSize)));
    }
  }

  double get_metric(std::string_view name) {
    return sum_metric(agent->get_process()->metrics.export_values(), name);
  }
  double get_miss_count() { return get_metric("bootcache_memory_misses_total"); }
  double get_fetch_count() { return get_metric("bootcache_agent_preloaded_blocks_total"); }
  double get_write_count() { return get_metric("bootcache_disk_writes_total"); }
  double get_fallback_count() { return get_metric("bootcache_cluster_fallback_reads_total"); }

  void restart_agent() {
    agent->kill_process();
    agent->get_disk().simulate_power_loss();
    agent->start_process();
    ASSERT_TRUE(cluster.clock.wait_until([&] { return agent->is_ready(); }, 1min));
  }

  SimulatedCluster cluster{/*seed=*/1};
  bool uses_node_preloading = false;
  SimulatedDaemon* node = nullptr;
  SimulatedHost* host = nullptr;
  SimulatedDaemon* agent = nullptr;
  std::map<std::string, Bytes> contents;
  std::uint64_t content_seed = 0;
};

TEST_F(PreloaderTest, RestartedAgentServesItsBootSetFromMemoryWithoutNodes) {
  start_daemons();
  publish_image("lab", 100);
  advance_time(1min);
  EXPECT_EQ(get_write_count(), 100 + kMapBlockCount);

  node->kill_process();
  restart_agent();
  advance_time(1s);
  EXPECT_EQ(get_metric("bootcache_disk_hits_total"), 100 + kMapBlockCount);
  const double miss_count = get_miss_count();
  read_image("lab");
  EXPECT_EQ(get_miss_count(), miss_count);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kLoaded);
}

TEST_F(PreloaderTest, AgentWaitsForNodesInsteadOfReadingTheArray) {
  start_daemons();
  node->kill_process();
  publish_image("lab", 100);
  advance_time(3min);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kFailed);
  EXPECT_EQ(get_metric("bootcache_preload_incomplete_versions"), 1);
  EXPECT_LE(get_fallback_count(), 1);  // The stored profile.

  node->start_process();
  advance_time(2min);
  EXPECT_EQ(get_write_count(), 100 + kMapBlockCount);
  EXPECT_EQ(get_metric("bootcache_preload_incomplete_versions"), 0);
}

TEST_F(PreloaderTest, BootSetArrivesInBulkFromManyNodes) {
  uses_node_preloading = true;
  for (int count = 0; count < 19; ++count) cluster.add_host({.agent = std::nullopt});
  publish_image("lab", 400, /*has_profile=*/false);
  start_daemons();
  advance_time(1min);
  store_profile("lab", 400);
  advance_time(1min);
  EXPECT_EQ(get_metric("bootcache_cluster_bulk_blocks_total"), 400);
  EXPECT_LT(get_metric("bootcache_cluster_bulk_transfers_total"), 400 / 3);
}

TEST_F(PreloaderTest, BootSetFollowsTheProfile) {
  publish_image("lab", 100, /*has_profile=*/false);
  start_daemons();
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kNoProfile);
  for (const std::uint32_t block_count : {20, 70}) {
    store_profile("lab", block_count);
    advance_time(1min);
    EXPECT_EQ(get_fetch_count(), block_count + kMapBlockCount);
  }
}

TEST_F(PreloaderTest, LongerPlanWaitsForTheEndOfAStormOrAQuery) {
  publish_image("small", 1, /*has_profile=*/false);
  publish_image("lab", 100, /*has_profile=*/false);
  store_profile("lab", 20);
  start_daemons();
  advance_time(1min);
  const auto extend_plan_after_boot = [&](std::uint32_t block_count) {
    const double fetch_count = get_fetch_count();
    read_image("small");
    store_profile("lab", block_count);
    advance_time(50s);
    EXPECT_EQ(get_fetch_count(), fetch_count);
  };
  extend_plan_after_boot(50);
  advance_time(1min);
  EXPECT_EQ(get_fetch_count(), 50 + kMapBlockCount);

  require_value(run_task(host->control.reset_desktops({.ids = {"small"}})));
  extend_plan_after_boot(70);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kPending);
  advance_time(2s);
  EXPECT_EQ(get_fetch_count(), 70 + kMapBlockCount);
}

TEST_F(PreloaderTest, WithoutPreloadingOnlyARequestWritesBlocks) {
  publish_image("lab", 100);
  start_daemons({.use_preloading = false});
  advance_time(10min);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kNotLoaded);
  read_image("lab");
  advance_time(10min);
  EXPECT_EQ(get_write_count(), 0);

  EXPECT_EQ(query_boot_set("lab", /*starts_loading=*/true).state, BootSetState::kPending);
  advance_time(10s);
  EXPECT_EQ(query_boot_set("lab", /*starts_loading=*/true).state, BootSetState::kLoaded);
  EXPECT_EQ(get_write_count(), 100 + kMapBlockCount);
}

TEST_F(PreloaderTest, SetsThatExceedBothTiersPreferTheUsedImageAndAreNotFetchedAgain) {
  start_daemons({.memory_bytes = 8 * kMiB, .disk_bytes = 16 * kMiB});
  for (const char* name : {"a", "b", "c", "d"}) publish_image(name, 100);
  advance_time(1min);
  EXPECT_EQ(query_boot_set("d").state, BootSetState::kNoSpace);

  create_desktop("d");
  advance_time(10min);
  const double transfer_count = get_fetch_count() + get_write_count();
  advance_time(1h);
  EXPECT_EQ(get_fetch_count() + get_write_count(), transfer_count);
  EXPECT_EQ(query_boot_set("d").state, BootSetState::kLoaded);
  EXPECT_EQ(query_boot_set("a").state, BootSetState::kLoaded);
  EXPECT_EQ(query_boot_set("c").state, BootSetState::kNoSpace);
  EXPECT_LE(get_metric("bootcache_disk_used_bytes"), 16 * kMiB);
}

TEST_F(PreloaderTest, OldBootSetSurvivesManyVersionsOfAnotherImage) {
  start_daemons({.memory_bytes = 8 * kMiB, .disk_bytes = 16 * kMiB});
  publish_image("stable", 120);
  for (int count = 0; count < 5; ++count) {
    publish_image("patched", 80);
    advance_time(1min);
    EXPECT_EQ(query_boot_set("stable").state, BootSetState::kLoaded);
    EXPECT_EQ(query_boot_set("patched").state, BootSetState::kLoaded);
  }
}

TEST_F(PreloaderTest, NewBootSetGetsTheMemoryOfSupersededVersions) {
  start_daemons({.memory_bytes = 16 * kMiB, .disk_bytes = 0});
  publish_image("stable", 60);
  publish_image("patched", 100);
  for (const char* name : {"stable", "patched"}) create_desktop(name);
  for (int week = 1; week <= 10; ++week) {
    publish_image("patched", 100);
    advance_time(1min);
    ASSERT_EQ(query_boot_set("stable").state, BootSetState::kLoaded) << week;
    ASSERT_EQ(query_boot_set("patched").state, BootSetState::kLoaded) << week;
  }
}

TEST_F(PreloaderTest, SpareDiskSpaceServesTheUsedVersionWithoutNodes) {
  uses_node_preloading = true;
  for (const char* name : {"unused", "used"}) publish_image(name, 300, /*has_profile=*/false);
  start_daemons();
  create_desktop("used");
  advance_time(1min);
  for (const char* name : {"unused", "used"}) store_profile(name, 20);
  advance_time(10min);
  EXPECT_EQ(get_metric("bootcache_agent_spare_blocks_total"), 280);
  node->kill_process();
  restart_agent();
  advance_time(10s);
  read_image("used");
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(PreloaderTest, SpareBlocksWaitUntilNoDesktopHasBootedForAMinute) {
  uses_node_preloading = true;
  publish_image("small", 1, /*has_profile=*/false);
  publish_image("lab", 300, /*has_profile=*/false);
  start_daemons();
  create_desktop("lab");
  advance_time(1min);
  read_image("small");
  store_profile("lab", 20);
  advance_time(50s);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kLoaded);
  EXPECT_EQ(get_metric("bootcache_agent_spare_blocks_total"), 0);
  advance_time(1min);
  EXPECT_EQ(get_metric("bootcache_agent_spare_blocks_total"), 280);
}

TEST_F(PreloaderTest, SpareBlocksFollowPatchesAndDisplaceNoBootSet) {
  uses_node_preloading = true;
  publish_image("stable", 100);
  start_daemons({.memory_bytes = 8 * kMiB, .disk_bytes = 64 * kMiB});
  for (int week = 1; week <= 20; ++week) {
    publish_image("patched", 500, /*has_profile=*/false);
    store_profile("patched", 20);
    advance_time(20min);
    ASSERT_EQ(get_metric("bootcache_agent_spare_blocks_total"), week * 480) << week;
    ASSERT_EQ(get_fetch_count(), 100 + kMapBlockCount + week * (20 + kMapBlockCount)) << week;
  }
  node->kill_process();
  const double fallback_count = get_fallback_count();
  read_image("patched");
  EXPECT_EQ(get_fallback_count(), fallback_count);
}

TEST_F(PreloaderTest, LearnedBlocksArePreloadedAcrossAPatchAndARestart) {
  uses_node_preloading = true;
  publish_image("lab", 600, /*has_profile=*/false);
  store_profile("lab", 20);
  start_daemons({.disk_bytes = 0, .prefetch = {.use_readahead = false}});
  const auto count_boot_misses = [&] {
    const double miss_count = get_miss_count();
    create_desktop("lab");
    SimulatedClient client(host->hypervisor, "lab");
    require_value(run_task(client.open_disk()));
    for (std::uint64_t index = 300; index < 600; index += 3) {
      const DiskReply reply =
          require_value(run_task(client.run_request({.range = {index * kBlockSize, kBlockSize}})));
      EXPECT_TRUE(
          std::ranges::equal(reply.segments.at(0).bytes,
                             ByteSpan(contents["lab"]).subspan(index * kBlockSize, kBlockSize)));
    }
    return get_miss_count() - miss_count;
  };
  EXPECT_GE(count_boot_misses(), 100);
  advance_time(10min);
  require_value(run_task(host->control.reset_desktops({.ids = {"lab"}})));
  publish_image("lab", 600, /*has_profile=*/false);
  store_profile("lab", 20);
  restart_agent();
  advance_time(10min);
  ASSERT_EQ(query_boot_set("lab").block_count, 20);
  EXPECT_EQ(count_boot_misses(), 0);
}

TEST_F(PreloaderTest, PreloadingEvictsNoReusedBlock) {
  publish_image("running", 90, /*has_profile=*/false);
  start_daemons({.memory_bytes = 8 * kMiB, .prefetch = {.use_readahead = false}});
  for (int count = 0; count < 3; ++count) read_image("running");
  publish_image("large", 400);
  create_desktop("large");
  advance_time(20min);
  EXPECT_EQ(query_boot_set("large").state, BootSetState::kLoaded);

  const double miss_count = get_miss_count();
  read_image("running");
  EXPECT_EQ(get_miss_count(), miss_count);
}

TEST_F(PreloaderTest, ReadingDesktopSlowsPreloadingDown) {
  publish_image("running", 1, /*has_profile=*/false);
  start_daemons();
  create_desktop("running");
  SimulatedClient client(host->hypervisor, "running");
  require_value(run_task(client.open_disk()));
  const auto read_for = [&](Duration duration) {
    for (int count = 0; count < duration / 5ms; ++count) {
      require_value(run_task(client.run_request({.range = {0, 4 * kKiB}})));
      advance_time(5ms);
    }
  };
  read_for(3s);
  publish_image("lab", 600);
  read_for(15s);
  EXPECT_GT(get_fetch_count(), 0);
  EXPECT_LE(get_fetch_count(), 16 * 16);
  advance_time(10s);
  EXPECT_GE(get_fetch_count(), 600);
}

TEST_F(PreloaderTest, DamagedBlockIsReplaced) {
  publish_image("lab", 100);
  start_daemons();
  advance_time(1min);
  agent->get_disk().corrupt_byte("/data/blocks/0000000000.segment", 50 * kBlockSize);
  restart_agent();
  advance_time(10s);
  EXPECT_EQ(get_metric("bootcache_disk_read_errors_total"), 1);
  EXPECT_EQ(get_fetch_count(), 1);
  EXPECT_EQ(get_write_count(), 1);
  read_image("lab");
}

TEST_F(PreloaderTest, NodesServeWhileTheDiskIsSlowOrHung) {
  publish_image("lab", 400);
  start_daemons({.memory_bytes = 8 * kMiB, .prefetch = {.use_readahead = false}});
  advance_time(1min);
  create_desktop("lab");
  SimulatedClient client(host->hypervisor, "lab");
  require_value(run_task(client.open_disk()));
  agent->set_disk_slow(true);
  for (std::uint64_t index = 0; index < 300; ++index) {
    agent->set_disk_stalled(index >= 150);
    const TimePoint start_time = cluster.loop.get_time();
    require_value(run_task(client.run_request({.range = {index * kBlockSize, kBlockSize}})));
    ASSERT_LT(cluster.loop.get_time() - start_time, 20ms) << index;
  }
}

TEST_F(PreloaderTest, FailingDiskLeavesTheBootSetInMemory) {
  start_daemons();
  agent->get_disk().fail_operation(FileOperation::kWrite);
  publish_image("lab", 100);
  advance_time(1min);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kLoaded);
  EXPECT_EQ(get_fetch_count(), 100 + kMapBlockCount);

  agent->get_disk().set_fault_injector(nullptr);
  advance_time(6min);
  EXPECT_EQ(get_write_count(), 100 + kMapBlockCount);
}

TEST_F(PreloaderTest, OverlayGetsTheSpaceOfTheBootSets) {
  start_daemons({.memory_bytes = 8 * kMiB, .disk_bytes = 32 * kMiB});
  agent->get_disk().set_capacity_bytes(40 * kMiB);
  publish_image("lab", 400);
  advance_time(1min);
  ASSERT_GT(agent->get_disk().get_used_bytes(), 25 * kMiB);

  create_desktop("lab");
  SimulatedClient client(host->hypervisor, "lab");
  require_value(run_task(client.open_disk()));
  const auto payload = std::make_shared<Bytes>(make_random_bytes(kMiB, /*seed=*/99));
  for (std::uint64_t offset = 0; offset < 25 * kMiB; offset += kMiB) {
    ASSERT_TRUE(run_task(client.run_request({DiskRequest::Type::kWrite, {offset, kMiB}, payload})));
  }
  advance_time(1min);
  EXPECT_LT(get_metric("bootcache_disk_used_bytes"), 10 * kMiB);
  EXPECT_NE(query_boot_set("lab").state, BootSetState::kLoaded);
}

TEST_F(PreloaderTest, WriteThatCannotFitKeepsTheBootSets) {
  start_daemons({.memory_bytes = 8 * kMiB, .disk_bytes = 32 * kMiB});
  publish_image("lab", 400);
  advance_time(1min);
  agent->get_disk().set_capacity_bytes(agent->get_disk().get_used_bytes() + 4 * kMiB);

  create_desktop("lab");
  SimulatedClient client(host->hypervisor, "lab");
  require_value(run_task(client.open_disk()));
  const auto payload = std::make_shared<Bytes>(make_random_bytes(25 * kMiB, /*seed=*/99));
  const DiskRequest write{DiskRequest::Type::kWrite, {0, payload->size()}, payload};
  EXPECT_TRUE(has_error(run_task(client.run_request(write)), ErrorCode::kNoSpace));
  advance_time(1min);
  EXPECT_EQ(query_boot_set("lab").state, BootSetState::kLoaded);
}

TEST(BootSetSelectionTest, UsedVersionsPrecedeOthersAndCurrentOnesPrecedeStagedOnes) {
  Catalog catalog;
  std::uint64_t digest_word = 0;
  for (const char* name : {"a", "b", "c"}) {
    Image& image = catalog.images[name];
    image.current_version = 3;
    for (const std::uint32_t number : {1, 2, 3, 4}) {
      image.versions[number] = {.image_name = name, .version = number, .is_staged = number == 4};
      image.versions[number].digest.words[0] = ++digest_word;
    }
  }
  const std::vector<ImageReference> desktop_images = {{.name = "c"}, {"b", 1}};
  std::vector<std::string> names;
  for (const BootSet& boot_set : select_boot_sets(catalog, desktop_images))
    names.push_back(boot_set.version.to_string());
  EXPECT_EQ(names, (std::vector<std::string>{"b@1", "c@3", "c@4", "a@3", "b@3", "a@4", "b@4"}));
}

TEST_F(PreloaderTest, UsesOnlyIdleArrayTimeUntilLoadingIsRequested) {
  require_value(cluster.repository.get_writer().append_record(SetArrayCapacityRecord{20}));
  publish_image("image", 600);
  start_daemons();
  advance_time(10s);
  EXPECT_GT(get_fetch_count(), 100);
  EXPECT_LT(get_fetch_count(), 170);
  query_boot_set("image", /*starts_loading=*/true);
  advance_time(10s);
  EXPECT_EQ(query_boot_set("image").state, BootSetState::kLoaded);
}

TEST_F(PreloaderTest, LoadsFromTheArrayInAClusterWithoutNodes) {
  publish_image("image", 100);
  host = &cluster.add_host({.node = std::nullopt, .agent = AgentOptions{}});
  cluster.start_daemons();
  advance_time(1min);
  EXPECT_EQ(query_boot_set("image").state, BootSetState::kLoaded);
}

TEST_F(PreloaderTest, LoadsWhileTwoOfThreeNodesAreUnmounted) {
  std::vector<SimulatedDaemon*> failing_nodes(2);
  for (SimulatedDaemon*& failing_node : failing_nodes) {
    failing_node =
        &*cluster.add_host({.node = NodeOptions{.use_preloading = false}, .agent = std::nullopt})
              .node;
  }
  publish_image("image", 100, /*has_profile=*/false);
  store_profile("image", 1);
  start_daemons();
  advance_time(1min);
  for (SimulatedDaemon* failing_node : failing_nodes) failing_node->set_array_unmounted(true);
  store_profile("image", 100);
  advance_time(2min);
  EXPECT_GE(get_fetch_count(), 100);
  EXPECT_EQ(query_boot_set("image").state, BootSetState::kLoaded);
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(PreloaderTest, HungSourcesDelayNoOtherBootSetAndLoadOnceTheyAreMerelySlow) {
  constexpr std::uint32_t kBlockCount = 32;
  const std::vector<std::string> names = {"a", "b", "c", "d", "e", "f"};
  for (const std::string& name : names) {
    contents[name] = make_random_bytes(kBlockCount * kBlockSize, ++content_seed);
    require_value(cluster.array_file_system.replace_file("/" + name, contents[name]));
    MemoryImageSource source(contents[name]);
    require_value(
        bootcache::publish_image(cluster.repository.get_writer(), source,
                                 {.image_name = name, .external_data_object = "/" + name}));
    store_profile(name, kBlockCount);
    cluster.array.set_object_hung("/" + name, true);
  }
  Bytes other_content = make_random_bytes(kBlockCount * kBlockSize, ++content_seed);
  std::copy_n(contents.at("a").begin(), 4 * kBlockSize, other_content.begin());
  cluster.repository.publish_image("other", other_content);
  store_profile("other", kBlockCount / 2);
  start_daemons();
  advance_time(3s);
  EXPECT_EQ(query_boot_set("other").state, BootSetState::kLoaded);
  store_profile("other", kBlockCount);
  EXPECT_EQ(query_boot_set("other", /*starts_loading=*/true).state, BootSetState::kPending);
  advance_time(3s);
  EXPECT_EQ(query_boot_set("other").state, BootSetState::kLoaded);
  advance_time(1min);
  EXPECT_EQ(query_boot_set("a").state, BootSetState::kFailed);

  cluster.array.set_latency(400ms);
  for (const std::string& name : names) cluster.array.set_object_hung("/" + name, false);
  advance_time(10min);
  for (const std::string& name : names)
    EXPECT_EQ(query_boot_set(name).state, BootSetState::kLoaded) << name;
}

}  // namespace
}  // namespace bootcache
