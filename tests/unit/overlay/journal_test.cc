#include <gtest/gtest.h>

#include "common/log.h"
#include "unit/overlay/overlay_harness.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kJournalSize = 4 * kBlockSize;
constexpr std::uint64_t kPageSize = 4 * kKiB;
// One page of a guest takes 10 sectors, and its group is padded to 16.
constexpr std::uint64_t kEntrySize = 10 * kSectorSize;
constexpr std::uint64_t kGroupSize = 16 * kSectorSize;

class JournalTest : public testing::Test, protected OverlayHarness {
 protected:
  void SetUp() override {
    set_log_level(LogLevel::kError);
    enable_journal(kJournalSize);
    options.compaction_slack_bytes = kGiB;
    start_boot();
  }

  // Starts a process with a new journal and an empty overlay that is linked to it.
  void start_boot() {
    require_value(restart_process(OverlayOpenMode::kCreate));
    create_journal();
    overlay = require_value(open_overlay(options, OverlayOpenMode::kCreate));
    expected_disk.assign(kDiskSize, kBaseByte);
  }

  Result<std::unique_ptr<Overlay>> open_overlay(const OverlayOptions& overlay_options,
                                                OverlayOpenMode mode) {
    return run_task(Overlay::open_overlay(process->loop, get_storage(), overlay_options, mode));
  }

  [[nodiscard]] OverlayOptions get_neighbor_options(std::uint64_t index = 0) const {
    OverlayOptions neighbor_options = options;
    neighbor_options.file_name = fmt::format("neighbor{}.overlay", index);
    neighbor_options.acknowledged_end_path = "/run/" + neighbor_options.file_name;
    neighbor_options.identity.boot_id = 100 + index;
    return neighbor_options;
  }

  std::unique_ptr<Overlay> create_neighbor(std::uint64_t index = 0) {
    return require_value(open_overlay(get_neighbor_options(index), OverlayOpenMode::kCreate));
  }

  void write_page(std::uint64_t index) {
    const Bytes bytes = make_random_bytes(kPageSize, random());
    require_value(write_bytes(index * kPageSize, bytes));
    std::ranges::copy(bytes, &expected_disk[index * kPageSize]);
  }

  void flush_page(std::uint64_t index) {
    write_page(index);
    require_value(flush_writes());
  }

  void flush_neighbor_page(Overlay& neighbor) {
    require_value(run_task(neighbor.apply_write({0, kPageSize, neighbor_page})));
    require_value(run_task(neighbor.flush_writes()));
  }

  // Power loss in which no overlay's unsynced record has reached the disk.
  void lose_unsynced_records() {
    file_system.fail_writeback();
    file_system.evict_clean_pages();
    for (const std::string& name : require_value(file_system.list_directory("/data"))) {
      const std::string path = "/data/" + name;
      require_value(file_system.replace_file(path, require_value(file_system.read_file(path))));
    }
    file_system.simulate_power_loss();
  }

  std::vector<std::string> list_journals() {
    std::vector<std::string> paths;
    for (const std::string& name : require_value(file_system.list_directory("/data"))) {
      if (name.ends_with(kJournalSuffix)) paths.push_back("/data/" + name);
    }
    return paths;
  }

  void write_journal_bytes(std::uint64_t offset, ByteSpan bytes) {
    const auto file =
        require_value(file_system.open_file(list_journals().at(0), OpenMode::kReadWrite));
    require_value(file->write_at(offset, bytes));
  }

  std::uint64_t get_sync_count() { return file_system.get_operation_count(FileOperation::kSync); }

  Bytes expected_disk;
  const Bytes neighbor_page = make_random_bytes(kPageSize, 1);
};

TEST_F(JournalTest, ConcurrentFlushesOfAllOverlaysShareOneSync) {
  std::vector<std::unique_ptr<Overlay>> neighbors;
  for (std::uint64_t index = 0; index < 10; ++index) {
    neighbors.push_back(create_neighbor(index));
    ASSERT_TRUE(run_task(neighbors.back()->apply_write({0, kPageSize, neighbor_page})));
  }
  const std::uint64_t sync_count = get_sync_count();
  int success_count = 0;
  for (const auto& neighbor : neighbors) {
    scope.spawn_task(neighbor->flush_writes(),
                     [&](const Status& status) { success_count += status.has_value(); });
  }
  clock.advance_time(1s);
  EXPECT_EQ(success_count, 10);
  EXPECT_TRUE(run_task(neighbors.front()->flush_writes()));
  EXPECT_EQ(get_sync_count(), sync_count + 1);
}

