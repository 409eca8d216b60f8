#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <deque>

#include "common/log.h"
#include "unit/overlay/overlay_harness.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kDiskSize = OverlayHarness::kDiskSize;

std::uint64_t generate_below(std::uint64_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::uint64_t>(0, limit));
}

std::uint64_t generate_boundary() {
  const auto alignment = *rc::gen::element<std::uint64_t>(1, kSectorSize, 4096, kBlockSize);
  return std::min(generate_below(kDiskSize / alignment + 2) * alignment, kDiskSize);
}

// Runs concurrent requests against an overlay and a byte array. The overlay applies writes in the
// order of their start, so after any crash it equals the array after some prefix of them.
class OverlayModel : OverlayHarness {
 public:
  explicit OverlayModel(std::uint64_t seed) : OverlayHarness(seed) {
    if (seed % 2 == 0) return;
    enable_journal(16 * kBlockSize);
    require_value(restart_process());
    create_journal();
  }

  void run_random_step() {
    const std::uint64_t choice = generate_below(100);
    if (choice < 50) {
      start_write(/*is_zero=*/choice < 10);
    } else if (choice < 60) {
      start_flush();
    } else if (choice < 85) {
      clock.advance_time(generate_below(400) * 1us);
    } else if (choice < 90) {
      check_disk();
    } else if (choice < 93) {
      run_with_fault(
          *rc::gen::element(FileOperation::kWrite, FileOperation::kSync, FileOperation::kRead));
    } else {
      crash_and_check(/*loses_power=*/choice < 97);
    }
  }

  void check_disk() {
    RC_ASSERT(clock.wait_until([&] { return scope.is_empty(); }, 1min));
    Bytes expected_disk = initial_disk_;
    for (const Write& write : writes_) write.apply_to(expected_disk);
    RC_ASSERT(is_equal(read_disk(), expected_disk));
  }

  void crash_and_check(bool loses_power) {
    const std::size_t required_count = loses_power ? flushed_count_ : completed_count_;
    if (loses_power) file_system.simulate_power_loss();
    require_value(restart_process());
    if (journal_provider) create_journal();
    const Bytes disk = read_disk();
    for (std::size_t count = 0; count < required_count || !is_equal(disk, initial_disk_); ++count) {
      RC_ASSERT(count < writes_.size());
      // An interrupted write can end at any block boundary.
      for (std::uint64_t limit = kBlockSize; limit < kDiskSize + kBlockSize; limit += kBlockSize) {
        writes_[count].apply_to(initial_disk_, limit);
        if (count >= required_count && is_equal(disk, initial_disk_)) break;
      }
    }
    writes_.clear();
    completed_count_ = flushed_count_ = 0;
  }

 private:
  struct Write {
    std::uint64_t offset;
    Bytes bytes;  // Empty after a failure.

    void apply_to(Bytes& disk, std::uint64_t limit = kDiskSize) const {
      if (limit > offset)
        std::copy_n(bytes.begin(), std::min(bytes.size(), limit - offset), &disk[offset]);
    }
  };

  // Keeps RapidCheck from printing whole disks.
  static bool is_equal(ByteSpan left, ByteSpan right) { return to_text(left) == to_text(right); }

  void start_write(bool is_zero) {
    const auto [offset, end] = std::minmax({generate_boundary(), generate_boundary()});
    if (offset == end) return;
    Write& write = writes_.emplace_back(
        offset, is_zero ? Bytes(end - offset) : make_random_bytes(end - offset, random()));
    scope.spawn_task(overlay->apply_write({offset, end - offset, is_zero ? ByteSpan() : write.bytes,
                                           /*is_reserved=*/is_zero && generate_below(2) == 0}),
                     [this, &write](const Status& status) {
                       ++completed_count_;
                       if (!status && has_fault_) write.bytes.clear();
                     });
  }

  void start_flush() {
    scope.spawn_task(overlay->flush_writes(),
                     [this, count = completed_count_](const Status& status) {
                       if (status || !has_fault_) flushed_count_ = std::max(flushed_count_, count);
                     });
  }

  void run_with_fault(FileOperation operation) {
    has_fault_ = true;
    file_system.fail_operation(operation);
    start_write(/*is_zero=*/false);
    start_flush();
    clock.advance_time(1s);
    file_system.set_fault_injector(nullptr);
    has_fault_ = false;
    // Power loss may restore part of a failed write until its removal has been synced.
    if (operation == FileOperation::kWrite) {
      require_value(require_value(file_system.open_file(kPath, OpenMode::kReadWrite))->sync_data());
    }
  }

  Bytes initial_disk_ = Bytes(kDiskSize, kBaseByte);
  std::deque<Write> writes_;
  std::size_t completed_count_ = 0;
  std::size_t flushed_count_ = 0;
  bool has_fault_ = false;
};

TEST(OverlayPropertyTest, EqualsAByteArrayThroughFaultsCrashesAndPowerLoss) {
  set_log_level(LogLevel::kError);
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    OverlayModel model(seed);
    for (auto step_count = generate_below(200); step_count > 0; --step_count)
      model.run_random_step();
    model.check_disk();
    model.crash_and_check(/*loses_power=*/true);
  }));
}

}  // namespace
}  // namespace bootcache
