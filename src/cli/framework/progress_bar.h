#pragma once

#include <cstdint>
#include <string>

#include "common/units.h"

namespace bootcache {

// One line on stderr, shown only on a terminal and erased on destruction. Not thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Cheap enough to call for every block. A lower `completed_bytes` starts a new pass.
  void update_progress(std::uint64_t completed_bytes, std::uint64_t total_bytes);

 private:
  std::string label_;
  bool is_terminal_;
  std::uint64_t completed_bytes_ = 0;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint next_draw_time_ = start_time_;
};

}  // namespace bootcache
