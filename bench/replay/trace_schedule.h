#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/units.h"
#include "image/trace.h"

namespace bootcache::bench {

// Reads that take at least this long are mostly misses.
inline constexpr Duration kSlowReadLatency = 2ms;

// What a chain of dependent requests waited for, besides its think time.
struct PathWaits {
  Duration fast_reads{};
  Duration slow_reads{};
  Duration writes{};  // Trims and zeroing included.
  Duration flushes{};
  Duration timer_lag{};
};

// Decides when each request of a closed-loop replay is due. A request waits for the requests that
// had completed before it in the recording, and then for the scaled recorded gap. It also waits for
// an overlapping write, so that every read has one correct result, and for QEMU's queue depth.
//
// Times are on a timeline that starts at zero and advances by gaps, latencies and the lag that the
// caller reports.
class TraceSchedule {
 public:
  static constexpr std::size_t kMaxQueueDepth = 16;

  // Scales the gaps so that `trace`, which must outlive the schedule, takes `think_time` on
  // zero-latency storage.
  TraceSchedule(std::span<const TraceRecord> trace, Duration think_time);

  // Returns when the next request is due, or nullopt if it is blocked or none remains.
  std::optional<Duration> get_next_due_time();

  // Returns the index of the next request, which is sent `lag` after its due time.
  // Precondition: get_next_due_time() has a value.
  std::size_t issue_next_request(Duration lag = {});

  void complete_request(std::size_t index, Duration latency);

  [[nodiscard]] bool is_complete() const {
    return next_index_ == trace_.size() && outstanding_count_ == 0;
  }
  // Returns the time of the latest completion.
  [[nodiscard]] Duration get_end_time() const { return end_.time; }
  // Returns the waits on the critical path to the latest completion, so none counts twice.
  [[nodiscard]] const PathWaits& get_waits() const { return end_.waits; }
  // Returns the duration on zero-latency storage, which is zero for a trace without gaps.
  [[nodiscard]] Duration get_think_time() const { return think_time_; }

 private:
  // A time, with the waits on the critical path to it.
  struct TimelinePoint {
    void advance_to(const TimelinePoint& other) {
      if (other.time > time) *this = other;
    }

    Duration time{};
    PathWaits waits;
  };

  struct IssuedRequest {
    std::size_t index = 0;
    bool is_complete = false;
    TimelinePoint point;  // Its issue, and later its completion.
  };

  explicit TraceSchedule(std::span<const TraceRecord> trace) : trace_(trace) {}

  std::span<const TraceRecord> trace_;
  double seconds_per_recorded_us_ = 1e-6;
  Duration think_time_{};
  std::size_t next_index_ = 0;
  std::size_t outstanding_count_ = 0;
  // Issued requests that, in the recording, were still outstanding at the latest issue.
  std::vector<IssuedRequest> concurrent_requests_;
  // The latest completion of the other issued requests, in the recording and on the timeline.
  std::int64_t recorded_dependency_end_us_ = 0;
  TimelinePoint dependency_end_;
  TimelinePoint earliest_issue_;
  TimelinePoint end_;
};

}  // namespace bootcache::bench
