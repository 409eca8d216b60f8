#include "common/async/async.h"

namespace bootcache {
namespace {

Task<> run_worker(std::size_t& next_index, std::size_t task_count,
                  Function<Task<>(std::size_t)>& make_task) {
  while (next_index < task_count) co_await make_task(next_index++);
}

Task<> run_unless_failed(Function<Task<Status>(std::size_t)>& make_task, std::size_t index,
                         Status& combined_status) {
  if (!combined_status) co_return;
  Status status = co_await make_task(index);
  if (combined_status) combined_status = std::move(status);
}

}  // namespace

Task<> sleep_for(EventLoop& loop, Duration delay) {
  WaitQueue never_notified(loop);
  co_await never_notified.wait_for_notification(delay);
}

Task<> run_concurrently(EventLoop& loop, std::size_t task_count, std::size_t max_concurrency,
                        Function<Task<>(std::size_t)> make_task) {
  std::size_t next_index = 0;
  WaitQueue worker_finished(loop);
  TaskScope workers;
  for (std::size_t count = 0; count < max_concurrency && next_index < task_count; ++count) {
    workers.spawn_task(run_worker(next_index, task_count, make_task),
                       [&] { worker_finished.notify_all(); });
  }
  while (!workers.is_empty()) co_await worker_finished.wait_for_notification();
}

Task<Status> run_until_first_error(EventLoop& loop, std::size_t task_count,
                                   std::size_t max_concurrency,
                                   Function<Task<Status>(std::size_t)> make_task) {
  Status combined_status;
  co_await run_concurrently(loop, task_count, max_concurrency, [&](std::size_t index) {
    return run_unless_failed(make_task, index, combined_status);
  });
  co_return combined_status;
}

}  // namespace bootcache