TEST_F(JournalTest, NeighborFillsTheRingWhileAFlushIsInProgressOnAFastDisk) {
  flush_page(0);
  auto neighbor = create_neighbor();
  bool has_run_neighbor = false;
  file_system.set_fault_injector([&](FileOperation operation, const std::string&) -> Status {
    if (operation != FileOperation::kSync || std::exchange(has_run_neighbor, true)) return {};
    for (std::uint64_t size = 0; size < 2 * kJournalSize; size += kGroupSize) {
      flush_neighbor_page(*neighbor);
    }
    return {};
  });
  flush_page(1);
  ASSERT_TRUE(has_run_neighbor);
  // The overlay has released its sealed segment, so the neighbor's flushes take one sync again.
  clock.advance_time(1s);
  const std::uint64_t sync_count = get_sync_count();
  flush_neighbor_page(*neighbor);
  EXPECT_EQ(get_sync_count(), sync_count + 1);
  lose_unsynced_records();
  neighbor.reset();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

// The expected bytes follow docs/formats/overlay.md, so a change of the stored format fails here.
TEST_F(JournalTest, HeaderAndEntryHaveTheDocumentedBytes) {
  flush_page(0);
  const std::string path = list_journals().at(0);
  const Bytes overlay_file = require_value(file_system.read_file(kPath));
  ByteReader header(ByteSpan(overlay_file).subspan(8));
  EXPECT_EQ(header.read_value<std::uint16_t>(), 2);
  const auto session_number = header.read_value<std::uint16_t>();
  EXPECT_EQ(path, fmt::format("/data/{:08x}.journal", header.read_value<std::uint32_t>()));

  Bytes records(overlay_file.begin() + 4096, overlay_file.end());
  records.resize(10 * 480);
  Bytes expected_entry;
  ByteWriter writer(expected_entry);
  for (std::uint32_t index = 0; index < 10; ++index) {
    writer.write_value(compute_checksum(view_object_bytes(session_number), /*seed=*/7));
    writer.write_value<std::uint64_t>(4096);
    writer.write_value<std::uint32_t>(32 + kPageSize);
    writer.write_value(index);
    writer.write_bytes(ByteSpan(records).subspan(index * 480, 480));
    writer.write_value(compute_checksum(ByteSpan(expected_entry).last(504),
                                        (kJournalSize << 32) + index * kSectorSize));
  }
  Bytes journal = require_value(file_system.read_file(path));
  journal.resize(kEntrySize);
  EXPECT_EQ(journal, expected_entry);
}

TEST_F(JournalTest, FlushedWritesSurvivePowerLossAtEveryPointOfTheRing) {
  for (std::uint64_t flush_count = 1; flush_count < 3 * kJournalSize / kGroupSize;
       flush_count += 3) {
    start_boot();
    for (std::uint64_t index = 0; index < flush_count; ++index) flush_page(index % 50);
    lose_unsynced_records();
    for (const auto mode : {OverlayOpenMode::kReadOnly, OverlayOpenMode::kRecover}) {
      ASSERT_TRUE(restart_process(mode));
      ASSERT_EQ(read_disk(), expected_disk) << "flush_count=" << flush_count;
    }
  }
}

TEST_F(JournalTest, IdleOverlayCommitsItsFileBeforeANeighborOverwritesItsEntry) {
  flush_page(0);
  auto neighbor = create_neighbor();
  const std::uint64_t sync_count = get_sync_count();
  for (int index = 0; index < 100; ++index) flush_neighbor_page(*neighbor);
  EXPECT_LT(get_sync_count(), sync_count + 130);
  lose_unsynced_records();
  neighbor.reset();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(JournalTest, OverlayThatCannotCommitKeepsItsEntryAndFailsNoNeighbor) {
  for (const bool is_closed : {false, true}) {
    start_boot();
    flush_page(0);
    auto neighbor = create_neighbor();
    file_system.set_fault_injector([](FileOperation operation, const std::string& path) -> Status {
      if (operation != FileOperation::kSync || path != kPath) return {};
      return make_system_error(EIO, "injected fault");
    });
    if (is_closed) {
      run_task(overlay->close_overlay());
      overlay.reset();
    }
    for (int index = 0; index < 100; ++index) flush_neighbor_page(*neighbor);
    file_system.set_fault_injector(nullptr);
    lose_unsynced_records();
    neighbor.reset();
    ASSERT_TRUE(restart_process());
    EXPECT_EQ(read_disk(), expected_disk) << "is_closed=" << is_closed;
  }
}

TEST_F(JournalTest, DamageToTheLastEntryRefusesOnlyItsOverlay) {
  auto neighbor = create_neighbor();
  flush_neighbor_page(*neighbor);
  flush_page(0);
  lose_unsynced_records();
  neighbor.reset();
  const Bytes journal = require_value(file_system.read_file(list_journals().at(0)));
  for (std::uint64_t offset = 0; offset < kEntrySize - kSectorSize; offset += 100) {
    const std::uint64_t sector_offset = offset / kSectorSize * kSectorSize;
    for (const ByteRange damage : {ByteRange{offset, 1}, ByteRange{sector_offset, kSectorSize},
                                   ByteRange{sector_offset, kPageSize}}) {
      write_journal_bytes(0, journal);
      write_journal_bytes(kGroupSize + damage.offset, damage.length > 1
                                                          ? Bytes(damage.length)
                                                          : Bytes{~journal[kGroupSize + offset]});
      ASSERT_TRUE(has_error(restart_process(OverlayOpenMode::kReadOnly), ErrorCode::kCorruption))
          << "offset=" << damage.offset << " length=" << damage.length;
      neighbor = require_value(open_overlay(get_neighbor_options(), OverlayOpenMode::kReadOnly));
      ASSERT_EQ(std::exchange(neighbor, nullptr)->get_index().get_data_bytes(), kPageSize);
    }
  }
}

TEST_F(JournalTest, ErasedEntryOrTruncatedOrMissingJournalIsRefusedUntilItIsRestored) {
  flush_page(0);
  lose_unsynced_records();
  const std::string path = list_journals().at(0);
  const Bytes journal = require_value(file_system.read_file(path));
  write_journal_bytes(0, Bytes(kEntrySize));
  EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption, "is damaged"));
  for (const std::uint64_t size_bytes : {std::uint64_t{0}, kSectorSize, kJournalSize / 2}) {
    ASSERT_TRUE(file_system.replace_file(path, ByteSpan(journal).first(size_bytes)));
    EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption, "truncated"));
  }
  ASSERT_TRUE(file_system.remove_file(path));
  EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption, "is missing"));
  ASSERT_TRUE(file_system.replace_file(path, journal));
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(JournalTest, EntryWithAnOldSectorWasNeverFlushed) {
  flush_page(0);
  const Bytes old_disk = expected_disk;
  const Bytes old_journal = require_value(file_system.read_file(list_journals().at(0)));
  flush_page(0);
  lose_unsynced_records();
  const Bytes new_journal = require_value(file_system.read_file(list_journals().at(0)));
  for (std::uint64_t offset = kGroupSize; offset < kGroupSize + kEntrySize; offset += kSectorSize) {
    write_journal_bytes(0, new_journal);
    write_journal_bytes(offset, ByteSpan(old_journal).subspan(offset, kSectorSize));
    ASSERT_TRUE(restart_process(OverlayOpenMode::kReadOnly));
    ASSERT_EQ(read_disk(), old_disk) << "offset=" << offset;
  }
}

