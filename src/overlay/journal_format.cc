#include "overlay/journal_format.h"

#include <algorithm>
#include <optional>

#include "common/units.h"

namespace bootcache {
namespace {

using SectorHeader = JournalEncoder::SectorHeader;

constexpr std::size_t kChecksumOffset = kSectorSize - sizeof(std::uint64_t);
constexpr std::size_t kPayloadSize = kChecksumOffset - sizeof(SectorHeader);
// Damage to one physical sector of 4 KiB leaves a part of every entry, which names its overlay.
constexpr std::uint64_t kMinEntrySectorCount = 10;

// The last sector has no payload, so a failed write that tears it does not look like damage to a
// flushed record.
std::uint64_t count_entry_sectors(std::uint64_t length) {
  return std::max(divide_rounding_up(length, kPayloadSize) + 1, kMinEntrySectorCount);
}

// The seed makes a sector invalid at another offset, and in a truncated file.
std::uint64_t compute_sector_checksum(ByteSpan sector, std::uint64_t offset,
                                      std::uint64_t file_size) {
  return compute_checksum(sector.first(kChecksumOffset), (file_size << 32) + offset);
}

// Collects the entries of one key from consecutive sectors.
class EntryCollector {
 public:
  EntryCollector(std::uint64_t key, std::uint64_t committed_end)
      : key_(key), committed_end_(committed_end) {}

  void add_valid_sector(ByteSpan sector) {
    const auto header = ByteReader(sector).read_value<SectorHeader>();
    const std::uint64_t damaged_count = std::exchange(damaged_run_length_, 0);
    const bool continues_entry = entry_ && header.key == key_ &&
                                 header.position == entry_->position &&
                                 header.length == entry_->length && header.index == entry_->index;
    if (!continues_entry) {
      // An older sector in an entry proves that its write never completed.
      entry_.reset();
      if (header.key != key_ || header.position + header.length <= committed_end_ ||
          header.index > damaged_count || header.index >= count_entry_sectors(header.length)) {
        return;
      }
      entry_ = header;
      records_.clear();
    }
    if (records_.size() == header.index * kPayloadSize) {
      ByteWriter(records_).write_bytes(sector.subspan(sizeof(header), kPayloadSize));
    }
    advance_entry();
  }

  // Returns false if the consecutive damaged sectors could be a whole entry.
  bool add_damaged_sector() {
    if (entry_) advance_entry();
    return ++damaged_run_length_ < kMinEntrySectorCount;
  }

  JournalContent take_content() { return std::move(content_); }

 private:
  void advance_entry() {
    const SectorHeader header = *entry_;
    if (++entry_->index < count_entry_sectors(header.length)) return;
    entry_.reset();
    content_.flushed_end = std::max(content_.flushed_end, header.position + header.length);
    if (records_.size() < header.length) return;
    // The repetition of an entry whose sync failed can be longer.
    Bytes& records = content_.entries[header.position];
    if (records.size() < header.length) {
      records.assign(records_.begin(), records_.begin() + header.length);
    }
  }

  std::uint64_t key_;
  std::uint64_t committed_end_;
  JournalContent content_;
  std::optional<SectorHeader> entry_;  // What the next sector has if it continues an entry.
  Bytes records_;                      // The entry's payloads before its first damaged sector.
  std::uint64_t damaged_run_length_ = 0;
};

}  // namespace

std::uint64_t JournalLink::compute_key(std::uint64_t boot_id) const {
  return compute_checksum(view_object_bytes(session_number), boot_id);
}

std::string get_journal_name(std::uint32_t journal_id) {
  return fmt::format("{:08x}{}", journal_id, kJournalSuffix);
}

std::uint64_t JournalEncoder::get_entry_size(std::uint64_t length) {
  return count_entry_sectors(length) * kSectorSize;
}

void JournalEncoder::add_entry(std::uint64_t key, std::uint64_t position, ByteSpan records) {
  SectorHeader header{key, position, static_cast<std::uint32_t>(records.size())};
  for (; header.index < count_entry_sectors(header.length); ++header.index) {
    const ByteSpan payload = records.first(std::min(records.size(), kPayloadSize));
    add_sector(header, payload);
    records = records.subspan(payload.size());
  }
}

void JournalEncoder::add_padding(std::uint64_t end_offset) {
  while (end_offset_ < end_offset) add_sector({}, {});
}

std::vector<ByteSpan> JournalEncoder::get_parts() const {
  std::vector<ByteSpan> parts;
  for (std::uint64_t length = end_offset_ - start_offset_; const Buffer& buffer : buffers_) {
    parts.push_back(buffer.get_bytes().first(std::min(length, kBlockSize)));
    length -= parts.back().size();
  }
  return parts;
}

void JournalEncoder::add_sector(const SectorHeader& header, ByteSpan payload) {
  const std::uint64_t buffer_offset = (end_offset_ - start_offset_) % kBlockSize;
  if (buffer_offset == 0) buffers_.push_back(Buffer::allocate_bytes(kBlockSize));
  const MutableByteSpan sector =
      buffers_.back().get_mutable_bytes().subspan(buffer_offset, kSectorSize);
  auto output = std::ranges::copy(view_object_bytes(header), sector.begin()).out;
  output = std::ranges::copy(payload, output).out;
  output = std::fill_n(output, kPayloadSize - payload.size(), std::byte{});
  const std::uint64_t checksum = compute_sector_checksum(sector, end_offset_, file_size_);
  std::ranges::copy(view_object_bytes(checksum), output);
  end_offset_ += kSectorSize;
}

ByteSpan JournalContent::find_records(std::uint64_t position) const {
  const auto next_entry = entries.upper_bound(position);
  if (next_entry == entries.begin()) return {};
  const auto& [start, records] = *std::prev(next_entry);
  return ByteSpan(records).subspan(std::min(position - start, records.size()));
}

Result<JournalContent> read_journal(const LocalStorage& storage, const JournalLink& link,
                                    std::uint64_t boot_id, std::uint64_t committed_end) {
  const std::string path = storage.get_path(get_journal_name(link.journal_id));
  auto opened_file = storage.file_system.open_file(path, OpenMode::kReadOnly);
  if (!opened_file && opened_file.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "the journal '{}' is missing", path);
  }
  const std::unique_ptr<File> file = TRY(std::move(opened_file));
  const std::uint64_t file_size = TRY(file->get_size());
  EntryCollector collector(link.compute_key(boot_id), committed_end);
  Bytes chunk(kBlockSize);
  for (std::uint64_t offset = 0; offset < std::max(file_size, kBlockSize); offset += kSectorSize) {
    if (offset % kBlockSize == 0) TRY(file->read_at(offset, chunk));
    const ByteSpan sector = ByteSpan(chunk).subspan(offset % kBlockSize, kSectorSize);
    if (ByteReader(sector.subspan(kChecksumOffset)).read_value<std::uint64_t>() ==
        compute_sector_checksum(sector, offset, file_size)) {
      collector.add_valid_sector(sector);
    } else if (!collector.add_damaged_sector()) {
      return make_error(ErrorCode::kCorruption,
                        "the journal '{}' is damaged or truncated: offset={}", path, offset);
    }
  }
  return collector.take_content();
}

}  // namespace bootcache
