#include "file_mapper/block_mapping.h"

#include <gmock/gmock.h>

#include "common/units.h"

namespace bootcache {
namespace {

using testing::ElementsAre;

FileExtent make_extent(double file_block, double disk_block, double block_count) {
  const auto to_byte_count = [](double blocks) -> std::uint64_t { return blocks * kBlockSize; };
  return {to_byte_count(file_block), to_byte_count(disk_block), to_byte_count(block_count)};
}

std::vector<std::uint32_t> map_blocks(const std::vector<std::uint32_t>& blocks,
                                      const DiskFiles& old_files, const DiskFiles& new_files) {
  return map_blocks_by_file(blocks, old_files, new_files).blocks;
}

TEST(BlockMappingTest, FollowsTheReadPartsOfAMovedFileInOrder) {
  const DiskFiles old_files = {{"a", {make_extent(0, 10, 4)}}};
  const DiskFiles new_files = {{"a", {make_extent(0, 50, 2), make_extent(2, 30.5, 2)}}};
  EXPECT_THAT(map_blocks({13, 10}, old_files, new_files), ElementsAre(31, 32, 50));
}

TEST(BlockMappingTest, KeepsMetadataAndDropsDeletedFiles) {
  const MappedBlocks result =
      map_blocks_by_file(std::array{1U, 10U, UINT32_MAX}, {{"a", {make_extent(0, 10, 1)}}}, {});
  EXPECT_THAT(result.blocks, ElementsAre(1, UINT32_MAX));
  EXPECT_EQ(result.matched_file_count, 0);
}

TEST(BlockMappingTest, FollowsEachFileOfASharedBlock) {
  const DiskFiles old_files = {{"a", {make_extent(0, 10, 0.5)}},
                               {"b", {make_extent(0, 10.5, 0.5)}}};
  const DiskFiles new_files = {{"a", {make_extent(0, 10, 0.5)}}, {"b", {make_extent(0, 70, 0.5)}}};
  EXPECT_THAT(map_blocks({10}, old_files, new_files), ElementsAre(10, 70));
}

TEST(BlockMappingTest, CoversAWholeFileThatHasGrown) {
  EXPECT_THAT(
      map_blocks({10, 11}, {{"a", {make_extent(0, 10, 2)}}}, {{"a", {make_extent(0, 20, 3)}}}),
      ElementsAre(20, 21, 22));
}

TEST(BlockMappingTest, PrefersTheHighestNewVersionOfAFile) {
  const DiskFiles old_files = {{"boot/linux-6.1.0-7", {make_extent(0, 5, 1)}},
                               {"boot/linux-6.1.0-8", {make_extent(0, 10, 1)}}};
  DiskFiles new_files = old_files;
  new_files["boot/linux-6.1.0-9"] = {make_extent(0, 20, 1)};
  new_files["boot/linux-6.1.0-10"] = {make_extent(0, 30, 1)};
  EXPECT_THAT(map_blocks({10}, old_files, new_files), ElementsAre(30, 10));
}

TEST(BlockMappingTest, IgnoresTheHashOfAWindowsComponent) {
  EXPECT_THAT(map_blocks({10}, {{"x_10.0.1_none_0123456789abcdef/a.dll", {make_extent(0, 10, 1)}}},
                         {{"x_10.0.25_none_fedcba9876543210/a.dll", {make_extent(0, 20, 1)}}}),
              ElementsAre(20));
}

TEST(BlockMappingTest, KeepsARenamedFileButNotAnotherThatReusesItsSpace) {
  const DiskFiles old_files = {{"a/x", {make_extent(0, 10, 2)}}, {"a/y", {make_extent(0, 20, 2)}}};
  const DiskFiles new_files = {{"b/x", {make_extent(0, 10, 2)}}, {"z", {make_extent(0, 20, 5)}}};
  EXPECT_THAT(map_blocks({11, 20}, old_files, new_files), ElementsAre(11));
}

TEST(BlockMappingTest, FollowsAFileSystemBehindAnInsertedPartition) {
  EXPECT_THAT(
      map_blocks({10}, {{"1:1:/a", {make_extent(0, 10, 1)}}},
                 {{"1:1:/efi", {make_extent(0, 9, 5)}}, {"2:1:/a", {make_extent(0, 20, 1)}}}),
      ElementsAre(20));
}

}  // namespace
}  // namespace bootcache
