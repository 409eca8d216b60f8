#include "bench/trace/trace_import.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/range/adaptor/map.hpp>
#include <map>

#include "bench/trace/log_formats.h"
#include "common/text.h"
#include "common/units.h"

namespace bootcache::bench {
namespace {

// Limits the work of the patterns. Only replies with lists of extents are longer.
constexpr std::size_t kMaxParsedLineBytes = 8 * kKiB;

// Pairs the issues and completions of one device. A request without a completion takes no time.
class TraceBuilder {
 public:
  Status add_event(const LogEvent& event) {
    if (event.kind == LogEventKind::kQueue)
      return has_issue_events_ ? Status() : add_request(event);
    if (event.kind == LogEventKind::kIssue) {
      if (!std::exchange(has_issue_events_, true)) {
        outstanding_requests_.clear();
        records_by_issue_time_.clear();
      }
      return add_request(event);
    }
    finish_request(event);
    return {};
  }

  [[nodiscard]] bool is_empty() const { return records_by_issue_time_.empty(); }

  [[nodiscard]] Trace build_trace() const {
    Trace trace;
    const std::int64_t start_us = records_by_issue_time_.begin()->first;
    for (auto [issue_us, record] : records_by_issue_time_) {
      record.issue_us -= start_us;
      record.complete_us -= start_us;
      trace.push_back(record);
    }
    return trace;
  }

 private:
  using Records = std::multimap<std::int64_t, TraceRecord>;

  Status add_request(const LogEvent& event) {
    TraceRecord record = {
        .issue_us = event.time_us, .complete_us = event.time_us, .operation = event.operation};
    if (event.operation != Operation::kFlush) {
      record.offset = event.offset;
      record.length = std::in_range<std::uint32_t>(event.length) ? event.length : 0;
    }
    if (!is_valid_record(record))
      return make_error(ErrorCode::kInvalidArgument, "expected {}", kValidRecordDescription);
    outstanding_requests_.emplace(event.request_key,
                                  records_by_issue_time_.emplace(event.time_us, record));
    return {};
  }

  void finish_request(const LogEvent& event) {
    // The oldest request with the key. There is none if it was issued before the recording began.
    const auto request = outstanding_requests_.lower_bound(event.request_key);
    if (request == outstanding_requests_.end() || request->first != event.request_key) return;
    if (event.kind == LogEventKind::kCompletion) {
      TraceRecord& record = request->second->second;
      record.complete_us = std::max(record.issue_us, event.time_us);
    } else {
      records_by_issue_time_.erase(request->second);
    }
    outstanding_requests_.erase(request);
  }

  bool has_issue_events_ = false;
  Records records_by_issue_time_;
  std::multimap<std::string, Records::iterator> outstanding_requests_;
};

using TraceBuilders = std::map<std::string, TraceBuilder, std::less<>>;  // By device.

Status add_line(std::string_view line, LogLineParser& parse_line, TraceBuilders& builders) {
  if (!parse_line) parse_line = detect_log_format(line);
  if (!parse_line || line.empty()) return {};
  const std::optional<LogEvent> event = TRY(parse_line(line));
  return event ? builders[event->device].add_event(*event) : Status();
}

}  // namespace

Result<Trace> import_trace(std::string_view log_text, std::string_view device) {
  log_text = TRY(remove_byte_order_mark(log_text));
  LogLineParser parse_line;
  TraceBuilders builders;
  for (std::size_t line_number = 1; !log_text.empty(); ++line_number) {
    const std::string_view line = take_token(log_text, '\n').substr(0, kMaxParsedLineBytes);
    if (const Status status = add_line(line, parse_line, builders); !status) {
      return make_error(status.error().code, "line {}: {}; found '{:.120}'", line_number,
                        status.error().message, line);
    }
  }
  if (!parse_line) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a fio iolog of version 2 or 3, blkparse's default text output, or "
                      "the log of nbdkit's log filter");
  }
  std::erase_if(builders, [](const auto& entry) { return entry.second.is_empty(); });
  if (builders.empty()) return make_error(ErrorCode::kInvalidArgument, "the log has no requests");
  const auto builder =
      device.empty() && builders.size() == 1 ? builders.begin() : builders.find(device);
  if (builder != builders.end()) return builder->second.build_trace();
  return make_error(ErrorCode::kInvalidArgument,
                    "the log has requests for '{}'; select one with --device",
                    fmt::join(builders | boost::adaptors::map_keys, "', '"));
}

}  // namespace bootcache::bench
