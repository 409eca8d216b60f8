#include "bench/array/array_model.h"

#include "bench/io/clock.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

using BlockRuns = decltype(ExportReads::block_runs);

std::map<std::string, ImageLayout> make_exports() { return {{"image", {1, kZeroContent, 2, 3}}}; }

TEST(ArrayModelTest, AllExportsShareOneFifoQueue) {
  ArrayModel model({.reads_per_second = 100}, make_exports());
  const auto image = require_value(model.open_export("image"));
  const auto background = require_value(model.open_export("background"));
  const TimePoint start = get_steady_time();
  EXPECT_EQ(model.schedule_read(image, 0, 512, start), start + 1ms);
  EXPECT_EQ(model.schedule_read(image, 0, kBlockSize + 1, start), start + 21ms);
  EXPECT_EQ(model.schedule_read(background, 0, 512, start + 5ms), start + 31ms);
  EXPECT_EQ(model.schedule_read(image, 0, 512, start + 1s), start + 1001ms);

  const ArrayResults results = model.take_results();
  EXPECT_EQ(results.image_reads, 4);
  EXPECT_EQ(results.exports.at("image").block_runs, (BlockRuns{{1, 3}, {1, 1}, {2, 0}}));
  double busy_time_s = 0;
  for (const auto& [unix_time_s, second] : results.seconds) busy_time_s += second.busy_fraction;
  EXPECT_NEAR(busy_time_s, 0.05, 1e-9);
  EXPECT_EQ(model.take_results().exports.at("image").block_runs, (BlockRuns{{4, 0}}));
}

TEST(ArrayModelTest, ProbeIsAnArrayReadButNoReadOfItsBlock) {
  ArrayModel model({.separates_probes = true}, make_exports());
  const auto image = require_value(model.open_export("image"));
  for (const ByteRange range :
       {ByteRange{0, 4 * kKiB}, {0, kBlockSize}, {0, 8 * kKiB}, {4 * kKiB, 4 * kKiB}})
    model.schedule_read(image, range.offset, range.length, get_steady_time());
  const ArrayResults results = model.take_results();
  EXPECT_EQ(results.image_reads, 3);
  EXPECT_EQ(results.repository_reads, 1);
  EXPECT_EQ(results.exports.at("image").block_runs, (BlockRuns{{1, 3}, {3, 0}}));
}

TEST(ArrayModelTest, PublisherExemptionEndsForNewConnectionsOnceEveryDataBlockWasRead) {
  ArrayModel model({.exempts_publisher = true}, make_exports());
  const TimePoint start = get_steady_time();
  for (const std::uint64_t block : {0, 2, 2, 3}) {
    EXPECT_EQ(model.schedule_read(require_value(model.open_export("image")), block * kBlockSize,
                                  kBlockSize, start),
              start);
  }
  EXPECT_EQ(model.schedule_read(require_value(model.open_export("image")), 0, 1, start),
            start + 1ms);
  EXPECT_EQ(model.take_results().image_reads, 1);
}

TEST(ArrayModelTest, PublisherDuringTheStormIsThrottledAndCountedSeparately) {
  ArrayModel model(
      {.reads_per_second = 100, .exempts_publisher = true, .storm_published_exports = {"image"}},
      make_exports());
  const TimePoint start = get_steady_time();
  EXPECT_EQ(
      model.schedule_read(require_value(model.open_export("image")), 0, 4 * kBlockSize, start),
      start + 31ms);
  EXPECT_EQ(model.schedule_read(require_value(model.open_export("image")), 0, 1, start),
            start + 41ms);
  const ArrayResults results = model.take_results();
  EXPECT_EQ(results.publisher_reads, 4);
  EXPECT_EQ(results.image_reads, 1);
  EXPECT_EQ(results.exports.at("image").block_runs, (BlockRuns{{1, 1}, {3, 0}}));
}

}  // namespace
}  // namespace bootcache::bench
