#include "overlay/overlay_log.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>

#include "common/assert.h"
#include "common/log.h"
#include "common/os/buffer.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kMaxExcessAllocation = 1 * kMiB;
// Bounds the time that recovery takes to keep a reservation.
constexpr std::uint64_t kMaxErasedLength = 64 * kMiB;
constexpr std::uint64_t kEraseStepLength = 512 * kKiB;
constexpr std::uint64_t kWritebackStepLength = WritebackScheduler::kStepLength;
// Bounds the time and memory of a compaction step, and the time of its result on the event loop.
constexpr std::size_t kMaxStepRecordCount = 16384;

struct RecordHeader {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint32_t payload_length = 0;
  std::uint32_t is_reserved = 0;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(RecordHeader) == OverlayLog::kRecordHeaderSize);

// The seed makes a record invalid at any other position and in any other boot's file.
std::uint64_t compute_record_checksum(const RecordHeader& header, ByteSpan payload,
                                      std::uint64_t boot_id, std::uint64_t position) {
  const ByteSpan fields = view_object_bytes(header).first(offsetof(RecordHeader, checksum));
  return compute_checksum(payload, compute_checksum(fields, boot_id ^ position));
}

}  // namespace

// Space for one record. A block on the stack would stay resident in each of hundreds of threads.
struct OverlayLog::RecordScratch {
  // Most records hold one guest page, so the first read usually gets all of it.
  std::array<std::byte, sizeof(RecordHeader) + 4 * kKiB> prefix;
  Buffer long_payload;
  std::shared_ptr<const JournalContent> journal_content;
};

struct OverlayLog::Record {
  std::uint64_t position;
  OverlayWrite write;
  ByteSpan header_bytes;

  [[nodiscard]] std::uint64_t get_end_position() const {
    return position + sizeof(RecordHeader) + write.bytes.size();
  }

  // Returns the part of this record that `extent` covers.
  [[nodiscard]] OverlayWrite get_slice(const OverlayExtent& extent) const {
    return {.offset = extent.offset,
            .length = extent.length,
            .bytes = extent.is_zero
                         ? ByteSpan()
                         : write.bytes.subspan(extent.offset - write.offset, extent.length),
            .is_reserved = extent.is_reserved};
  }

  // Returns the parts that `index` uses, but at most `max_zero_count` of a record of zeroes.
  [[nodiscard]] std::vector<OverlayWrite> find_live_slices(const ExtentIndex& index,
                                                           std::size_t max_zero_count) const {
    const std::vector<OverlayExtent> extents =
        write.bytes.empty() ? index.find_zero_extents(position, max_zero_count)
                            : index.find_extents(write.offset, write.length);
    std::vector<OverlayWrite> slices;
    for (const OverlayExtent& extent : extents) {
      if (extent.record_position == position) slices.push_back(get_slice(extent));
    }
    return slices;
  }
};

Status OverlayLog::format_file(std::optional<JournalLink> link) {
  TRY(store_acknowledged_end({}));
  TRY(write_overlay_header(*file_, {identity_, {}, link}));
  TRY(file_->sync_data());
  journal_link_ = link;
  return {};
}

Result<OverlayLog::Range> OverlayLog::replay_records(ExtentIndex& index) {
  // It is loaded first, because a running agent stores it after the records.
  std::uint64_t acknowledged_end = 0;
  if (acknowledged_end_) acknowledged_end = TRY(acknowledged_end_->load_value(identity_.boot_id));
  TRY(load_header());
  Range range{.start = committed_range_.start, .end = committed_range_.start};
  const auto insert_record = [&](const Record& record) {
    index.insert_extent({.offset = record.write.offset,
                         .length = record.write.length,
                         .record_position = record.position,
                         .is_zero = record.write.bytes.empty(),
                         .is_reserved = record.write.is_reserved});
    return Status();
  };
  Status status = scan_records(range.end, UINT64_MAX, insert_record);
  std::uint64_t flushed_end = committed_range_.end;
  // A file that reaches the acknowledged end has every flushed record.
  if (status.error().code == ErrorCode::kCorruption && journal_link_ &&
      (acknowledged_end == 0 || range.end < acknowledged_end)) {
    flushed_end = std::max(flushed_end, TRY(load_journal_content()));
    status = scan_records(range.end, UINT64_MAX, insert_record);
  }
  if (status.error().code == ErrorCode::kCorruption && range.end < acknowledged_end) {
    return make_error(ErrorCode::kCorruption,
                      "the local disk has lost acknowledged writes: {} acknowledged_end={}",
                      status.error().message, acknowledged_end);
  }
  if (status.error().code != ErrorCode::kCorruption || range.end < flushed_end) {
    return make_error(status.error().code, "{} committed_end={}", status.error().message,
                      flushed_end);
  }
  return range;
}

