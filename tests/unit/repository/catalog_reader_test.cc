#include "repository/catalog/object_names.h"
#include "repository/versions.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

// Counts catalog reads, and delays each result so that it can be stale on arrival.
class DelayingArray final : public Array {
 public:
  DelayingArray(EventLoop& loop, Array& array) : loop_(loop), array_(array) {}

  Task<Result<Block>> read_block(ArrayExtent extent) override { return array_.read_block(extent); }

  Task<Result<Bytes>> read_tail(std::string object, std::uint64_t offset) override {
    ++read_count;
    const Result<Bytes> bytes = co_await array_.read_tail(object, offset);
    if (bytes) byte_count += bytes->size();
    co_await sleep_for(loop_, 20ms);
    co_return bytes;
  }

  int read_count = 0;
  std::size_t byte_count = 0;

 private:
  EventLoop& loop_;
  Array& array_;
};

class UnreachablePeers final : public CatalogPeers {
 public:
  explicit UnreachablePeers(EventLoop& loop) : loop_(loop) {}

  Future<Status> request_read() override { return start_task(loop_, tasks_, time_out_read()); }
  Future<Status> request_votes() override { return request_read(); }
  [[nodiscard]] bool has_quorum() const override { return false; }
  void poll_peer(bool /*is_random*/) override {}
  void poll_all_peers() override {}
  Task<Status> fetch_known_records(NetworkAddress /*address*/) override { return time_out_read(); }

 private:
  Task<Status> time_out_read() {
    co_await sleep_for(loop_, 6s);
    co_return make_error(ErrorCode::kTimeout, "no peer has answered");
  }

  EventLoop& loop_;
  TaskScope tasks_;
};

class CatalogReaderTest : public testing::Test, protected RepositoryFixture {
 protected:
  CatalogReaderTest() { require_value(restart_reader()); }

  Status restart_reader() {
    clock.advance_time(10ms);  // The previous reader saves its local copy.
    reader.reset();
    reader = TRY(run_task(open_catalog_reader(process.get_runtime(), delaying_array,
                                              LocalStorage{local_disk, process.executor, "."})));
    delaying_array.read_count = 0;
    delaying_array.byte_count = 0;
    return {};
  }

  void replace_repository_with_other_cluster() {
    const TestRepository other(file_system, "/other", 100, "other-cluster");
    require_value(file_system.rename_file("/other/catalog", kCatalogPath));
  }

  Result<ArrayExtent> locate_block(const BlockAddress& address,
                                   const Fingerprint& fingerprint = {}) {
    return run_task(reader->locate_block({fingerprint, address}));
  }

  SimulatedFileSystem local_disk;
  DelayingArray delaying_array{process.loop, array_client};
  std::unique_ptr<CatalogReader> reader;
};

TEST_F(CatalogReaderTest, PollingNoticesANewHostWithinTwoSeconds) {
  repository.add_node_and_agent("host1");
  const TimePoint start_time = clock.get_time();

  run_task(reader->wait_for_change(1));

  EXPECT_LT(clock.get_time() - start_time, 2s);
  EXPECT_TRUE(reader->get_catalog().get_host("host1"));
}

TEST_F(CatalogReaderTest, LargeClusterPollsAboutOneHundredTimesPerSecondAndReadsOneFrame) {
  constexpr int kHostCount = 150;
  for (int index = 0; index < kHostCount; ++index) {
    repository.add_node_and_agent(fmt::format("host{}", index));
  }
  repository.set_host_drained("host0", true);
  require_value(restart_reader());

  clock.advance_time(1000s);

  EXPECT_NEAR(2 * kHostCount * delaying_array.read_count / 1000.0, 100, 10);
  const std::size_t frame_length =
      reader->get_log().get_frame(reader->get_catalog().sequence_number).size();
  EXPECT_EQ(delaying_array.byte_count, delaying_array.read_count * frame_length);
  EXPECT_EQ(reader->get_array_capacity().reader_count, kHostCount - 1);
}

