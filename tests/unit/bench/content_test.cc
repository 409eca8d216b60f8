#include "bench/workload/content.h"

#include <gtest/gtest.h>
#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "bench/workload/image_layout.h"
#include "common/bytes.h"

namespace bootcache::bench {
namespace {

TEST(ContentTest, EveryUnalignedRangeEqualsTheSamePartOfTheWhole) {
  Bytes whole(kBlockSize + 10'000);
  generate_content(7, 0, whole);
  for (std::size_t offset = kBlockSize - 16; offset < kBlockSize + 14; ++offset) {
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

TEST(ContentTest, NoTwoSectorsOfAnImageAreEqual) {
  Bytes image(4 * kMiB);
  generate_image_bytes(generate_layout(1, image.size()), 0, image);
  std::set<std::uint64_t> checksums;
  for (std::size_t offset = 0; offset < image.size(); offset += kSectorSize)
    checksums.insert(compute_checksum(ByteSpan(image).subspan(offset, kSectorSize)));
  EXPECT_EQ(checksums.size(), image.size() / kSectorSize);
}

TEST(ContentTest, BlocksCompressLikeTheRecordedBootsBlocks) {
  std::vector<char> block(kBlockSize);
  std::vector<char> compressed(2 * kBlockSize);
  std::vector<double> lz4_fractions;
  double zstd_fraction_sum = 0;
  for (const ContentId content : generate_layout(1, 64 * kMiB)) {
    generate_content(content, 0, std::as_writable_bytes(std::span(block)));
    const double lz4_bytes =
        LZ4_compress_default(block.data(), compressed.data(), kBlockSize, 2 * kBlockSize);
    const double zstd_bytes =
        ZSTD_compress(compressed.data(), compressed.size(), block.data(), kBlockSize, 1);
    lz4_fractions.push_back(lz4_bytes / kBlockSize);
    zstd_fraction_sum += zstd_bytes / kBlockSize;
  }
  const double block_count = lz4_fractions.size();
  EXPECT_NEAR(block_count / std::reduce(lz4_fractions.begin(), lz4_fractions.end()), 1.9, 0.1);
  EXPECT_NEAR(block_count / zstd_fraction_sum, 2.4, 0.2);
  std::ranges::sort(lz4_fractions);
  EXPECT_LT(lz4_fractions[lz4_fractions.size() / 10], 1 / 3.0);
  EXPECT_GE(lz4_fractions[lz4_fractions.size() * 97 / 100], 1);
}

TEST(ContentTest, IncompressibleContentDoesNotCompress) {
  EXPECT_EQ(make_incompressible(kZeroContent), kZeroContent);
  Bytes image(kMiB);
  ImageLayout layout = generate_layout(1, image.size());
  std::ranges::transform(layout, layout.begin(), make_incompressible);
  generate_image_bytes(layout, 0, image);
  Bytes compressed(ZSTD_compressBound(image.size()));
  EXPECT_GE(ZSTD_compress(compressed.data(), compressed.size(), image.data(), image.size(), 9),
            image.size());
}

}  // namespace
}  // namespace bootcache::bench
