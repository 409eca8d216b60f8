#include "overlay/commit_journal.h"

#include <absl/cleanup/cleanup.h>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// Longer records would delay the other desktops' flushes, and cost more to write twice than their
// own commit does. A commit is cheaper on a faster disk, so the limit follows the shortest write.
constexpr std::uint64_t kMaxEntrySize = 2 * kMiB;
constexpr std::uint64_t kEntrySizePerMillisecond = 512 * kKiB;
constexpr std::uint64_t kMaxGroupSize = 4 * kMiB;
constexpr std::uint64_t kFormatStepSize = 1 * kMiB;
// Most flushes of a guest follow its previous one at once, and would just miss the next group. The
// writer therefore waits for a fraction of a slow write's duration.
constexpr Duration kMinSlowWriteDuration = 1ms;
constexpr Duration kMaxGroupDelay = 1ms;
constexpr int kWriteDurationPerGroupDelay = 6;

std::uint64_t get_entry_size(const CommitJournal::Request& request) {
  return JournalEncoder::get_entry_size(request.range.end - request.range.start);
}

// Writes every sector, so that later writes change no metadata of the file system.
Status format_journal(File& file, std::uint64_t size_bytes) {
  file.disable_copy_on_write();
  std::ignore = file.allocate_range(0, size_bytes);  // It only makes the file contiguous.
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kFormatStepSize) {
    JournalEncoder encoder(size_bytes, offset);
    encoder.add_padding(std::min(offset + kFormatStepSize, size_bytes));
    TRY(file.write_parts_at(offset, encoder.get_parts()));
  }
  return file.sync_data();
}

}  // namespace

CommitJournal::CommitJournal(BlockingExecutor& executor, std::unique_ptr<File> file,
                             std::uint32_t journal_id, std::uint64_t size_bytes)
    : executor_(executor),
      file_(std::move(file)),
      journal_id_(journal_id),
      size_bytes_(size_bytes),
      entry_size_limit_(std::min(kMaxEntrySize, size_bytes / 4)),
      segment_end_(size_bytes / 2) {}

Result<std::shared_ptr<CommitJournal>> CommitJournal::create_journal(const LocalStorage& storage,
                                                                     std::uint32_t journal_id,
                                                                     std::uint64_t size_bytes) {
  FileSystem& file_system = storage.file_system;
  const std::string path = storage.get_path(get_journal_name(journal_id));
  auto file = TRY(file_system.open_file(path, OpenMode::kCreateExclusive, PageCacheUse::kDirect));
  absl::Cleanup remove_file = [&] { std::ignore = file_system.remove_file(path); };
  TRY(format_journal(*file, size_bytes));
  TRY(file_system.sync_directory(storage.directory));
  std::move(remove_file).Cancel();
  return std::shared_ptr<CommitJournal>(
      new CommitJournal(storage.executor, std::move(file), journal_id, size_bytes));
}

Future<CommitJournal::Lease> CommitJournal::append_entry(Request request) {
  const Future<Lease> result(*request.loop);
  if (get_entry_size(request) > entry_size_limit_) {
    result.set_value(nullptr);
    return result;
  }
  {
    const MutexLock lock(mutex_);
    queue_.push_back({std::move(request), result});
    if (queue_.size() == awaited_queue_size_) queue_filled_.notify_one();
    if (std::exchange(is_writer_running_, true)) return result;
  }
  executor_.submit_work([journal = shared_from_this()] { journal->run_writer(); });
  return result;
}

void CommitJournal::retire_journal() {
  const MutexLock lock(mutex_);
  is_retired_ = true;
}

void CommitJournal::run_writer() {
  while (true) {
    std::vector<QueuedRequest> group = take_next_group();
    if (group.empty()) return;
    const EventLoop& clock = *group.front().loop;
    const TimePoint start_time = clock.get_time();
    const std::size_t request_count = group.size();
    if (!write_group(std::move(group))) continue;
    const Duration duration = clock.get_time() - start_time;
    entry_size_limit_ =
        std::min(entry_size_limit_.load(),
                 kEntrySizePerMillisecond * std::max<std::uint64_t>(duration / 1ms, 1));
    if (duration < kMinSlowWriteDuration) continue;
    wait_for_requests(request_count,
                      std::min(duration / kWriteDurationPerGroupDelay, kMaxGroupDelay));
  }
}

