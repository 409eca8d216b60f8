#pragma once

#include "array/array_scheduler.h"
#include "array/io_gate.h"
#include "common/token_bucket.h"

namespace bootcache {

// Whether the daemons are using the array.
enum class ClusterActivity { kUnknown, kIdle, kReading };

// Schedules the requests of `image publish` and `image verify`; see journal/publish.md.
//
// They pass through an ArrayScheduler as warm-up, which keeps the array's queue short. A boot waits
// for thousands of misses in sequence, so even that queue would slow it. While the daemons read,
// requests are therefore also paced evenly, at a fraction of the rated capacity.
class BackgroundScheduler final : private ArrayLayout {
 public:
  // `catalog` outlives it. A request is typically `request_size` bytes.
  BackgroundScheduler(Runtime runtime, ArrayLayout& catalog, std::uint64_t request_size);

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  void set_activity(ClusterActivity activity);

  // Waits for the turn of a request of `length` bytes. The task may be cancelled.
  Task<std::unique_ptr<ArrayScheduler::Permit>> acquire_permit(IoDirection direction,
                                                               std::uint64_t length);

 private:
  // The ArraySchedulers see the catalog with this command's share of the capacity, in requests.
  [[nodiscard]] ArrayCapacity get_array_capacity() const override;
  Task<Result<ArrayExtent>> locate_block(BlockRequest request) override {
    return catalog_.locate_block(request);
  }
  Task<Status> refresh_from_repository() override { return catalog_.refresh_from_repository(); }
  [[nodiscard]] std::string describe_version(const VersionDigest& digest) const override {
    return catalog_.describe_version(digest);
  }

  EventLoop& loop_;
  ArrayLayout& catalog_;
  std::uint64_t request_size_;
  ClusterActivity activity_ = ClusterActivity::kUnknown;
  TokenBucket bucket_{{.max_debt = TokenBucket::kUnlimitedDebt}};  // Tokens are seconds.
  WaitQueue pacing_ended_;
  // Reads and writes differ in their latency on an idle array, and may go to different devices.
  ArrayScheduler read_scheduler_;
  ArrayScheduler write_scheduler_;
};

// Lets other threads wait for `scheduler`, whose loop must be running. Destroy it on that loop, or
// after the loop has stopped.
class ScheduledGate final : public IoGate {
 public:
  explicit ScheduledGate(BackgroundScheduler& scheduler) : scheduler_(scheduler) {}

  Status run_io(IoDirection direction, std::uint64_t length,
                const std::function<Status()>& perform_io) override;

 private:
  BackgroundScheduler& scheduler_;
  TaskScope tasks_;
};

}  // namespace bootcache
