#include <gtest/gtest.h>

#include "unit/overlay/overlay_harness.h"

namespace bootcache {
namespace {

class OverlayTest : public testing::Test, protected OverlayHarness {
 protected:
  // Also updates `expected_disk` if the write succeeds.
  Status write_random_bytes(std::uint64_t offset, std::uint64_t length) {
    const Bytes bytes = make_random_bytes(length, random());
    TRY(write_bytes(offset, bytes));
    std::ranges::copy(bytes, &expected_disk[offset]);
    return {};
  }

  Status reserve_zeroes(std::uint64_t offset, std::uint64_t length) {
    TRY(run_task(overlay->apply_write({.offset = offset, .length = length, .is_reserved = true})));
    std::fill_n(&expected_disk[offset], length, std::byte{});
    return {};
  }

  void restart_after_power_loss() {
    file_system.simulate_power_loss();
    require_value(restart_process());
  }

  std::uint64_t get_sync_count() { return file_system.get_operation_count(FileOperation::kSync); }

  Bytes expected_disk = Bytes(kDiskSize, kBaseByte);
};

TEST_F(OverlayTest, OnlyUncachedRecordsNeedABlockingRead) {
  reopen_with_short_call_executor();
  ASSERT_TRUE(write_bytes(100, make_random_bytes(2 * kBlockSize, 1)));
  const Bytes expected_disk = read_disk();
  const std::uint64_t log_end = OverlayLog::kFirstRecordPosition + overlay->get_allocated_bytes();
  for (std::uint64_t length = 0; length < log_end + 8 * kKiB; length += 4 * kKiB) {
    file_system.set_cached_length(length);
    const std::uint64_t read_count = file_system.get_operation_count(FileOperation::kRead);
    EXPECT_EQ(read_disk(), expected_disk) << "length=" << length;
    EXPECT_EQ(file_system.get_operation_count(FileOperation::kRead) > read_count, length < log_end)
        << "length=" << length;
  }
}

TEST_F(OverlayTest, DamagedRecordInThePageCacheFailsTheRead) {
  reopen_with_short_call_executor();
  ASSERT_TRUE(write_bytes(0, make_random_bytes(kSectorSize, 1)));
  file_system.set_cached_length(UINT64_MAX);
  file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition + kSectorSize);
  const Result<Bytes> disk = run_task(start_disk_read());
  ASSERT_FALSE(disk);
  EXPECT_EQ(disk.error().code, ErrorCode::kCorruption);
}

TEST_F(OverlayTest, WriteIsOneSystemCallAndFlushIsTwoSyncsUnlessClean) {
  const std::uint64_t write_count = file_system.get_operation_count(FileOperation::kWrite);
  const std::uint64_t sync_count = get_sync_count();
  ASSERT_TRUE(flush_writes());
  ASSERT_TRUE(write_random_bytes(100, 3 * kBlockSize));
  EXPECT_EQ(file_system.get_operation_count(FileOperation::kWrite), write_count + 1);
  EXPECT_EQ(get_sync_count(), sync_count);
  ASSERT_TRUE(flush_writes());
  ASSERT_TRUE(flush_writes());
  EXPECT_EQ(get_sync_count(), sync_count + 2);
}

TEST_F(OverlayTest, ConcurrentFlushesShareOneCommit) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  const std::uint64_t sync_count = get_sync_count();
  int success_count = 0;
  for (int index = 0; index < 10; ++index) {
    scope.spawn_task(overlay->flush_writes(),
                     [&](const Status& status) { success_count += status.has_value(); });
  }
  clock.advance_time(1s);
  EXPECT_EQ(success_count, 10);
  EXPECT_EQ(get_sync_count(), sync_count + 2);
}

