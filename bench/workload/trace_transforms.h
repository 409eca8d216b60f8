#pragma once

#include <vector>

#include "image/trace.h"

// Operations that resize recorded boots and keep their request sizes, alignment, sequential runs
// and spatial locality.

namespace bootcache::bench {

// The reads that an application launch made within one extent, which approximates one file.
struct FilePattern {
  // Serial reads. Offsets are relative to the extent's first block, and times start near zero.
  Trace reads;
  std::uint64_t block_count = 0;
};

// Drops evenly spaced runs of consecutive requests, so that `read_fraction` of the bytes read and
// `write_fraction` of the other requests remain. The dropped requests' time is removed.
Trace sample_trace(const Trace& trace, double read_fraction, double write_fraction);

// Moves the requests into the first `block_count` blocks by shortening the longest unused gaps.
// Returns kInvalidArgument if they do not fit with at least 8 blocks left of each longer gap.
Result<Trace> compact_offsets(Trace trace, std::uint64_t block_count);

// Returns the files that `application_boot` reads and `login_boot` of the same image does not.
std::vector<FilePattern> extract_file_patterns(const Trace& application_boot,
                                               const Trace& login_boot);

// Appends `record` to `trace`, later by `delay_us`.
void append_delayed_record(Trace& trace, TraceRecord record, std::int64_t delay_us);

}  // namespace bootcache::bench
