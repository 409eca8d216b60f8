#include "bench/replay/replay.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <fstream>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

constexpr Duration kProgressInterval = 20s;

// Asio polls its descriptors without blocking while a handler is queued.
void prevent_sleep(boost::asio::io_context& context) {
  boost::asio::post(context, [&context] { prevent_sleep(context); });
}

void run_loop(AsioEventLoop& loop, ReplayResults& results, bool uses_busy_polling) {
  if (uses_busy_polling) {
    prevent_sleep(loop.get_io_context());
  }
  loop.run_until_stopped();
  std::ifstream("/proc/thread-self/schedstat") >> results.cpu_time_ns >> results.run_queue_time_ns;
}

}  // namespace

Replay::Replay(const ReplayOptions& options, std::vector<DesktopJob> jobs,
               const std::vector<BackgroundOptions>& background_clients, TimePoint storm_start)
    : running_desktop_count_(jobs.size()), deadline_(storm_start) {
  const std::size_t desktop_thread_count =
      options.thread_count == 0 ? jobs.size() : std::min(options.thread_count, jobs.size());
  workers_.resize(desktop_thread_count);
  // Desktops that boot at the same time go to different threads.
  std::ranges::sort(jobs, {}, [](const DesktopJob& job) { return job.plan.start_s; });
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    deadline_ = storm_start + from_seconds(jobs[index].plan.start_s) + options.timeout;
    Worker& worker = workers_[index % desktop_thread_count];
    worker.tasks.spawn_task(replay_desktop(worker.loop, std::move(jobs[index]), options.desktop,
                                           storm_start, worker.results),
                            [this] { --running_desktop_count_; });
  }
  // A thread each, so that their latency does not include the desktops' work.
  for (const BackgroundOptions& client : background_clients) {
    Worker& worker = workers_.emplace_back();
    worker.tasks.spawn_task(
        run_background_client(worker.loop, client, storm_start, worker.results));
  }
  steal_time_timer_ = workers_.emplace_back().loop.start_timer(
      storm_start - get_steady_time(), [this] { steal_time_meter_.emplace(); });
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
  ReplayResults results;
  for (const Worker& worker : workers_) merge_replay_results(results, worker.results);
  if (steal_time_meter_) results.stolen_cores = {steal_time_meter_->measure_stolen_cores()};
  std::ranges::sort(results.boots, {}, &BootRecord::start_s);
  return results;
}

void Replay::stop_workers() {
  for (Worker& worker : workers_) {
    worker.loop.request_stop();
    if (worker.thread.joinable()) worker.thread.join();
    worker.tasks.cancel_tasks();
  }
}

}  // namespace bootcache::bench