TEST_F(OverlayTest, FlushDoesNotRelyOnASyncThatStartedBeforeTheWrite) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  const std::uint64_t sync_count = get_sync_count();
  process->executor.set_latency(10s);
  scope.spawn_task(overlay->flush_writes(), [](const Status& status) { EXPECT_TRUE(status); });
  process->executor.set_latency(100us);
  ASSERT_TRUE(write_random_bytes(4096, 4096));
  ASSERT_TRUE(flush_writes());
  EXPECT_EQ(get_sync_count(), sync_count + 4);
}

TEST_F(OverlayTest, EveryFlippedBitAndTruncationOfFlushedRecordsIsRefused) {
  ASSERT_TRUE(write_random_bytes(10, 50));
  ASSERT_TRUE(run_task(overlay->apply_write({.offset = 20, .length = 9000})));
  ASSERT_TRUE(write_random_bytes(kBlockSize - 20, 40));
  ASSERT_TRUE(flush_writes());
  const Bytes intact_file = require_value(file_system.read_file(kPath));
  constexpr std::size_t kHeaderSize = 56;
  for (std::size_t position = 0; position < intact_file.size(); ++position) {
    if (position == kHeaderSize) position = OverlayLog::kFirstRecordPosition;
    ASSERT_TRUE(file_system.replace_file(kPath, intact_file));
    file_system.corrupt_byte(kPath, position);
    if (position < kHeaderSize) file_system.corrupt_byte(kPath, kHeaderSize + position);
    const Bytes damaged_file = require_value(file_system.read_file(kPath));
    EXPECT_FALSE(restart_process()) << "position=" << position;
    EXPECT_EQ(require_value(file_system.read_file(kPath)), damaged_file);
    ASSERT_TRUE(file_system.replace_file(kPath, ByteSpan(intact_file).first(position)));
    EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption)) << "size=" << position;
  }
}

TEST_F(OverlayTest, TornHeaderWriteLosesNothing) {
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(write_random_bytes(round, 10));
    file_system.fail_operation(FileOperation::kWrite);
    EXPECT_FALSE(flush_writes());
    file_system.set_fault_injector(nullptr);
    ASSERT_TRUE(restart_process());
  }
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, ConsecutiveTornHeaderWritesLoseNothing) {
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(write_random_bytes(round, 10));
    file_system.fail_operation(FileOperation::kWrite);
    ASSERT_FALSE(flush_writes());
    // A retry writes the record, the previous header and the new header. One of the headers fails.
    file_system.set_fault_injector(
        [remaining_count = 1 + round % 2](FileOperation operation,
                                          const std::string&) mutable -> Status {
          if (operation != FileOperation::kWrite || remaining_count-- > 0) return {};
          return make_system_error(EIO, "injected fault");
        });
    ASSERT_FALSE(flush_writes());
    file_system.set_fault_injector(nullptr);
    ASSERT_TRUE(restart_process()) << "round=" << round;
  }
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, MissingFileOrAnotherBootsFileIsRefused) {
  ++options.identity.boot_id;
  EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption, "another boot"));
  ASSERT_TRUE(file_system.remove_file(kPath));
  EXPECT_TRUE(has_error(restart_process(), ErrorCode::kNotFound, kPath));
}

TEST_F(OverlayTest, DamageWhileOpenFailsTheRead) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition + 1000);
  EXPECT_TRUE(has_error(run_task(start_disk_read()), ErrorCode::kCorruption));
}

TEST_F(OverlayTest, FlushAfterFailedSyncIsDurableWithOrWithoutRestart) {
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(write_random_bytes(round * 100, kBlockSize));
    file_system.fail_operation(FileOperation::kSync);
    EXPECT_FALSE(flush_writes());
    EXPECT_FALSE(flush_writes());
    file_system.set_fault_injector(nullptr);
    if (round % 2 == 0) require_value(restart_process());
    ASSERT_TRUE(flush_writes());
    restart_after_power_loss();
    ASSERT_EQ(read_disk(), expected_disk);
  }
}

