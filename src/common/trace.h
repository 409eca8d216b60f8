#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace bootcache {

enum class Operation : std::uint8_t { kRead, kWrite, kFlush, kTrim, kZero };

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

// Returns the total length of the records with `operation`.
std::uint64_t count_bytes(const Trace& trace, Operation operation);

// Both use the CSV format of traces/README.md. A parse error names the line.
Result<Trace> parse_trace(std::string_view text);
std::string format_trace(const Trace& trace);

// Reads a CSV file, which is zstd-compressed if `path` ends in ".zst".
Result<Trace> load_trace(const std::string& path);

}  // namespace bootcache
