#pragma once

#include <memory>

#include "common/async/runtime.h"
#include "common/mutex.h"
#include "overlay/commit_journal.h"

namespace bootcache {

// Creates the CommitJournal of a directory of overlays once it is needed, and deletes the journals
// that no overlay names. A process never writes to an earlier journal, so each overlay can be
// recovered from it at any later time.
//
// Thread-safe. Destroy it after the storage's executor has stopped.
class JournalProvider {
 public:
  // Larger segments make each overlay commit its own file less often.
  static constexpr std::uint64_t kDefaultSizeBytes = 128 * kMiB;

  // A journal is smaller than `size_bytes` if the file system has little free space.
  JournalProvider(LocalStorage storage, std::uint64_t seed,
                  std::uint64_t size_bytes = kDefaultSizeBytes)
      : storage_(std::move(storage)), size_bytes_(size_bytes), random_(seed) {}

  // Returns null while there is no usable journal. If that happens often, it creates one in the
  // background.
  std::shared_ptr<CommitJournal> request_journal();

 private:
  Result<std::shared_ptr<CommitJournal>> replace_journal(std::uint32_t journal_id);
  Status remove_unused_journals();

  LocalStorage storage_;
  std::uint64_t size_bytes_;
  Mutex mutex_;
  Random random_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<CommitJournal> journal_ ABSL_GUARDED_BY(mutex_);
  std::weak_ptr<CommitJournal> retired_journal_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t request_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Since the last creation began.
  std::uint64_t failure_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_creating_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace bootcache