TEST_F(OverlayTest, AppendThatOverlapsAFailedSyncIsDurableAfterItsFlush) {
  for (int round = 0; round < 20; ++round) {
    OverlayLog log(require_value(file_system.open_file(kPath, OpenMode::kCreateOrTruncate)),
                   options.identity);
    ASSERT_TRUE(log.format_file());
    const Bytes bytes = make_random_bytes(kDiskSize, random());
    const std::array writes{OverlayWrite{0, kDiskSize, bytes}};
    const OverlayLog::Range first_range = require_value(log.append_writes({}, writes)).range;
    // The second append is in the page cache, but the next two commits precede its completion.
    const OverlayLog::Range second_range =
        require_value(log.append_writes(first_range, writes)).range;
    file_system.fail_operation(FileOperation::kSync);
    EXPECT_FALSE(log.commit_records(first_range));
    file_system.set_fault_injector(nullptr);
    ASSERT_TRUE(log.commit_records(first_range));
    ASSERT_TRUE(log.commit_records(second_range));
    file_system.simulate_power_loss();
    ASSERT_TRUE(restart_process());
    ASSERT_GE(overlay->get_index().find_extents(kDiskSize - 1, 1).at(0).record_position,
              first_range.end);
  }
}

TEST_F(OverlayTest, FlushKeepsFailingIfAFailedSyncLostThePages) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  file_system.fail_operation(FileOperation::kSync);
  EXPECT_FALSE(flush_writes());
  file_system.set_fault_injector(nullptr);
  file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition + 1000);
  EXPECT_FALSE(flush_writes());
  ASSERT_TRUE(write_random_bytes(8192, 4096));
  EXPECT_FALSE(flush_writes());
  file_system.simulate_power_loss();
  EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption));
}

TEST_F(OverlayTest, LostUnflushedWriteIsRefusedUnlessTheHostHasRebooted) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  ASSERT_TRUE(flush_writes());
  const Bytes flushed_disk = expected_disk;
  const Bytes flushed_file = require_value(file_system.read_file(kPath));
  ASSERT_TRUE(write_random_bytes(0, 4096));
  // Nothing in the file shows that the second write was ever made.
  ASSERT_TRUE(file_system.replace_file(kPath, flushed_file));
  for (const auto mode :
       {OverlayOpenMode::kRecover, OverlayOpenMode::kRecover, OverlayOpenMode::kReadOnly}) {
    EXPECT_TRUE(has_error(restart_process(mode), ErrorCode::kCorruption, "lost acknowledged"));
  }
  restart_after_power_loss();
  EXPECT_EQ(read_disk(), flushed_disk);
}

TEST_F(OverlayTest, DamageToTheLastFlushedRecordIsRefusedAfterPowerLoss) {
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(restart_process(OverlayOpenMode::kCreate));
    ASSERT_TRUE(write_random_bytes(0, 4096));
    ASSERT_TRUE(flush_writes());
    file_system.simulate_power_loss();
    file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition + round);
    ASSERT_TRUE(has_error(restart_process(), ErrorCode::kCorruption)) << "round=" << round;
  }
}

TEST_F(OverlayTest, LostWriteIsRefusedWithoutTheAcknowledgedEnd) {
  for (const bool has_failed_flush : {false, true}) {
    ASSERT_TRUE(restart_process(OverlayOpenMode::kCreate));
    ASSERT_TRUE(write_random_bytes(0, 4096));
    file_system.fail_writeback();
    file_system.evict_clean_pages();
    if (has_failed_flush) ASSERT_FALSE(flush_writes());
    options.acknowledged_end_path += "-new";
    EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption));
    EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption));
  }
}

