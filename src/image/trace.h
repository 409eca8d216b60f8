#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace bootcache {

enum class Operation : std::uint8_t { kRead, kWrite, kFlush, kTrim, kZero };

inline constexpr auto kOperationNames =
    std::to_array<std::string_view>({"read", "write", "flush", "trim", "zero"});

// One request of a guest. Times are microseconds from the start of the recording.
struct TraceRecord {
  std::int64_t issue_us = 0;
  std::int64_t complete_us = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  Operation operation = Operation::kRead;

  bool operator==(const TraceRecord&) const = default;
};

// The requests of one boot, sorted by issue_us.
using Trace = std::vector<TraceRecord>;

inline bool is_read(const TraceRecord& record) { return record.operation == Operation::kRead; }

// Returns whether `record` meets kValidRecordDescription.
bool is_valid_record(const TraceRecord& record);
inline constexpr std::string_view kValidRecordDescription =
    "0 <= issue_us <= complete_us, an offset of at most 4 TiB and a length from 1 byte to 32 MiB "
    "(0 for a flush)";

inline constexpr std::string_view kTraceHeader = "issue_us,complete_us,op,offset,length";

// Parses the CSV format of traces/README.md. A parse error names the line.
Result<Trace> parse_trace(std::string_view text);

// Reads a CSV file, which is zstd-compressed if `path` ends in ".zst".
Result<Trace> load_trace(const std::string& path);

}  // namespace bootcache