// Returns the end of the flushed records. Precondition: `journal_link_` is set.
Result<std::uint64_t> OverlayLog::load_journal_content() {
  if (journal_link_ == kVolatileLink || !journal_storage_) {
    return make_error(ErrorCode::kCorruption,
                      "the desktop has volatile writes, and a host crash or a disk error may have "
                      "lost some");
  }
  const auto content = std::make_shared<JournalContent>(TRY(
      read_journal(*journal_storage_, *journal_link_, identity_.boot_id, committed_range_.end)));
  const MutexLock lock(journal_mutex_);
  journal_content_ = content;
  return content->flushed_end;
}

Status OverlayLog::repair_tail(Range range, std::uint64_t reserved_length,
                               std::optional<JournalLink> link) {
  TRY(check_unknown_tail(range));
  // Reads will return the records that the previous process appended without acknowledging them.
  TRY(store_acknowledged_end(range));
  // The previous process may have seen a sync fail.
  has_failed_commit_ = true;
  Status status =
      reserved_length > 0 && erase_tail(range, reserved_length) ? Status() : truncate_tail(range);
  if (status) status = commit_records(range, link);
  // Even an overwrite needs space on a copy-on-write file system, but reads need none.
  has_stale_tail_ = !status && status.error().code == ErrorCode::kNoSpace;
  return has_stale_tail_ ? Status() : status;
}

// If the acknowledged end is missing without a reboot, the kernel can still know of a failed
// writeback. What follows `range` may then have been acknowledged.
Status OverlayLog::check_unknown_tail(Range range) {
  if (!acknowledged_end_ || TRY(acknowledged_end_->load_value(identity_.boot_id)) != 0) return {};
  const std::uint64_t file_size = TRY(file_->get_size());
  if (file_size <= range.end) return {};
  const Status status = file_->check_writeback();
  if (status) return {};
  // The kernel reports it only once.
  std::ignore = store_acknowledged_end({.end = range.end + kRecordHeaderSize});
  return make_error(ErrorCode::kCorruption,
                    "the local disk may have lost acknowledged writes: {} position={}",
                    status.error().message, range.end);
}

// Leaves at most `max_length` bytes after `range`, and overwrites them with zeroes. That includes
// cached zeroes, because after a failed sync the disk may have records in their place.
Status OverlayLog::erase_tail(Range range, std::uint64_t max_length) {
  const std::uint64_t file_size =
      std::clamp(TRY(file_->get_size()), range.end, range.end + max_length);
  TRY(file_->set_size(file_size));
  // A failed allocation keeps its blocks, so a sparse copy's tail is left to reserve_space.
  if (TRY(file_->get_disk_usage()) < file_size - range.start) {
    return make_error(ErrorCode::kUnsupported, "the log is sparse: file_size={}", file_size);
  }
  static const Bytes zeroes(kEraseStepLength);
  std::uint64_t erased_length = 0;
  for (std::uint64_t position = range.end; position < file_size;) {
    const ByteRange data = file_->find_data_range({position, file_size - position});
    if (erased_length + data.length > kMaxErasedLength) {
      return make_error(ErrorCode::kUnsupported, "the tail has too much data: limit_bytes={}",
                        kMaxErasedLength);
    }
    const std::uint64_t length = std::min(data.length, kEraseStepLength);
    TRY(file_->write_at(data.offset, ByteSpan(zeroes).first(length)));
    erased_length += length;
    position = data.offset + length;
  }
  // Blocks before `range` can mask small holes. On XFS, this needs free space even without any.
  std::ignore = file_->allocate_range(range.end, file_size - range.end);
  allocated_end_ = file_size;
  return {};
}

std::uint64_t OverlayLog::get_missing_length(Range range, std::uint64_t length) const {
  return length - std::min(length, std::max(allocated_end_, range.end) - range.end);
}

Status OverlayLog::reserve_space(Range range, std::uint64_t length) {
  const std::uint64_t old_end = std::max(allocated_end_, range.end);
  const std::uint64_t new_end = range.end + length;
  if (new_end <= old_end) {
    if (old_end - new_end > kMaxExcessAllocation && file_->set_size(new_end)) {
      allocated_end_ = preallocated_end_ = new_end;
    }
    return {};
  }
  Status status = file_->allocate_range(old_end, new_end - old_end);
  if (status || status.error().code == ErrorCode::kUnsupported) {
    allocated_end_ = new_end;
    return {};
  }
  preallocated_end_ = 0;
  std::ignore = file_->set_size(old_end);  // A failed fallocate keeps what it has allocated.
  return status;
}