TEST_F(OverlayTest, CompactionSkipsADamagedDeadRecordAndKeepsTheLiveOnesAroundIt) {
  for (const std::uint64_t offset : {0, 4096, 8192, 4096})
    ASSERT_TRUE(write_random_bytes(offset, 4096));
  file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition + 5000);
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(write_random_bytes(kBlockSize, kBlockSize));
  EXPECT_LT(file_system.get_used_bytes(), 10 * kBlockSize);
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, UncachedReadDoesNotWaitForTheReadsOfAnotherOverlay) {
  OverlayHarness stalled;
  ASSERT_TRUE(stalled.write_bytes(0, make_random_bytes(4096, 1)));
  int read_count = 0;
  for (int index = 0; index < 200; ++index) {
    stalled.scope.spawn_task(stalled.start_disk_read(),
                             [&](const Result<Bytes>& disk) { read_count += disk.has_value(); });
  }
  ASSERT_TRUE(write_random_bytes(0, 4096));
  EXPECT_EQ(read_disk(), expected_disk);
  stalled.clock.advance_time(1s);
  EXPECT_EQ(read_count, 200);
}

TEST_F(OverlayTest, WaitForWritesCoversQueuedWrites) {
  process->executor.set_latency(1s);
  for (std::uint64_t offset = 0; offset < 3; ++offset) {
    scope.spawn_task(overlay->apply_write({.offset = offset, .length = 1}),
                     [](const Status& status) { EXPECT_TRUE(status); });
  }
  run_task(overlay->wait_for_writes());
  EXPECT_EQ(overlay->get_index().get_extent_count(), 3U);
}

TEST_F(OverlayTest, RecordsAfterATornRecordNeverReappear) {
  ASSERT_TRUE(write_bytes(0, make_random_bytes(4096, 1)));
  ASSERT_TRUE(write_bytes(0, make_random_bytes(4096, 2)));
  file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition);
  restart_after_power_loss();
  ASSERT_TRUE(write_random_bytes(0, 4096));  // It ends where the second record started.
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, RecordsOfAFailedAppendNeverReplaceALaterFlushedWrite) {
  const Bytes bytes = make_random_bytes(4096 - OverlayLog::kRecordHeaderSize, 1);  // One page.
  for (int round = 0; round < 200; ++round) {
    ASSERT_TRUE(restart_process(OverlayOpenMode::kCreate));
    // The last three writes are one append, whose short record starts the log's second page.
    file_system.fail_operation(FileOperation::kWrite);
    for (const std::size_t length : {bytes.size(), bytes.size(), std::size_t{100}, bytes.size()}) {
      scope.spawn_task(overlay->apply_write({0, length, ByteSpan(bytes).first(length)}),
                       [](const Status& status) { EXPECT_FALSE(status); });
    }
    clock.advance_time(1s);
    file_system.set_fault_injector(nullptr);
    // This write ends at that page, and its first sync fails.
    ASSERT_TRUE(write_random_bytes(0, bytes.size()));
    file_system.fail_operation(FileOperation::kSync);
    ASSERT_FALSE(flush_writes());
    file_system.set_fault_injector(nullptr);
    ASSERT_TRUE(flush_writes());
    restart_after_power_loss();
    ASSERT_TRUE(to_text(read_disk()) == to_text(expected_disk)) << "round=" << round;
  }
}

TEST_F(OverlayTest, EndlessOverwritesUseBoundedSpace) {
  ASSERT_TRUE(write_random_bytes(0, kDiskSize));
  for (int index = 0; index < 3000; ++index) {
    ASSERT_TRUE(write_random_bytes(random() % 8 * 4096, 8192));
    ASSERT_LE(file_system.get_used_bytes(), 3 * kDiskSize + options.compaction_slack_bytes);
  }
  EXPECT_LE(overlay->get_index().get_extent_count(), 16U);
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, ReadThatOverlapsCompactionReturnsTheCopies) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  const Bytes old_disk = expected_disk;
  std::optional<Result<Bytes>> disk;
  process->executor.set_latency(10s);
  scope.spawn_task(start_disk_read(), [&](Result<Bytes> result) { disk = std::move(result); });
  process->executor.set_latency(100us);
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(write_random_bytes(kBlockSize, kBlockSize));
  ASSERT_FALSE(disk);
  clock.advance_time(20s);
  EXPECT_EQ(require_value(disk.value()), old_disk);
}

