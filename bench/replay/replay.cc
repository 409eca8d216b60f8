#include "bench/replay/replay.h"

#include <sys/prctl.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <fstream>
#include <set>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

constexpr Duration kProgressInterval = 20s;
constexpr Duration kSampleInterval = 1s;

// Asio polls its descriptors without blocking while a handler is queued.
void prevent_sleep(boost::asio::io_context& context) {
  boost::asio::post(context, [&context] { prevent_sleep(context); });
}

void run_loop(AsioEventLoop& loop, ReplayResults& results, bool uses_busy_polling) {
  if (uses_busy_polling) {
    prevent_sleep(loop.get_io_context());
  }
  ::prctl(PR_SET_TIMERSLACK, 1);  // By default, each sleep takes up to 50 us longer.
  loop.run_until_stopped();
  std::ifstream("/proc/thread-self/schedstat") >> results.cpu_time_ns >> results.run_queue_time_ns;
}

}  // namespace

Replay::Replay(const ReplayOptions& options, std::vector<DesktopJob> jobs,
               const std::vector<BackgroundOptions>& background_clients, TimePoint storm_start)
    : running_desktop_count_(jobs.size()),
      deadline_(storm_start),
      sampler_(options.daemon_pids, storm_start) {
  const std::size_t desktop_thread_count =
      options.thread_count == 0 ? jobs.size() : std::min(options.thread_count, jobs.size());
  workers_.resize(desktop_thread_count);
  DesktopReplayOptions desktop_options = options.desktop;
  desktop_options.may_block_loop =
      desktop_thread_count == jobs.size() && !options.uses_busy_polling;
  // Desktops that boot at the same time go to different threads.
  std::ranges::sort(jobs, {}, [](const DesktopJob& job) { return job.plan.start_s; });
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    deadline_ = storm_start + from_seconds(jobs[index].plan.start_s) + options.timeout;
    Worker& worker = workers_[index % desktop_thread_count];
    worker.tasks.spawn_task(replay_desktop(worker.loop, std::move(jobs[index]), desktop_options,
                                           storm_start, worker.results),
                            [this] { --running_desktop_count_; });
  }
  if (options.stop_unix_time_s)
    deadline_ = std::min(deadline_, convert_unix_time(*options.stop_unix_time_s));
  // A thread each, so that their latency does not include the desktops' work.
  for (const BackgroundOptions& client : background_clients) {
    Worker& worker = workers_.emplace_back();
    worker.tasks.spawn_task(
        run_background_client(worker.loop, client, storm_start, worker.results));
  }
  schedule_sample(workers_.emplace_back().loop, storm_start);
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    workers_[index].thread =
        std::thread(run_loop, std::ref(workers_[index].loop), std::ref(workers_[index].results),
                    options.uses_busy_polling && index < desktop_thread_count);
  }
}

Replay::~Replay() { stop_workers(); }

Result<ReplayResults> Replay::wait_for_results() {
  const auto is_finished = [this] {
    return running_desktop_count_ == 0 || get_steady_time() >= deadline_;
  };
  while (!TRY(wait_until(is_finished, get_steady_time() + kProgressInterval))) {
    log_info("replay_progress", "remaining_desktops={}", running_desktop_count_.load());
  }
  stop_workers();
  sampler_.take_sample();
  ReplayResults results;
  for (const Worker& worker : workers_) merge_replay_results(results, worker.results);
  std::set<std::uint32_t> host_indexes;
  for (const BootRecord& boot : results.boots) host_indexes.insert(boot.host_index);
  results.machines = {{.host_indexes = {host_indexes.begin(), host_indexes.end()},
                       .samples = sampler_.get_samples()}};
  results.stolen_cores = {get_rate(sum_samples(results.machines[0]), &MachineSample::steal_ms)};
  std::ranges::sort(results.boots, {}, &BootRecord::start_s);
  return results;
}

void Replay::schedule_sample(AsioEventLoop& loop, TimePoint time) {
  sample_timer_ = loop.start_timer(time - get_steady_time(), [this, &loop, time] {
    sampler_.take_sample();
    schedule_sample(loop, time + kSampleInterval);
  });
}

void Replay::stop_workers() {
  for (Worker& worker : workers_) {
    worker.loop.request_stop();
    if (worker.thread.joinable()) worker.thread.join();
    worker.tasks.cancel_tasks();
  }
}

}  // namespace bootcache::bench
