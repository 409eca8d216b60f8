#include "repository/versions.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// A disk whose `extents` are filled with 0xff.
class SparseSource final : public ImageSource {
 public:
  SparseSource(std::uint64_t size_bytes, std::vector<ByteRange> extents)
      : size_bytes_(size_bytes), extents_(std::move(extents)) {}

  [[nodiscard]] std::uint64_t get_size() const override { return size_bytes_; }
  Result<std::vector<ByteRange>> list_data_extents() override { return extents_; }

  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override {
    read_byte_count += destination.size();
    std::ranges::fill(destination, std::byte{0});
    for (const ByteRange& extent : extents_) {
      const std::uint64_t begin = std::max(offset, extent.offset);
      const std::uint64_t end =
          std::min(offset + destination.size(), extent.offset + extent.length);
      if (begin < end)
        std::ranges::fill(destination.subspan(begin - offset, end - begin), std::byte{0xff});
    }
    return {};
  }

  std::uint64_t read_byte_count = 0;

 private:
  std::uint64_t size_bytes_;
  std::vector<ByteRange> extents_;
};

class PublishTest : public testing::Test, protected RepositoryFixture {
 protected:
  ImageVersion publish_content(const Bytes& content, const PublishOptions& options) {
    MemoryImageSource source(content);
    return require_value(publish_image(writer, source, options));
  }

  std::uint32_t get_current_version() {
    return require_value(read_visible_catalog().resolve_version({.name = "a"})).version;
  }
};

TEST_F(PublishTest, DigestAndCopyAreIndependentOfTheThreadCount) {
  for (const std::uint64_t size : {1UL, kBlockSize - 1, kBlockSize, 37 * kBlockSize + 5}) {
    const Bytes content = make_random_bytes(size, size);
    const ImageVersion serial = repository.publish_image("a", content);
    const ImageVersion parallel =
        publish_content(content, {.image_name = "a", .hashing = {.thread_count = 8}});

    EXPECT_EQ(parallel.digest, serial.digest);
    EXPECT_EQ(require_value(file_system.read_file(writer.get_path(parallel.data_object))), content);
    EXPECT_EQ(verify_blocks(parallel).intact_block_count, 3 + divide_rounding_up(size, kBlockSize));
  }
}

TEST_F(PublishTest, UnalignedHolesAndWrittenZeroesGiveTheSameDigest) {
  SparseSource source(20 * kBlockSize + 7,
                      {{10, 5}, {100, kBlockSize}, {3 * kBlockSize - 1, 2}, {20 * kBlockSize, 7}});
  Bytes content(source.get_size());
  require_value(source.read_bytes(0, content));

  const ImageVersion sparse = require_value(publish_image(writer, source, {.image_name = "a"}));

  EXPECT_EQ(repository.publish_image("a", content).digest, sparse.digest);
  EXPECT_LT(file_system.get_used_bytes(), 8 * kBlockSize);
}

TEST_F(PublishTest, HolesOfTheLargestImageAreNeitherReadNorStored) {
  SparseSource source(kMaxImageSize, {{0, 1}, {kMaxImageSize - 1, 1}});

  const ImageVersion version = require_value(publish_image(writer, source, {.image_name = "a"}));

  EXPECT_EQ(source.read_byte_count, 2 * kBlockSize);
  EXPECT_LT(file_system.get_used_bytes(), 8 * kBlockSize);
  EXPECT_EQ(verify_blocks(version).intact_block_count, 7);
}

TEST_F(PublishTest, EmptyAndOversizedSourcesAreRefused) {
  for (const std::uint64_t size : {0UL, kMaxImageSize + 1}) {
    SparseSource source(size, {});
    EXPECT_TRUE(has_error(publish_image(writer, source, {.image_name = "a"}),
                          ErrorCode::kFailedPrecondition, "TiB"));
  }
}

TEST_F(PublishTest, FullRepositoryLeavesNoFileAndNoVersion) {
  file_system.set_capacity_bytes(kMiB);
  SparseSource source(2 * kMiB, {{0, 2 * kMiB}});

  EXPECT_TRUE(has_error(publish_image(writer, source, {.image_name = "a"}), ErrorCode::kNoSpace));

  EXPECT_THAT(list_image_files(), IsEmpty());
  EXPECT_THAT(read_visible_catalog().images, IsEmpty());
}

