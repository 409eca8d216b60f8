#include "bench/trace/log_formats.h"

#include <boost/regex.hpp>
#include <ctime>
#include <map>

#include "common/text.h"
#include "common/units.h"

namespace bootcache::bench {
namespace {

using ParsedLine = Result<std::optional<LogEvent>>;

constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;

// The capture groups of a pattern that matches a prefix of a text.
class PrefixMatch {
 public:
  PrefixMatch(std::string_view text, const boost::regex& pattern)
      : is_match_(boost::regex_search(text.begin(), text.end(), groups_, pattern,
                                      boost::match_continuous)) {}

  explicit operator bool() const { return is_match_; }
  [[nodiscard]] std::string get_text(const char* name) const { return groups_[name]; }
  [[nodiscard]] std::string_view get_suffix() const {
    return {groups_.suffix().first, groups_.suffix().second};
  }

  // Returns 0 for an absent group. The patterns limit the digit counts, so nothing overflows.
  [[nodiscard]] std::uint64_t get_number(const char* name, int base = 10) const {
    std::uint64_t number = 0;
    parse_integer(get_text(name), number, base);
    return number;
  }

 private:
  boost::cmatch groups_;
  bool is_match_;
};

// `name` is an operation of fio, nbdkit or blkparse.
Operation get_operation(const std::string& name) {
  using enum Operation;
  static const std::map<std::string, Operation> operations = {{"read", kRead},
                                                              {"write", kWrite},
                                                              {"sync", kFlush},
                                                              {"datasync", kFlush},
                                                              {"sync_file_range", kFlush},
                                                              {"trim", kTrim},
                                                              {"Read", kRead},
                                                              {"Write", kWrite},
                                                              {"Flush", kFlush},
                                                              {"Trim", kTrim},
                                                              {"Zero", kZero},
                                                              {"R", kRead},
                                                              {"W", kWrite},
                                                              {"D", kTrim},
                                                              {"N", kZero}};
  return operations.at(name);
}

// Versions 2 and 3 of the iolog in fio(1). Neither has completions, so requests become serial.
class FioParser {
 public:
  static PrefixMatch match_header(std::string_view line) {
    static const boost::regex pattern("fio version (?<version>[23]) iolog");
    return {line, pattern};
  }

  ParsedLine operator()(std::string_view line) {
    static const boost::regex time_pattern(R"((?<time>\d{1,15})\s++)");
    if (const PrefixMatch header = match_header(line)) {
      if (std::exchange(version_, header.get_number("version")) == 0) return std::nullopt;
      return make_error(
          ErrorCode::kInvalidArgument,
          "expected one run; fio appends to an existing iolog, so split the file here");
    }
    if (version_ == 2) return parse_action(line);
    const PrefixMatch time(line, time_pattern);
    if (!time) return make_error(ErrorCode::kInvalidArgument, "expected a timestamp");
    time_us_ = static_cast<std::int64_t>(time.get_number("time"));
    return parse_action(time.get_suffix());
  }

 private:
  ParsedLine parse_action(std::string_view text) {
    static const boost::regex file_pattern(R"(.+\s(add|open|close)$)");
    static const boost::regex wait_pattern(R"(.+\swait\s+(?<delay>\d{1,10})\s+\d+$)");
    static const boost::regex request_pattern(
        R"((?<file>.*\S)\s++(?<action>read|write|sync|datasync|sync_file_range|trim))"
        R"(\s+(?<offset>\d{1,19})\s+(?<length>\d{1,18})$)");
    if (const PrefixMatch request(text, request_pattern); request) {
      return LogEvent{.device = request.get_text("file"),
                      .time_us = time_us_,
                      .operation = get_operation(request.get_text("action")),
                      .offset = request.get_number("offset"),
                      .length = request.get_number("length")};
    }
    if (const PrefixMatch wait(text, wait_pattern); wait) {
      time_us_ += static_cast<std::int64_t>(wait.get_number("delay"));
    } else if (!PrefixMatch(text, file_pattern)) {
      return make_error(ErrorCode::kInvalidArgument, "expected FILE ACTION [OFFSET LENGTH]");
    }
    return std::nullopt;
  }

  std::uint64_t version_ = 0;
  std::int64_t time_us_ = 0;
};

// The log of nbdkit-log-filter(1).
class NbdkitParser {
 public:
  static PrefixMatch match_prefix(std::string_view line) {
    static const boost::regex pattern(
        R"((?<time>\d{4}-\d\d-\d\d \d\d:\d\d:\d\d)\.(?<microseconds>\d{6}) )"
        R"((connection=(?<connection>\d+) )?)");
    return {line, pattern};
  }

