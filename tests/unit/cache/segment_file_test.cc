#include "cache/segment_file.h"

#include "support/test_helpers.h"

namespace bootcache {
namespace {

// On the real file system, which enforces the alignment of direct I/O.
class SegmentFileTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      blocks.emplace_back(
          Buffer::copy_bytes(make_random_bytes(seed == 3 ? 1234 : kBlockSize, seed)));
    }
    // The table's second page starts with record 85.
    std::uint32_t slot_index = 0;
    for (const std::uint32_t block_count : {1, 84, 1, 14}) {
      require_value(append_to_segment(file_system, path, slot_index,
                                      std::span(blocks).subspan(slot_index, block_count)));
      slot_index += block_count;
    }
  }

  TemporaryDirectory directory;
  FileSystem& file_system = get_posix_file_system();
  std::string path = directory.get_path() + "/blocks/" + format_segment_name(7);
  std::vector<Block> blocks;
};

TEST_F(SegmentFileTest, AppendedBlocksAreListedAndReadBack) {
  const std::vector<SegmentEntry> entries = require_value(read_segment_table(file_system, path));
  ASSERT_EQ(entries.size(), blocks.size());
  for (const SegmentEntry& entry : entries) {
    const Block block = require_value(read_segment_block(file_system, path, entry));
    EXPECT_TRUE(std::ranges::equal(block.get_bytes(), blocks[entry.slot_index].get_bytes()));
  }
}

TEST_F(SegmentFileTest, DamagedRecordIsSkippedAndDamagedHeaderIsAnError) {
  Bytes bytes = require_value(file_system.read_file(path));
  bytes[100] ^= std::byte{1};
  EXPECT_EQ(require_value(decode_segment_table(bytes)).size(), blocks.size() - 1);
  bytes[8] = std::byte{2};
  EXPECT_TRUE(has_error(decode_segment_table(bytes), ErrorCode::kUnsupported, "format_version=2"));
  bytes[0] = std::byte{0};
  EXPECT_TRUE(has_error(decode_segment_table(bytes), ErrorCode::kCorruption));
}

TEST(SegmentNameTest, AcceptsOnlyFormattedNames) {
  EXPECT_EQ(parse_segment_name(format_segment_name(12)), 12);
  for (const char* name : {"", "12.segment", "0000000012.segment.tmp", "9999999999.segment"}) {
    EXPECT_EQ(parse_segment_name(name), std::nullopt) << name;
  }
}

}  // namespace
}  // namespace bootcache
