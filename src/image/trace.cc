#include "image/trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <optional>

#include "common/os/compressed_file.h"
#include "common/text.h"
#include "common/units.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kMaxOffset = 4 * kTiB;
constexpr std::uint64_t kMaxPayloadBytes = 32 * kMiB;

constexpr std::size_t kColumnCount = 5;
constexpr std::size_t kOperationColumn = 2;

struct CsvLayout {
  char separator = ',';
  std::size_t field_count = kColumnCount;
  std::array<std::size_t, kColumnCount> field_indexes = {0, 1, 2, 3,
                                                         4};  // In kTraceHeader's order.
};

// Returns the fields without quotes, and without the empty ones at the end.
std::vector<std::string_view> split_fields(std::string_view line, char separator) {
  std::vector<std::string_view> fields;
  fields.reserve(kColumnCount);
  while (!line.empty()) fields.push_back(trim_text(take_token(line, separator), "\""));
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

// Returns names.size() if no element equals `name`, in any letter case.
std::size_t find_name_index(std::span<const std::string_view> names, std::string_view name) {
  const auto is_match = [&](std::string_view candidate) { return boost::iequals(candidate, name); };
  return std::ranges::find_if(names, is_match) - names.begin();
}

std::optional<CsvLayout> parse_header(std::string_view line) {
  for (const char separator : {',', ';', '\t'}) {
    const std::vector<std::string_view> names = split_fields(line, separator);
    CsvLayout layout = {.separator = separator, .field_count = names.size()};
    std::ranges::transform(split_fields(kTraceHeader, ','), layout.field_indexes.begin(),
                           [&](std::string_view name) { return find_name_index(names, name); });
    if (std::ranges::max(layout.field_indexes) < names.size()) return layout;
  }
  return std::nullopt;
}

// Returns the number of lines above the header, or 0 if the file does not start with a header.
std::size_t count_title_lines(std::string_view text, char line_end) {
  constexpr std::size_t kMaxTitleLineCount = 20;
  for (std::size_t line_count = 0; line_count <= kMaxTitleLineCount; ++line_count) {
    if (parse_header(take_token(text, line_end))) return line_count;
  }
  return 0;
}

std::optional<TraceRecord> parse_record(std::vector<std::string_view> fields,
                                        const CsvLayout& layout) {
  if (fields.size() > layout.field_count) return std::nullopt;
  fields.resize(std::ranges::max(layout.field_indexes) + 1);
  const auto get_field = [&](std::size_t column) { return fields[layout.field_indexes[column]]; };
  const std::size_t operation_index = find_name_index(kOperationNames, get_field(kOperationColumn));
  TraceRecord record = {.operation = static_cast<Operation>(operation_index)};
  const bool is_valid = parse_integer(get_field(0), record.issue_us) &&
                        parse_integer(get_field(1), record.complete_us) &&
                        operation_index < kOperationNames.size() &&
                        parse_integer(get_field(3), record.offset) &&
                        parse_integer(get_field(4), record.length) && is_valid_record(record);
  return is_valid ? std::optional(record) : std::nullopt;
}

std::string describe_invalid_record(std::string_view line, const CsvLayout& layout) {
  const std::vector<std::string_view> fields = split_fields(line, layout.separator);
  const std::size_t index = layout.field_indexes[kOperationColumn];
  // A line without a time is a wrong header, whatever its other fields are.
  std::int64_t issue_us = 0;
  if (std::max(index, layout.field_indexes[0]) < fields.size() &&
      parse_integer(fields[layout.field_indexes[0]], issue_us) &&
      find_name_index(kOperationNames, fields[index]) == kOperationNames.size()) {
    return fmt::format("unknown op '{:.20}': expected one of {}", fields[index],
                       fmt::join(kOperationNames, ", "));
  }
  return fmt::format("expected '{}' with plain integers, {}", kTraceHeader,
                     kValidRecordDescription);
}

}  // namespace

bool is_valid_record(const TraceRecord& record) {
  if (record.issue_us < 0 || record.issue_us > record.complete_us || record.offset > kMaxOffset)
    return false;
  if (record.operation == Operation::kFlush) return record.length == 0;
  const bool has_payload = is_read(record) || record.operation == Operation::kWrite;
  return record.length > 0 && (!has_payload || record.length <= kMaxPayloadBytes);
}

Result<Trace> parse_trace(std::string_view text) {
  text = TRY(remove_byte_order_mark(text));
  const char line_end = text.find('\n') == std::string_view::npos ? '\r' : '\n';
  const std::size_t title_line_count = count_title_lines(text, line_end);
  CsvLayout layout;
  Trace trace;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_token(text, line_end);
    std::vector<std::string_view> fields = split_fields(line, layout.separator);
    // The space distinguishes a comment from a spreadsheet error such as #REF!.
    if (fields.empty() || line.starts_with("# ")) continue;
    const std::optional<TraceRecord> record = parse_record(std::move(fields), layout);
    if (!record) {
      const std::optional<CsvLayout> header = parse_header(line);
      layout = header.value_or(layout);
      if (header || line_number <= title_line_count) continue;
      return make_error(ErrorCode::kInvalidArgument, "line {}: {}; found '{:.80}'", line_number,
                        describe_invalid_record(line, layout), line);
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
  // A shell pattern can also match the image, which must not be loaded into memory.
  const auto validate_prefix = [&](ByteSpan prefix) -> Status {
    const Result<std::string_view> text = remove_byte_order_mark(to_text(prefix));
    if (text && text->find('\0') == std::string_view::npos) return {};
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path,
                      text ? "the file is binary, but a trace is text" : text.error().message);
  };
  const Bytes content = TRY(read_decompressed_file(path, validate_prefix));
  Result<Trace> trace = parse_trace(to_text(content));
  if (!trace) return make_error(trace.error().code, "{}: {}", path, trace.error().message);
  return trace;
}

}  // namespace bootcache
