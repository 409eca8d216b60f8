#include "storm_simulation/boot_replay.h"

#include "bench/replay/trace_schedule.h"
#include "common/async/async.h"
#include "common/byte_range.h"

namespace bootcache {
namespace {

// Replays a trace on a device. A request that hits costs one timer and no task.
class TraceReplay {
 public:
  TraceReplay(const BootContext& context, BlockDevice& device, const Trace& trace,
              Duration think_time)
      : context_(context),
        device_(device),
        trace_(trace),
        schedule_(trace, think_time),
        start_time_(context.loop.get_time()),
        completion_(context.loop) {}

  Task<> run_requests() {
    issue_due_requests();
    co_await completion_;
    co_await sleep_for(context_.loop, schedule_.get_end_time() - get_elapsed_time());
  }

 private:
  [[nodiscard]] Duration get_elapsed_time() const { return context_.loop.get_time() - start_time_; }

  void issue_due_requests() {
    if (is_timer_pending_) return;
    while (const std::optional<Duration> due_time = schedule_.get_next_due_time()) {
      if (*due_time > get_elapsed_time()) {
        is_timer_pending_ = true;
        return context_.loop.post_delayed_callback(*due_time - get_elapsed_time(), [this] {
          is_timer_pending_ = false;
          issue_due_requests();
        });
      }
      issue_request(schedule_.issue_next_request());
    }
    if (schedule_.is_complete() && !completion_.is_ready()) completion_.set_value();
  }

  void issue_request(std::size_t index) {
    const TraceRecord& record = trace_[index];
    const StormCosts& costs = context_.costs;
    if (!is_read(record)) {
      return schedule_.complete_request(
          index, context_.cores.enqueue_work(costs.request_time) +
                     (record.operation == Operation::kFlush ? costs.flush_time : 0s));
    }
    ReadSegments segments;
    if (device_.try_read_cached({record.offset, record.length}, segments))
      return complete_read(index, 0s);
    reads_.spawn_task(read_range(index));
  }

  Task<> read_range(std::size_t index) {
    const Duration issue_time = get_elapsed_time();
    if (!co_await device_.read_range({trace_[index].offset, trace_[index].length}))
      ++context_.results.errors.failed_requests;
    complete_read(index, get_elapsed_time() - issue_time);
    issue_due_requests();
  }

  void complete_read(std::size_t index, Duration agent_time) {
    const Duration latency = agent_time + context_.cores.enqueue_work(context_.costs.request_time);
    record_latency(context_.results.read_latency, latency);
    schedule_.complete_request(index, latency);
  }

  const BootContext& context_;
  BlockDevice& device_;
  std::span<const TraceRecord> trace_;
  bench::TraceSchedule schedule_;
  TimePoint start_time_;
  bool is_timer_pending_ = false;
  Future<> completion_;
  TaskScope reads_;
};

void record_needed_blocks(const Trace& trace, float start_s, StormVersion& version) {
  for (const TraceRecord& record : trace) {
    if (!is_read(record)) continue;
    for (const std::uint64_t index : get_block_indexes({record.offset, record.length})) {
      const std::atomic_ref first_time_s(version.first_need_times_s[index]);
      float old_time_s = first_time_s;
      while (start_s < old_time_s && !first_time_s.compare_exchange_weak(old_time_s, start_s)) {
      }
    }
  }
}

}  // namespace

Task<> replay_boot(BootContext context, const bench::DesktopPlan& plan, ParallelHost& host,
                   StormVersion& version) {
  co_await sleep_for(context.loop, from_seconds(plan.start_s));
  const TimePoint power_on_time = context.loop.get_time();
  const std::shared_ptr<const Trace> trace = make_desktop_trace(context.workload, plan);
  record_needed_blocks(*trace, static_cast<float>(plan.start_s), version);
  SimulatedClient client(host.hypervisor, plan.id);
  const Result<std::uint64_t> disk_size = co_await client.open_disk();
  if (disk_size) {
    TraceReplay replay(context, client.get_device(), *trace, from_seconds(plan.think_time_s));
    co_await replay.run_requests();
  }
  context.results.boots.push_back(
      {.desktop_id = plan.id,
       .host_index = plan.host_index,
       .is_scan = plan.is_scan,
       .is_complete = static_cast<bool>(disk_size),
       .start_s = plan.start_s,
       .boot_time_s = to_seconds(context.loop.get_time() - power_on_time),
       .think_time_s = plan.think_time_s});
}

}  // namespace bootcache
