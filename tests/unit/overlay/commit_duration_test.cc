#include <gtest/gtest.h>

#include "unit/overlay/overlay_harness.h"

namespace bootcache {
namespace {

// A loop whose time can advance during a blocking call.
struct OffsetEventLoop final : EventLoop {
  explicit OffsetEventLoop(EventLoop& base_loop) : base(base_loop) {}

  [[nodiscard]] TimePoint get_time() const override { return base.get_time() + offset; }
  [[nodiscard]] WallTime get_wall_time() const override { return base.get_wall_time(); }
  void post_callback(Callback callback) override { base.post_callback(std::move(callback)); }
  Timer start_timer(Duration delay, Callback callback) override {
    return base.start_timer(delay, std::move(callback));
  }

  EventLoop& base;
  Duration offset{};
};

struct CountingExecutor final : BlockingExecutor {
  void submit_work(Callback work) override {
    ++call_count;
    is_in_call = true;
    work();
    is_in_call = false;
  }

  int call_count = 0;
  bool is_in_call = false;
};

class CommitDurationTest : public testing::Test, protected OverlayHarness {
 protected:
  void SetUp() override {
    options.short_call_executor = &short_call_executor;
    options.compaction_slack_bytes = OverlayOptions().compaction_slack_bytes;
    overlay = require_value(run_task(Overlay::open_overlay(
        loop, {file_system, process->executor, "/data"}, options, OverlayOpenMode::kRecover)));
  }

  // Writes and flushes 100 times. Returns how many flushes ran on `short_call_executor`.
  int count_short_commits(Duration sync_duration) {
    file_system.set_fault_injector([this, sync_duration](FileOperation operation, const auto&) {
      if (operation == FileOperation::kSync) loop.offset += sync_duration;
      return Status();
    });
    int commit_count = 0;
    for (int index = 0; index < 100; ++index) {
      require_value(write_bytes(0, make_random_bytes(10, index)));
      short_call_executor.call_count = 0;
      require_value(flush_writes());
      commit_count += short_call_executor.call_count;
    }
    return commit_count;
  }

  OffsetEventLoop loop{process->loop};
  CountingExecutor short_call_executor;
};

TEST_F(CommitDurationTest, SyncOfAFastDiskNeverRunsOnTheLoop) {
  EXPECT_EQ(count_short_commits(50us), 0);
}

TEST_F(CommitDurationTest, SyncOfMemoryRunsOnTheLoopUntilItBecomesSlow) {
  EXPECT_EQ(count_short_commits(2us), 97);
  EXPECT_EQ(count_short_commits(1ms), 2);
}

TEST_F(CommitDurationTest, BlockingReadRunsOnTheLoopOnlyWhileSyncsAreShort) {
  const auto count_short_reads = [this](Duration sync_duration) {
    count_short_commits(sync_duration);
    int read_count = 0;
    file_system.set_fault_injector([&](FileOperation operation, const auto&) {
      if (operation == FileOperation::kRead && short_call_executor.is_in_call) ++read_count;
      return Status();
    });
    read_disk();
    file_system.set_fault_injector(nullptr);
    return read_count;
  };
  EXPECT_EQ(count_short_reads(2us), 1);
  EXPECT_EQ(count_short_reads(1ms), 0);
}

TEST_F(CommitDurationTest, OnlyFrequentSyncsOfADiskCauseZeroFilling) {
  count_short_commits(2us);
  EXPECT_LT(file_system.get_used_bytes(), OverlayLog::kZeroFillLength);
  count_short_commits(1ms);
  const std::uint64_t used_bytes = file_system.get_used_bytes();
  EXPECT_GT(used_bytes, OverlayLog::kZeroFillLength);
  count_short_commits(1ms);
  EXPECT_EQ(file_system.get_used_bytes(), used_bytes);
}

TEST_F(CommitDurationTest, ZeroFillingStopsDuringALongStreamOfWrites) {
  count_short_commits(1ms);
  const Bytes bytes = make_random_bytes(kBlockSize, 1);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(write_bytes(0, bytes));
  EXPECT_LT(file_system.get_used_bytes(), overlay->get_allocated_bytes() + kBlockSize);
}

// A guest's journal flushes a transaction, and then its commit record.
TEST_F(CommitDurationTest, CommitRecordAfterALargeTransactionDoesNotExtendTheFile) {
  count_short_commits(1ms);
  const Bytes transaction = make_random_bytes(4 * kBlockSize, 1);
  for (int round = 0; round < 5; ++round) {
    for (int index = 0; index < 4; ++index) ASSERT_TRUE(write_bytes(0, transaction));
    ASSERT_TRUE(flush_writes());
    const std::uint64_t used_bytes = file_system.get_used_bytes();
    ASSERT_TRUE(write_bytes(0, make_random_bytes(4 * kKiB, round)));
    ASSERT_TRUE(flush_writes());
    EXPECT_EQ(file_system.get_used_bytes(), used_bytes) << "round=" << round;
  }
}

TEST_F(CommitDurationTest, ZeroFillingLeavesTheLastFreeSpaceToWrites) {
  file_system.set_capacity_bytes(OverlayLog::kZeroFillLength);
  SpacePolicy policy(file_system, "/data");
  options.space_policy = &policy;
  SetUp();
  count_short_commits(1ms);
  EXPECT_LT(file_system.get_used_bytes(), kBlockSize);
}

TEST_F(CommitDurationTest, ZeroFillingWithoutSpaceFailsNoWrite) {
  file_system.set_capacity_bytes(kBlockSize);
  count_short_commits(1ms);
  const Bytes expected_disk = read_disk();
  file_system.simulate_power_loss();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

}  // namespace
}  // namespace bootcache
