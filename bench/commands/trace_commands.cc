#include <fmt/format.h>

#include <filesystem>

#include "bench/commands/commands.h"
#include "bench/trace/trace_import.h"
#include "bench/trace/trace_output.h"
#include "bench/trace/trace_summary.h"
#include "common/json.h"
#include "common/os/compressed_file.h"
#include "common/os/file_system.h"

namespace bootcache::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OperationTotal, count, bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TraceSummary, duration_s, operations, distinct_blocks_read,
                                   median_read_bytes, sequential_read_fraction, max_queue_depth,
                                   end_offset)

namespace {

std::string format_trace_summary(const std::string& path, const TraceSummary& summary) {
  std::string text;
  append_row(text, "Trace", "{}", path);
  append_row(text, "Duration", "{}", format_seconds(summary.duration_s));
  for (const auto& [name, total] : summary.operations) {
    append_row(text, "Requests: " + name, "{}{}", total.count,
               total.bytes == 0 ? "" : " = " + format_size(total.bytes));
  }
  append_row(text, "Distinct blocks read", "{} = {}", summary.distinct_blocks_read,
             format_size(summary.distinct_blocks_read * kBlockSize));
  append_row(text, "Median read", "{}", format_size(summary.median_read_bytes));
  append_row(text, "Sequential reads", "{:.1f}%", 100 * summary.sequential_read_fraction);
  append_row(text, "Highest queue depth", "{}", summary.max_queue_depth);
  append_row(text, "Minimum image size", "{} MiB", divide_rounding_up(summary.end_offset, kMiB));
  return text;
}

}  // namespace

Status run_trace_import_command(const TraceImportCommand& command) {
  if (std::error_code error;
      std::filesystem::equivalent(command.input_path, command.output_path, error) ||
      command.output_path.ends_with(".zst")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--output '{}' must name an uncompressed file other than the log",
                      command.output_path);
  }
  const Bytes log = TRY(read_decompressed_file(command.input_path));
  const Result<Trace> trace = import_trace(to_text(log), command.device);
  if (!trace)
    return make_error(trace.error().code, "{}: {}", command.input_path, trace.error().message);
  const std::string csv = format_trace(*trace);
  if (!command.output_path.empty())
    return get_posix_file_system().replace_file(command.output_path, to_bytes(csv));
  fmt::print("{}", csv);
  return {};
}

Status run_trace_summary_command(const TraceSummaryCommand& command) {
  Json summaries_by_path;
  std::vector<std::string> texts;
  for (const std::string& path : command.input_paths) {
    const TraceSummary summary = summarize_trace(TRY(load_trace(path)));
    summaries_by_path[path] = summary;
    texts.push_back(format_trace_summary(path, summary));
  }
  if (command.prints_json) {
    fmt::print("{}\n", encode_json(summaries_by_path, /*indent=*/2));
  } else {
    fmt::print("{}", fmt::join(texts, "\n"));
  }
  return {};
}

}  // namespace bootcache::bench