// Waits for `request_count` more requests.
void CommitJournal::wait_for_requests(std::size_t request_count, Duration timeout) {
  MutexLock lock(mutex_);
  awaited_queue_size_ = queue_.size() + request_count;
  queue_filled_.wait_for(lock, timeout);
  awaited_queue_size_ = 0;
}

// Returns requests that fit into the segment, and refuses those that cannot. An empty result ends
// the writer.
std::vector<CommitJournal::QueuedRequest> CommitJournal::take_next_group() {
  const MutexLock lock(mutex_);
  std::vector<QueuedRequest> group;
  for (std::uint64_t group_size = 0; !queue_.empty(); queue_.pop_front()) {
    QueuedRequest& request = queue_.front();
    const std::uint64_t new_size = group_size + get_entry_size(request);
    const bool fits = new_size <= std::min(segment_end_ - write_offset_, kMaxGroupSize);
    if (!fits && !group.empty()) break;
    if (!is_retired_ && (fits || start_next_segment())) {
      group.push_back(std::move(request));
      group_size = new_size;
    } else {
      request.loop->post_callback(detail::make_completion(std::move(request.result), Lease()));
    }
  }
  is_writer_running_ = !group.empty();
  return group;
}

bool CommitJournal::start_next_segment() {
  if (!previous_segment_.expired()) return false;
  segment_->is_sealed = true;
  previous_segment_ = std::exchange(segment_, std::make_shared<Segment>());
  write_offset_ = segment_end_ % size_bytes_;
  segment_end_ = write_offset_ + size_bytes_ / 2;
  for (auto& [loop, observer] : std::exchange(seal_observers_, {})) {
    loop->post_callback([observer = std::move(observer)] {
      if (const std::shared_ptr<WaitQueue> queue = observer.lock()) queue->notify_all();
    });
  }
  return true;
}

// Returns whether any entry has become durable.
bool CommitJournal::write_group(std::vector<QueuedRequest> group) {
  JournalEncoder encoder(size_bytes_, write_offset_);
  std::vector<Lease> leases;
  for (const QueuedRequest& request : group) {
    const std::size_t length = request.range.end - request.range.start;
    if (records_.size() < length) records_.resize(length);
    const MutableByteSpan records = MutableByteSpan(records_).first(length);
    const bool is_intact = request.log->read_cached_records(request.range.start, records);
    leases.push_back(is_intact ? segment_ : nullptr);
    if (!is_intact) continue;
    encoder.add_entry(request.link.compute_key(request.log->get_boot_id()), request.range.start,
                      records);
    // Otherwise the checkpoints would write a whole segment at once, and stall every flush.
    request.log->start_writeback(request.range);
    if (request.held_segment != segment_.get()) {
      seal_observers_.emplace_back(request.loop, request.seal_observer);
    }
  }
  if (const Status status = write_sectors(encoder); !status) {
    log_warning("journal_write_failed", "error=\"{}\"", status.error().message);
    std::ranges::fill(leases, nullptr);
  }
  const bool has_written = std::ranges::count(leases, segment_) > 0;
  for (std::size_t index = 0; index < group.size(); ++index) {
    group[index].loop->dispatch_callback(
        detail::make_completion(std::move(group[index].result), std::move(leases[index])));
  }
  return has_written;
}

// A page is written once per turn of the ring, so a failed write cannot affect an earlier entry.
Status CommitJournal::write_sectors(JournalEncoder& encoder) {
  if (encoder.get_end_offset() == write_offset_) return {};
  encoder.add_padding(divide_rounding_up(encoder.get_end_offset(), kDirectIoAlignment) *
                      kDirectIoAlignment);
  TRY(file_->write_and_sync_at(std::exchange(write_offset_, encoder.get_end_offset()),
                               encoder.get_parts()));
  if (!file_->is_unlinked()) return {};
  retire_journal();
  return make_error(ErrorCode::kCorruption, "the journal '{}' was removed or replaced",
                    get_journal_name(journal_id_));
}

}  // namespace bootcache
