#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>

#include "common/async/event_loop.h"
#include "common/os/file_system.h"

namespace bootcache {

// Divides the free space of an agent's file system among its overlays. An overlay may grow until it
// is kMaxSizeRatio times as large as the space that is still free (the dynamic threshold of
// Choudhury and Hahne). The largest overlay therefore stops first, and leaves space for the others
// and for its own compaction. Nothing is set aside, and there is no state to recover.
//
// Thread-safe. The reserve_* functions can block.
class SpacePolicy {
  struct Releaser {
    void operator()(SpacePolicy* policy) const;
    std::uint64_t byte_count;
  };

 public:
  static constexpr std::uint64_t kMaxSizeRatio = 4;

  // Counts as used space until its destruction, by which time the file system counts it.
  using Reservation = std::unique_ptr<SpacePolicy, Releaser>;

  struct ScratchSpace {
    std::uint64_t byte_count = 0;
    Reservation reservation;
  };

  // Deletes at least `byte_count` of data that can be fetched again. If there is less, it deletes
  // nothing and returns false. It may block, and calls may overlap.
  using CacheShrinker = Function<bool(std::uint64_t byte_count)>;

  // No growth is refused if `shrink_cache` can free enough space for it.
  SpacePolicy(FileSystem& file_system, std::string directory, CacheShrinker shrink_cache = nullptr)
      : file_system_(file_system),
        directory_(std::move(directory)),
        shrink_cache_(std::move(shrink_cache)) {}

  // Returns kNoSpace unless an overlay of `allocated_bytes` may grow by `new_bytes`.
  Result<Reservation> reserve_growth(std::uint64_t allocated_bytes, std::uint64_t new_bytes);

  // Reserves up to `max_bytes`, and possibly none, for a compaction step.
  ScratchSpace reserve_scratch_space(std::uint64_t max_bytes);

  // Samples the file system, which can block.
  bool has_free_space(std::uint64_t byte_count);

  // An estimate that does not block. It is kUnlimitedBytes while the free space is unknown.
  [[nodiscard]] std::uint64_t get_free_bytes() const { return free_bytes_; }

  // Returns how many dead bytes, and how many unsynced bytes, are negligible for one overlay.
  [[nodiscard]] std::uint64_t get_slack_limit() const;

 private:
  static constexpr std::uint64_t kUnlimitedBytes = INT64_MAX;

  // Both require `mutex_`.
  void sample_free_space();
  Reservation reserve_bytes(std::uint64_t byte_count);

  FileSystem& file_system_;
  std::string directory_;
  CacheShrinker shrink_cache_;
  std::mutex mutex_;
  std::atomic<std::uint64_t> free_bytes_ = kUnlimitedBytes;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t bytes_until_sample_ = 0;
};

}  // namespace bootcache