TEST_F(OverlayTest, LimitCountsLiveDataOnly) {
  options.limit_bytes = 8192;
  ASSERT_TRUE(restart_process());
  ASSERT_TRUE(write_random_bytes(0, 8192));
  EXPECT_TRUE(has_error(write_random_bytes(8000, 193), ErrorCode::kNoSpace, "limit_bytes=8192"));
  EXPECT_TRUE(write_random_bytes(100, 8000));
  EXPECT_EQ(read_disk(), expected_disk);
  ASSERT_TRUE(run_task(overlay->apply_write({.offset = 0, .length = 512})));
  EXPECT_TRUE(write_random_bytes(kBlockSize, 512));
}

TEST_F(OverlayTest, ReservedZeroesCountTowardTheLimit) {
  options.limit_bytes = 8192;
  ASSERT_TRUE(restart_process());
  EXPECT_TRUE(has_error(reserve_zeroes(0, 8193), ErrorCode::kNoSpace));
  ASSERT_TRUE(reserve_zeroes(0, 8192));
  EXPECT_TRUE(has_error(write_random_bytes(8192, 1), ErrorCode::kNoSpace));
  EXPECT_TRUE(write_random_bytes(0, 8192));
}

TEST_F(OverlayTest, ReservedZeroesAreWritableOnAFullFileSystemAfterCompactionAndRestart) {
  ASSERT_TRUE(reserve_zeroes(0, 2 * kBlockSize));
  for (int index = 0; index < 20; ++index)
    ASSERT_TRUE(write_random_bytes(2 * kBlockSize, kBlockSize));
  ASSERT_TRUE(restart_process());
  file_system.set_capacity_bytes(0);
  EXPECT_TRUE(has_error(write_random_bytes(3 * kBlockSize, 8192), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(reserve_zeroes(3 * kBlockSize, 8192), ErrorCode::kNoSpace));
  EXPECT_EQ(read_disk(), expected_disk);
  for (std::uint64_t offset = 0; offset < 2 * kBlockSize; offset += kSectorSize) {
    ASSERT_TRUE(write_random_bytes(offset, kSectorSize));
  }
  ASSERT_TRUE(flush_writes());
  restart_after_power_loss();
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, RestartOnAFullFileSystemKeepsTheReservation) {
  ASSERT_TRUE(reserve_zeroes(0, 2 * kBlockSize));
  file_system.set_capacity_bytes(0);
  ASSERT_TRUE(restart_process());
  EXPECT_TRUE(write_random_bytes(0, kBlockSize));
  ASSERT_TRUE(restart_process());
  EXPECT_TRUE(write_random_bytes(kBlockSize, kBlockSize));
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, RecordInAReservedTailDoesNotRejoinTheLog) {
  for (const bool has_failed_recovery : {false, true}) {
    ASSERT_TRUE(restart_process(OverlayOpenMode::kCreate));
    ASSERT_TRUE(reserve_zeroes(0, 2 * kBlockSize));
    ASSERT_TRUE(flush_writes());
    for (const std::uint64_t offset : {0, 8192})
      ASSERT_TRUE(write_bytes(offset, make_random_bytes(8192, offset)));
    file_system.corrupt_byte(kPath, OverlayLog::kFirstRecordPosition + 100);
    file_system.simulate_power_loss();
    if (has_failed_recovery) {
      file_system.fail_operation(FileOperation::kSync);
      ASSERT_FALSE(restart_process());
      file_system.set_fault_injector(nullptr);
    }
    ASSERT_TRUE(restart_process());
    file_system.evict_clean_pages();
    ASSERT_TRUE(write_random_bytes(0, 8192));
    ASSERT_TRUE(restart_process());
    EXPECT_EQ(read_disk(), expected_disk) << "has_failed_recovery=" << has_failed_recovery;
  }
}

TEST_F(OverlayTest, ExtentLimitRefusesOnlyWritesThatCanGrowTheIndex) {
  options.extra_extent_count = 20;
  ASSERT_TRUE(restart_process());
  const std::uint64_t limit = 20 + kDiskSize / 4096;
  for (std::uint64_t index = 0; index < limit; ++index)
    ASSERT_TRUE(write_random_bytes(2 * index, 1));
  EXPECT_TRUE(has_error(write_random_bytes(1, 1), ErrorCode::kNoSpace, "too many extents"));
  EXPECT_TRUE(write_random_bytes(0, 10));
  EXPECT_TRUE(write_random_bytes(1, 1));
  EXPECT_EQ(read_disk(), expected_disk);
}

// The property test syncs after a failed write, so it does not cover this.
TEST_F(OverlayTest, PowerLossAfterAFailedWriteLeavesEachSectorOldOrNew) {
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(write_random_bytes(0, kDiskSize));
    ASSERT_TRUE(flush_writes());
    const Bytes failed_bytes = make_random_bytes(kDiskSize, random());
    file_system.fail_operation(FileOperation::kWrite);
    ASSERT_FALSE(write_bytes(0, failed_bytes));
    file_system.set_fault_injector(nullptr);
    restart_after_power_loss();
    const Bytes disk = read_disk();
    for (std::uint64_t offset = 0; offset < kDiskSize; offset += kSectorSize) {
      const auto get_sector = [&](ByteSpan bytes) {
        return to_text(bytes).substr(offset, kSectorSize);
      };
      ASSERT_TRUE(get_sector(disk) == get_sector(expected_disk) ||
                  get_sector(disk) == get_sector(failed_bytes));
    }
  }
}

