// Damaged catalogs and restored backups.

#include "repository/catalog/lost_history.h"
#include "repository/catalog/object_names.h"
#include "repository/garbage_collection.h"
#include "repository/restore.h"
#include "repository/versions.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class CatalogRepairTest : public testing::Test, protected RepositoryFixture {
 protected:
  CatalogRepairTest() {
    for (const std::uint64_t seed : {1, 2, 3})
      versions.push_back(repository.publish_image("a", make_image_content(seed)));
  }

  void remove_object(const std::string& object) {
    require_value(file_system.remove_file(writer.get_path(object)));
  }

  void write_catalog(std::size_t prefix_length, std::string_view suffix = "") {
    std::string text(to_text(writer.get_log().get_bytes()).substr(0, prefix_length));
    require_value(file_system.replace_file(kCatalogPath, to_bytes(text.append(suffix))));
  }

  void lose_last_record() {
    write_catalog(writer.get_log().get_last_frame_offset());
    remove_object(get_claim_object(4));
  }

  Result<RepositoryWriter> try_open_writer() {
    return RepositoryWriter::open_repository(file_system, repository.get_directory());
  }

  RepositoryWriter open_restored_writer() {
    return require_value(
        RepositoryWriter::open_restored_repository(file_system, repository.get_directory()));
  }

  std::vector<ImageVersion> versions;
};

TEST_F(CatalogRepairTest, GapInTheClaimsIsRefusedUntilARestore) {
  remove_object(kCatalogObject);
  remove_object(get_claim_object(3));

  EXPECT_TRUE(has_error(try_open_writer(), ErrorCode::kCorruption, get_claim_object(3)));
  EXPECT_FALSE(open_command_reader());

  EXPECT_EQ(open_restored_writer().get_catalog().sequence_number, 2);
  EXPECT_TRUE(file_system.read_file(writer.get_path(get_claim_object(4) + ".discarded")));
}

// Orders at more than one per second take the serials ahead of the clock.
TEST_F(CatalogRepairTest, OrdersAfterARestoreFollowLostSerialsThatAreAheadOfTheClock) {
  Catalog lost = writer.get_catalog();
  lost.order_serial = 1060;

  require_value(restore_repository(writer, std::span(&lost, 1), WallTime(1000s)));

  EXPECT_GT(writer.get_catalog().get_last_order_serial(), lost.order_serial);
}

TEST_F(CatalogRepairTest, MissingFirstClaimDoesNotMakeANewRepository) {
  remove_object(kCatalogObject);
  remove_object(get_claim_object(1));

  EXPECT_TRUE(has_error(try_open_writer(), ErrorCode::kCorruption));
}

TEST_F(CatalogRepairTest, TrailingBytesAreDroppedUnlessTheyMayBeARecord) {
  const CatalogLog& log = writer.get_log();
  for (const std::string_view suffix : {std::string_view("\n"), to_text(log.get_bytes())}) {
    write_catalog(SIZE_MAX, suffix);
    require_value(try_open_writer());
    EXPECT_EQ(require_value(file_system.read_file(kCatalogPath)), log.get_bytes());
  }

  file_system.corrupt_byte(kCatalogPath, log.get_last_frame_offset());
  remove_object(get_claim_object(4));
  EXPECT_TRUE(has_error(try_open_writer(), ErrorCode::kCorruption));
}

TEST_F(CatalogRepairTest, WriterRefusesAnotherHistoryOfEqualLength) {
  lose_last_record();
  TestRepository(file_system).publish_image("a", make_image_content(4));

  EXPECT_TRUE(has_error(writer.append_record(SetArrayCapacityRecord{100}),
                        ErrorCode::kFailedPrecondition, "replaced"));
  EXPECT_TRUE(try_open_writer());
}

TEST_F(CatalogRepairTest, FilesOfAVersionThatTheCatalogLacksAreKept) {
  lose_last_record();
  RepositoryWriter restored = open_writer();

  require_value(run_task(remove_version(restored, {"a", 1}, make_confirmation())));

  EXPECT_THAT(list_image_files(), testing::Contains(versions[2].data_object));
  EXPECT_THAT(list_image_files(), testing::Not(testing::Contains(versions[0].data_object)));
}

TEST_F(CatalogRepairTest, RestoreRollsBackPastTruncatedAndMissingFiles) {
  require_value(file_system.replace_file(writer.get_path(versions[2].data_object), {}));
  remove_object(versions[1].map_object);

  EXPECT_TRUE(require_value(restore_repository(writer, {}, {})).status);

  EXPECT_EQ(read_visible_catalog().images.at("a").current_version, 1);
  EXPECT_TRUE(has_error(set_current_version(writer, {"a", 3}, VersionChange::kPromote),
                        ErrorCode::kCorruption, "truncated"));

  remove_object(versions[0].data_object);
  EXPECT_TRUE(has_error(require_value(restore_repository(writer, {}, {})).status,
                        ErrorCode::kCorruption, "a@1"));
}

TEST(InterruptedRestoreTest, RepetitionOutranksAStaleLogOfARetiredHost) {
  const Host host{.name = "retired", .agent_address = NetworkAddress{"192.0.2.1", 1}};
  for (const bool is_in_backup : {false, true}) {
    for (int failing_link = 1; failing_link <= 4; ++failing_link) {
      RepositoryFixture fixture;
      if (is_in_backup) require_value(fixture.writer.append_record(SetHostRecord{host}));
      Catalog stale = fixture.writer.get_catalog();
      require_value(apply_record(stale, SetHostRecord{host}));
      std::array lost = {stale};
      require_value(apply_record(lost[0], RemoveHostRecord{host.name}));
      int link_count = 0;
      fixture.file_system.set_fault_injector([&](FileOperation operation, const std::string&) {
        if (operation != FileOperation::kLink || ++link_count != failing_link) return Status();
        return Status(make_error(ErrorCode::kNoSpace, "the array is full"));
      });

      const bool is_restored = restore_repository(fixture.writer, lost, {}).has_value();
      fixture.file_system.set_fault_injector(nullptr);
      if (!is_restored) require_value(restore_repository(fixture.writer, lost, {}));

      SCOPED_TRACE(fmt::format("is_in_backup={} failing_link={}", is_in_backup, failing_link));
      EXPECT_FALSE(fixture.writer.get_catalog().hosts.contains(host.name));
      EXPECT_TRUE(list_lost_hosts(fixture.writer.get_catalog(), stale).empty());
    }
  }
}

TEST_F(CatalogRepairTest, RemovalUsesTheReserveOnAFullArray) {
  reserve_catalog_space(writer);
  bool has_space = false;
  file_system.set_fault_injector([&](FileOperation operation, const std::string& path) -> Status {
    has_space |= operation == FileOperation::kRemove && path.ends_with("catalog.reserve");
    if (has_space || operation != FileOperation::kWrite) return {};
    return make_error(ErrorCode::kNoSpace, "the array is full");
  });

  require_value(run_task(remove_version(writer, {"a", 1}, make_confirmation())));

  file_system.set_fault_injector(nullptr);
  EXPECT_EQ(list_image_files().size(), 4);
  EXPECT_TRUE(file_system.read_file(writer.get_path("catalog.reserve")));
}

}  // namespace
}  // namespace bootcache
