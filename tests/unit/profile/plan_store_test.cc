#include "profile/plan_store.h"

#include <gmock/gmock.h>

#include "array/array_source.h"
#include "cache/read_through_cache.h"
#include "common/async/async.h"
#include "repository/removal.h"
#include "repository/versions.h"
#include "support/boot_blocks.h"
#include "support/simulated_cluster.h"
#include "support/test_helpers.h"

// Production nodes, in simulated time.

namespace bootcache {
namespace {

// An agent's PlanStore and what it depends on.
class StoreProcess {
 public:
  StoreProcess(SimulatedCluster& cluster, const std::string& name, SimulatedFileSystem& disk)
      : process_(cluster.clock),
        network_(cluster.network.attach_process(process_.loop, name)),
        array_(cluster.array, process_.loop),
        catalog_(require_value(run_until_complete(
            process_.loop, open_catalog_reader(process_.get_runtime(), array_, std::nullopt)))),
        array_source_(make_array_source(process_.get_runtime(), array_, *catalog_)),
        cluster_(make_cluster_source(process_.get_runtime(), *peers_, *catalog_, array_,
                                     *array_source_)),
        memory_(kGiB, process_.metrics),
        tier_(make_read_through_cache(process_.get_runtime(), memory_, BlockOrigin::kHostCache,
                                      *cluster_)) {
    require_value(disk.create_directories("/" + name));
    store_ = make_plan_store({process_.get_runtime(), *tier_, *cluster_, *catalog_},
                             {disk, process_.executor, "/" + name});
  }

  // Like a boot, it first resolves the version.
  VersionPlans find_plans(const VersionKey& version) {
    require_value(run_until_complete(process_.loop, catalog_->refresh_catalog()));
    const TimePoint start_time = process_.loop.get_time();
    VersionPlans plans = run_until_complete(process_.loop, store_->find_plans(version));
    lookup_duration = process_.loop.get_time() - start_time;
    return plans;
  }

  BlockIndexes get_boot_blocks(const VersionKey& version) {
    return find_plans(version).select_replica().get_planned_blocks()->boot_blocks;
  }

  Status refresh_plan(const VersionKey& version) {
    return run_until_complete(process_.loop, store_->refresh_plan(version));
  }

  void add_boot(const VersionKey& version, const BlockIndexes& blocks) {
    BootProfile boot;
    boot.append_blocks(blocks);
    store_->open_replica(version)->add_boot(boot, /*written_branch_ids=*/{});
  }

  Duration lookup_duration{};

 private:
  SimulatedProcess process_;
  std::unique_ptr<Network> network_;
  SimulatedArrayClient array_;
  std::unique_ptr<PeerClient> peers_ = make_peer_client(process_.get_runtime(), *network_);
  std::unique_ptr<CatalogReader> catalog_;
  std::unique_ptr<ArraySource> array_source_;
  std::unique_ptr<ClusterSource> cluster_;
  MemoryCache memory_;
  std::unique_ptr<BlockSource> tier_;
  std::unique_ptr<PlanStore> store_;
};

class PlanStoreTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlockCount = 300;

  PlanStoreTest() {
    for (std::uint32_t index = 0; index < kBlockCount; ++index) write_block(index, index);
    publish_content();
    for (int count = 0; count < 3; ++count) cluster.add_host({.agent = std::nullopt});
    cluster.start_daemons();
    start_store(pilot, "pilot");
    start_store(other, "other");
    cluster.clock.advance_time(1s);
  }

  void start_store(std::optional<StoreProcess>& store, const std::string& name) {
    store.emplace(cluster, name, disk);
  }

  void write_block(std::uint32_t index, std::uint64_t seed) {
    std::ranges::copy(make_random_bytes(64, seed), content.begin() + index * kBlockSize);
  }

  void publish_content() {
    const ImageVersion published = cluster.repository.publish_image("image", content);
    version = {published.image_name, published.digest, published.size_bytes};
  }

