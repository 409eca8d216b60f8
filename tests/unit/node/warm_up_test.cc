#include "node/warm_up.h"

#include "common/metrics.h"
#include "image/fingerprint_map.h"
#include "unit/node/node_fixture.h"

namespace bootcache {
namespace {

// A sparse image with distinct data blocks at the start of each map page's range.
class MultiPageSource final : public ImageSource {
 public:
  static constexpr std::uint64_t kPageCount = 32;
  static constexpr std::uint64_t kDataBytesPerPage = 16 * kBlockSize;

  [[nodiscard]] std::uint64_t get_size() const override { return kPageCount * kImageBytesPerPage; }

  Result<std::vector<ByteRange>> list_data_extents() override {
    std::vector<ByteRange> extents(kPageCount);
    for (std::uint64_t index = 0; index < kPageCount; ++index) {
      extents[index] = {.offset = index * kImageBytesPerPage, .length = kDataBytesPerPage};
    }
    return extents;
  }

  Status read_bytes(std::uint64_t offset, MutableByteSpan destination) override {
    std::ranges::copy(make_random_bytes(destination.size(), /*seed=*/offset), destination.begin());
    return {};
  }
};

class WarmUpTest : public NodeFixture {
 protected:
  void start_warm_up(WarmUpOptions options = {}) {
    result_.reset();
    scope_.spawn_task(warm_version(cluster.runtime, *network, cluster.repository.get_catalog(),
                                   version, std::move(options)),
                      [this](Result<WarmUpReport> result) { result_ = std::move(result); });
  }

  Result<WarmUpReport> wait_for_result() {
    EXPECT_TRUE(cluster.clock.wait_until([this] { return result_.has_value(); }, /*timeout=*/5min));
    return result_.value();
  }

  Result<WarmUpReport> run_warm_up(WarmUpOptions options = {}) {
    start_warm_up(std::move(options));
    return wait_for_result();
  }

  void warm_half_of_the_blocks() {
    start_warm_up();
    ASSERT_TRUE(cluster.clock.wait_until(
        [this] { return cluster.array.get_read_count() > kBlockCount / 2; }, /*timeout=*/1min));
  }

 private:
  std::optional<Result<WarmUpReport>> result_;
  TaskScope scope_;
};

TEST_F(WarmUpTest, ReadsEachBlockAndMapPageOnceAndSendsNoDataBlock) {
  start_nodes(3, {.memory_bytes = 8 * kMiB});
  std::vector<double> progress;
  const WarmUpReport report =
      require_value(run_warm_up({.on_progress = [&](double finished_count, double count) {
        progress.push_back(finished_count / count);
      }}));
  EXPECT_EQ(report.cached_block_count, kBlockCount);
  EXPECT_EQ(progress, (std::vector{0.0, 1.0}));
  EXPECT_EQ(cluster.array.get_repeated_read_count(), 0);
  // Each node fetches the manifest and the directory page, for the load and for the check.
  EXPECT_EQ(sum_metric("bootcache_node_sent_bytes_total"), 3 * 2 * 2 * kBlockSize);

  for (SimulatedDaemon* daemon : cluster.list_daemons()) daemon->kill_process();
  start_nodes(0);
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(WarmUpTest, CheckCountsBlocksWithoutLoadingThem) {
  start_nodes(3);
  read_blocks(0, 123);
  const WarmUpReport report = require_value(run_warm_up({.is_check_only = true}));
  EXPECT_EQ(report.block_count, kBlockCount);
  EXPECT_EQ(report.cached_block_count, 123);
  EXPECT_EQ(count_array_reads(), 123);
}

TEST_F(WarmUpTest, CheckDoesNotWaitForARunningWarmUp) {
  MultiPageSource source;
  version = require_value(
      publish_image(cluster.repository.get_writer(), source, {.image_name = "sparse"}));
  start_nodes(3);
  start_warm_up();
  cluster.clock.advance_time(50ms);
  const WarmUpReport report = require_value(
      run_task(warm_version(cluster.runtime, *network, cluster.repository.get_catalog(), version,
                            {.is_check_only = true})));
  EXPECT_LT(cluster.array.get_read_count(), report.block_count / 4);
  EXPECT_TRUE(wait_for_result());
  EXPECT_EQ(cluster.array.get_repeated_read_count(), 0);
}

TEST_F(WarmUpTest, ColdBootKeepsPriorityAndNoBlockIsReadTwice) {
  start_nodes(3);
  start_warm_up();
  for (std::uint64_t index = kBlockCount; index-- > 0;) run_task(read_block(index));
  EXPECT_TRUE(wait_for_result());
  // The array needs 96 ms for the warm-up reads that the nodes have queued at any time.
  EXPECT_LT(longest_read_time, 30ms);
  EXPECT_EQ(cluster.array.get_repeated_read_count(), 0);
}

TEST_F(WarmUpTest, SuccessorsLoadTheShareOfANodeThatFails) {
  start_nodes(4);
  warm_half_of_the_blocks();
  get_node(1).kill_process();
  get_node(2).set_paused(true);
  EXPECT_EQ(require_value(wait_for_result()).failed_node_names,
            (std::vector<std::string>{"host1", "host2"}));
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(WarmUpTest, NodeThatRestartsEmptyIsLoadedAgain) {
  start_nodes(3, {.disk_bytes = 0});
  warm_half_of_the_blocks();
  get_node(1).kill_process();
  get_node(1).start_process();
  EXPECT_TRUE(require_value(wait_for_result()).failed_node_names.empty());
  EXPECT_EQ(read_blocks(), 0);
}

TEST_F(WarmUpTest, VersionThatDoesNotFitIsAnErrorAfterOnePass) {
  start_nodes(2, {.memory_bytes = 8 * kMiB, .disk_bytes = 0});
  EXPECT_TRUE(has_error(run_warm_up(), ErrorCode::kNoSpace, "--disk"));
  EXPECT_EQ(count_array_reads(), kBlockCount);
}

TEST_F(WarmUpTest, DamagedBlockIsReportedWithItsIndex) {
  start_nodes(2);
  cluster.array_file_system.corrupt_byte(
      cluster.repository.get_directory() + "/" + version.data_object, 77 * kBlockSize);
  EXPECT_TRUE(has_error(run_warm_up(), ErrorCode::kCorruption, "block_index=77"));
}

TEST_F(WarmUpTest, OutageOfTheArrayEndsIt) {
  start_nodes(3);
  require_value(run_warm_up({.is_check_only = true}));  // It loads the map.
  const TimePoint start_time = cluster.clock.get_time();
  for (SimulatedDaemon* daemon : cluster.list_daemons()) daemon->set_array_hung(true);
  EXPECT_TRUE(has_error(run_warm_up(), ErrorCode::kUnavailable));
  EXPECT_GE(cluster.clock.get_time() - start_time, 30s);
  EXPECT_LE(cluster.clock.get_time() - start_time, 80s);
}

TEST_F(WarmUpTest, FailsIfNoNodeIsAvailable) {
  EXPECT_TRUE(has_error(run_warm_up(), ErrorCode::kUnavailable, "none is registered"));
  register_node();
  EXPECT_TRUE(has_error(run_warm_up(), ErrorCode::kUnavailable, "host0"));
}

}  // namespace
}  // namespace bootcache
