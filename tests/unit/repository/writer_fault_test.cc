// Interrupts a writer before each of its file system operations in turn.

#include "repository/garbage_collection.h"
#include "repository/hosts.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

using testing::SizeIs;

Result<ImageVersion> publish_content(RepositoryWriter& writer, const std::string& image_name,
                                     std::uint64_t seed) {
  const Bytes content = make_image_content(seed);
  MemoryImageSource source(content);
  return publish_image(writer, source, {.image_name = image_name});
}

// The task never suspends, so this can run inside a fault injector.
Result<ImageVersion> remove_unused_version(RepositoryWriter& writer,
                                           const ImageReference& reference) {
  std::optional<Result<ImageVersion>> result;
  TaskScope().spawn_task(remove_version(writer, reference, make_confirmation()),
                         [&](Result<ImageVersion> value) { result = std::move(value); });
  return result.value();
}

// Starts with image a@1.
struct InterruptedRepository : RepositoryFixture {
  InterruptedRepository(int operation_index, std::uint64_t seed)
      : RepositoryFixture(seed), remaining_operation_count(operation_index) {
    require_value(publish_content(writer, "a", 1));
  }

  // The selected operation and all later ones fail.
  void inject_crash() {
    file_system.set_fault_injector([this](FileOperation, const std::string&) -> Status {
      if (remaining_operation_count-- > 0) return {};
      return make_error(ErrorCode::kIoError, "the process has crashed");
    });
  }

  // `run_other_writer` runs to completion before the selected operation.
  void inject_pause(Function<void(RepositoryWriter&)> run_other_writer) {
    other_writer_function = std::move(run_other_writer);
    file_system.set_fault_injector([this](FileOperation, const std::string&) {
      if (remaining_operation_count-- == 0) {
        RepositoryWriter other_writer = open_writer();
        other_writer_function(other_writer);
      }
      return Status();
    });
  }

  // Returns false if the writer finished before the selected operation.
  bool end_injection() {
    file_system.set_fault_injector(nullptr);
    return remaining_operation_count < 0;
  }

  int remaining_operation_count;
  Function<void(RepositoryWriter&)> other_writer_function;
};

void run_for_each_operation(Function<void(InterruptedRepository&)> run_scenario,
                            std::uint64_t seed = 1) {
  for (int operation_index = 0; !testing::Test::HasFailure(); ++operation_index) {
    SCOPED_TRACE(fmt::format("operation_index={} seed={}", operation_index, seed));
    InterruptedRepository fixture(operation_index, seed);
    run_scenario(fixture);
    if (fixture.end_injection()) continue;
    EXPECT_GT(operation_index, 10);
    return;
  }
}

// Parameter 0 is a process crash. Others are the seed of a power loss.
class WriterCrashTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, WriterCrashTest, testing::Range(0, 6));

TEST_P(WriterCrashTest, PublishLeavesTheOldOrTheCompleteNewVersion) {
  const auto run_scenario = [](InterruptedRepository& fixture) {
    fixture.inject_crash();
    const bool is_acknowledged = publish_content(fixture.writer, "a", 2).has_value();
    fixture.end_injection();
    const auto get_visible_version = [&] {
      return require_value(fixture.read_visible_catalog().resolve_version({.name = "a"})).version;
    };
    const std::uint32_t observed_version = get_visible_version();
    if (GetParam() != 0) fixture.file_system.simulate_power_loss();

    EXPECT_GE(get_visible_version(), is_acknowledged ? 2 : 1);
    fixture.expect_all_versions_intact();

    // A version number that any reader has seen is never assigned again.
    RepositoryWriter next_writer = fixture.open_writer();
    const ImageVersion next = require_value(publish_content(next_writer, "a", 3));
    EXPECT_GT(next.version, observed_version);
    EXPECT_EQ(get_visible_version(), next.version);
    require_value(collect_garbage(next_writer));
    fixture.expect_all_versions_intact();

    // No record has released the crashed publish's files, so they stay until it is repeated.
    require_value(publish_content(next_writer, "a", 2));
    EXPECT_THAT(fixture.list_image_files(), testing::Contains(testing::EndsWith(".raw")).Times(3));
    fixture.expect_all_versions_intact();
  };
  run_for_each_operation(run_scenario, GetParam());
}

