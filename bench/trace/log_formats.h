#pragma once

#include <functional>
#include <optional>

#include "image/trace.h"

// The line syntax of other tools' I/O logs. trace_import.h turns their events into a trace.

namespace bootcache::bench {

enum class LogEventKind : std::uint8_t {
  kQueue,  // A request before the kernel merges it. It stands for kIssue on a device without those.
  kIssue,
  kCompletion,
  kRequeue,  // The driver rejected an issued request, which will be issued again.
};

struct LogEvent {
  LogEventKind kind = LogEventKind::kIssue;
  std::string device;
  std::string request_key;  // Equal for the events of one request.
  std::int64_t time_us = 0;
  // The remaining fields are meaningful for kQueue and kIssue.
  Operation operation = Operation::kRead;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

// Is called for each non-empty line in order. Returns nullopt for a line that is not about a
// request, and kInvalidArgument for a damaged one.
using LogLineParser = std::function<Result<std::optional<LogEvent>>(std::string_view line)>;

// Returns a parser for the format that `line` identifies, or an empty function. The parser starts
// with `line`.
LogLineParser detect_log_format(std::string_view line);

}  // namespace bootcache::bench
