#include "bench/replay/trace_schedule.h"

#include <algorithm>

namespace bootcache::bench {
namespace {

bool has_conflict(const TraceRecord& first, const TraceRecord& second) {
  return !(is_read(first) && is_read(second)) &&
         std::max(first.offset, second.offset) <
             std::min(first.offset + first.length, second.offset + second.length);
}

Duration& select_wait(PathWaits& waits, Operation operation, Duration latency) {
  if (operation == Operation::kRead)
    return latency < kSlowReadLatency ? waits.fast_reads : waits.slow_reads;
  return operation == Operation::kFlush ? waits.flushes : waits.writes;
}

}  // namespace

TraceSchedule::TraceSchedule(std::span<const TraceRecord> trace, Duration think_time)
    : trace_(trace) {
  TraceSchedule unscaled(trace);
  while (!unscaled.is_complete()) unscaled.complete_request(unscaled.issue_next_request(), 0s);
  if (unscaled.get_end_time() > 0s) {
    seconds_per_recorded_us_ *= to_seconds(think_time) / to_seconds(unscaled.get_end_time());
    think_time_ = think_time;
  }
}

std::optional<Duration> TraceSchedule::get_next_due_time() {
  if (next_index_ == trace_.size() || outstanding_count_ == kMaxQueueDepth) return std::nullopt;
  const TraceRecord& next = trace_[next_index_];
  for (auto request = concurrent_requests_.begin(); request != concurrent_requests_.end();) {
    const TraceRecord& record = trace_[request->index];
    const bool is_dependency = record.complete_us <= next.issue_us;
    if (is_dependency || has_conflict(record, next)) {
      if (!request->is_complete) return std::nullopt;
      earliest_issue_.advance_to(request->point);
    }
    if (is_dependency) {
      recorded_dependency_end_us_ = std::max(recorded_dependency_end_us_, record.complete_us);
      dependency_end_.advance_to(request->point);
    }
    request = is_dependency ? concurrent_requests_.erase(request) : request + 1;
  }
  const Duration gap =
      from_seconds((next.issue_us - recorded_dependency_end_us_) * seconds_per_recorded_us_);
  earliest_issue_.advance_to({dependency_end_.time + gap, dependency_end_.waits});
  return earliest_issue_.time;
}

std::size_t TraceSchedule::issue_next_request(Duration lag) {
  const Duration due_time = get_next_due_time().value();
  TimelinePoint issue = {due_time + lag, earliest_issue_.waits};
  issue.waits.timer_lag += lag;
  concurrent_requests_.push_back({.index = next_index_, .point = issue});
  ++outstanding_count_;
  return next_index_++;
}

void TraceSchedule::complete_request(std::size_t index, Duration latency) {
  IssuedRequest& request = *std::ranges::find(concurrent_requests_, index, &IssuedRequest::index);
  request.is_complete = true;
  request.point.time += latency;
  select_wait(request.point.waits, trace_[index].operation, latency) += latency;
  end_.advance_to(request.point);
  if (outstanding_count_-- == kMaxQueueDepth) earliest_issue_.advance_to(request.point);
}

}  // namespace bootcache::bench