Result<OverlayLog::Update> OverlayLog::append_writes(Range range,
                                                     std::span<const OverlayWrite> writes) {
  return append_atomically(range, [&](Update& update) { return write_records(writes, update); });
}

Result<OverlayLog::Update> OverlayLog::append_live_copies(Range range, std::uint64_t length,
                                                          const ExtentIndex& index) {
  const std::uint64_t limit = std::min(range.start + length, range.end);
  const std::size_t max_copy_count =
      std::min(divide_rounding_up(length, kRecordHeaderSize), kMaxStepRecordCount);
  return append_atomically(range, [&](Update& update) -> Status {
    RecordScratch scratch;
    for (std::size_t record_count = 0;
         update.range.start < limit && update.range.end - range.end < length &&
         std::max(record_count, update.extents.size()) < kMaxStepRecordCount;
         ++record_count) {
      const Result<Record> result = read_record(update.range.start, scratch);
      if (!result) {
        // Its length is unknown, but nothing before the next live record needs to be read.
        const std::uint64_t live_position =
            index.find_next_record(update.range.start).value_or(range.end);
        if (live_position == update.range.start) return Failure(result.error());
        log_warning("overlay_dead_record_skipped", "error=\"{}\"", result.error().message);
        update.range.start = live_position;
        break;
      }
      const Record& record = *result;
      std::vector<OverlayWrite> copies = record.find_live_slices(index, max_copy_count + 1);
      // The next step continues with the extents that still use this record.
      const bool is_partial = copies.size() > max_copy_count;
      copies.resize(std::min(copies.size(), max_copy_count));
      if (!copies.empty()) TRY(write_records(copies, update));
      if (is_partial) break;
      update.range.start = record.get_end_position();
    }
    return {};
  });
}

Status OverlayLog::commit_records(Range range, std::optional<JournalLink> link,
                                  WritebackScheduler* scheduler) {
  // After a failed sync Linux marks the pages clean, so another sync would succeed without them.
  // They include the pages of a concurrent append, which may be past `range`.
  const bool follows_failure = std::exchange(has_failed_commit_, true);
  if (follows_failure) rewrite_end_ = std::max(range.end, appended_end_.load());
  if (committed_range_.end < rewrite_end_) TRY(rewrite_uncommitted_records(range));
  if (follows_failure) TRY(repair_overlay_header(*file_));
  Status status;
  if (scheduler != nullptr && !is_in_memory_)
    status = scheduler->write_back_file(*file_, committed_range_.end, appended_end_);
  if (status) status = file_->sync_data();
  if (!status) {
    // No other process will see this error, and there may be no further commit.
    if (!follows_failure) std::ignore = rewrite_uncommitted_records(range);
    return status;
  }
  // The header follows the sync, so it never describes records that power loss could remove.
  // Without its own sync, damage to these records could later look like power loss.
  TRY(write_overlay_header(*file_, {identity_, range, link}));
  TRY(file_->sync_data());
  if (range.start != allocated_start_) {
    status = file_->punch_hole(kFirstRecordPosition, range.start - kFirstRecordPosition);
    if (status) {
      allocated_start_ = range.start;
    } else {
      log_warning("overlay_space_not_freed", "error=\"{}\"", status.error().message);
    }
  }
  committed_range_ = range;
  journal_link_ = link;
  has_failed_commit_ = false;
  {
    const MutexLock lock(journal_mutex_);
    journal_content_.reset();
  }
  return check_file(range);
}

void OverlayLog::start_writeback(Range range) const {
  const std::uint64_t start = range.start / kWritebackStepLength * kWritebackStepLength;
  const std::uint64_t end = range.end / kWritebackStepLength * kWritebackStepLength;
  if (start < end) file_->start_writeback(start, end - start);
}

Status OverlayLog::check_file(Range range) const {
  const bool is_truncated =
      range.start < range.end && file_->get_size().value_or(range.end) < range.end;
  if (!is_truncated && !file_->is_unlinked()) return {};
  return make_error(ErrorCode::kCorruption,
                    "the open overlay file was removed, replaced or hidden by a mount");
}

