#pragma once

#include <deque>
#include <utility>

#include "common/async/event_loop.h"
#include "common/async/task.h"

namespace bootcache {

// Starts a task for each item in FIFO order, with limited concurrency. Destruction cancels the
// tasks, so declare the queue after the members that they use.
template <typename Item>
class WorkQueue {
 public:
  WorkQueue(std::size_t max_concurrency, Function<Task<>(Item)> process_item)
      : max_concurrency_(max_concurrency), process_item_(std::move(process_item)) {}

  // Below the limit, this runs the oldest item's task inline until it first suspends.
  void enqueue_item(Item item) {
    items_.push_back(std::move(item));
    if (worker_count_ < max_concurrency_) workers_.spawn_task(run_worker());
  }

 private:
  Task<> run_worker() {
    ++worker_count_;
    while (!items_.empty()) {
      Task<> task = process_item_(std::move(items_.front()));
      items_.pop_front();
      co_await task;
    }
    --worker_count_;
  }

  std::size_t max_concurrency_;
  Function<Task<>(Item)> process_item_;
  std::deque<Item> items_;
  std::size_t worker_count_ = 0;
  TaskScope workers_;
};

}  // namespace bootcache
