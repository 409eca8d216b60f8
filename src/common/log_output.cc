#include "common/log_output.h"

#include <poll.h>
#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <thread>

#include "common/thread_start.h"

namespace bootcache {
namespace {

// spdlog allocates about 400 bytes for each in advance. write_log_line enforces the limit, because
// spdlog would block or drop lines without a trace in the log.
constexpr int kMaxQueuedLineCount = 2048;
constexpr int kLogFlushTimeoutMs = 1000;
constexpr int kFatalMessageTimeoutMs = 2000;

std::atomic<bool> has_log_thread = false;
std::atomic<int> queued_line_count = 0;  // Includes the line that is being written.
std::atomic<std::uint64_t> dropped_line_count = 0;

bool wait_until_stderr_is_writable(int timeout_ms) {
  pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
  return ::poll(&descriptor, 1, timeout_ms) != 0;
}

// stdio would hold a lock while it is blocked, for which exit() waits.
void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t length = ::write(STDERR_FILENO, text.data(), text.size());
    if (length >= 0) {
      text.remove_prefix(length);
    } else if (errno == EAGAIN) {
      wait_until_stderr_is_writable(/*timeout_ms=*/-1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  StderrSink() {
    set_formatter(std::make_unique<spdlog::pattern_formatter>("%Y-%m-%dT%H:%M:%S.%eZ %l %v",
                                                              spdlog::pattern_time_type::utc));
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    write_message(message);
    if (queued_line_count == 1 && dropped_line_count > 0) {
      const std::string line =
          fmt::format("log_lines_dropped count={}", dropped_line_count.exchange(0));
      write_message({message.logger_name, spdlog::level::warn, line});
    }
    --queued_line_count;
  }
  void flush_() override {}

  void write_message(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t text;
    formatter_->format(message, text);
    write_to_stderr({text.data(), text.size()});
  }
};

struct LogOutput {
  LogOutput() { logger->set_level(spdlog::level::debug); }

  std::shared_ptr<StderrSink> sink = std::make_shared<StderrSink>();
  std::shared_ptr<spdlog::logger> logger = std::make_shared<spdlog::logger>("bootcache", sink);
  std::shared_ptr<spdlog::details::thread_pool> thread;
};

// It is never destroyed, because that would wait for a blocked thread.
LogOutput& get_log_output() {
  static auto* const output = new LogOutput;
  return *output;
}

}  // namespace

void write_log_line(LogLevel level, std::string_view line) {
  if (++queued_line_count > kMaxQueuedLineCount) {
    ++dropped_line_count;
    --queued_line_count;
    return;
  }
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  get_log_output().logger->log(kLevels.at(static_cast<std::size_t>(level)), line);
}

void start_log_thread() {
  LogOutput& output = get_log_output();
  retry_thread_start([&] {
    try {
      output.thread =
          std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, /*threads_n=*/1);
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  });
  output.logger = std::make_shared<spdlog::async_logger>("bootcache", output.sink, output.thread);
  output.logger->set_level(spdlog::level::debug);
  has_log_thread = true;
}

void flush_log() {
  for (int elapsed_ms = 0; queued_line_count > 0 && elapsed_ms < kLogFlushTimeoutMs; ++elapsed_ms)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void write_fatal_message(std::string_view message) {
  flush_log();
  if (!has_log_thread || wait_until_stderr_is_writable(kFatalMessageTimeoutMs))
    write_to_stderr(message);
}

}  // namespace bootcache
