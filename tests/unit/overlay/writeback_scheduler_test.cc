#include "overlay/writeback_scheduler.h"

#include <gmock/gmock.h>

#include <semaphore>
#include <thread>

#include "unit/overlay/overlay_harness.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kStep = WritebackScheduler::kStepLength;
constexpr std::size_t kRunningCount = WritebackScheduler::kMaxRunningStepCount;

// Each writeback step waits for `completions`.
class SteppedFile final : public File {
 public:
  Status write_back_range(std::uint64_t offset, std::uint64_t length) override {
    EXPECT_EQ(offset, started_step_count * kStep);
    EXPECT_EQ(length, kStep);
    ++started_step_count;
    completions.acquire();
    return result;
  }

  Result<std::size_t> read_at(std::uint64_t, MutableByteSpan) override { return 0; }
  Status write_parts_at(std::uint64_t, std::span<const ByteSpan>) override { return {}; }
  Status sync_data() override { return {}; }
  Result<std::uint64_t> get_size() override { return end.load(); }
  Status set_size(std::uint64_t) override { return {}; }
  Status allocate_range(std::uint64_t, std::uint64_t) override { return {}; }
  Status punch_hole(std::uint64_t, std::uint64_t) override { return {}; }

  std::atomic<std::uint64_t> end = 0;
  std::atomic<std::size_t> started_step_count = 0;
  std::counting_semaphore<> completions{0};
  Status result;
};

void spin_until(const auto& condition) {
  while (!condition()) std::this_thread::yield();
}

// Files whose first steps hold every permit.
class BusyFiles {
 public:
  static constexpr std::size_t kStepCount = 64;

  explicit BusyFiles(WritebackScheduler& scheduler) {
    for (SteppedFile& file : files) {
      file.end = kStepCount * kStep;
      threads_.emplace_back([&] { EXPECT_TRUE(scheduler.write_back_file(file, 0, file.end)); });
      spin_until([&] { return file.started_step_count == 1; });
    }
  }
  ~BusyFiles() {
    for (SteppedFile& file : files) file.completions.release(kStepCount);
  }

  std::array<SteppedFile, kRunningCount> files;

 private:
  std::vector<std::jthread> threads_;
};

TEST(WritebackSchedulerTest, FurtherFileWaitsForAPermitAndLowersTheUnflushedLimit) {
  WritebackScheduler scheduler(/*stall_timeout=*/1h);
  const std::uint64_t idle_limit = scheduler.get_unflushed_limit();
  SteppedFile file;
  file.end = 4 * kStep;
  file.completions.release(4);
  std::jthread thread;
  {
    const BusyFiles busy(scheduler);
    thread = std::jthread([&] { EXPECT_TRUE(scheduler.write_back_file(file, 0, file.end)); });
    spin_until([&] { return scheduler.get_file_count() == kRunningCount + 1; });
    EXPECT_EQ(scheduler.get_unflushed_limit(), idle_limit / (kRunningCount + 1));
    EXPECT_EQ(file.started_step_count, 0);
  }
  thread.join();
  EXPECT_EQ(file.started_step_count, 4);
}

TEST(WritebackSchedulerTest, HungFilesDelayAnotherOnlyForTheStallTimeout) {
  WritebackScheduler scheduler(/*stall_timeout=*/1ms);
  const BusyFiles busy(scheduler);
  SteppedFile file;
  file.end = 4 * kStep;
  EXPECT_TRUE(scheduler.write_back_file(file, 0, file.end));
  EXPECT_EQ(file.started_step_count, 0);
}

TEST(WritebackSchedulerTest, FailedStepIsReportedAndReleasesItsPermit) {
  WritebackScheduler scheduler(/*stall_timeout=*/1h);
  for (std::size_t index = 0; index <= kRunningCount; ++index) {
    SteppedFile file;
    file.end = 4 * kStep;
    file.result = make_error(ErrorCode::kIoError, "injected");
    file.completions.release(4);
    EXPECT_FALSE(scheduler.write_back_file(file, 0, file.end));
    EXPECT_EQ(file.started_step_count, 1);
  }
}

class PacedOverlayTest : public testing::Test, protected OverlayHarness {
 protected:
  void SetUp() override {
    options.identity.size_bytes = kGiB;
    options.flush_policy.writeback_scheduler = &scheduler;
    require_value(restart_process(OverlayOpenMode::kCreate));
  }

  // Returns the number of syncs during unflushed writes of `mib_count` MiB.
  std::uint64_t count_syncs_during_writes(std::uint64_t mib_count) {
    const std::uint64_t sync_count = file_system.get_operation_count(FileOperation::kSync);
    const Bytes bytes = make_random_bytes(kMiB, 1);
    for (std::uint64_t index = 0; index < mib_count; ++index) {
      require_value(write_bytes(index * kMiB, bytes));
      clock.advance_time(1s);
    }
    return file_system.get_operation_count(FileOperation::kSync) - sync_count;
  }

  WritebackScheduler scheduler;
};

TEST_F(PacedOverlayTest, UnflushedWritesAreCommittedInTheBackground) {
  EXPECT_EQ(count_syncs_during_writes(20), 2);
  file_system.simulate_power_loss();
  require_value(restart_process());
  EXPECT_GE(overlay->get_index().get_data_bytes(), 16 * kMiB);
}

TEST_F(PacedOverlayTest, FailedBackgroundCommitIsRepeatedOnlyByAFlushWhichReportsIt) {
  file_system.fail_operation(FileOperation::kSync);
  EXPECT_EQ(count_syncs_during_writes(20), 1);
  EXPECT_FALSE(flush_writes());
  file_system.set_fault_injector(nullptr);
  EXPECT_TRUE(flush_writes());
  file_system.simulate_power_loss();
  require_value(restart_process());
  EXPECT_EQ(overlay->get_index().get_data_bytes(), 20 * kMiB);
}

}  // namespace
}  // namespace bootcache
