#pragma once

#include <map>

#include "image/trace.h"

namespace bootcache::bench {

struct OperationTotal {
  std::uint64_t count = 0;
  std::uint64_t bytes = 0;
};

struct TraceSummary {
  double duration_s = 0;
  std::map<std::string, OperationTotal> operations;  // By name; only those that occur.
  std::uint64_t distinct_blocks_read = 0;
  std::uint64_t median_read_bytes = 0;
  // The share of reads that start at the end of the previous read.
  double sequential_read_fraction = 0;
  std::uint64_t max_queue_depth = 0;
  std::uint64_t end_offset = 0;  // The smallest disk that contains every request.
};

// Precondition: `trace` is not empty.
TraceSummary summarize_trace(const Trace& trace);

// Returns the total length of the records with `operation`.
std::uint64_t count_bytes(const Trace& trace, Operation operation);

}  // namespace bootcache::bench
