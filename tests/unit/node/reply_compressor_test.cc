#include "node/reply_compressor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "support/test_helpers.h"

namespace bootcache {
namespace {

class ReplyCompressorTest : public testing::Test {
 protected:
  Block insert_block(ByteSpan bytes) {
    const Block block = make_padded_block(bytes);
    memory_.insert_block(block);
    return block;
  }

  [[nodiscard]] Block::Encoding get_cached_encoding(Block block) const {
    memory_.load_encoding(block);
    return block.get_encoding();
  }

  Metrics metrics_;
  MemoryCache memory_{8 * kMiB, metrics_};
  ReplyCompressor compressor_{memory_};
};

TEST_F(ReplyCompressorTest, OnlyTheFirstUrgentReplyStaysRaw) {
  const Block original = insert_block(to_bytes("text"));
  for (const bool is_compressed : {false, true, true}) {
    Block block = original;
    compressor_.compress_block(block, /*is_urgent=*/true);
    EXPECT_EQ(block.is_compressed(), is_compressed);
    EXPECT_EQ(get_cached_encoding(original), block.get_encoding());
  }
}

TEST_F(ReplyCompressorTest, ConcurrentRepliesCompressOnce) {
  const Block original = insert_block(to_bytes("text"));
  std::atomic<int> compression_count = 0;
  std::array<std::thread, 8> threads;
  for (std::thread& thread : threads) {
    thread = std::thread([&, block = original]() mutable {
      if (compressor_.compress_block(block, /*is_urgent=*/false)) ++compression_count;
      EXPECT_TRUE(block.is_compressed());
    });
  }
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(compression_count, 1);
}

TEST_F(ReplyCompressorTest, CacheRemembersThatABlockIsIncompressible) {
  const Block original = insert_block(make_random_bytes(kBlockSize, 1));
  Block block = original;
  EXPECT_FALSE(compressor_.compress_block(block, /*is_urgent=*/false));
  EXPECT_EQ(get_cached_encoding(original), Block::Encoding::kIncompressible);
}

TEST_F(ReplyCompressorTest, UncachedBlockIsCompressedButNotInserted) {
  Block block = make_padded_block(to_bytes("text"));
  EXPECT_TRUE(compressor_.compress_block(block, /*is_urgent=*/false));
  EXPECT_FALSE(memory_.contains_block(block.get_fingerprint()));
}

}  // namespace
}  // namespace bootcache
