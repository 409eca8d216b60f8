#include "cache/segment_log.h"

#include <algorithm>
#include <ranges>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// Deleting one segment discards at most this fraction of the capacity.
constexpr std::uint64_t kMinSegmentCount = 16;
constexpr std::size_t kLoadConcurrency = 8;

// Overlays can grow by this much between two calls of reclaim_space.
std::uint64_t get_reserved_bytes(const DiskSpace& space) {
  return std::min(space.total_bytes / 10, 8 * kGiB);
}

struct LoadedSegment {
  std::uint64_t size_bytes = 0;
  std::vector<SegmentEntry> entries;
  Status io_status;
};

Result<std::uint64_t> get_file_size(FileSystem& file_system, const std::string& path) {
  return TRY(file_system.open_file(path, OpenMode::kReadOnly))->get_size();
}

std::uint32_t count_complete_slots(std::uint64_t size_bytes) {
  return std::clamp<std::uint64_t>(size_bytes / kBlockSize, 1, 1 + kMaxSlotsPerSegment) - 1;
}

// Omits a file that it cannot open, because that can be transient.
std::map<std::uint32_t, std::uint64_t> measure_segment_files(
    const LocalStorage& storage, const std::vector<std::uint32_t>& segment_numbers) {
  std::map<std::uint32_t, std::uint64_t> sizes;
  for (const std::uint32_t number : segment_numbers) {
    const std::string path = storage.get_path(format_segment_name(number));
    if (const auto size_bytes = get_file_size(storage.file_system, path))
      sizes[number] = *size_bytes;
  }
  return sizes;
}

LoadedSegment load_segment(FileSystem& file_system, const std::string& path) {
  // A slot is written before its record, so the size of a growing file is read last.
  Result<std::vector<SegmentEntry>> entries = read_segment_table(file_system, path);
  const Result<std::uint64_t> size_bytes = get_file_size(file_system, path);
  LoadedSegment segment{.size_bytes = size_bytes.value_or(0)};
  if (entries) {
    segment.entries = entries.take_value();
    std::erase_if(segment.entries, [&](const SegmentEntry& entry) {
      return size_bytes && entry.slot_index >= count_complete_slots(*size_bytes);
    });
  } else if (entries.error().code != ErrorCode::kNotFound) {
    log_warning("disk_segment_skipped", "path={} error={}", path, entries.error().message);
    if (entries.error().code == ErrorCode::kIoError) segment.io_status = Failure(entries.error());
  }
  return segment;
}

Status sync_segment(FileSystem& file_system, const std::string& path) {
  const auto file = TRY(file_system.open_file(path, OpenMode::kReadWrite));
  TRY(file->sync_data());
  return file_system.sync_directory(get_parent_directory(path));
}

// A file system may reuse the space only once the removal is durable.
Status remove_segment(FileSystem& file_system, const std::string& path) {
  TRY(file_system.remove_file(path));
  Status status = file_system.sync_directory(get_parent_directory(path));
  if (!status && status.error().code == ErrorCode::kNotFound) return {};
  return status;
}

Result<std::vector<std::uint32_t>> list_segment_files(const LocalStorage& storage) {
  Result<std::vector<std::string>> names = storage.file_system.list_directory(storage.directory);
  std::vector<std::uint32_t> segment_numbers;
  if (!names && names.error().code == ErrorCode::kNotFound) return segment_numbers;
  if (!names) return Failure(names.error());
  for (const std::string& name : *names) {
    if (const auto number = parse_segment_name(name)) segment_numbers.push_back(*number);
  }
  return segment_numbers;
}

}  // namespace

SegmentLog::SegmentLog(Runtime runtime, LocalStorage storage, std::uint64_t capacity_bytes)
    : loop_(runtime.loop),
      storage_(std::move(storage)),
      capacity_bytes_(capacity_bytes),
      slots_per_segment_(std::clamp<std::uint64_t>(capacity_bytes / kBlockSize / kMinSegmentCount,
                                                   1, kMaxSlotsPerSegment)),
      index_(capacity_bytes / kBlockSize),
      used_bytes_gauge_(runtime.metrics.add_gauge("bootcache_disk_used_bytes",
                                                  "Size of the disk tier's files.")) {
  runtime.metrics.add_gauge("bootcache_disk_capacity_bytes", "The effective value of --disk.")
      .Set(capacity_bytes);
}

template <typename Work>
auto SegmentLog::run_on_segment(std::uint32_t segment_number, Work work) {
  return run_blocking(loop_, storage_.executor,
                      [&file_system = storage_.file_system,
                       path = storage_.get_path(format_segment_name(segment_number)),
                       work = std::move(work)] { return std::invoke(work, file_system, path); });
}