TEST_F(JournalTest, FailedWritebackLosesNoFlushedWrite) {
  for (const bool has_restart : {false, true}) {
    start_boot();
    flush_page(0);
    file_system.fail_writeback();
    file_system.evict_clean_pages();
    if (has_restart) {
      // The first recovery receives the error of the writeback, and a desktop repeats it.
      ASSERT_TRUE(has_error(restart_process(), ErrorCode::kIoError));
      ASSERT_TRUE(restart_process());
    }
    EXPECT_EQ(read_disk(), expected_disk);
    flush_page(1);
    lose_unsynced_records();
    ASSERT_TRUE(restart_process());
    EXPECT_EQ(read_disk(), expected_disk) << "has_restart=" << has_restart;
  }
}

// The later flush does not sync the overlay's file, which could keep the failed append's records.
TEST_F(JournalTest, RecordsOfAFailedAppendNeverReplaceALaterFlushedWrite) {
  const Bytes bytes = make_random_bytes(100, 1);
  for (int round = 0; round < 200; ++round) {
    start_boot();
    // The last three writes are one append, which can fail after its first record. They fit into
    // one sector, so that power loss often leaves them whole.
    file_system.fail_operation(FileOperation::kWrite);
    for (int index = 0; index < 4; ++index) {
      scope.spawn_task(overlay->apply_write({0, bytes.size(), bytes}),
                       [](const Status& status) { EXPECT_FALSE(status); });
    }
    clock.advance_time(1s);
    file_system.set_fault_injector(nullptr);
    flush_page(0);
    file_system.simulate_power_loss();
    ASSERT_TRUE(restart_process());
    ASSERT_TRUE(to_text(read_disk()) == to_text(expected_disk)) << "round=" << round;
  }
}

