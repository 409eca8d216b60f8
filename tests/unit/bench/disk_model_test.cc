#include "bench/replay/disk_model.h"

#include <gtest/gtest.h>

#include "bench/workload/random.h"
#include "common/bytes.h"

namespace bootcache::bench {
namespace {

class DiskModelTest : public testing::Test {
 protected:
  ReadVerdict check_block(std::size_t version_index, std::uint64_t block_index) {
    Bytes data(kBlockSize);
    generate_image_bytes(versions[version_index], block_index * kBlockSize, data);
    return model.check_read(block_index * kBlockSize, data);
  }

  const std::vector<ImageLayout> versions = {{1, 2, 3}, {1, 20, 30}};
  DiskModel model{versions};
};

TEST_F(DiskModelTest, FirstDifferingBlockSelectsTheVersion) {
  EXPECT_EQ(check_block(0, 0), ReadVerdict::kCorrect);
  EXPECT_EQ(model.get_version_index(), std::nullopt);
  EXPECT_EQ(check_block(1, 1), ReadVerdict::kCorrect);
  EXPECT_EQ(model.get_version_index(), 1);
  EXPECT_EQ(check_block(0, 2), ReadVerdict::kMixedVersion);
}

TEST_F(DiskModelTest, ImageBytesInAWrittenSectorAreALostWrite) {
  model.record_write({4096, kSectorSize}, 99);
  EXPECT_EQ(check_block(0, 0), ReadVerdict::kLostWrite);
}

TEST_F(DiskModelTest, TrimmedRangeAcceptsAnyBytesAndIsNotReadBack) {
  model.record_write({0, 1000}, 99);
  model.record_write({0, 400}, std::nullopt);
  EXPECT_EQ(model.check_read(0, Bytes(400)), ReadVerdict::kCorrect);
  EXPECT_EQ(model.check_read(0, Bytes(500)), ReadVerdict::kWrongBytes);
  ASSERT_EQ(model.get_written_ranges().size(), 1);
  EXPECT_EQ(model.get_written_ranges()[0].offset, 400);
  EXPECT_EQ(model.get_written_ranges()[0].length, 600);
}

TEST_F(DiskModelTest, OverlappingWritesMatchAByteArray) {
  Bytes disk(kBlockSize);
  generate_image_bytes(versions[0], 0, disk);
  WorkloadRandom random(1);
  const auto draw_range = [&] {
    return ByteRange{random.draw_index(disk.size() - 3000), 1 + random.draw_index(3000)};
  };
  for (ContentId content = 100; content < 600; ++content) {
    const ByteRange written = draw_range();
    generate_content(content, written.offset,
                     MutableByteSpan(disk).subspan(written.offset, written.length));
    model.record_write(written, content);

    const ByteRange read = draw_range();
    Bytes data(disk.begin() + read.offset, disk.begin() + read.offset + read.length);
    ASSERT_EQ(model.check_read(read.offset, data), ReadVerdict::kCorrect);
    data[random.draw_index(data.size())] ^= std::byte{1};
    ASSERT_NE(model.check_read(read.offset, data), ReadVerdict::kCorrect);
  }
}

}  // namespace
}  // namespace bootcache::bench