Status OverlayLog::read_extents(std::span<const OverlayExtent> extents, MutableByteSpan destination,
                                ReadMode mode) const {
  boost::container::small_vector<std::pair<const OverlayExtent*, std::byte*>, 16> copies;
  for (const OverlayExtent& extent : extents) {
    if (extent.is_zero) {
      std::ranges::fill(destination.first(extent.length), std::byte{});
    } else {
      copies.emplace_back(&extent, destination.data());
    }
    destination = destination.subspan(extent.length);
  }
  std::ranges::sort(copies, {}, [](const auto& copy) { return copy.first->record_position; });
  RecordScratch scratch;
  Record record{};
  for (const auto& [extent, address] : copies) {
    if (record.position != extent->record_position) {
      record = TRY(read_record(extent->record_position, scratch, mode));
    }
    if (extent->offset < record.write.offset ||
        extent->get_end() > record.write.offset + record.write.bytes.size()) {
      return make_error(ErrorCode::kCorruption,
                        "overlay record differs from the index: position={} expected_offset={} "
                        "actual_offset={}",
                        record.position, extent->offset, record.write.offset);
    }
    std::ranges::copy(record.get_slice(*extent).bytes, address);
  }
  return {};
}

Status OverlayLog::store_acknowledged_end(Range range) {
  if (!acknowledged_end_) return {};
  return acknowledged_end_->store_value(identity_.boot_id, range.end);
}

Status OverlayLog::rewrite_uncommitted_records(Range range) {
  std::uint64_t position = committed_range_.end;
  const auto write_record = [&](const Record& record) {
    return file_->write_parts_at(record.position,
                                 std::array{record.header_bytes, record.write.bytes});
  };
  const auto is_lost = [](const Status& status) {
    return !status && status.error().code == ErrorCode::kCorruption;
  };
  Status status = scan_records(position, range.end, write_record);
  if (is_lost(status) && journal_link_) {
    const Result<std::uint64_t> flushed_end = load_journal_content();
    status = flushed_end ? scan_records(position, range.end, write_record)
                         : Failure(flushed_end.error());
  }
  if (!is_lost(status)) return status;
  std::ignore = [&]() -> Status {
    TRY(repair_overlay_header(*file_));
    TRY(file_->sync_data());
    TRY(write_overlay_header(*file_,
                             {identity_, {committed_range_.start, range.end}, journal_link_}));
    return file_->sync_data();
  }();
  return status;
}

Status OverlayLog::load_header() {
  const OverlayHeader header = TRY(read_overlay_header(*file_));
  if (header.identity != identity_) {
    return make_error(ErrorCode::kCorruption,
                      "overlay belongs to another boot: expected_boot_id={:016x} "
                      "actual_boot_id={:016x}",
                      identity_.boot_id, header.identity.boot_id);
  }
  committed_range_ = header.committed_range;
  journal_link_ = header.journal_link;
  return {};
}

// `following_bytes` start with the payload. Returns nothing unless the record is valid.
std::optional<OverlayLog::Record> OverlayLog::parse_record(std::uint64_t position,
                                                           ByteSpan header_bytes,
                                                           ByteSpan following_bytes) const {
  const auto header = ByteReader(header_bytes).read_value<RecordHeader>();
  if (header.payload_length > std::min(following_bytes.size(), kBlockSize)) return std::nullopt;
  const ByteSpan payload = following_bytes.first(header.payload_length);
  const bool is_valid =
      header.length > 0 && header.offset < identity_.get_disk_size() &&
      header.length <= identity_.get_disk_size() - header.offset &&
      (payload.empty() || (payload.size() == header.length && header.is_reserved == 0)) &&
      header.checksum == compute_record_checksum(header, payload, identity_.boot_id, position);
  if (!is_valid) return std::nullopt;
  return Record{
      position, {header.offset, header.length, payload, header.is_reserved != 0}, header_bytes};
}

bool OverlayLog::read_cached_records(std::uint64_t position, MutableByteSpan records) const {
  if (file_->read_cached_at(position, records) < records.size()) return false;
  for (ByteSpan remainder = records; !remainder.empty();) {
    const std::optional<Record> record = parse_record(position, remainder);
    if (!record) return false;
    remainder = remainder.subspan(record->get_end_position() - position);
    position = record->get_end_position();
  }
  return !file_->is_unlinked();
}

std::optional<OverlayLog::Record> OverlayLog::parse_record(std::uint64_t position,
                                                           ByteSpan bytes) const {
  if (bytes.size() < sizeof(RecordHeader)) return std::nullopt;
  return parse_record(position, bytes.first(sizeof(RecordHeader)),
                      bytes.subspan(sizeof(RecordHeader)));
}

