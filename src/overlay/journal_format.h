#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/os/buffer.h"
#include "common/os/local_storage.h"

// The file that holds copies of the records that a host's desktops have flushed recently;
// docs/formats/overlay.md specifies it. Every sector has its own checksum and is valid at all
// times, so power loss leaves old and new sectors, and only damage leaves an invalid one. That is
// why an entry needs one sync, and no commit record.

namespace bootcache {

inline constexpr std::string_view kJournalSuffix = ".journal";

// Names the journal entries of an overlay. Within one link, a file position always has the same
// bytes.
struct JournalLink {
  std::uint32_t journal_id = 0;
  std::uint16_t session_number = 0;

  [[nodiscard]] std::uint64_t compute_key(std::uint64_t boot_id) const;
  bool operator==(const JournalLink&) const = default;
};

// The link of an overlay whose flushed records are durable nowhere. No journal has its ID.
inline constexpr JournalLink kVolatileLink{};

std::string get_journal_name(std::uint32_t journal_id);

// Builds the sectors for one write to a journal of `file_size` bytes.
class JournalEncoder {
 public:
  // `offset` is a multiple of kDirectIoAlignment.
  JournalEncoder(std::uint64_t file_size, std::uint64_t offset)
      : file_size_(file_size), start_offset_(offset), end_offset_(offset) {}

  // Returns the journal space for `length` bytes of records.
  static std::uint64_t get_entry_size(std::uint64_t length);

  // `records` start at `position` of the overlay file.
  void add_entry(std::uint64_t key, std::uint64_t position, ByteSpan records);
  // Adds unused sectors up to `end_offset`.
  void add_padding(std::uint64_t end_offset);

  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }
  // Their addresses are aligned for direct I/O.
  [[nodiscard]] std::vector<ByteSpan> get_parts() const;

  struct SectorHeader {
    std::uint64_t key = 0;
    std::uint64_t position = 0;
    std::uint32_t length = 0;  // Of all records of the entry, or 0 for an unused sector.
    std::uint32_t index = 0;   // Of this sector in the entry.
  };

 private:
  void add_sector(const SectorHeader& header, ByteSpan payload);

  std::uint64_t file_size_;
  std::uint64_t start_offset_;
  std::uint64_t end_offset_;
  std::vector<Buffer> buffers_;
};

// What a journal has for one link of an overlay.
struct JournalContent {
  std::map<std::uint64_t, Bytes> entries;  // The intact ones, by their position in the overlay.
  std::uint64_t flushed_end = 0;           // It also counts damaged entries.

  // Returns the bytes from `position` to the end of its entry, or none.
  [[nodiscard]] ByteSpan find_records(std::uint64_t position) const;
};

// Reads the whole journal, and returns the entries that end after `committed_end`. The error is
// kCorruption if the file is missing, or if its damage could hide a whole entry.
Result<JournalContent> read_journal(const LocalStorage& storage, const JournalLink& link,
                                    std::uint64_t boot_id, std::uint64_t committed_end);

}  // namespace bootcache
