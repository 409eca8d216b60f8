#include "bench/replay/desktop_replay.h"

#include <algorithm>
#include <thread>

#include "bench/replay/disk_client.h"
#include "bench/replay/disk_model.h"
#include "bench/trace/trace_summary.h"
#include "bench/workload/random.h"
#include "common/async/async.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

// QEMU reconnects at once, and then after delays that double between these bounds.
constexpr Duration kInitialReconnectDelay = 1s;
constexpr Duration kMaxReconnectDelay = 16s;
constexpr std::uint64_t kReadBackRequestBytes = 256 * kKiB;
// A timer costs more CPU time than this, so a shorter think time is added to the next one.
constexpr Duration kMinSleepTime = 20us;
// A blocking sleep takes one system call, and a timer of the event loop takes three.
constexpr Duration kMaxBlockingSleepTime = 10ms;

Trace make_read_back_trace(const DiskModel& model) {
  Trace trace;
  for (const ByteRange range : model.get_written_ranges()) {
    for (std::uint64_t position = 0; position < range.length; position += kReadBackRequestBytes) {
      const auto length =
          static_cast<std::uint32_t>(std::min(kReadBackRequestBytes, range.length - position));
      trace.push_back({.offset = range.offset + position, .length = length});
    }
  }
  return trace;
}

// `start_s` and `end_s` are from the start of the storm.
void record_read_interval(std::vector<ReplaySecond>& seconds, double start_s, double end_s,
                          std::uint32_t length) {
  const auto last_second = static_cast<std::size_t>(end_s);
  if (seconds.size() <= last_second) seconds.resize(last_second + 1);
  seconds[last_second].read_bytes += length;
  if (end_s - start_s <= to_seconds(kStalledReadLatency)) return;
  for (auto second = static_cast<std::size_t>(start_s); second <= last_second; ++second) {
    seconds[second].stalled_reads +=
        std::min<double>(end_s, second + 1) - std::max<double>(start_s, second);
  }
}

class DesktopReplay final : ReplyHandler {
 public:
  DesktopReplay(AsioEventLoop& loop, DesktopJob job, DesktopReplayOptions options,
                TimePoint storm_start, ReplayResults& results)
      : loop_(loop),
        job_(std::move(job)),
        options_(options),
        storm_start_(storm_start),
        power_on_time_(storm_start + from_seconds(job_.plan.start_s)),
        results_(results),
        content_seed_(compute_checksum(to_bytes(job_.plan.id))),
        model_(job_.versions),
        record_{.desktop_id = job_.plan.id,
                .host_index = job_.plan.host_index,
                .is_scan = job_.plan.is_scan,
                .start_s = job_.plan.start_s,
                .think_time_s = to_seconds(job_.schedule.get_think_time())},
        state_changes_(loop) {}

  ~DesktopReplay() override {
    if (phase_ == Phase::kBoot) record_boot_end();
    if (const auto index = model_.get_version_index())
      record_.version_index = static_cast<int>(*index);
    results_.boots.push_back(record_);
  }

  Task<> run_desktop() {
    co_await sleep_for(loop_, power_on_time_ - loop_.get_time());
    if (const Status status = co_await connect_with_retries(); !status)
      co_return abandon_disk(status);
    record_.connect_time_s = get_elapsed_seconds();
    connection_scope_.spawn_task(maintain_connection(),
                                 [this](const Status& status) { abandon_disk(status); });
    if (!co_await run_schedule()) co_return;
    record_boot_end();
    if (!job_.bulk_trace.empty()) {
      phase_ = Phase::kBulk;
      if (!co_await run_next_trace(std::move(job_.bulk_trace), job_.bulk_think_time)) co_return;
      record_.bulk_time_s = get_elapsed_seconds() - record_.boot_time_s;
    }
    phase_ = Phase::kReadBack;
    if (options_.reads_back_writes && !co_await run_next_trace(make_read_back_trace(model_), 0s))
      co_return;
    if (job_.reset_disk) {
      connection_scope_.cancel_tasks();
      client_.reset();
      if (const Status status = job_.reset_disk(); !status) co_return abandon_disk(status);
    }
    record_.is_complete = true;
  }

 private:
  enum class Phase : std::uint8_t { kBoot, kBulk, kReadBack };

  struct OutstandingRequest {
    DiskRequest request;
    TimePoint issue_time;
  };

  [[nodiscard]] double get_elapsed_seconds() const {
    return to_seconds(loop_.get_time() - power_on_time_);
  }

  // An abandoned boot's unfinished phases end with it.
  void record_boot_end() {
    record_.boot_time_s = std::max(0.0, get_elapsed_seconds());
    for (double* time_s :
         {&record_.connect_time_s, &record_.one_third_time_s, &record_.two_thirds_time_s}) {
      if (*time_s == 0) *time_s = record_.boot_time_s;
    }
    const PathWaits& waits = job_.schedule.get_waits();
    record_.fast_read_wait_s = to_seconds(waits.fast_reads);
    record_.slow_read_wait_s = to_seconds(waits.slow_reads);
    record_.write_wait_s = to_seconds(waits.writes);
    record_.flush_wait_s = to_seconds(waits.flushes);
    record_.replay_lag_s = to_seconds(waits.timer_lag);
  }