  ParsedLine operator()(std::string_view line) {
    static const boost::regex connect_pattern(R"re(Connect export="?(?<export>.*?)"? tls=)re");
    static const boost::regex request_pattern(
        R"((?<reply>\.\.\.)?(?<action>Read|Write|Flush|Trim|Zero) id=(?<id>\d+))");
    static const boost::regex range_pattern(
        " offset=0x(?<offset>[0-9a-f]{1,16}) count=0x(?<length>[0-9a-f]{1,16}) ");
    const PrefixMatch prefix = match_prefix(line);
    if (!prefix) return std::nullopt;
    const std::string connection = prefix.get_text("connection");
    if (const PrefixMatch connect(prefix.get_suffix(), connect_pattern); connect) {
      exports_by_connection_[connection] = connect.get_text("export");
    }
    const PrefixMatch request(prefix.get_suffix(), request_pattern);
    if (!request) return std::nullopt;
    LogEvent event = {.kind = request.get_text("reply").empty() ? LogEventKind::kIssue
                                                                : LogEventKind::kCompletion,
                      .device = "/" + exports_by_connection_[connection],
                      .request_key = connection + " " + request.get_text("id"),
                      .time_us = get_time_us(prefix),
                      .operation = get_operation(request.get_text("action"))};
    if (event.kind == LogEventKind::kCompletion || event.operation == Operation::kFlush)
      return event;
    const PrefixMatch range(request.get_suffix(), range_pattern);
    if (!range) return make_error(ErrorCode::kInvalidArgument, "expected offset=0xN count=0xN ...");
    event.offset = range.get_number("offset", 16);
    event.length = range.get_number("length", 16);
    return event;
  }

 private:
  static std::int64_t get_time_us(const PrefixMatch& prefix) {
    std::tm time{};
    ::strptime(prefix.get_text("time").c_str(), "%F %T", &time);
    return ::timegm(&time) * kMicrosecondsPerSecond +
           static_cast<std::int64_t>(prefix.get_number("microseconds"));
  }

  std::map<std::string, std::string> exports_by_connection_;
};

PrefixMatch match_blkparse_prefix(std::string_view line) {
  static const boost::regex pattern(
      R"((?<device>\d+,\d+)\s+\d+\s+\d+\s+(?<seconds>\d{1,10})\.(?<microseconds>\d{6})\d{3})"
      R"(\s+\d+\s+(?<action>\S+)\s+)");
  return {line, pattern};
}

// The default output format of blkparse(1).
ParsedLine parse_blkparse_line(std::string_view line) {
  using enum LogEventKind;
  static const std::map<std::string, LogEventKind> kinds = {
      {"Q", kQueue}, {"D", kIssue}, {"C", kCompletion}, {"R", kRequeue}};
  // The process name or error code in brackets shows that the line is not truncated.
  static const boost::regex request_pattern(
      R"((?<flush>F?)(?<operation>[RWDN])\S*\s+)"
      R"(((?<sector>\d{1,16}) \+ (?<count>\d{1,10})\b)?+.*\[)");
  const PrefixMatch prefix = match_blkparse_prefix(line);
  if (!prefix || !kinds.contains(prefix.get_text("action"))) return std::nullopt;
  const PrefixMatch request(prefix.get_suffix(), request_pattern);
  if (!request)
    return make_error(ErrorCode::kInvalidArgument, "expected blkparse's default output format");
  LogEvent event = {
      .kind = kinds.at(prefix.get_text("action")),
      .device = prefix.get_text("device"),
      .time_us = static_cast<std::int64_t>(prefix.get_number("seconds") * kMicrosecondsPerSecond +
                                           prefix.get_number("microseconds")),
      .operation = get_operation(request.get_text("operation")),
      .offset = request.get_number("sector") * kSectorSize,
      .length = request.get_number("count") * kSectorSize};
  if (event.length == 0) {
    if (request.get_text("flush").empty()) return std::nullopt;  // Such as a passthrough command.
    event.operation = Operation::kFlush;
    event.offset = 0;
  }
  event.request_key =
      fmt::format("{} {} {}", static_cast<int>(event.operation), event.offset, event.length);
  return event;
}

}  // namespace

LogLineParser detect_log_format(std::string_view line) {
  if (FioParser::match_header(line)) return FioParser();
  if (NbdkitParser::match_prefix(line)) return NbdkitParser();
  if (match_blkparse_prefix(line)) return parse_blkparse_line;
  return {};
}

}  // namespace bootcache::bench