Result<OverlayLog::Record> OverlayLog::read_record(std::uint64_t position, RecordScratch& scratch,
                                                   ReadMode mode) const {
  const auto read_bytes = [&](std::uint64_t start, MutableByteSpan bytes) -> Result<std::size_t> {
    if (mode == ReadMode::kCachedOnly) return file_->read_cached_at(start, bytes);
    return file_->read_at(start, bytes);
  };
  const ByteSpan prefix = ByteSpan(scratch.prefix).first(TRY(read_bytes(position, scratch.prefix)));
  const std::size_t payload_length = std::min<std::size_t>(
      ByteReader(prefix).read_value<RecordHeader>().payload_length, kBlockSize);
  std::optional<Record> record;
  if (sizeof(RecordHeader) + payload_length > prefix.size() &&
      prefix.size() == scratch.prefix.size()) {
    if (!scratch.long_payload) scratch.long_payload = Buffer::allocate_bytes(kBlockSize);
    const MutableByteSpan payload = scratch.long_payload.get_mutable_bytes().first(payload_length);
    std::size_t length = prefix.size() - sizeof(RecordHeader);
    std::ranges::copy(prefix.last(length), payload.begin());
    length += TRY(read_bytes(position + prefix.size(), payload.subspan(length)));
    record = parse_record(position, prefix.first(sizeof(RecordHeader)), payload.first(length));
  } else {
    record = parse_record(position, prefix);
  }
  if (!record) {
    const MutexLock lock(journal_mutex_);
    scratch.journal_content = journal_content_;
    if (journal_content_) record = parse_record(position, journal_content_->find_records(position));
  }
  if (record) return *record;
  return make_error(ErrorCode::kCorruption, "overlay record is damaged or truncated: position={}",
                    position);
}

Status OverlayLog::scan_records(std::uint64_t& position, std::uint64_t limit,
                                RecordVisitor visit) const {
  RecordScratch scratch;
  while (position < limit) {
    const Record record = TRY(read_record(position, scratch));
    TRY(visit(record));
    position = record.get_end_position();
  }
  return {};
}

Status OverlayLog::write_records(std::span<const OverlayWrite> writes, Update& update) {
  const std::uint64_t start = update.range.end;
  boost::container::small_vector<std::pair<RecordHeader, ByteSpan>, 4> records;
  for (OverlayWrite remainder : writes) {
    while (remainder.length > 0) {
      // Payloads end at block boundaries, so a sector is never divided between two records.
      const bool is_zero = remainder.bytes.empty();
      const ByteSpan payload = remainder.bytes.first(
          std::min(remainder.bytes.size(), kBlockSize - remainder.offset % kBlockSize));
      RecordHeader header{.offset = remainder.offset,
                          .length = is_zero ? remainder.length : payload.size(),
                          .payload_length = static_cast<std::uint32_t>(payload.size()),
                          .is_reserved = remainder.is_reserved};
      header.checksum =
          compute_record_checksum(header, payload, identity_.boot_id, update.range.end);
      records.emplace_back(header, payload);
      update.extents.push_back(
          {header.offset, header.length, update.range.end, is_zero, remainder.is_reserved});
      update.range.end += sizeof(header) + payload.size();
      remainder = {.offset = remainder.offset + header.length,
                   .length = remainder.length - header.length,
                   .bytes = remainder.bytes.subspan(payload.size())};
    }
  }
  boost::container::small_vector<ByteSpan, 8> parts;
  for (const auto& [header, payload] : records) {
    parts.insert(parts.end(), {view_object_bytes(header), payload});
  }
  appended_end_ = update.range.end;
  limit_preallocation({start, update.range.end});
  return file_->write_parts_at(start, {parts.data(), parts.size()});
}

Result<OverlayLog::Update> OverlayLog::append_atomically(
    Range range, absl::FunctionRef<Status(Update&)> append) {
  BOOTCACHE_ASSERT(!has_stale_tail_);
  Update update{.range = range};
  Status status = append(update);
  if (status) status = store_acknowledged_end(update.range);
  if (status) return update;
  has_stale_tail_ = true;
  std::ignore = truncate_tail(range);  // It is repeated before the next append.
  return Failure(status.error());
}

// SpacePolicy cannot account for space that the file system allocates speculatively.
void OverlayLog::limit_preallocation(Range appended_range) {
  if (appended_range.end <= preallocated_end_) return;
  preallocated_end_ = appended_range.end + kMaxExcessAllocation;
  file_->limit_preallocation(appended_range.start, preallocated_end_ - appended_range.start);
}

Status OverlayLog::truncate_tail(Range range) {
  allocated_end_ = preallocated_end_ = 0;
  return file_->set_size(range.end);
}

}  // namespace bootcache
