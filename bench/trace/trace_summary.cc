#include "bench/trace/trace_summary.h"

#include <algorithm>
#include <set>
#include <unordered_set>

#include "common/byte_range.h"

namespace bootcache::bench {
namespace {

void summarize_reads(const Trace& trace, TraceSummary& summary) {
  std::unordered_set<std::uint64_t> block_indexes;
  std::vector<std::uint32_t> lengths;
  std::uint64_t previous_end = 0;
  double sequential_count = 0;
  for (const TraceRecord& record : trace) {
    if (!is_read(record)) continue;
    for (const std::uint64_t index : get_block_indexes({record.offset, record.length}))
      block_indexes.insert(index);
    if (!lengths.empty() && record.offset == previous_end) ++sequential_count;
    previous_end = record.offset + record.length;
    lengths.push_back(record.length);
  }
  if (lengths.empty()) return;
  std::ranges::sort(lengths);
  summary.distinct_blocks_read = block_indexes.size();
  summary.median_read_bytes = lengths[(lengths.size() - 1) / 2];
  summary.sequential_read_fraction = sequential_count / lengths.size();
}

}  // namespace

TraceSummary summarize_trace(const Trace& trace) {
  TraceSummary summary;
  std::multiset<std::int64_t> completion_times_us;  // Of the outstanding requests.
  for (const TraceRecord& record : trace) {
    OperationTotal& total =
        summary
            .operations[std::string(kOperationNames[static_cast<std::size_t>(record.operation)])];
    ++total.count;
    total.bytes += record.length;
    completion_times_us.erase(completion_times_us.begin(),
                              completion_times_us.upper_bound(record.issue_us));
    completion_times_us.insert(record.complete_us);
    summary.max_queue_depth = std::max(summary.max_queue_depth, completion_times_us.size());
    summary.end_offset = std::max(summary.end_offset, record.offset + record.length);
    summary.duration_s =
        std::max(summary.duration_s, (record.complete_us - trace.front().issue_us) / 1e6);
  }
  summarize_reads(trace, summary);
  return summary;
}

std::uint64_t count_bytes(const Trace& trace, Operation operation) {
  std::uint64_t byte_count = 0;
  for (const TraceRecord& record : trace) {
    if (record.operation == operation) byte_count += record.length;
  }
  return byte_count;
}

}  // namespace bootcache::bench