Task<Status> SegmentLog::load_segments(Function<void(std::size_t)> on_progress) {
  std::vector<std::uint32_t> numbers = CO_TRY(co_await run_blocking(
      loop_, storage_.executor, [storage = storage_] { return list_segment_files(storage); }));
  std::ranges::reverse(numbers);
  for (std::size_t index = 0; index < numbers.size();) {
    std::vector<Task<LoadedSegment>> loads;
    for (const std::uint32_t number :
         numbers | std::views::drop(index) | std::views::take(kLoadConcurrency)) {
      loads.push_back(run_on_segment(number, load_segment));
    }
    for (const LoadedSegment& segment : co_await gather_results(loop_, std::move(loads))) {
      const std::uint32_t number = numbers[index++];
      set_segment_size(number, segment.size_bytes);
      for (const SegmentEntry& entry : std::views::reverse(segment.entries))
        index_.insert_location({number, entry});
      on_progress(index);
    }
  }
  index_.reverse_insertion_order();
  if (!numbers.empty()) {
    unsynced_segment_numbers_.insert(numbers.front());
    active_segment_number_ = numbers.front() + 1;
  }
  co_return {};
}

Task<> SegmentLog::delete_files() {
  const auto numbers = co_await run_blocking(loop_, storage_.executor,
                                             std::bind_front(list_segment_files, storage_));
  if (!numbers) co_return;
  for (const std::uint32_t number : *numbers) {
    if (const Status status = co_await run_on_segment(number, remove_segment); !status)
      log_warning("disk_reclaim_failed", "error={}", status.error().message);
  }
}

Task<Status> SegmentLog::append_blocks(std::vector<Block> blocks) {
  BOOTCACHE_ASSERT(blocks.size() <= get_free_slot_count());
  if (next_slot_index_ == 0) CO_TRY(co_await reclaim_space(get_segment_size(slots_per_segment_)));
  // A failed write can take space too.
  set_segment_size(active_segment_number_, get_segment_size(next_slot_index_ + blocks.size()));
  const Status status = co_await run_on_segment(
      active_segment_number_,
      [blocks, slot_index = next_slot_index_](FileSystem& file_system, const std::string& path) {
        return append_to_segment(file_system, path, slot_index, blocks);
      });
  if (!status) {
    // The file may have been deleted, or have a bad sector.
    if (next_slot_index_ > 0) start_next_segment();
    co_return status;
  }
  unsynced_segment_numbers_.insert(active_segment_number_);
  for (const Block& block : blocks) {
    const SegmentEntry entry{.fingerprint = block.get_fingerprint(),
                             .slot_index = next_slot_index_++,
                             .length = static_cast<std::uint32_t>(block.get_size())};
    index_.insert_location({active_segment_number_, entry});
  }
  if (get_free_slot_count() == 0) start_next_segment();
  co_return {};
}

Task<Status> SegmentLog::reclaim_space(std::uint64_t extra_bytes) {
  CO_TRY(co_await forget_deleted_segments());
  while (!discarded_segment_numbers_.empty()) {
    const std::uint32_t number = *discarded_segment_numbers_.begin();
    CO_TRY(co_await run_on_segment(number, remove_segment));
    forget_segment(number);
  }
  const DiskSpace space = CO_TRY(co_await fetch_disk_space());
  limit_bytes_ = compute_size_limit(space);
  while (used_bytes_ + extra_bytes > limit_bytes_) {
    if (is_empty()) {
      co_return make_error(ErrorCode::kNoSpace,
                           "the file system of '{}' has {} free, and the disk tier leaves {} for "
                           "overlays; free space to use the disk tier",
                           storage_.directory, format_size(space.available_bytes),
                           format_size(get_reserved_bytes(space)));
    }
    const std::uint32_t oldest_number = retire_oldest_segment();
    CO_TRY(co_await run_on_segment(oldest_number, remove_segment));
    forget_segment(oldest_number);
  }
  co_return {};
}

// The active segment is charged in full, and the oldest one is deleted as a whole.
Task<Result<std::uint64_t>> SegmentLog::measure_block_capacity(double space_fraction) {
  if (capacity_bytes_ == 0) co_return 0;
  const DiskSpace space = CO_TRY(co_await fetch_disk_space());
  const std::uint64_t segment_count =
      compute_size_limit(space, space_fraction) / get_segment_size(slots_per_segment_);
  co_return (std::max<std::uint64_t>(segment_count, 2) - 2) * slots_per_segment_;
}

bool SegmentLog::delete_oldest_segments(const LocalStorage& storage, std::uint64_t byte_count) {
  const Result<std::vector<std::uint32_t>> numbers = list_segment_files(storage);
  if (!numbers) return false;
  std::vector<std::string> paths;
  std::uint64_t total_bytes = 0;
  for (const std::uint32_t number : *numbers) {
    paths.push_back(storage.get_path(format_segment_name(number)));
    total_bytes += get_file_size(storage.file_system, paths.back()).value_or(0);
    if (total_bytes < byte_count) continue;
    return std::ranges::all_of(paths, [&](const std::string& path) {
      return remove_segment(storage.file_system, path).has_value();
    });
  }
  return false;
}

