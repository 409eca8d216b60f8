#include "common/token_bucket.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

constexpr TimePoint kStartTime{1h};

TEST(TokenBucketTest, StartsFullAndRefillsUpToItsCapacity) {
  TokenBucket bucket({.tokens_per_second = 4, .max_token_count = 8});
  EXPECT_LE(bucket.get_ready_time(8), kStartTime);
  bucket.take_tokens(6, kStartTime);
  EXPECT_EQ(bucket.get_token_count(kStartTime), 2);
  EXPECT_EQ(bucket.get_ready_time(4), kStartTime + 500ms);
  EXPECT_EQ(bucket.get_token_count(kStartTime + 1min), 8);
}

TEST(TokenBucketTest, DebtIsLimited) {
  TokenBucket bucket({.tokens_per_second = 4, .max_token_count = 8, .max_debt = 4});
  bucket.take_tokens(100, kStartTime);
  EXPECT_EQ(bucket.get_ready_time(0), kStartTime + 1s);
}

TEST(TokenBucketTest, NewRateAppliesOnlyAfterTheChange) {
  TokenBucket bucket({.tokens_per_second = 1, .max_token_count = 100});
  bucket.take_tokens(100, kStartTime);
  bucket.set_limits({.tokens_per_second = 10, .max_token_count = 100}, kStartTime + 2s);
  EXPECT_EQ(bucket.get_token_count(kStartTime + 3s), 12);
}

}  // namespace
}  // namespace bootcache