  void complete_request(std::size_t index, Duration latency) {
    job_.schedule.complete_request(index, latency);
    if (phase_ != Phase::kBoot) return;
    ++completed_count_;
    if (completed_count_ == divide_rounding_up(job_.trace->size(), 3))
      record_.one_third_time_s = get_elapsed_seconds();
    if (completed_count_ == divide_rounding_up(2 * job_.trace->size(), 3))
      record_.two_thirds_time_s = get_elapsed_seconds();
  }

  Task<Status> connect_client() {
    std::unique_ptr<DiskClient> client = CO_TRY(co_await connect_to_disk(loop_, job_.disk_address));
    const std::uint64_t expected_size = job_.versions.front().size() * kBlockSize;
    if (client->get_size() != expected_size) {
      co_return make_error(ErrorCode::kCorruption, "wrong disk size: expected={} actual={}",
                           expected_size, client->get_size());
    }
    client_ = std::move(client);
    for (const OutstandingRequest& outstanding : outstanding_requests_)
      client_->submit_request(outstanding.request);
    co_return Status();
  }

  // The first open is retried too, as with QEMU's open-timeout: its agent can be restarting.
  Task<Status> connect_with_retries() {
    const TimePoint deadline = loop_.get_time() + options_.reconnect_timeout;
    for (Duration delay = kInitialReconnectDelay;;
         delay = std::min(2 * delay, kMaxReconnectDelay)) {
      Status status = co_await connect_client();
      if (status || status.error().code == ErrorCode::kCorruption ||
          status.error().code == ErrorCode::kInvalidArgument ||
          loop_.get_time() + delay > deadline) {
        co_return status;
      }
      if (delay > kInitialReconnectDelay) {
        log_warning("connect_failed", "desktop={} error=\"{}\"", job_.plan.id,
                    status.error().message);
      }
      co_await sleep_for(loop_, delay);
    }
  }

  // Returns only when the disk is unusable.
  Task<Status> maintain_connection() {
    while (true) {
      Status status = co_await client_->receive_replies(*this);
      client_.reset();
      if (status.error().code != ErrorCode::kUnavailable) co_return status;
      CO_TRY(co_await connect_with_retries());
      ++results_.reconnect_count;
      ++record_.reconnect_count;
    }
  }

  void abandon_disk(const Status& status) {
    log_error("disk_unusable", "desktop={} error=\"{}\"", job_.plan.id, status.error().message);
    ++results_.errors.failed_requests;
    is_abandoned_ = true;
    state_changes_.notify_all();
  }

  // Returns whether every request of the schedule was answered.
  Task<bool> run_schedule() {
    timeline_start_ = loop_.get_time();
    issue_due_requests();
    while (!job_.schedule.is_complete() && !is_abandoned_)
      co_await state_changes_.wait_for_notification();
    co_return !is_abandoned_;
  }

  Task<bool> run_next_trace(Trace trace, Duration think_time) {
    job_.trace = std::make_shared<Trace>(std::move(trace));
    job_.schedule = TraceSchedule(*job_.trace, think_time);
    content_seed_ = mix_bits(content_seed_);
    co_return co_await run_schedule();
  }

  void issue_due_requests() {
    while (const std::optional<Duration> due_time = job_.schedule.get_next_due_time()) {
      const TimePoint now = loop_.get_time();
      const TimePoint deadline = timeline_start_ + *due_time;
      if (deadline - now < kMinSleepTime) {
        issue_request(job_.schedule.issue_next_request(std::max(now - deadline, Duration())), now);
      } else if (options_.may_block_loop && outstanding_requests_.empty() &&
                 deadline - now <= kMaxBlockingSleepTime) {
        std::this_thread::sleep_for(deadline - now);
        record_latency(results_.timer_lag, loop_.get_time() - deadline);
      } else {
        think_timer_ = loop_.start_timer(deadline - now, [this, deadline] {
          record_latency(results_.timer_lag, loop_.get_time() - deadline);
          issue_due_requests();
        });
        return;
      }
    }
    if (job_.schedule.is_complete()) state_changes_.notify_all();
  }

  void issue_request(std::size_t index, TimePoint now) {
    const TraceRecord& record = (*job_.trace)[index];
    if (options_.skips_writes && !is_read(record)) return complete_request(index, 0s);
    const DiskRequest request = {.tag = index,
                                 .operation = record.operation,
                                 .offset = record.offset,
                                 .length = record.length,
                                 .content = record.operation == Operation::kWrite
                                                ? derive_seed({content_seed_, index})
                                                : kZeroContent};
    outstanding_requests_.push_back({request, now});
    if (client_) client_->submit_request(request);
  }

