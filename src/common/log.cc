#include "common/log.h"

#include <fmt/format.h>

#include <atomic>
#include <cctype>
#include <map>
#include <mutex>
#include <optional>

#include "common/log_output.h"
#include "common/token_bucket.h"

namespace bootcache {
namespace {

// Admits a burst of each event and then one per second, and counts the others.
class EventRateLimiter {
 public:
  // Returns the number of events suppressed since the last admitted one, or nullopt to suppress.
  std::optional<int> admit_event(std::string_view event) {
    const std::scoped_lock lock(mutex_);
    EventState& state = states_[std::string(event)];
    const TimePoint now = std::chrono::steady_clock::now();
    if (state.bucket.get_token_count(now) < 1) {
      ++state.suppressed_count;
      return std::nullopt;
    }
    state.bucket.take_tokens(1, now);
    return std::exchange(state.suppressed_count, 0);
  }

 private:
  struct EventState {
    TokenBucket bucket{{.tokens_per_second = 1, .max_token_count = 10}};
    int suppressed_count = 0;
  };

  std::mutex mutex_;
  std::map<std::string, EventState> states_;
};

std::atomic<LogLevel> minimum_level = LogLevel::kInfo;

std::string escape_control_characters(std::string_view text) {
  std::string escaped_text;
  for (const unsigned char byte : text) {
    if (std::iscntrl(byte) == 0) {
      escaped_text += static_cast<char>(byte);
    } else {
      escaped_text += byte == '\n' ? "\\n" : fmt::format("\\x{:02x}", byte);
    }
  }
  return escaped_text;
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

bool is_log_level_enabled(LogLevel level) {
  return level >= minimum_level.load(std::memory_order_relaxed);
}

std::string escape_log_text(std::string_view text) {
  std::string escaped_text;
  for (const char byte : text) {
    if (byte == '\\' || byte == '"') escaped_text += '\\';
    escaped_text += byte;
  }
  return escaped_text;
}

void write_log_event(LogLevel level, std::string_view event, fmt::string_view format,
                     fmt::format_args args) {
  static EventRateLimiter rate_limiter;
  const std::optional<int> suppressed_count =
      level < LogLevel::kWarning ? 0 : rate_limiter.admit_event(event);
  if (!suppressed_count) return;

  std::string line =
      fmt::format("{} {}", event, escape_control_characters(fmt::vformat(format, args)));
  if (*suppressed_count > 0) line += fmt::format(" suppressed_count={}", *suppressed_count);
  write_log_line(level, line);
}

}  // namespace bootcache