Task<> SegmentLog::sync_segments() {
  for (const std::uint32_t number : std::exchange(unsynced_segment_numbers_, {})) {
    const Status status = co_await run_on_segment(number, sync_segment);
    if (!status && status.error().code != ErrorCode::kNotFound) {
      log_warning("disk_sync_failed", "error={}", status.error().message);
    }
  }
}

Task<Result<Block>> SegmentLog::read_block(DiskLocation location) {
  Result<Block> block = co_await run_on_segment(
      location.segment_number,
      [entry = location.entry](FileSystem& file_system, const std::string& path) {
        return read_segment_block(file_system, path, entry);
      });
  if (!block) {
    index_.erase_location(location);
    ++loss_count_;
  }
  co_return block;
}

std::vector<std::uint32_t> SegmentLog::list_segments() const {
  const auto numbers = std::views::keys(segment_sizes_);
  return {numbers.begin(), numbers.end()};
}

Task<Result<std::vector<SegmentEntry>>> SegmentLog::list_entries(std::uint32_t segment_number) {
  LoadedSegment segment = co_await run_on_segment(segment_number, load_segment);
  CO_TRY(segment.io_status);
  co_return std::move(segment.entries);
}

Task<Result<DiskSpace>> SegmentLog::fetch_disk_space() {
  return run_blocking(loop_, storage_.executor, [storage = storage_] {
    return storage.file_system.get_disk_space(get_parent_directory(storage.directory));
  });
}

Task<Status> SegmentLog::forget_deleted_segments() {
  if (is_empty()) co_return {};
  const std::vector<std::uint32_t> numbers = CO_TRY(co_await run_blocking(
      loop_, storage_.executor, [storage = storage_] { return list_segment_files(storage); }));
  while (!is_empty() && (numbers.empty() || segment_sizes_.begin()->first < numbers.front()))
    forget_segment(retire_oldest_segment());
  std::map<std::uint32_t, std::uint32_t> slot_counts;
  for (const std::uint32_t number : list_segments()) {
    if (std::ranges::binary_search(numbers, number)) continue;
    slot_counts[number] = 0;
    forget_segment(number);
  }
  forget_slots(slot_counts);
  co_return {};
}

Task<> SegmentLog::check_segment_sizes() {
  const auto file_sizes = co_await run_blocking(
      loop_, storage_.executor, std::bind_front(measure_segment_files, storage_, list_segments()));
  std::map<std::uint32_t, std::uint32_t> slot_counts;
  for (const auto& [number, size_bytes] : file_sizes) {
    if (size_bytes >= segment_sizes_.at(number) || discarded_segment_numbers_.contains(number))
      continue;
    slot_counts[number] = count_complete_slots(size_bytes);
    set_segment_size(number, size_bytes);
  }
  forget_slots(slot_counts);
}

void SegmentLog::forget_slots(const std::map<std::uint32_t, std::uint32_t>& slot_counts) {
  if (slot_counts.empty()) return;
  if (slot_counts.contains(active_segment_number_)) start_next_segment();
  index_.truncate_segments(slot_counts);
  ++loss_count_;
}

std::uint64_t SegmentLog::compute_size_limit(const DiskSpace& space, double space_fraction) const {
  const std::uint64_t reserved_bytes = get_reserved_bytes(space);
  const std::uint64_t usable_bytes =
      std::max(used_bytes_ + space.available_bytes, reserved_bytes) - reserved_bytes;
  return std::min<double>(capacity_bytes_, space_fraction * usable_bytes);
}

std::uint32_t SegmentLog::retire_oldest_segment() {
  const std::uint32_t segment_number = segment_sizes_.begin()->first;
  if (segment_number == active_segment_number_) start_next_segment();
  index_.erase_segments_before(segment_number + 1);
  unsynced_segment_numbers_.erase(segment_number);
  ++loss_count_;
  return segment_number;
}

void SegmentLog::discard_segment(std::uint32_t segment_number) {
  const auto segment = segment_sizes_.find(segment_number);
  if (segment != segment_sizes_.end() && discarded_segment_numbers_.insert(segment_number).second)
    discarded_bytes_ += segment->second;
}

void SegmentLog::forget_segment(std::uint32_t segment_number) {
  if (discarded_segment_numbers_.erase(segment_number) > 0)
    discarded_bytes_ -= segment_sizes_.at(segment_number);
  set_segment_size(segment_number, 0);
  segment_sizes_.erase(segment_number);
}

void SegmentLog::set_segment_size(std::uint32_t segment_number, std::uint64_t size_bytes) {
  used_bytes_ += size_bytes - std::exchange(segment_sizes_[segment_number], size_bytes);
  used_bytes_gauge_.Set(used_bytes_);
}

void SegmentLog::start_next_segment() {
  ++active_segment_number_;
  next_slot_index_ = 0;
}

}  // namespace bootcache