  void handle_read_data(std::uint64_t disk_offset, ByteSpan data) override {
    const auto report_error = [&](std::string_view event, std::uint64_t& count) {
      log_error(event, "desktop={} offset={} length={}", job_.plan.id, disk_offset, data.size());
      ++count;
    };
    switch (model_.check_read(disk_offset, data)) {
      case ReadVerdict::kCorrect:
        return;
      case ReadVerdict::kWrongBytes:
        return report_error("wrong_bytes", results_.errors.wrong_reads);
      case ReadVerdict::kLostWrite:
        return report_error("lost_write", results_.errors.lost_writes);
      case ReadVerdict::kMixedVersion:
        return report_error("mixed_version", results_.errors.mixed_version_reads);
    }
  }

  void handle_completion(std::uint64_t tag, const Status& status) override {
    const auto entry = std::ranges::find(
        outstanding_requests_, tag,
        [](const OutstandingRequest& outstanding) { return outstanding.request.tag; });
    const auto [request, issue_time] = *entry;
    outstanding_requests_.erase(entry);
    const Duration latency = loop_.get_time() - issue_time;
    if (!status) {
      log_error("request_failed", "desktop={} offset={} length={} error=\"{}\"", job_.plan.id,
                request.offset, request.length, status.error().message);
      ++results_.errors.failed_requests;
    }
    if (request.operation != Operation::kRead && request.length > 0) {
      const bool is_specified = status && request.operation != Operation::kTrim;
      model_.record_write({request.offset, request.length},
                          is_specified ? std::optional(request.content) : std::nullopt);
    }
    record_request(request, issue_time, latency);
    complete_request(tag, latency);
    issue_due_requests();
  }

  void record_request(const DiskRequest& request, TimePoint issue_time, Duration latency) {
    if (phase_ == Phase::kBulk) {
      record_latency(results_.bulk_latency, latency);
    } else if (phase_ == Phase::kReadBack) {
      results_.read_back_bytes += request.length;
    } else if (request.operation == Operation::kRead) {
      record_latency(results_.read_latency, latency);
      results_.read_bytes += request.length;
      const Duration start = issue_time - storm_start_;
      record_read_interval(results_.seconds, to_seconds(start), to_seconds(start + latency),
                           request.length);
    } else if (request.operation == Operation::kFlush) {
      record_latency(results_.flush_latency, latency);
    } else {
      record_latency(results_.write_latency, latency);
      results_.written_bytes += request.length;
    }
  }

  AsioEventLoop& loop_;
  DesktopJob job_;
  DesktopReplayOptions options_;
  TimePoint storm_start_;
  TimePoint power_on_time_;
  TimePoint timeline_start_;
  ReplayResults& results_;
  std::uint64_t content_seed_;
  DiskModel model_;
  BootRecord record_;
  std::size_t completed_count_ = 0;
  Phase phase_ = Phase::kBoot;
  bool is_abandoned_ = false;
  std::vector<OutstandingRequest> outstanding_requests_;
  WaitQueue state_changes_;
  Timer think_timer_;
  std::unique_ptr<DiskClient> client_;  // Null while disconnected.
  TaskScope connection_scope_;
};

}  // namespace

std::vector<DesktopJob> make_desktop_jobs(const Workload& workload,
                                          std::span<const std::string> disk_addresses,
                                          const DiskResetFunction& reset_disk) {
  BOOTCACHE_ASSERT(disk_addresses.size() == workload.desktops.size());
  std::vector<DesktopJob> jobs;
  for (const DesktopPlan& plan : workload.desktops) {
    const std::shared_ptr<const Trace> trace = make_desktop_trace(workload, plan);
    jobs.push_back({.plan = plan,
                    .disk_address = disk_addresses[jobs.size()],
                    .versions = workload.images[plan.image_index].versions,
                    .trace = trace,
                    .schedule = TraceSchedule(*trace, from_seconds(plan.think_time_s)),
                    .bulk_trace = make_bulk_trace(workload, plan)});
    DesktopJob& job = jobs.back();
    const double bulk_bytes = count_bytes(job.bulk_trace, Operation::kRead) +
                              count_bytes(job.bulk_trace, Operation::kWrite);
    job.bulk_think_time = from_seconds(bulk_bytes / workload.options.bulk_bytes_per_second);
    if (reset_disk && resets_desktops_after_boot(workload.options))
      job.reset_disk = std::bind_front(reset_disk, plan);
  }
  return jobs;
}

Task<> replay_desktop(AsioEventLoop& loop, DesktopJob job, DesktopReplayOptions options,
                      TimePoint storm_start, ReplayResults& results) {
  DesktopReplay replay(loop, std::move(job), options, storm_start, results);
  co_await replay.run_desktop();
}

}  // namespace bootcache::bench
