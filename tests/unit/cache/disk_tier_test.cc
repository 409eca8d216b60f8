#include "cache/disk_tier.h"

#include "support/simulated_file_system.h"
#include "unit/cache/cache_test_support.h"

namespace bootcache {
namespace {

constexpr const char* kFirstSegmentPath = "/data/blocks/0000000000.segment";

class DiskTierTest : public testing::Test {
 protected:
  void SetUp() override {
    require_value(file_system.create_directories("/data"));
    restart_tier();
  }

  // Like SIGKILL: nothing is flushed.
  void restart_tier(std::uint64_t capacity_bytes = 64 * kMiB) {
    tier.reset();
    process.emplace(clock);
    source.emplace(process->loop);
    tier.emplace(process->get_runtime(), LocalStorage{file_system, process->executor, "/data"},
                 DiskTierOptions{
                     .capacity_bytes = capacity_bytes,
                     .on_backpressure =
                         [this](bool is_enabled) { backpressure_changes.push_back(is_enabled); }},
                 *source);
  }

  // Reads as a memory cache without capacity would, and returns the fetches from the source.
  std::uint64_t read_blocks(std::uint64_t begin_id, std::uint64_t end_id) {
    const std::uint64_t initial_count = source->fetch_count;
    for (std::uint64_t block_id = begin_id; block_id < end_id; ++block_id) {
      const BackgroundFetch fetch(*tier, make_numbered_request(block_id));
      EXPECT_TRUE(clock.wait_until([&] { return fetch.has_block(block_id); }, /*timeout=*/5s));
      if (is_evicting) tier->store_evicted_block(make_numbered_block(block_id));
    }
    return source->fetch_count - initial_count;
  }

  void fill_tier(std::uint64_t block_count) {
    read_blocks(0, block_count);
    clock.advance_time(100ms);
  }

  // Like SIGSTOP and SIGCONT. Expired timers run before the disk's completions.
  void pause_process(Duration duration) {
    process->loop.set_paused(true);
    process->executor.set_stalled(true);
    clock.advance_time(duration);
    process->loop.set_paused(false);
    process->executor.set_stalled(false);
  }

  double get_metric(const std::string& name) {
    return process->metrics.export_values().at("bootcache_disk_" + name);
  }

