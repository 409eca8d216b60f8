#include "image/block.h"

#include <gtest/gtest.h>

#include "common/units.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

TEST(BlockTest, CompressionKeepsTheContentAndLeavesCopiesAlone) {
  for (const std::size_t size : {kBlockSize, 1000UL}) {
    const Block original(Buffer::copy_bytes(Bytes(size, std::byte{1})));
    Block block = original;
    block.compress_bytes();
    ASSERT_TRUE(block.is_compressed());
    EXPECT_LT(block.get_encoded_bytes().size(), size / 10);
    EXPECT_EQ(block.get_size(), size);
    const std::optional<Block> decoded = Block::decode_lz4(block.get_encoded_bytes());
    EXPECT_TRUE(decoded && decoded->get_fingerprint() == original.get_fingerprint());
    block.decompress_bytes();
    EXPECT_EQ(to_text(block.get_bytes()), to_text(original.get_bytes()));
  }
}

TEST(BlockTest, IncompressibleBlockKeepsItsBuffer) {
  for (const std::size_t size : {kBlockSize, 1UL, 0UL}) {
    const Block original(Buffer::copy_bytes(make_random_bytes(size, 1)));
    Block block = original;
    block.compress_bytes();
    EXPECT_EQ(block.get_encoding(), Block::Encoding::kIncompressible);
    EXPECT_EQ(block.get_bytes().data(), original.get_bytes().data());
  }
}

TEST(BlockTest, DamagedEncodingNeverHasTheFingerprintOfOtherBytes) {
  Bytes content = make_random_bytes(256, 1);
  content.resize(kBlockSize);
  Block block(Buffer::copy_bytes(content));
  block.compress_bytes();
  for (std::size_t index = 0; index < block.get_encoded_bytes().size(); ++index) {
    Buffer damaged = Buffer::copy_bytes(block.get_encoded_bytes());
    damaged.get_mutable_bytes()[index] ^= std::byte{0x10};
    const std::optional<Block> decoded = Block::decode_lz4(damaged.get_bytes());
    if (!decoded) continue;
    EXPECT_EQ(decoded->get_fingerprint() == block.get_fingerprint(),
              to_text(decoded->get_bytes()) == to_text(content));
  }
}

TEST(BlockTest, LinkEncodingRestoresTheBlockAndRejectsDamage) {
  Block block = make_padded_block(make_random_bytes(kKiB, /*seed=*/1));
  block.compress_bytes();
  block.compress_for_link();
  ASSERT_EQ(block.get_encoding(), Block::Encoding::kZstd);
  const ByteSpan bytes = block.get_encoded_bytes();
  EXPECT_EQ(Block::decode_zstd(bytes).value().get_fingerprint(), block.get_fingerprint());
  EXPECT_FALSE(Block::decode_zstd(bytes.first(bytes.size() - 1)));
  EXPECT_FALSE(Block::decode_zstd({}));
  Bytes two_blocks(bytes.begin(), bytes.end());
  two_blocks.insert(two_blocks.end(), bytes.begin(), bytes.end());
  EXPECT_FALSE(Block::decode_zstd(two_blocks));

  Block random_block = make_padded_block(make_random_bytes(kBlockSize, /*seed=*/1));
  random_block.compress_for_link();
  EXPECT_FALSE(random_block.is_compressed());
}

}  // namespace
}  // namespace bootcache