TEST_F(JournalTest, FlushOfALostWriteOrARemovedFileFails) {
  write_page(0);
  file_system.fail_writeback();
  file_system.evict_clean_pages();
  EXPECT_FALSE(flush_writes());
  EXPECT_FALSE(flush_writes());
  file_system.simulate_power_loss();
  EXPECT_TRUE(has_error(restart_process(), ErrorCode::kCorruption));
  start_boot();
  write_page(0);
  ASSERT_TRUE(file_system.remove_file(kPath));
  EXPECT_TRUE(has_error(flush_writes(), ErrorCode::kCorruption, "removed"));
}

TEST_F(JournalTest, FlushAfterTheJournalWasRemovedCommitsTheFile) {
  flush_page(0);
  ASSERT_TRUE(file_system.remove_file(list_journals().at(0)));
  flush_page(1);
  lose_unsynced_records();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(JournalTest, StoppedOrIdleOverlayNeedsNoJournal) {
  for (const bool is_stopped : {false, true}) {
    start_boot();
    flush_page(0);
    if (is_stopped) ASSERT_TRUE(run_task(overlay->run_final_flush()));
    if (!is_stopped) clock.advance_time(2 * LogCommitter::kIdleTimeout + 1s);
    for (const std::string& path : list_journals()) ASSERT_TRUE(file_system.remove_file(path));
    lose_unsynced_records();
    ASSERT_TRUE(restart_process());
    EXPECT_EQ(read_disk(), expected_disk) << "is_stopped=" << is_stopped;
  }
}

TEST_F(JournalTest, DiscardedOverlayClosesWithoutASyncAndReleasesItsSegment) {
  auto neighbor = create_neighbor();
  flush_neighbor_page(*neighbor);
  const std::uint64_t sync_count = get_sync_count();
  neighbor->discard_writes();
  run_task(neighbor->close_overlay());
  neighbor.reset();
  EXPECT_EQ(get_sync_count(), sync_count);
  for (int index = 0; index < 100; ++index) flush_page(0);
  EXPECT_LT(get_sync_count(), sync_count + 130);
}

TEST_F(JournalTest, EarlierJournalStaysUntilEveryOverlayHasBeenRecovered) {
  flush_page(0);
  const std::string path = list_journals().at(0);
  lose_unsynced_records();
  ASSERT_TRUE(restart_process(OverlayOpenMode::kReadOnly));
  create_journal();
  EXPECT_EQ(list_journals().size(), 2U);
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
  create_journal();
  EXPECT_EQ(list_journals().size(), 1U);
  EXPECT_NE(list_journals().at(0), path);
}

TEST_F(JournalTest, RecoveryOnAFullFileSystemServesTheJournalsRecords) {
  for (std::uint64_t index = 0; index < 4; ++index) flush_page(index);
  lose_unsynced_records();
  require_value(
      require_value(file_system.open_file(kPath, OpenMode::kReadWrite))->set_size(kPageSize));
  file_system.set_capacity_bytes(0);
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
  file_system.set_capacity_bytes(kGiB);
  flush_page(5);
  lose_unsynced_records();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
}

TEST_F(JournalTest, NearlyFullFileSystemGetsNoJournal) {
  file_system.set_capacity_bytes(32 * kMiB);
  ASSERT_TRUE(restart_process());
  for (std::uint64_t index = 0; index < 50; ++index) flush_page(index);
  EXPECT_TRUE(list_journals().empty());
}

TEST_F(JournalTest, VolatileWritesNeedNoSyncAndAreRefusedOnlyAfterAHostCrash) {
  options.flush_policy.is_volatile = true;
  start_boot();
  const std::uint64_t sync_count = get_sync_count();
  flush_page(0);
  EXPECT_EQ(get_sync_count(), sync_count);
  ASSERT_TRUE(restart_process());
  flush_page(1);
  ASSERT_TRUE(run_task(overlay->run_final_flush()));
  lose_unsynced_records();
  ASSERT_TRUE(restart_process());
  EXPECT_EQ(read_disk(), expected_disk);
  flush_page(2);
  lose_unsynced_records();
  for (const auto mode : {OverlayOpenMode::kReadOnly, OverlayOpenMode::kRecover})
    EXPECT_TRUE(has_error(restart_process(mode), ErrorCode::kCorruption, "volatile writes"));
}

}  // namespace
}  // namespace bootcache