  SimulatedClock clock;
  SimulatedFileSystem file_system;
  std::vector<bool> backpressure_changes;
  bool is_evicting = true;
  std::optional<SimulatedProcess> process;
  std::optional<NumberedBlockSource> source;
  std::optional<DiskTier> tier;
};

TEST_F(DiskTierTest, ServesEveryBlockAfterEvictionAndAfterRepeatedCrashes) {
  fill_tier(100);
  EXPECT_EQ(read_blocks(0, 100), 0);
  restart_tier();
  EXPECT_EQ(read_blocks(0, 200), 100);
  clock.advance_time(100ms);
  restart_tier();
  EXPECT_EQ(read_blocks(0, 200), 0);
  EXPECT_LE(file_system.get_used_bytes(), 210 * kBlockSize);
}

TEST_F(DiskTierTest, PowerLossLosesOnlyTheLastSeconds) {
  read_blocks(0, 100);
  clock.advance_time(5s);
  read_blocks(100, 120);
  file_system.simulate_power_loss();
  restart_tier();
  EXPECT_EQ(read_blocks(0, 100), 0);
  EXPECT_LE(read_blocks(100, 120), 20);
}

TEST_F(DiskTierTest, KeepsTheNewestBlocksWithinItsCapacity) {
  restart_tier(16 * kMiB);
  fill_tier(1000);
  EXPECT_LE(file_system.get_used_bytes(), 16 * kMiB);
  EXPECT_EQ(read_blocks(790, 1000), 0);
  restart_tier(4 * kMiB);
  clock.advance_time(1s);
  EXPECT_LE(file_system.get_used_bytes(), 4 * kMiB);
  EXPECT_EQ(read_blocks(970, 1000), 0);
  EXPECT_EQ(read_blocks(0, 10), 10);
}

TEST_F(DiskTierTest, BlockThatOutlivedItsSegmentInMemoryIsWrittenAgainOnEviction) {
  restart_tier(4 * kMiB);
  fill_tier(200);
  tier->store_evicted_block(make_numbered_block(0));
  clock.advance_time(1s);
  EXPECT_EQ(read_blocks(0, 1), 0);
}

TEST_F(DiskTierTest, ZeroCapacityDoesNotAccessTheDisk) {
  restart_tier(0);
  process->executor.set_stalled(true);
  EXPECT_EQ(read_blocks(0, 10) + read_blocks(0, 10), 20);
  run_until_complete(process->loop, tier->flush_blocks());
}

TEST_F(DiskTierTest, GivesSpaceBackWhenOverlaysFillTheFileSystem) {
  file_system.set_capacity_bytes(40 * kMiB);
  fill_tier(1000);
  EXPECT_LE(file_system.get_used_bytes(), 36 * kMiB);
  const auto overlay = require_value(file_system.open_file("/overlay", OpenMode::kCreateExclusive));
  for (std::uint64_t offset = 0; offset < 39 * kMiB; offset += 3 * kMiB) {
    require_value(overlay->write_at(offset, Bytes(3 * kMiB, std::byte{1})));
    clock.advance_time(6s);
  }
  EXPECT_EQ(read_blocks(2000, 2500), 500);
  EXPECT_EQ(get_metric("used_bytes"), 0);
  EXPECT_EQ(get_metric("degraded"), 1);

  require_value(overlay->set_size(0));
  clock.advance_time(5s);
  EXPECT_EQ(get_metric("degraded"), 0);
  EXPECT_GT(get_metric("used_bytes"), 0);
}

TEST_F(DiskTierTest, DamagedBlockIsFetchedAndWrittenAgain) {
  fill_tier(10);
  file_system.corrupt_byte(kFirstSegmentPath, get_segment_size(3));
  EXPECT_EQ(read_blocks(0, 10), 1);
  EXPECT_EQ(get_metric("read_errors_total"), 1);
  clock.advance_time(1s);
  restart_tier();
  EXPECT_EQ(read_blocks(0, 10), 0);
}

TEST_F(DiskTierTest, DamageToTheSecondCopyDoesNotExposeTheDamagedFirstCopy) {
  for (const std::uint32_t segment_number : {0, 1}) {
    fill_tier(1);
    file_system.corrupt_byte("/data/blocks/" + format_segment_name(segment_number), kBlockSize);
    restart_tier();
  }
  EXPECT_EQ(read_blocks(0, 1), 1);
  EXPECT_EQ(read_blocks(0, 1), 0);
}

TEST_F(DiskTierTest, RecoversAfterItsDirectoryIsDeleted) {
  fill_tier(10);
  require_value(file_system.remove_file(kFirstSegmentPath));
  require_value(file_system.remove_file("/data/blocks"));
  EXPECT_EQ(read_blocks(0, 10), 10);
  clock.advance_time(5s);
  restart_tier();
  EXPECT_EQ(read_blocks(0, 10), 0);
}

// A segment has 64 slots, so segment 3 is the active one.
TEST_F(DiskTierTest, FileCheckForgetsExactlyTheBlocksOfDeletedAndTruncatedSegments) {
  fill_tier(200);
  require_value(file_system.remove_file("/data/blocks/" + format_segment_name(1)));
  require_value(file_system.remove_file("/data/blocks/" + format_segment_name(3)));
  require_value(require_value(file_system.open_file(kFirstSegmentPath, OpenMode::kReadWrite))
                    ->set_size(get_segment_size(11) - 1));
  const auto expect_stored_blocks = [this] {
    for (std::uint64_t block_id = 0; block_id < 200; ++block_id) {
      EXPECT_EQ(tier->is_block_stored(make_numbered_request(block_id).fingerprint),
                block_id < 10 || block_id / 64 == 2)
          << block_id;
    }
  };
  run_until_complete(process->loop, tier->check_files());
  expect_stored_blocks();
  EXPECT_GT(tier->get_loss_count(), 0);
  read_blocks(200, 210);
  clock.advance_time(100ms);
  EXPECT_EQ(get_metric("write_errors_total"), 0);
  restart_tier();
  clock.advance_time(100ms);
  expect_stored_blocks();
}

TEST_F(DiskTierTest, RecoversFromTheFailureOfEachFileOperation) {
  std::uint64_t block_id = 0;
  for (const FileOperation operation :
       {FileOperation::kCreateDirectory, FileOperation::kListDirectory, FileOperation::kOpen,
        FileOperation::kRead, FileOperation::kWrite, FileOperation::kSync,
        FileOperation::kRemove}) {
    SCOPED_TRACE(static_cast<int>(operation));
    file_system.fail_operation(operation);
    restart_tier(4 * kMiB);
    read_blocks(block_id, block_id + 100);
    file_system.set_fault_injector(nullptr);
    clock.advance_time(15s);
    restart_tier(4 * kMiB);
    block_id += 100;
    EXPECT_EQ(read_blocks(block_id - 30, block_id), 0);
    EXPECT_LE(file_system.get_used_bytes(), 4 * kMiB);
  }
}

TEST_F(DiskTierTest, BackpressureLosesNoBlockWhenTheDiskIsSlowerThanTheSource) {
  process->executor.set_latency(100ms);
  EXPECT_EQ(read_blocks(0, 900), 900);
  process->executor.set_latency(100us);
  clock.advance_time(1s);
  EXPECT_EQ(read_blocks(0, 900), 0);
  ASSERT_GE(backpressure_changes.size(), 2);
  EXPECT_FALSE(backpressure_changes.back());
}

TEST_F(DiskTierTest, BlocksThatAreStillInMemoryCauseNoBackpressure) {
  is_evicting = false;
  process->executor.set_latency(1s);
  read_blocks(0, 900);
  EXPECT_TRUE(backpressure_changes.empty());
  process->executor.set_latency(100us);
  run_until_complete(process->loop, tier->flush_blocks());
  restart_tier();
  EXPECT_EQ(read_blocks(0, 900), 0);
}

TEST_F(DiskTierTest, HungDiskCostsOneReadTimeoutOneWriteTimeoutAndBoundedMemory) {
  fill_tier(100);
  process->executor.set_stalled(true);
  const TimePoint start_time = clock.get_time();
  EXPECT_EQ(read_blocks(0, 900), 900);
  EXPECT_LT(clock.get_time() - start_time, 7s);
  EXPECT_EQ(get_metric("dropped_writes_total"), 800 - WriteBehindBuffer::kMaxEvictedBlockCount);
  EXPECT_EQ(backpressure_changes, (std::vector{true, false}));

  process->executor.set_stalled(false);
  clock.advance_time(10s);
  EXPECT_EQ(read_blocks(0, 400), 0);
}

TEST_F(DiskTierTest, DiskThatHangsAtStartDelaysOnlyTheFirstSeconds) {
  process->executor.set_stalled(true);
  const TimePoint start_time = clock.get_time();
  EXPECT_EQ(read_blocks(0, 100), 100);
  EXPECT_LT(clock.get_time() - start_time, 5s);
}

TEST_F(DiskTierTest, ProcessPauseDuringAReadCausesNoMiss) {
  fill_tier(100);
  const BackgroundFetch fetch(*tier, make_numbered_request(0));
  pause_process(10s);
  read_blocks(0, 100);
  EXPECT_TRUE(fetch.has_block(0));
  EXPECT_EQ(source->fetch_count, 100);
}

TEST_F(DiskTierTest, ProcessPauseDuringTheLoadCausesNoMiss) {
  fill_tier(100);
  restart_tier();
  pause_process(10s);
  EXPECT_EQ(read_blocks(0, 100), 0);
}

TEST_F(DiskTierTest, LongLoadCausesNoMissAndServesTheNewestBlocksFirst) {
  // Each restart starts a segment.
  constexpr std::uint64_t kSegmentCount = 320;
  for (std::uint64_t block_id = 0; block_id < kSegmentCount; ++block_id) {
    read_blocks(block_id, block_id + 1);
    clock.advance_time(100ms);
    restart_tier(kGiB);
  }
  process->executor.set_latency(200ms);
  const TimePoint start_time = clock.get_time();
  const BackgroundFetch oldest_fetch(*tier, make_numbered_request(0));
  read_blocks(kSegmentCount - 1, kSegmentCount);
  EXPECT_TRUE(tier->is_loading());
  EXPECT_TRUE(clock.wait_until([&] { return oldest_fetch.has_block(0); }, /*timeout=*/20s));
  EXPECT_GT(clock.get_time() - start_time, 6s);
  EXPECT_EQ(source->fetch_count, 0);
}

TEST_F(DiskTierTest, ProcessPauseDuringBackpressureLosesNoBlock) {
  clock.advance_time(1s);
  process->executor.set_latency(100ms);
  for (std::uint64_t block_id = 0; block_id < 160; ++block_id) {
    tier->store_evicted_block(make_numbered_block(block_id));
  }
  ASSERT_EQ(backpressure_changes, std::vector{true});
  pause_process(10s);
  read_blocks(160, 900);
  EXPECT_EQ(get_metric("dropped_writes_total"), 0);
}

TEST_F(DiskTierTest, VerySlowDiskIsBypassed) {
  fill_tier(900);
  process->executor.set_latency(300ms);
  const TimePoint start_time = clock.get_time();
  read_blocks(0, 900);
  EXPECT_LT(clock.get_time() - start_time, 5s);
}

TEST_F(DiskTierTest, FetchThatBypassedAPausedDiskReadsItAgainWhileTheSourceHangs) {
  fill_tier(10);
  source->latency = 1h;
  process->executor.set_stalled(true);
  const BackgroundFetch timed_out_fetch(*tier, make_numbered_request(1));
  clock.advance_time(10s);
  const BackgroundFetch bypassing_fetch(*tier, make_numbered_request(2));
  clock.advance_time(10s);
  process->executor.set_stalled(false);
  clock.advance_time(10s);
  EXPECT_TRUE(timed_out_fetch.has_block(1));
  EXPECT_TRUE(bypassing_fetch.has_block(2));
}

TEST_F(DiskTierTest, FetchThatMissedALateIndexReadsTheDiskWhileTheSourceHangs) {
  fill_tier(10);
  restart_tier();
  source->latency = 1h;
  process->executor.set_stalled(true);
  const BackgroundFetch fetch(*tier, make_numbered_request(1));
  clock.advance_time(10s);
  process->executor.set_stalled(false);
  clock.advance_time(2s);
  EXPECT_TRUE(fetch.has_block(1));
}

}  // namespace
}  // namespace bootcache
