#include "overlay/commit_journal.h"

#include <absl/cleanup/cleanup.h>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache {
namespace {

// A disk is fast if any write has taken less. Its flushes would mostly wait for one writer to get a
// core, so it has several. A slow disk has one, because a write can wait for another's cache flush,
// unless a backlog has formed. One writer would then leave the disk idle while it encodes a group.
constexpr Duration kMinSlowWriteDuration = 1ms;
constexpr std::size_t kMaxWriterCount = 8;
constexpr std::uint64_t kMinBacklogSize = 2 * kMiB;
// Longer records would delay the other desktops' flushes, and cost more to write twice than their
// own commit does. A commit is cheaper on a faster disk, so the limit follows the shortest write.
constexpr std::uint64_t kMinEntrySizeLimit = 128 * kKiB;
constexpr std::uint64_t kMaxEntrySizeLimit = 2 * kMiB;
constexpr std::uint64_t kEntrySizePerMicrosecond = 512;
constexpr std::uint64_t kMaxGroupSize = 4 * kMiB;
constexpr std::uint64_t kFormatStepSize = 1 * kMiB;
// Most flushes of a guest follow its previous one at once, and would just miss the next group. A
// slow disk's writer therefore waits for a fraction of its last write's duration.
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

CommitJournal::CommitJournal(BlockingExecutor& executor, std::vector<Writer> writers,
                             std::uint32_t journal_id, std::uint64_t size_bytes)
    : executor_(executor),
      journal_id_(journal_id),
      size_bytes_(size_bytes),
      idle_writers_(std::move(writers)),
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
  std::vector<Writer> writers(kMaxWriterCount);
  for (Writer& writer : writers) {
    writer.file = TRY(file_system.open_file(path, OpenMode::kReadWrite, PageCacheUse::kDirect));
  }
  std::move(remove_file).Cancel();
  return std::shared_ptr<CommitJournal>(
      new CommitJournal(storage.executor, std::move(writers), journal_id, size_bytes));
}

Future<CommitJournal::Lease> CommitJournal::append_entry(Request request) {
  const Future<Lease> result(*request.loop);
  if (get_entry_size(request) > get_entry_size_limit()) {
    result.set_value(nullptr);
    return result;
  }
  {
    const MutexLock lock(mutex_);
    queued_size_ += get_entry_size(request);
    queue_.push_back({std::move(request), result});
    if (queue_.size() == awaited_queue_size_) queue_filled_.notify_one();
    if (idle_writers_.empty() ||
        (idle_writers_.size() < kMaxWriterCount && !allows_more_writers()) ||
        std::exchange(is_writer_starting_, true)) {
      return result;
    }
  }
  executor_.submit_work([journal = shared_from_this()] { journal->run_writer(); });
  return result;
}

void CommitJournal::retire_journal() {
  const MutexLock lock(mutex_);
  is_retired_ = true;
}

bool CommitJournal::is_disk_fast() const {
  return shortest_write_duration_.load() < kMinSlowWriteDuration;
}

bool CommitJournal::allows_more_writers() const {
  return is_disk_fast() || queued_size_ >= kMinBacklogSize;
}

std::uint64_t CommitJournal::get_entry_size_limit() const {
  const std::uint64_t limit = kEntrySizePerMicrosecond * (shortest_write_duration_.load() / 1us);
  return std::min(std::clamp(limit, kMinEntrySizeLimit, kMaxEntrySizeLimit), size_bytes_ / 4);
}

void CommitJournal::run_writer() {
  MutexLock lock(mutex_);
  is_writer_starting_ = false;
  Writer writer = std::move(idle_writers_.back());
  idle_writers_.pop_back();
  for (Group group = take_next_group(); !group.requests.empty(); group = take_next_group()) {
    const std::size_t request_count = group.requests.size();
    mutex_.unlock();
    const std::optional<Duration> duration = write_group(writer, std::move(group));
    mutex_.lock();
    if (!duration) continue;
    shortest_write_duration_ = std::min(shortest_write_duration_.load(), *duration);
    if (allows_more_writers()) continue;
    if (idle_writers_.size() + 1 < kMaxWriterCount) break;
    awaited_queue_size_ = queue_.size() + request_count;
    queue_filled_.wait_for(lock, std::min(*duration / kWriteDurationPerGroupDelay, kMaxGroupDelay));
    awaited_queue_size_ = 0;
  }
  idle_writers_.push_back(std::move(writer));
}

// Returns requests that fit into the segment, and refuses those that cannot. An empty result ends
// the writer.
CommitJournal::Group CommitJournal::take_next_group() {
  Group group;
  std::uint64_t group_size = 0;
  for (; !queue_.empty(); queue_.pop_front()) {
    QueuedRequest& request = queue_.front();
    const std::uint64_t new_size = group_size + get_entry_size(request);
    const bool fits = new_size <= std::min(segment_end_ - write_offset_, kMaxGroupSize);
    if (!fits && !group.requests.empty()) break;
    queued_size_ -= get_entry_size(request);
    if (!is_retired_ && (fits || start_next_segment())) {
      if (request.held_segment != segment_.get()) {
        seal_observers_.emplace_back(request.loop, request.seal_observer);
      }
      group.requests.push_back(std::move(request));
      group_size = new_size;
    } else {
      request.loop->post_callback(detail::make_completion(std::move(request.result), Lease()));
    }
  }
  group.segment = segment_;
  group.offset = write_offset_;
  write_offset_ += divide_rounding_up(group_size, kDirectIoAlignment) * kDirectIoAlignment;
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

// Returns the duration of the write, if any entry has become durable.
std::optional<Duration> CommitJournal::write_group(Writer& writer, Group group) {
  const EventLoop& clock = *group.requests.front().loop;
  const TimePoint start_time = clock.get_time();
  JournalEncoder encoder(size_bytes_, group.offset);
  for (QueuedRequest& request : group.requests) {
    const std::size_t length = request.range.end - request.range.start;
    if (writer.records.size() < length) writer.records.resize(length);
    const MutableByteSpan records = MutableByteSpan(writer.records).first(length);
    request.is_intact = request.log->read_cached_records(request.range.start, records);
    if (!request.is_intact) continue;
    encoder.add_entry(request.link.compute_key(request.log->get_boot_id()), request.range.start,
                      records);
  }
  const Status status = write_sectors(*writer.file, encoder, group.offset);
  if (!status) log_warning("journal_write_failed", "error=\"{}\"", status.error().message);
  std::optional<Duration> duration;
  if (status && encoder.get_end_offset() > group.offset) duration = clock.get_time() - start_time;
  for (QueuedRequest& request : group.requests) {
    // Otherwise the checkpoints would write a whole segment at once, and stall every flush.
    if (!is_disk_fast()) request.log->start_writeback(request.range);
    request.loop->dispatch_callback(detail::make_completion(
        std::move(request.result), status && request.is_intact ? group.segment : nullptr));
  }
  return duration;
}

// A page is written once per turn of the ring, so a failed write cannot affect an earlier entry.
Status CommitJournal::write_sectors(File& file, JournalEncoder& encoder, std::uint64_t offset) {
  if (encoder.get_end_offset() == offset) return {};
  encoder.add_padding(divide_rounding_up(encoder.get_end_offset(), kDirectIoAlignment) *
                      kDirectIoAlignment);
  TRY(file.write_and_sync_at(offset, encoder.get_parts()));
  if (!file.is_unlinked()) return {};
  retire_journal();
  return make_error(ErrorCode::kCorruption, "the journal '{}' was removed or replaced",
                    get_journal_name(journal_id_));
}

}  // namespace bootcache
