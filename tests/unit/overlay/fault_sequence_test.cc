#include <gtest/gtest.h>

#include "common/log.h"
#include "unit/overlay/overlay_harness.h"

namespace bootcache {
namespace {

// Fails random calls of every kind, also during compaction and recovery. Each write fills one of a
// few ranges with its sequence number. All records have one aligned length, so that a stale record
// is always at a position where replay can reach it.
class FaultSequenceModel : OverlayHarness {
 public:
  explicit FaultSequenceModel(std::uint64_t seed) : OverlayHarness(seed) {
    const std::uint64_t record_length = seed % 4 < 2 ? kRangeStride : kSectorSize;
    write_length_ = record_length - OverlayLog::kRecordHeaderSize;
    options.compaction_slack_bytes = 16 * record_length;
    if (seed % 2 == 0) enable_journal(2 * kBlockSize);
    require_value(restart_process());
    file_system.set_fault_injector([this](FileOperation, const std::string&) -> Status {
      if (random() % 100 >= fault_percent_) return {};
      return make_system_error(EIO, "injected fault");
    });
  }

  void run_requests() {
    if (journal_provider) create_journal();
    fault_percent_ = random() % 4 * 10;
    for (auto step_count = random() % 40; step_count > 0; --step_count) {
      random() % 3 == 0 ? start_flush() : start_write();
      if (random() % 3 == 0) clock.advance_time(random() % 500 * 1us);
    }
  }

  void crash_and_check() {
    SequenceNumbers minimum = acknowledged_;
    do {
      if (random() % 2 == 0) continue;
      file_system.simulate_power_loss();
      minimum = flushed_;
    } while (!restart_process() && std::exchange(fault_percent_, fault_percent_ / 2) > 0);
    ASSERT_TRUE(overlay) << "recovery failed without an injected fault";
    fault_percent_ = 0;
    for (std::size_t index = 0; index < kRangeCount; ++index) {
      acknowledged_[index] = flushed_[index] = read_sequence_number(index);
      ASSERT_GE(acknowledged_[index], minimum[index]) << "range_index=" << index;
    }
  }

 private:
  static constexpr std::size_t kRangeCount = 4;
  static constexpr std::uint64_t kRangeStride = 4 * kKiB;
  using SequenceNumbers = std::array<std::uint64_t, kRangeCount>;  // 0 for an unwritten range.

  void start_write() {
    const std::size_t index = random() % kRangeCount;
    const std::uint64_t sequence_number = payloads_.size() + 1;
    const auto& payload =
        payloads_.emplace_back(write_length_ / sizeof(std::uint64_t), sequence_number);
    scope.spawn_task(overlay->apply_write(
                         {index * kRangeStride, write_length_, std::as_bytes(std::span(payload))}),
                     [this, index, sequence_number](const Status& status) {
                       if (status) acknowledged_[index] = sequence_number;
                     });
  }

  void start_flush() {
    scope.spawn_task(
        overlay->flush_writes(), [this, covered = acknowledged_](const Status& status) {
          if (status) std::ranges::transform(flushed_, covered, flushed_.begin(), std::ranges::max);
        });
  }

  std::uint64_t read_sequence_number(std::size_t index) {
    const ByteRange range{index * kRangeStride, write_length_};
    if (overlay->get_index().find_extents(range.offset, range.length).empty()) return 0;
    const std::vector<Buffer> buffers = require_value(run_task(overlay->read_ranges({range})));
    return ByteReader(buffers.front().get_bytes()).read_value<std::uint64_t>();
  }

  std::uint64_t write_length_ = 0;
  std::uint64_t fault_percent_ = 0;
  std::vector<std::vector<std::uint64_t>> payloads_;
  SequenceNumbers acknowledged_{};
  SequenceNumbers flushed_{};
};

TEST(OverlayFaultSequenceTest, RandomFaultsAndCrashesNeverRestoreAnOlderWrite) {
  set_log_level(LogLevel::kError);
  constexpr std::uint64_t kSeedCount = 200;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    FaultSequenceModel model(seed);
    for (int round = 0; round < 10; ++round) {
      model.run_requests();
      ASSERT_NO_FATAL_FAILURE(model.crash_and_check()) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace bootcache
