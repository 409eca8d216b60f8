#include "bench/trace/trace_output.h"

#include <fmt/format.h>

#include <iterator>

namespace bootcache::bench {

std::string format_trace(const Trace& trace) {
  std::string text = fmt::format("{}\n", kTraceHeader);
  for (const TraceRecord& record : trace) {
    fmt::format_to(std::back_inserter(text), "{},{},{},{},{}\n", record.issue_us,
                   record.complete_us, kOperationNames[static_cast<std::size_t>(record.operation)],
                   record.offset, record.length);
  }
  return text;
}

}  // namespace bootcache::bench