TEST_F(CatalogReaderTest, RefreshesShareOneReadThatStartsAfterThem) {
  TaskScope tasks;
  tasks.spawn_task(reader->refresh_catalog(), [](const Status&) {});
  clock.advance_time(10ms);
  repository.add_node_and_agent("host1");

  std::vector<std::uint64_t> sequence_numbers;
  for (int index = 0; index < 40; ++index) {
    tasks.spawn_task(reader->refresh_catalog(), [&](const Status&) {
      sequence_numbers.push_back(reader->get_catalog().sequence_number);
    });
  }
  clock.advance_time(100ms);

  EXPECT_EQ(sequence_numbers, std::vector<std::uint64_t>(40, 2));
  EXPECT_EQ(delaying_array.read_count, 2);
}

TEST_F(CatalogReaderTest, RefreshUsesARepositoryThatIsRemountedWhileAPeerReadIsPending) {
  UnreachablePeers peers(process.loop);
  reader->set_peers(&peers);
  array_client.set_unmounted(true);
  TaskScope tasks;
  const Future<Status> refresh = start_task(process.loop, tasks, reader->refresh_catalog());
  clock.advance_time(5s);
  EXPECT_FALSE(refresh.is_ready());

  array_client.set_unmounted(false);
  clock.advance_time(2s);
  ASSERT_TRUE(refresh.is_ready());
  EXPECT_TRUE(refresh.get_value());
}

TEST_F(CatalogReaderTest, LocatesBlocksOfAVersionThatPollingHasNotSeen) {
  using testing::FieldsAre;
  const ImageVersion version = repository.publish_image("a", make_image_content(1));

  EXPECT_THAT(require_value(locate_block({version.digest, VersionFile::kData, 1})),
              FieldsAre(version.digest.to_hex() + ".raw", kBlockSize, 100));
  EXPECT_THAT(require_value(locate_block({version.digest, VersionFile::kMap, 2})),
              FieldsAre(version.digest.to_hex() + ".map", 2 * kBlockSize, kBlockSize));
  EXPECT_TRUE(
      has_error(locate_block({version.digest, VersionFile::kData, 2}), ErrorCode::kNotFound));
  EXPECT_TRUE(
      has_error(locate_block({version.digest, VersionFile::kMap, 3}), ErrorCode::kNotFound));
  EXPECT_EQ(delaying_array.read_count, 1);

  const Block profile = make_padded_block(to_bytes("profile"));
  require_value(store_profile(writer, {.name = "a"}, profile));
  const ArrayExtent extent = require_value(
      locate_block({version.digest, VersionFile::kProfile, 0}, profile.get_fingerprint()));
  EXPECT_EQ(require_value(array.read_file_block(extent)).get_fingerprint(),
            profile.get_fingerprint());
}

TEST_F(CatalogReaderTest, UnknownDigestIsNotFoundOnlyIfTheCatalogIsReadable) {
  const BlockAddress address{.digest = compute_fingerprint(to_bytes("unknown"))};
  EXPECT_TRUE(has_error(locate_block(address), ErrorCode::kNotFound));

  require_value(file_system.remove_file(kCatalogPath));
  EXPECT_TRUE(has_error(locate_block(address), ErrorCode::kUnavailable));
}

TEST_F(CatalogReaderTest, StartsFromTheLocalCopyWhileTheArrayHangsOrFails) {
  repository.add_node_and_agent("host1");
  require_value(run_task(reader->refresh_catalog()));
  repository.add_node_and_agent("host2");

  array_client.set_hung(true);
  require_value(restart_reader());
  EXPECT_EQ(reader->get_catalog().hosts.size(), 1);

  array_client.set_unavailable(true);
  array_client.set_hung(false);
  require_value(restart_reader());
  EXPECT_TRUE(has_error(run_task(reader->refresh_catalog()), ErrorCode::kUnavailable));

  array_client.set_unavailable(false);
  clock.advance_time(2s);
  EXPECT_EQ(reader->get_catalog().hosts.size(), 2);
}