TEST_F(PublishTest, RepublishingRepairsDamagedDataAndMapFiles) {
  const ImageVersion version = repository.publish_image("a", make_image_content(1));
  for (const std::string& object : {version.data_object, version.map_object}) {
    file_system.corrupt_byte(writer.get_path(object), kBlockSize + 1);
    EXPECT_EQ(verify_blocks(version).damaged_block_count, 1);

    repository.publish_image("b", make_image_content(1));

    EXPECT_EQ(verify_blocks(version).damaged_block_count, 0);
    EXPECT_THAT(list_image_files(), SizeIs(2));
  }
}

TEST_F(PublishTest, RepositoryCopyServesEveryVersionOfItsDigestUntilTheLastIsRemoved) {
  const Bytes content = make_image_content(1);
  publish_content(content, {.image_name = "before", .external_data_object = "/missing"});
  repository.publish_image("copied", content);
  publish_content(content, {.image_name = "after", .external_data_object = "/missing"});

  for (const char* name : {"copied", "before", "after"}) {
    expect_all_versions_intact();
    require_value(run_task(remove_version(writer, {.name = name}, make_confirmation())));
  }
  EXPECT_THAT(list_image_files(), IsEmpty());
}

TEST_F(PublishTest, NewestExternalLocationServesADigestUntilItIsRetired) {
  const Bytes content = make_image_content(1);
  publish_content(content, {.image_name = "b", .external_data_object = "/old"});
  const VersionDigest digest =
      publish_content(content, {.image_name = "a", .external_data_object = "/new"}).digest;
  EXPECT_EQ(writer.get_catalog().find_version(digest)->data_object, "/new");

  require_value(writer.append_record(ChangeVersionRecord{"a", 1, VersionChange::kRetire}));

  EXPECT_EQ(writer.get_catalog().find_version(digest)->data_object, "/old");
}

TEST_F(PublishTest, StagedVersionBecomesCurrentOnlyByPromotion) {
  publish_content(make_image_content(1), {.image_name = "a", .is_staged = true});
  EXPECT_TRUE(has_error(read_visible_catalog().resolve_version({.name = "a"}), ErrorCode::kNotFound,
                        "promote"));
  EXPECT_TRUE(read_visible_catalog().resolve_version({"a", 1}));

  require_value(set_current_version(writer, {.name = "a"}, VersionChange::kPromote));

  EXPECT_EQ(get_current_version(), 1);
}

TEST_F(PublishTest, RollbackSkipsStagedAndRolledBackVersions) {
  repository.publish_image("a", make_image_content(1));
  publish_content(make_image_content(2), {.image_name = "a", .is_staged = true});
  repository.publish_image("a", make_image_content(3));
  repository.publish_image("a", make_image_content(4));
  require_value(set_current_version(writer, {.name = "a"}, VersionChange::kRollBack));
  repository.publish_image("a", make_image_content(5));

  for (const std::uint32_t expected_version : {3, 1}) {
    require_value(set_current_version(writer, {.name = "a"}, VersionChange::kRollBack));
    EXPECT_EQ(get_current_version(), expected_version);
  }
  EXPECT_TRUE(has_error(set_current_version(writer, {.name = "a"}, VersionChange::kRollBack),
                        ErrorCode::kFailedPrecondition));
}

TEST_F(PublishTest, ReplacedAndClearedProfilesAreDeleted) {
  repository.publish_image("a", make_image_content(1));
  for (const char* text : {"first", "second", "first"}) {
    const ImageVersion version =
        require_value(store_profile(writer, {.name = "a"}, make_padded_block(to_bytes(text))));
    EXPECT_THAT(list_image_files(),
                testing::AllOf(SizeIs(3), testing::Contains(version.profile_object)));
  }

  EXPECT_TRUE(require_value(store_profile(writer, {.name = "a"}, std::nullopt))
                  .profile_fingerprint.is_zero());
  EXPECT_THAT(list_image_files(), SizeIs(2));
}

}  // namespace
}  // namespace bootcache
