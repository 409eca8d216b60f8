#pragma once

#include <fmt/core.h>

#include <concepts>
#include <string>
#include <string_view>

namespace bootcache {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

// Discards events below `level`. The default is kInfo.
void set_log_level(LogLevel level);

bool is_log_level_enabled(LogLevel level);

// Escapes backslashes and double quotes, so that a quoted value ends at its closing quote.
std::string escape_log_text(std::string_view text);

template <typename T>
decltype(auto) escape_log_argument(const T& argument) {
  if constexpr (std::convertible_to<T, std::string_view>) {
    return escape_log_text(argument);
  } else {
    return argument;
  }
}

void write_log_event(LogLevel level, std::string_view event, fmt::string_view format,
                     fmt::format_args args);

// Writes one line to stderr: a fixed snake_case `event` name, then key=value fields. Thread-safe.
// Warnings and errors are rate-limited per event name.
template <LogLevel kLevel>
struct LogFunction {
  template <typename... Args>
  void operator()(std::string_view event, fmt::format_string<Args...> fields,
                  Args&&... args) const {
    if (!is_log_level_enabled(kLevel)) return;
    [&](const auto&... values) {
      write_log_event(kLevel, event, fields, fmt::make_format_args(values...));
    }(escape_log_argument(args)...);
  }
};

// NOLINTBEGIN(readability-identifier-naming): function objects are named like functions.
inline constexpr LogFunction<LogLevel::kDebug> log_debug;
inline constexpr LogFunction<LogLevel::kInfo> log_info;
inline constexpr LogFunction<LogLevel::kWarning> log_warning;
inline constexpr LogFunction<LogLevel::kError> log_error;
// NOLINTEND(readability-identifier-naming)

}  // namespace bootcache