TEST_F(OverlayTest, ReadOfManyExtentsOfOneRecordReadsItOnce) {
  ASSERT_TRUE(write_random_bytes(0, kBlockSize));
  constexpr std::uint64_t kWriteCount = 100;
  for (std::uint64_t index = 0; index < kWriteCount; ++index)
    ASSERT_TRUE(write_random_bytes(2 * index, 1));
  const std::uint64_t read_count = file_system.get_operation_count(FileOperation::kRead);
  EXPECT_EQ(read_disk(), expected_disk);
  EXPECT_EQ(file_system.get_operation_count(FileOperation::kRead), read_count + kWriteCount + 2);
}

TEST_F(OverlayTest, ReservedZeroesAreWritableBeyondTheSpacePolicysLimit) {
  SpacePolicy policy(file_system, "/data");
  options.space_policy = &policy;
  ASSERT_TRUE(restart_process());
  ASSERT_TRUE(reserve_zeroes(0, 2 * kBlockSize));
  file_system.set_capacity_bytes(file_system.get_used_bytes() + 4 * kKiB);
  EXPECT_FALSE(policy.reserve_growth(0, kGiB));  // It samples the free space.
  EXPECT_TRUE(has_error(write_random_bytes(3 * kBlockSize, 1), ErrorCode::kNoSpace, "free space"));
  EXPECT_TRUE(write_random_bytes(0, 2 * kBlockSize));
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, TrimFreesSpaceAfterARefusedWriteAndASuccessfulShorterOne) {
  SpacePolicy policy(file_system, "/data");
  options.space_policy = &policy;
  options.compaction_slack_bytes = 16 * kBlockSize;
  ASSERT_TRUE(restart_process());
  ASSERT_TRUE(write_random_bytes(0, 4 * kBlockSize));
  file_system.set_capacity_bytes(file_system.get_used_bytes() + 2 * kBlockSize);
  EXPECT_FALSE(policy.reserve_growth(0, kGiB));  // It samples the free space.
  EXPECT_TRUE(has_error(write_random_bytes(4 * kBlockSize, kBlockSize), ErrorCode::kNoSpace));
  ASSERT_TRUE(write_random_bytes(4 * kBlockSize, kSectorSize));
  ASSERT_TRUE(run_task(overlay->apply_write({.offset = 0, .length = 4 * kBlockSize})));
  clock.advance_time(1s);
  EXPECT_LT(overlay->get_allocated_bytes(), 2 * kBlockSize);
}

