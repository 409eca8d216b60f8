#include "cli/framework/progress_bar.h"

#include <unistd.h>

namespace bootcache {
namespace {

constexpr std::size_t kBarWidth = 20;
constexpr Duration kDrawInterval = 100ms;
constexpr const char* kEraseLine = "\r\x1b[K";

}  // namespace

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)), is_terminal_(::isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_) std::fputs(kEraseLine, stderr);
}

void ProgressBar::update_progress(std::uint64_t completed_bytes, std::uint64_t total_bytes) {
  if (!is_terminal_ || total_bytes == 0) return;
  const TimePoint now = std::chrono::steady_clock::now();
  if (completed_bytes < std::exchange(completed_bytes_, completed_bytes)) start_time_ = now;
  if (now < next_draw_time_ && completed_bytes < total_bytes) return;
  next_draw_time_ = now + kDrawInterval;
  const double elapsed_seconds = to_seconds(std::max(now - start_time_, kDrawInterval));
  const std::string line =
      fmt::format("{}{} [{:<{}}] {:3}% of {}, {}/s", kEraseLine, label_,
                  std::string(kBarWidth * completed_bytes / total_bytes, '#'), kBarWidth,
                  100 * completed_bytes / total_bytes, format_size(total_bytes),
                  format_size(completed_bytes / elapsed_seconds));
  std::fputs(line.c_str(), stderr);
}

}  // namespace bootcache
