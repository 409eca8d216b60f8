#include "repository/catalog/object_names.h"
#include "repository/hosts.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

class CatalogTest : public testing::Test, protected RepositoryFixture {
 protected:
  // Appends a record without validation, as a later release could.
  void append_encoded_record(ByteSpan encoded_record) {
    Bytes bytes = require_value(file_system.read_file(kCatalogPath));
    CatalogLog log;
    log.append_frames(bytes);
    ByteWriter(bytes).write_bytes(log.encode_next_frame(encoded_record));
    require_value(file_system.replace_file(kCatalogPath, bytes));
  }
};

TEST(ImageReferenceTest, ParsesNameAndOptionalVersion) {
  EXPECT_EQ(require_value(parse_image_reference("win11")), ImageReference{.name = "win11"});
  EXPECT_EQ(require_value(parse_image_reference("win11@12")), (ImageReference{"win11", 12}));
}

TEST(ImageReferenceTest, RejectsInvalidText) {
  for (const char* text :
       {"", "@1", "a@", "a@0", "a@-1", "a@1x", "a@1@2", "a@4294967296", "../a"}) {
    EXPECT_TRUE(has_error(parse_image_reference(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(CatalogOrderTest, SerialIncreasesWhenTheClockGoesBackAndNeverWraps) {
  Catalog catalog;
  for (const auto& [unix_time, expected_serial] :
       {std::pair(100U, 100U), {100, 101}, {50, 102}, {UINT32_MAX, UINT32_MAX}}) {
    ASSERT_TRUE(apply_record(catalog, ResetLabelRecord{.unix_time = unix_time, .label = "a"}));
    EXPECT_EQ(catalog.label_orders.at("a").reset_serial, expected_serial);
  }
  EXPECT_TRUE(has_error(apply_record(catalog, ResetLabelRecord{.label = "a"}),
                        ErrorCode::kFailedPrecondition));
}

TEST(CatalogOrderTest, FullCatalogRefusesOnlyNewLabelsAndDesktops) {
  Catalog catalog;
  require_value(apply_record(
      catalog, PublishVersionRecord{{.image_name = "a", .version = 1, .size_bytes = 1}}));
  const auto reset_label = [&](std::size_t index) {
    return apply_record(catalog, ResetLabelRecord{.label = std::to_string(index)});
  };
  const auto assign_desktop = [&](std::size_t index) {
    return apply_record(catalog, AssignDesktopsRecord{0, {"a", 1}, {{std::to_string(index), ""}}});
  };
  const auto check_limit = [](const auto& add_entry, std::size_t max_count) {
    for (std::size_t index = 0; index < max_count; ++index) require_value(add_entry(index));
    EXPECT_TRUE(has_error(add_entry(max_count), ErrorCode::kFailedPrecondition));
    EXPECT_TRUE(add_entry(0));
  };
  check_limit(reset_label, ResetLabelRecord::kMaxLabelCount);
  check_limit(assign_desktop, AssignDesktopsRecord::kMaxDesktopCount);
}

TEST_F(CatalogTest, SecondInitializationKeepsTheClusterIdAndUpdatesTheCapacity) {
  const TestRepository second(file_system, repository.get_directory(), 4500, "other-cluster");

  EXPECT_EQ(read_visible_catalog().cluster_id, "test-cluster");
  EXPECT_EQ(read_visible_catalog().array_reads_per_second, 4500);
}

TEST_F(CatalogTest, AnyDamagedByteIsReadFromTheClaimFileAndRepairedByTheNextWriter) {
  const Host host = repository.add_node_and_agent("host1");
  repository.add_node_and_agent("host2");
  const Bytes expected_bytes = require_value(file_system.read_file(kCatalogPath));

  for (std::size_t offset = 0; offset < expected_bytes.size(); ++offset) {
    file_system.corrupt_byte(kCatalogPath, offset);
    const Catalog catalog = read_visible_catalog();
    ASSERT_EQ(catalog.sequence_number, 3) << offset;
    ASSERT_EQ(catalog.hosts.at("host1"), host) << offset;
    open_writer();
    ASSERT_EQ(require_value(file_system.read_file(kCatalogPath)), expected_bytes) << offset;
  }
}

TEST_F(CatalogTest, DeletedCatalogIsRebuiltFromTheClaimFiles) {
  repository.add_node_and_agent("host1");
  require_value(file_system.remove_file(kCatalogPath));

  open_writer();

  EXPECT_TRUE(read_visible_catalog().get_host("host1"));
}

TEST_F(CatalogTest, DamageWithoutAClaimFileIsAnErrorInsteadOfAnOlderState) {
  repository.add_node_and_agent("host1");
  file_system.corrupt_byte(kCatalogPath,
                           require_value(file_system.read_file(kCatalogPath)).size() - 1);
  require_value(file_system.remove_file(writer.get_path(get_claim_object(2))));

  EXPECT_TRUE(has_error(open_command_reader(), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(RepositoryWriter::open_repository(file_system, "/repository"),
                        ErrorCode::kCorruption, "catalog.00000002"));
}

TEST_F(CatalogTest, ReadersSkipAnUnknownRecordTypeAndWritersRefuse) {
  append_encoded_record(to_bytes("\xff\x7f future record"));
  append_encoded_record(encode_record(SetArrayCapacityRecord{100}));

  const Catalog catalog = read_visible_catalog();
  EXPECT_EQ(catalog.sequence_number, 3);
  EXPECT_EQ(catalog.array_reads_per_second, 100);
  EXPECT_TRUE(has_error(writer.append_record(SetArrayCapacityRecord{200}), ErrorCode::kUnsupported,
                        "upgrade"));
}

TEST_F(CatalogTest, UnknownTrailingFieldsAreIgnored) {
  Bytes record = encode_record(SetArrayCapacityRecord{100});
  ByteWriter(record).write_string("future field");
  append_encoded_record(record);

  EXPECT_EQ(read_visible_catalog().array_reads_per_second, 100);
  EXPECT_TRUE(writer.append_record(SetArrayCapacityRecord{200}));
}

TEST_F(CatalogTest, RepeatedHostRegistrationWritesNoRecordAndKeepsTheHostDrained) {
  const Host host = repository.add_node_and_agent("host1");
  repository.set_host_drained("host1", true);

  require_value(add_host(writer, host));
  require_value(add_host(writer, {.name = "host1", .node_address = host.node_address}));

  EXPECT_EQ(read_visible_catalog().sequence_number, 3);
  EXPECT_TRUE(read_visible_catalog().hosts.at("host1").is_drained);
}

TEST_F(CatalogTest, ConflictingHostAddressesAreRefused) {
  const Host host = repository.add_node_and_agent("host1");
  const Host moved{.name = "host1", .node_address = NetworkAddress{"other", 1}};

  EXPECT_TRUE(has_error(add_host(writer, {.name = "host2", .node_address = host.agent_address}),
                        ErrorCode::kAlreadyExists, "host1"));
  EXPECT_TRUE(
      has_error(add_host(writer, {.name = "host2"}), ErrorCode::kInvalidArgument, "--node"));
  EXPECT_TRUE(has_error(add_host(writer, moved), ErrorCode::kAlreadyExists, "--replace"));

  require_value(add_host(writer, moved, AddressChange::kAllow));
  EXPECT_EQ(read_visible_catalog().hosts.at("host1"),
            (Host{"host1", moved.node_address, host.agent_address}));
}

}  // namespace
}  // namespace bootcache
