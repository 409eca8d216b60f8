#pragma once

#include <algorithm>
#include <optional>

#include "common/async/async.h"
#include "common/result.h"

namespace bootcache {

// A time by both clocks, because only the wall clock counts through a suspension.
struct LeaseStart {
  explicit LeaseStart(const EventLoop& loop)
      : time(loop.get_time()), wall_time(loop.get_wall_time()) {}

  [[nodiscard]] Duration get_age(const EventLoop& loop) const {
    return std::max<Duration>(loop.get_time() - time, abs(loop.get_wall_time() - wall_time));
  }

  TimePoint time;
  WallTime wall_time;
};

// Runs one read at a time. All callers that arrive during a read share the next one, so each gets
// the result of a read that started after its call.
class SharedRead {
 public:
  SharedRead(EventLoop& loop, Function<Task<Status>()> read)
      : loop_(loop), read_(std::move(read)) {}

  Future<Status> request_read() {
    if (!next_result_) next_result_.emplace(loop_);
    Future<Status> result = *next_result_;
    if (!std::exchange(is_running_, true)) tasks_.spawn_task(run_requested_reads());
    return result;
  }

  // Like request_read, but returns the last read if it started within `max_age` and has not failed.
  Future<Status> request_recent_read(Duration max_age) {
    const bool is_usable =
        last_read_ && last_read_->start.get_age(loop_) < max_age && (start_time_ || last_status_);
    return is_usable ? last_read_->result : request_read();
  }

  // Returns the age of the read in progress, or zero.
  [[nodiscard]] Duration get_pending_duration() const {
    return start_time_ ? loop_.get_time() - *start_time_ : Duration{};
  }

  // Returns the age of the read in progress, or the duration of the last one if that is longer.
  [[nodiscard]] Duration get_recent_duration() const {
    return std::max(get_pending_duration(), last_duration_);
  }

  // Makes more callers share each read, by starting at most one per `interval`.
  void set_min_interval(Duration interval) { min_interval_ = interval; }

  [[nodiscard]] const Status& get_last_status() const { return last_status_; }

 private:
  struct Read {
    Future<Status> result;
    LeaseStart start;
  };

  Task<> run_requested_reads() {
    while (next_result_) {
      const Future<Status> result = *std::exchange(next_result_, std::nullopt);
      start_time_ = loop_.get_time();
      last_read_ = {result, LeaseStart(loop_)};
      last_status_ = co_await read_();
      last_duration_ = get_pending_duration();
      const Duration delay = min_interval_ - last_duration_;
      start_time_.reset();
      result.set_value(last_status_);
      if (delay > 0s) co_await sleep_for(loop_, delay);
    }
    is_running_ = false;
  }

  EventLoop& loop_;
  Function<Task<Status>()> read_;
  std::optional<Future<Status>> next_result_;
  std::optional<Read> last_read_;
  std::optional<TimePoint> start_time_;
  bool is_running_ = false;
  Duration min_interval_{};
  Duration last_duration_{};
  Status last_status_;
  TaskScope tasks_;
};

}  // namespace bootcache