TEST_F(CatalogReaderTest, LocalCopyIsExtendedAndIsReplacedAfterTruncation) {
  const auto add_host_and_compare_copy = [&](const std::string& name) {
    repository.add_node_and_agent(name);
    clock.advance_time(2s);
    EXPECT_EQ(require_value(local_disk.read_file("./catalog")),
              require_value(file_system.read_file(writer.get_path("catalog"))));
  };
  add_host_and_compare_copy("host1");
  add_host_and_compare_copy("host2");
  require_value(local_disk.replace_file("./catalog", {}));
  add_host_and_compare_copy("host3");
}

TEST_F(CatalogReaderTest, DamagedLocalCopyAndFailingLocalDiskAreIgnored) {
  clock.advance_time(10ms);
  local_disk.corrupt_byte("./catalog", 30);
  local_disk.fail_operation(FileOperation::kWrite, ErrorCode::kNoSpace);

  require_value(restart_reader());

  EXPECT_EQ(reader->get_catalog().cluster_id, "test-cluster");
}

TEST_F(CatalogReaderTest, LocalCopyIsSavedOnceTheLocalDiskWorksAgain) {
  clock.advance_time(10ms);
  local_disk.fail_operation(FileOperation::kWrite);
  repository.add_node_and_agent("host1");
  clock.advance_time(10s);
  const Bytes catalog = require_value(file_system.read_file(kCatalogPath));
  ASSERT_NE(require_value(local_disk.read_file("./catalog")), catalog);

  local_disk.set_fault_injector({});
  clock.advance_time(10s);

  EXPECT_EQ(require_value(local_disk.read_file("./catalog")), catalog);
}

TEST_F(CatalogReaderTest, ShorterCatalogIsStaleUnlessAClaimFileHasTheMissingRecord) {
  const Bytes old_catalog = require_value(file_system.read_file(kCatalogPath));
  repository.add_node_and_agent("host1");
  require_value(run_task(reader->refresh_catalog()));

  require_value(file_system.replace_file(kCatalogPath, old_catalog));
  require_value(run_task(reader->refresh_catalog()));

  require_value(file_system.remove_file(writer.get_path(get_claim_object(2))));
  EXPECT_TRUE(
      has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition, "stale"));
  EXPECT_EQ(reader->get_catalog().sequence_number, 2);

  require_value(restart_reader());
  EXPECT_TRUE(has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition,
                        "cluster restore"));
  EXPECT_EQ(reader->get_catalog().sequence_number, 2);
}

TEST_F(CatalogReaderTest, RestoredRepositoryIsAcceptedAtARestartAndItsPredecessorIsStale) {
  const Bytes backup = require_value(file_system.read_file(kCatalogPath));
  repository.add_node_and_agent("host1");
  require_value(run_task(reader->refresh_catalog()));
  const Bytes previous_catalog = require_value(file_system.read_file(kCatalogPath));
  require_value(file_system.replace_file(kCatalogPath, backup));
  require_value(file_system.remove_file(writer.get_path(get_claim_object(2))));
  require_value(require_value(RepositoryWriter::open_repository(file_system, "/repository"))
                    .append_record(RestoreClusterRecord{1}));
  EXPECT_TRUE(
      has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition, "restart"));

  require_value(restart_reader());
  require_value(run_task(reader->refresh_catalog()));
  EXPECT_TRUE(reader->get_catalog().hosts.empty());

  require_value(file_system.replace_file(kCatalogPath, previous_catalog));
  require_value(restart_reader());
  EXPECT_TRUE(
      has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition, "stale"));
  EXPECT_TRUE(reader->get_catalog().hosts.empty());
}

