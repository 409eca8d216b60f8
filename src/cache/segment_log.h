#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cache/disk_index.h"
#include "common/async/runtime.h"
#include "common/async/task.h"
#include "common/os/local_storage.h"

namespace bootcache {

// Blocks on the local disk, in numbered segment files. Space is reclaimed by deleting discarded
// segments and then the oldest, to stay within the capacity and to leave part of the file system
// free for overlays.
//
// Calls of load_segments, append_blocks, reclaim_space and check_segment_sizes must not overlap
// each other. The other functions may be called at any time. Tasks may be cancelled.
class SegmentLog {
 public:
  // storage.directory is created when it is first needed. It does no I/O.
  SegmentLog(Runtime runtime, LocalStorage storage, std::uint64_t capacity_bytes);

  // Indexes the existing segments, newest first, reading only their tables, and skips the
  // unreadable ones. After each, it calls `on_progress` with their count so far. It must succeed
  // before the first append_blocks.
  Task<Status> load_segments(Function<void(std::size_t segment_count)> on_progress);
  // Deletes the existing segments instead of loading them.
  Task<> delete_files();

  // The most blocks that the next append_blocks accepts.
  [[nodiscard]] std::size_t get_free_slot_count() const {
    return slots_per_segment_ - next_slot_index_;
  }
  // Returns kNoSpace if the blocks would take the space that is left for overlays.
  Task<Status> append_blocks(std::vector<Block> blocks);
  // Deletes segments until `extra_bytes` more fit. Returns kNoSpace if that is not enough.
  Task<Status> reclaim_space(std::uint64_t extra_bytes = 0);
  // Forgets the blocks that a truncated file has lost. It opens every segment.
  Task<> check_segment_sizes();
  // Increases whenever the log loses blocks, except through discard_segment.
  [[nodiscard]] std::uint64_t get_loss_count() const { return loss_count_; }
  // Returns how many blocks the log can retain in `space_fraction` of the space that the file
  // system leaves it now.
  Task<Result<std::uint64_t>> measure_block_capacity(double space_fraction);
  // Deletes the oldest segments in storage.directory that total `byte_count`, and returns whether
  // it has. If all are smaller, it deletes none. It blocks, and any thread may call it. The log
  // notices in its next reclaim_space.
  static bool delete_oldest_segments(const LocalStorage& storage, std::uint64_t byte_count);
  // Makes the appended blocks survive a power loss, as far as the disk allows.
  Task<> sync_segments();
  [[nodiscard]] bool is_synced() const { return unsynced_segment_numbers_.empty(); }

  [[nodiscard]] std::optional<DiskLocation> find_location(const Fingerprint& fingerprint) const {
    return index_.find_location(fingerprint);
  }
  DiskIndex& get_index() { return index_; }
  // Counts the segment's space as free, and lets the next reclaim_space delete it. Precondition:
  // the index has no location in it, and it is not active.
  void discard_segment(std::uint32_t segment_number);
  [[nodiscard]] bool is_active(std::uint32_t segment_number) const {
    return segment_number == active_segment_number_;
  }
  // The block is verified. After an error, `location` is no longer found.
  Task<Result<Block>> read_block(DiskLocation location);

  // Returns the capacity, or less if the last reclaim_space found less on the file system.
  [[nodiscard]] std::uint64_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] bool has_full_capacity() const { return limit_bytes_ == capacity_bytes_; }
  // Returns true if another segment fits within the fraction `max_fill` of get_limit_bytes().
  [[nodiscard]] bool has_free_space(double max_fill) const {
    return used_bytes_ - discarded_bytes_ + get_segment_size(slots_per_segment_) <=
           max_fill * limit_bytes_;
  }

  [[nodiscard]] bool is_empty() const { return segment_sizes_.empty(); }
  [[nodiscard]] std::vector<std::uint32_t> list_segments() const;
  // Returns no entries for a deleted or damaged segment, and fails only with kIoError.
  Task<Result<std::vector<SegmentEntry>>> list_entries(std::uint32_t segment_number);

 private:
  Task<Result<DiskSpace>> fetch_disk_space();
  // Forgets the segments whose files are gone.
  Task<Status> forget_deleted_segments();
  // `slot_counts` has the number of slots that remain, by segment number.
  void forget_slots(const std::map<std::uint32_t, std::uint32_t>& slot_counts);
  [[nodiscard]] std::uint64_t compute_size_limit(const DiskSpace& space,
                                                 double space_fraction = 1) const;
  // Returns its number. Its size counts until forget_segment.
  std::uint32_t retire_oldest_segment();
  void forget_segment(std::uint32_t segment_number);
  // Runs `work`(file system, path of the segment) on the disk's executor.
  template <typename Work>
  auto run_on_segment(std::uint32_t segment_number, Work work);
  void set_segment_size(std::uint32_t segment_number, std::uint64_t size_bytes);
  void start_next_segment();

  EventLoop& loop_;
  LocalStorage storage_;
  std::uint64_t capacity_bytes_;
  std::uint64_t limit_bytes_ = capacity_bytes_;
  std::uint32_t slots_per_segment_;
  DiskIndex index_;
  std::map<std::uint32_t, std::uint64_t> segment_sizes_;
  std::set<std::uint32_t> unsynced_segment_numbers_;
  std::set<std::uint32_t> discarded_segment_numbers_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t discarded_bytes_ = 0;
  std::uint64_t loss_count_ = 0;
  std::uint32_t active_segment_number_ = 0;
  std::uint32_t next_slot_index_ = 0;
  Gauge& used_bytes_gauge_;
};

}  // namespace bootcache
