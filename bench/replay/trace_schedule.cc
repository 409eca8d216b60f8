#include "bench/replay/trace_schedule.h"

#include <algorithm>

namespace bootcache::bench {
namespace {

bool has_conflict(const TraceRecord& first, const TraceRecord& second) {
  return !(is_read(first) && is_read(second)) &&
         std::max(first.offset, second.offset) <
             std::min(first.offset + first.length, second.offset + second.length);
}

}  // namespace

TraceSchedule::TraceSchedule(std::span<const TraceRecord> trace, Duration think_time)
    : trace_(trace) {
  TraceSchedule unscaled(trace);
  while (!unscaled.is_complete()) unscaled.complete_request(unscaled.issue_next_request(), 0s);
  if (unscaled.end_time_ > 0s) {
    seconds_per_recorded_us_ *= to_seconds(think_time) / to_seconds(unscaled.end_time_);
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
      if (!request->completion_time) return std::nullopt;
      earliest_issue_time_ = std::max(earliest_issue_time_, *request->completion_time);
    }
    if (is_dependency) {
      recorded_dependency_end_us_ = std::max(recorded_dependency_end_us_, record.complete_us);
      dependency_end_time_ = std::max(dependency_end_time_, *request->completion_time);
    }
    request = is_dependency ? concurrent_requests_.erase(request) : request + 1;
  }
  const Duration gap =
      from_seconds((next.issue_us - recorded_dependency_end_us_) * seconds_per_recorded_us_);
  return std::max(earliest_issue_time_, dependency_end_time_ + gap);
}

std::size_t TraceSchedule::issue_next_request() {
  earliest_issue_time_ = get_next_due_time().value();
  concurrent_requests_.push_back({.index = next_index_, .issue_time = earliest_issue_time_});
  ++outstanding_count_;
  return next_index_++;
}

void TraceSchedule::complete_request(std::size_t index, Duration latency) {
  IssuedRequest& request = *std::ranges::find(concurrent_requests_, index, &IssuedRequest::index);
  request.completion_time = request.issue_time + latency;
  end_time_ = std::max(end_time_, *request.completion_time);
  if (outstanding_count_-- == kMaxQueueDepth) {
    earliest_issue_time_ = std::max(earliest_issue_time_, *request.completion_time);
  }
}

}  // namespace bootcache::bench
