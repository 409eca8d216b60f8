#pragma once

#include <atomic>
#include <condition_variable>
#include <map>

#include "common/mutex.h"
#include "common/os/file_system.h"
#include "common/units.h"

namespace bootcache {

// Writes the overlays' dirty pages to their disk in short steps, of which only a few run at once.
// A sync would submit all of a file's pages, and every other desktop's flush would wait behind them
// (journal/overload.md).
//
// Thread-safe.
class WritebackScheduler {
 public:
  static constexpr std::uint64_t kStepLength = 512 * kKiB;
  static constexpr std::size_t kMaxRunningStepCount = 4;

  // If no step completes for `stall_timeout`, the waiting calls return, so that hung files cannot
  // stop the others.
  explicit WritebackScheduler(Duration stall_timeout = 1s) : stall_timeout_(stall_timeout) {}

  // Blocks until little of `file` between `start` and `end`, which may grow, remains for a sync to
  // write. An error is that sync's error, which the kernel does not report again.
  Status write_back_file(File& file, std::uint64_t start, const std::atomic<std::uint64_t>& end);

  // Returns the number of calls that are writing or waiting.
  [[nodiscard]] std::size_t get_file_count() const { return file_count_; }
  // Returns how many unflushed bytes each overlay may have now.
  [[nodiscard]] std::uint64_t get_unflushed_limit() const;

 private:
  struct Waiter {
    std::condition_variable permit_granted;
    bool has_permit = false;
  };

  // Returns false after a stall.
  bool acquire_permit(TimePoint deadline, bool has_previous_permit);
  void release_permit() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_permits() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Duration stall_timeout_;
  std::atomic<std::size_t> file_count_ = 0;
  Mutex mutex_;
  std::multimap<TimePoint, Waiter*> waiters_ ABSL_GUARDED_BY(mutex_);  // By deadline.
  std::size_t running_step_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t completed_step_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace bootcache