TEST_P(WriterCrashTest, RemovalNeverLeavesAListedVersionWithoutItsFiles) {
  const auto run_scenario = [](InterruptedRepository& fixture) {
    fixture.inject_crash();
    std::ignore = remove_unused_version(fixture.writer, {"a", 1});
    fixture.end_injection();
    if (GetParam() != 0) fixture.file_system.simulate_power_loss();
    fixture.expect_all_versions_intact();
  };
  run_for_each_operation(run_scenario, GetParam());
}

TEST_P(WriterCrashTest, RepeatedIdempotentCommandMakesTheCrashedRecordDurable) {
  const auto run_scenario = [](InterruptedRepository& fixture) {
    const Host host{.name = "host1", .node_address = NetworkAddress{"host1", 7000}};
    fixture.inject_crash();
    std::ignore = add_host(fixture.writer, host);
    fixture.end_injection();

    RepositoryWriter next_writer = fixture.open_writer();
    require_value(add_host(next_writer, host));
    fixture.file_system.simulate_power_loss();

    EXPECT_EQ(require_value(fixture.read_visible_catalog().get_host("host1")), host);
  };
  run_for_each_operation(run_scenario, GetParam());
}

TEST(WriterPauseTest, ConcurrentPublishesGetDistinctVersions) {
  run_for_each_operation([](InterruptedRepository& fixture) {
    ImageVersion other;
    fixture.inject_pause(
        [&](auto& writer) { other = require_value(publish_content(writer, "a", 3)); });
    const ImageVersion paused = require_value(publish_content(fixture.writer, "a", 2));
    if (!fixture.end_injection()) return;

    const Image image = fixture.read_visible_catalog().images.at("a");
    ASSERT_THAT(image.versions, SizeIs(3));
    EXPECT_NE(paused.digest, other.digest);
    EXPECT_EQ(image.versions.at(paused.version).digest, paused.digest);
    EXPECT_EQ(image.versions.at(other.version).digest, other.digest);
    fixture.expect_all_versions_intact();
  });
}

TEST(WriterPauseTest, PausedPublishSurvivesRemovalOfTheSameDigest) {
  run_for_each_operation([](InterruptedRepository& fixture) {
    fixture.inject_pause(
        [](auto& writer) { require_value(remove_unused_version(writer, {"a", 1})); });
    const ImageVersion version = require_value(publish_content(fixture.writer, "b", 1));
    fixture.end_injection();
    EXPECT_EQ(fixture.verify_blocks(version).damaged_block_count, 0);
  });
}

TEST(WriterPauseTest, PausedRemovalDoesNotDeleteARepublishedDigest) {
  run_for_each_operation([](InterruptedRepository& fixture) {
    fixture.inject_pause([](auto& writer) { require_value(publish_content(writer, "b", 1)); });
    require_value(remove_unused_version(fixture.writer, {"a", 1}));
    if (!fixture.end_injection()) return;
    EXPECT_TRUE(fixture.read_visible_catalog().resolve_version({.name = "b"}));
    fixture.expect_all_versions_intact();
  });
}

TEST(WriterPauseTest, LinkThatReportsItsOwnClaimAsExistingCommitsOnce) {
  RepositoryFixture fixture;
  std::string last_synced_path;
  bool has_retransmitted = false;
  fixture.file_system.set_fault_injector([&](FileOperation operation, const std::string& path) {
    if (operation == FileOperation::kSync) last_synced_path = path;
    const bool is_claim = operation == FileOperation::kLink && path.ends_with("catalog.00000002");
    if (!is_claim || std::exchange(has_retransmitted, true)) return Status();
    return fixture.file_system.link_file(last_synced_path, path);
  });

  EXPECT_EQ(require_value(publish_content(fixture.writer, "a", 1)).version, 1);

  EXPECT_TRUE(has_retransmitted);
  EXPECT_EQ(fixture.read_visible_catalog().sequence_number, 2);
}

}  // namespace
}  // namespace bootcache