TEST_F(OverlayTest, HolesThatFreeLessThanASectorLeaveSpaceForOtherOverlays) {
  for (const std::uint64_t stride : {0, 2}) {
    file_system.set_capacity_bytes(8 * kBlockSize);
    SpacePolicy policy(file_system, "/data");
    options.space_policy = &policy;
    options.compaction_slack_bytes = kGiB;
    ASSERT_TRUE(restart_process(OverlayOpenMode::kCreate));
    ASSERT_TRUE(write_random_bytes(0, kDiskSize));
    for (std::uint64_t index = 0; index < 8000; ++index) {
      std::ignore = run_task(overlay->apply_write({.offset = index * stride, .length = 1}));
      clock.advance_time(1s);
      ASSERT_LE(file_system.get_used_bytes(), 7 * kBlockSize) << "stride=" << stride;
    }
    EXPECT_TRUE(run_task(overlay->apply_write({.offset = 0, .length = kDiskSize})));
    run_task(overlay->close_overlay());
  }
}

TEST_F(OverlayTest, SpaceThatCompactionCannotFreeCountsAsAllocated) {
  ASSERT_TRUE(write_random_bytes(kBlockSize, kBlockSize));
  file_system.fail_operation(FileOperation::kResize, ErrorCode::kUnsupported);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(write_random_bytes(0, kBlockSize));
  EXPECT_NEAR(overlay->get_allocated_bytes(), file_system.get_used_bytes(), kBlockSize);
  EXPECT_LT(file_system.get_used_bytes(), 104 * kBlockSize);
  file_system.set_fault_injector(nullptr);
  ASSERT_TRUE(write_random_bytes(0, kBlockSize));
  clock.advance_time(1s);
  EXPECT_LT(file_system.get_used_bytes(), 8 * kBlockSize);
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, CompactionCopiesAFragmentedZeroRecordInBoundedSteps) {
  ASSERT_TRUE(run_task(overlay->apply_write({.offset = 0, .length = kDiskSize})));
  std::ranges::fill(expected_disk, std::byte{});
  for (std::uint64_t index = 0; index < 1000; ++index)
    ASSERT_TRUE(write_random_bytes(2 * index, 1));
  OverlayLog log(require_value(file_system.open_file(kPath, OpenMode::kReadWrite)),
                 options.identity);
  ExtentIndex index;
  OverlayLog::Range range = require_value(log.replay_records(index));
  int step_count = 0;
  for (; range.start == OverlayLog::kFirstRecordPosition; ++step_count) {
    const OverlayLog::Update update =
        require_value(log.append_live_copies(range, 100 * OverlayLog::kRecordHeaderSize, index));
    ASSERT_EQ(update.extents.size(), 100U);
    for (const OverlayExtent& extent : update.extents) index.insert_extent(extent);
    range = update.range;
  }
  EXPECT_EQ(step_count, 10);
  ASSERT_TRUE(log.commit_records(range));
  restart_after_power_loss();
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(OverlayTest, FullFileSystemFailsOnlyThatWrite) {
  ASSERT_TRUE(write_random_bytes(0, 4096));
  file_system.set_capacity_bytes(2 * kBlockSize);
  EXPECT_TRUE(has_error(write_random_bytes(0, 3 * kBlockSize), ErrorCode::kNoSpace));
  EXPECT_TRUE(flush_writes());
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
  file_system.set_capacity_bytes(kGiB);
  EXPECT_TRUE(write_random_bytes(0, 3 * kBlockSize));
  EXPECT_EQ(read_disk(), expected_disk);
}

}  // namespace
}  // namespace bootcache
