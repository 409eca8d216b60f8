#pragma once

#include <map>

#include "cache/loader/load_pass.h"
#include "common/async/future.h"
#include "common/async/runtime.h"
#include "common/token_bucket.h"

namespace bootcache {

// Runs a daemon's preloading passes one after another, paces their blocks and exports their state.
// Its tasks may be cancelled.
class LoadScheduler {
 public:
  // A version whose file hangs delays the others by this long, once.
  static constexpr Duration kStallTimeout = 30s;

  struct Job {
    std::string name;
    LoadPass pass;
    Function<Task<Status>(LoadPass&)> walk;
    Duration stall_timeout = kStallTimeout;
    Function<void(const Status&)> on_late_result;  // Called if the job ends after a stall.
  };

  struct JobResult {
    [[nodiscard]] bool has_succeeded() const { return status && *status; }

    std::optional<Status> status;  // Absent if the job has stalled.
    TimePoint progress_time;
  };

  explicit LoadScheduler(Runtime runtime);

  // Runs job.walk on job.pass, until it ends or has made no progress for job.stall_timeout. A
  // stalled job continues, because each repetition would take further request slots at the nodes.
  // Until it ends, a call with the same name first joins it. Calls must not overlap.
  Task<JobResult> run_job(Job job);
  // Precondition: no run_job is in progress.
  void cancel_jobs() { jobs_.clear(); }

  // Completes when one more block may be transferred, at a rate that may differ between calls.
  Task<> acquire_permit(double blocks_per_second);

  void set_version_counts(std::size_t pending_count, std::size_t incomplete_count);

 private:
  struct RunningJob {
    explicit RunningJob(Job started_job) : job(std::move(started_job)) {}

    Job job;
    Future<Status> result{job.pass.loop};
    bool has_stalled = false;
    TaskScope task;
  };

  EventLoop& loop_;
  Gauge& pending_versions_;
  Gauge& incomplete_versions_;
  // Tokens are seconds. Permits that a timer has delayed by up to 10 ms are granted together.
  TokenBucket bucket_{{.max_token_count = 0.01, .max_debt = TokenBucket::kUnlimitedDebt}};
  std::map<std::string, std::unique_ptr<RunningJob>> jobs_;
};

}  // namespace bootcache
