#include "bench/workload/content.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include "bench/workload/image_layout.h"
#include "common/bytes.h"

namespace bootcache::bench {
namespace {

TEST(ContentTest, EveryUnalignedRangeEqualsTheSamePartOfTheWhole) {
  Bytes whole(10'000);
  generate_content(7, 0, whole);
  for (std::size_t offset = 4080; offset < 4110; ++offset) {
    for (const std::size_t length : {1, 7, 8, 9, 100, 5000}) {
      Bytes part(length);
      generate_content(7, offset, part);
      EXPECT_TRUE(std::ranges::equal(part, ByteSpan(whole).subspan(offset, length))) << offset;
      EXPECT_TRUE(matches_content(7, offset, part)) << offset;
    }
  }
}

TEST(ContentTest, OneFlippedBitAtAnyPositionIsDetected) {
  for (const ContentId content : {kZeroContent, ContentId{7}}) {
    Bytes data(4200);
    generate_content(content, 3, data);
    for (std::byte& byte : data) {
      byte ^= std::byte{0x10};
      ASSERT_FALSE(matches_content(content, 3, data)) << &byte - data.data();
      byte ^= std::byte{0x10};
    }
  }
}

TEST(ContentTest, BytesOfAnotherContentOrOffsetDoNotMatch) {
  Bytes data(kSectorSize);
  generate_content(7, 0, data);
  EXPECT_FALSE(matches_content(8, 0, data));
  EXPECT_FALSE(matches_content(7, kSectorSize, data));
  EXPECT_FALSE(matches_content(7, 4096, data));
}

TEST(ContentTest, EqualIdsGiveEqualBlocksAndIdZeroGivesZeroes) {
  Bytes image(3 * kBlockSize);
  generate_image_bytes({5, kZeroContent, 5}, 0, image);
  EXPECT_TRUE(
      std::ranges::equal(ByteSpan(image).first(kBlockSize), ByteSpan(image).last(kBlockSize)));
  EXPECT_TRUE(is_all_zero(ByteSpan(image).subspan(kBlockSize, kBlockSize)));
}

TEST(ContentTest, GeneratedImageIsIncompressible) {
  Bytes image(kMiB);
  generate_image_bytes(generate_layout(1, image.size()), 0, image);
  Bytes compressed(ZSTD_compressBound(image.size()));
  EXPECT_GE(ZSTD_compress(compressed.data(), compressed.size(), image.data(), image.size(), 9),
            image.size());
}

}  // namespace
}  // namespace bootcache::bench