TEST_F(CatalogReaderTest, RestoredRepositoryIsAcceptedAtARestartOnASlowArray) {
  const Bytes backup = require_value(file_system.read_file(kCatalogPath));
  repository.add_node_and_agent("host1");
  require_value(run_task(reader->refresh_catalog()));
  require_value(file_system.replace_file(kCatalogPath, backup));
  require_value(file_system.remove_file(writer.get_path(get_claim_object(2))));
  require_value(require_value(RepositoryWriter::open_repository(file_system, "/repository"))
                    .append_record(RestoreClusterRecord{1}));
  array.set_latency(2s);
  clock.advance_time(10s);

  require_value(restart_reader());

  require_value(run_task(reader->refresh_catalog()));
  EXPECT_TRUE(reader->get_catalog().hosts.empty());
}

TEST_F(CatalogReaderTest, StaleCopyStaysStaleWhenOtherRecordsGiveItTheKnownLength) {
  const Bytes backup = require_value(file_system.read_file(kCatalogPath));
  require_value(writer.append_record(SetArrayCapacityRecord{100}));
  require_value(run_task(reader->refresh_catalog()));
  require_value(file_system.replace_file(kCatalogPath, backup));
  require_value(file_system.remove_file(writer.get_path(get_claim_object(2))));
  ASSERT_FALSE(run_task(reader->refresh_catalog()));

  require_value(require_value(RepositoryWriter::open_repository(file_system, "/repository"))
                    .append_record(SetArrayCapacityRecord{200}));

  EXPECT_TRUE(
      has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition, "stale"));
}

TEST_F(CatalogReaderTest, OtherHistoryOfEqualLengthIsStaleWithoutAnEarlierFailure) {
  const Bytes backup = require_value(file_system.read_file(kCatalogPath));
  require_value(writer.append_record(SetArrayCapacityRecord{100}));
  require_value(run_task(reader->refresh_catalog()));
  require_value(file_system.replace_file(kCatalogPath, backup));
  require_value(file_system.remove_file(writer.get_path(get_claim_object(2))));
  RepositoryWriter other_writer = open_writer();
  require_value(other_writer.append_record(SetArrayCapacityRecord{200}));

  EXPECT_TRUE(
      has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition, "stale"));
  EXPECT_FALSE(run_task(reader->reach_position(other_writer.get_catalog().get_position())));
}

TEST_F(CatalogReaderTest, FallbackSharesOfAllAgentsAddUpToTheRating) {
  constexpr int kAgentCount = 20;
  for (int index = 0; index < kAgentCount; ++index) {
    Host host{.name = fmt::format("host{}", index)};
    host.agent_address = NetworkAddress{host.name, 7001};
    if (index < 3) host.node_address = NetworkAddress{host.name, 7000};
    repository.add_host(host);
  }
  reader = require_value(run_task(open_catalog_reader(process.get_runtime(), array_client,
                                                      std::nullopt, ArrayReaders::kAgents)));

  EXPECT_DOUBLE_EQ(kAgentCount * reader->get_array_capacity().get_fair_rate(),
                   reader->get_catalog().array_reads_per_second);
}

TEST_F(CatalogReaderTest, RefusesToStartOnAnotherCluster) {
  replace_repository_with_other_cluster();

  EXPECT_TRUE(has_error(restart_reader(), ErrorCode::kFailedPrecondition, "other-cluster"));
}

TEST_F(CatalogReaderTest, RefusesAnotherClusterThatAppearsAfterAnOutage) {
  array_client.set_unavailable(true);
  require_value(restart_reader());
  replace_repository_with_other_cluster();
  array_client.set_unavailable(false);

  EXPECT_TRUE(has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(reader->get_catalog().cluster_id, "test-cluster");
}

TEST_F(CatalogReaderTest, RunningReaderRefusesRecordsOfAnotherCluster) {
  for (const std::string& name : require_value(file_system.list_directory("/repository"))) {
    require_value(file_system.remove_file(writer.get_path(name)));
  }
  TestRepository(file_system, "/repository", 100, "next-cluster").add_node_and_agent("host1");

  EXPECT_TRUE(has_error(run_task(reader->refresh_catalog()), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(reader->get_catalog().hosts.empty());
}

}  // namespace
}  // namespace bootcache
