#include "cache/reread_counter.h"

#include <gtest/gtest.h>

#include "common/async/runtime.h"

namespace bootcache {
namespace {

double count_rereads(std::uint64_t block_count, std::uint64_t reread_count) {
  Metrics metrics;
  RereadCounter counter(metrics);
  for (const std::uint64_t read_count : {block_count, reread_count}) {
    Random random(1);
    for (std::uint64_t count = 0; count < read_count; ++count) counter.record_read({{random()}});
  }
  return metrics.export_values().at("bootcache_array_rereads_total");
}

TEST(RereadCounterTest, IsExactForFewBlocks) { EXPECT_EQ(count_rereads(50'000, 123), 123); }

TEST(RereadCounterTest, EstimatesForManyBlocksAndHasNoFalsePositives) {
  EXPECT_EQ(count_rereads(1'000'000, 0), 0);
  EXPECT_NEAR(count_rereads(1'000'000, 200'000), 200'000, 10'000);
}

}  // namespace
}  // namespace bootcache
