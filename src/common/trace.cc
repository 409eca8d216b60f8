#include "common/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <iterator>
#include <optional>

#include "common/compressed_file.h"
#include "common/units.h"

namespace bootcache {
namespace {

constexpr std::string_view kHeader = "issue_us,complete_us,op,offset,length";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::array<std::string_view, 5> kOperationNames = {"read", "write", "flush", "trim",
                                                             "zero"};
constexpr std::uint64_t kMaxOffset = 4 * kTiB;
constexpr std::uint64_t kMaxPayloadBytes = 32 * kMiB;

// Removes the text up to and including `separator` from `text`, and returns it without blanks.
std::string_view take_token(std::string_view& text, char separator) {
  std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), token.size() + 1));
  token = token.substr(0, token.find_last_not_of(" \t\r") + 1);
  return token.substr(std::min(token.size(), token.find_first_not_of(" \t")));
}

bool take_number(std::string_view& line, auto& number) {
  const std::string_view token = take_token(line, ',');
  const auto [end, error] = std::from_chars(token.begin(), token.end(), number);
  return error == std::errc() && end == token.end();
}

bool take_operation(std::string_view& line, Operation& operation) {
  const auto* name = std::ranges::find(kOperationNames, take_token(line, ','));
  operation = static_cast<Operation>(name - kOperationNames.begin());
  return name != kOperationNames.end();
}

bool has_valid_length(const TraceRecord& record) {
  if (record.operation == Operation::kFlush) return record.length == 0;
  const bool has_payload = is_read(record) || record.operation == Operation::kWrite;
  return record.length > 0 && (!has_payload || record.length <= kMaxPayloadBytes);
}

std::optional<TraceRecord> parse_record(std::string_view line) {
  TraceRecord record;
  const bool is_valid =
      take_number(line, record.issue_us) && take_number(line, record.complete_us) &&
      take_operation(line, record.operation) && take_number(line, record.offset) &&
      take_number(line, record.length) && line.empty() && record.issue_us >= 0 &&
      record.issue_us <= record.complete_us && record.offset <= kMaxOffset &&
      has_valid_length(record);
  return is_valid ? std::optional(record) : std::nullopt;
}

}  // namespace

std::uint64_t count_bytes(const Trace& trace, Operation operation) {
  std::uint64_t byte_count = 0;
  for (const TraceRecord& record : trace) {
    if (record.operation == operation) byte_count += record.length;
  }
  return byte_count;
}

Result<Trace> parse_trace(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  Trace trace;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_token(text, '\n');
    if (line.empty() || line == kHeader) continue;
    const std::optional<TraceRecord> record = parse_record(line);
    if (!record) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: expected '{}' with issue_us <= complete_us, an offset of at most "
                        "4 TiB and a length from 1 byte to 32 MiB (0 for a flush), found '{:.80}'",
                        line_number, kHeader, line);
    }
    if (!trace.empty() && record->issue_us < trace.back().issue_us) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {}: issue_us decreases; sort the lines by issue_us", line_number);
    }
    trace.push_back(*record);
  }
  if (trace.empty()) return make_error(ErrorCode::kInvalidArgument, "the trace has no requests");
  return trace;
}

Result<Trace> load_trace(const std::string& path) {
  const Bytes content = TRY(read_decompressed_file(path));
  Result<Trace> trace = parse_trace(to_text(content));
  if (!trace) return make_error(trace.error().code, "{}: {}", path, trace.error().message);
  return trace;
}

std::string format_trace(const Trace& trace) {
  std::string text = fmt::format("{}\n", kHeader);
  for (const TraceRecord& record : trace) {
    fmt::format_to(std::back_inserter(text), "{},{},{},{},{}\n", record.issue_us,
                   record.complete_us, kOperationNames[static_cast<std::size_t>(record.operation)],
                   record.offset, record.length);
  }
  return text;
}

}  // namespace bootcache