  void store_blocks(const std::optional<BlockIndexes>& blocks) {
    require_value(
        store_profile(cluster.repository.get_writer(), {.name = "image"},
                      blocks ? std::optional(encode_stored_profile(*blocks)) : std::nullopt));
  }

  void remove_only_version() {
    SimulatedProcess process(cluster.clock);
    const std::uint32_t number =
        cluster.repository.get_catalog().find_version(version.digest)->version;
    require_value(run_until_complete(
        process.loop, remove_version(cluster.repository.get_writer(), {"image", number},
                                     [](UsageQuery) -> Task<UsageReport> { co_return {}; })));
  }

  void kill_nodes() {
    for (SimulatedDaemon* node : cluster.list_daemons()) node->kill_process();
  }

  void run_pilot_boot() {
    pilot->add_boot(version, boot);
    cluster.clock.advance_time(20s);
  }

  SimulatedCluster cluster{1};
  SimulatedFileSystem disk;
  Bytes content = Bytes(kBlockCount * kBlockSize);
  VersionKey version;
  const BlockIndexes boot = make_scattered_blocks(0, 100);
  std::optional<StoreProcess> pilot;
  std::optional<StoreProcess> other;
};

TEST_F(PlanStoreTest, PilotBootReachesTheDiskOfAHostThatNeverAsked) {
  run_pilot_boot();
  kill_nodes();
  start_store(other, "other");
  EXPECT_EQ(other->get_boot_blocks(version), boot);
  EXPECT_FALSE(other->find_plans(version).inherited);
  EXPECT_EQ(other->lookup_duration, 0s);
}

TEST_F(PlanStoreTest, FirstLookupAsksTheOwner) {
  pilot->add_boot(version, boot);
  cluster.clock.advance_time(1s);
  EXPECT_EQ(other->get_boot_blocks(version), boot);
  EXPECT_LT(other->lookup_duration, 10ms);
}

TEST_F(PlanStoreTest, AnyHostRestoresTheProfileForANewHostAfterTheLossOfAnyNode) {
  run_pilot_boot();
  pilot.reset();
  for (SimulatedHost& host : cluster.hosts) {
    kill_nodes();
    cluster.start_daemons();
    host.list_daemons().front()->kill_process();
    cluster.clock.advance_time(20s);
    StoreProcess new_host(cluster, "new-" + host.name, disk);
    require_value(new_host.refresh_plan(version));
    EXPECT_EQ(new_host.get_boot_blocks(version), boot);
  }
}

TEST_F(PlanStoreTest, BootWithoutNodesServesItsHostAndIsSentAfterARestart) {
  kill_nodes();
  run_pilot_boot();
  EXPECT_EQ(pilot->get_boot_blocks(version), boot);
  EXPECT_FALSE(pilot->refresh_plan(version));

  start_store(pilot, "pilot");
  cluster.start_daemons();
  cluster.clock.advance_time(20s);
  EXPECT_EQ(other->get_boot_blocks(version), boot);
}

TEST_F(PlanStoreTest, RefreshReflectsEveryReceivedBoot) {
  for (int count = 0; count < 8; ++count) pilot->add_boot(version, boot);
  require_value(pilot->refresh_plan(version));
  const BlockIndexes longer_boot = concatenate_blocks(boot, make_scattered_blocks(201, 40));
  for (int count = 0; count < 4; ++count) pilot->add_boot(version, longer_boot);
  require_value(pilot->refresh_plan(version));
  require_value(other->refresh_plan(version));
  const auto blocks = other->find_plans(version).own->get_planned_blocks();
  EXPECT_EQ(concatenate_blocks(blocks->boot_blocks, blocks->shared_blocks), longer_boot);
}

TEST_F(PlanStoreTest, LookupDoesNotWaitLongForPausedNodes) {
  store_blocks(boot);
  for (SimulatedDaemon* node : cluster.list_daemons()) node->set_paused(true);
  other->find_plans(version);
  EXPECT_LE(other->lookup_duration, 500ms);
  other->find_plans(version);
  EXPECT_EQ(other->lookup_duration, 0s);
  cluster.clock.advance_time(10s);
  EXPECT_EQ(other->get_boot_blocks(version), boot);
}

TEST_F(PlanStoreTest, NextLookupSeesAChangeOfTheStoredProfile) {
  run_pilot_boot();
  for (const BlockIndexes& stored_blocks : {BlockIndexes{1, 3}, BlockIndexes{5}}) {
    store_blocks(stored_blocks);
    EXPECT_EQ(other->get_boot_blocks(version), concatenate_blocks(stored_blocks, boot));
  }
  store_blocks(std::nullopt);
  EXPECT_EQ(other->get_boot_blocks(version), boot);
}

TEST_F(PlanStoreTest, PatchedVersionInheritsByIndex) {
  run_pilot_boot();
  write_block(boot[0], 1000);
  publish_content();

  EXPECT_EQ(other->get_boot_blocks(version), boot);
  EXPECT_EQ(other->lookup_duration, 0s);
  require_value(other->refresh_plan(version));
  EXPECT_EQ(other->get_boot_blocks(version), boot);
  EXPECT_TRUE(other->find_plans(version).inherited);

  kill_nodes();
  start_store(other, "other");
  EXPECT_EQ(other->get_boot_blocks(version), boot);
}

TEST_F(PlanStoreTest, NewHostInheritsAStoredProfileAcrossUnbootedVersionsUntilABoot) {
  store_blocks(boot);
  for (const std::uint64_t seed : {1000, 1001}) {
    write_block(1, seed);
    publish_content();
  }
  StoreProcess new_host(cluster, "new", disk);
  EXPECT_EQ(new_host.get_boot_blocks(version), boot);

  pilot->add_boot(version, make_scattered_blocks(1, 50));
  cluster.clock.advance_time(20s);
  EXPECT_EQ(new_host.get_boot_blocks(version), make_scattered_blocks(1, 50));
  const VersionPlans plans = new_host.find_plans(version);
  EXPECT_EQ(&plans.select_replica(), plans.own.get());
}

TEST_F(PlanStoreTest, BootsInAFileOfFormat1AreInherited) {
  Bytes body;
  ByteWriter(body).write_string("image");
  ByteWriter(body).write_array<std::uint32_t>(boot);
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes(to_bytes("BCLEARN\n"));
  writer.write_value(std::uint64_t{1});
  writer.write_value(compute_checksum(body));
  writer.write_bytes(body);
  require_value(disk.replace_file("/other/profiles", bytes));
  start_store(other, "other");
  require_value(other->refresh_plan(version));
  EXPECT_EQ(other->get_boot_blocks(version), boot);
  EXPECT_TRUE(other->find_plans(version).inherited);
}

TEST_F(PlanStoreTest, EarlierVersionKeepsItsProfileForARollback) {
  run_pilot_boot();
  const VersionKey old_version = version;
  write_block(1, 1000);
  publish_content();
  pilot->add_boot(version, make_scattered_blocks(1, 50));
  cluster.clock.advance_time(20s);
  kill_nodes();
  start_store(other, "other");
  cluster.clock.advance_time(20s);
  EXPECT_EQ(other->get_boot_blocks(old_version), boot);
}

TEST_F(PlanStoreTest, OnlyFourRemovedVersionsAreKeptAndTheLastBootedOneIsInherited) {
  run_pilot_boot();
  for (std::uint64_t seed = 1000; seed < 1020; ++seed) {
    remove_only_version();
    cluster.clock.advance_time(10s);
    write_block(1, seed);
    publish_content();
    cluster.clock.advance_time(10s);
  }
  EXPECT_EQ(other->get_boot_blocks(version), boot);
  run_pilot_boot();  // It makes the store save every version that it has.
  const Bytes bytes = require_value(disk.read_file("/other/profiles"));
  EXPECT_EQ(require_value(decode_plan_file(bytes)).size(), 5);
}

}  // namespace
}  // namespace bootcache
