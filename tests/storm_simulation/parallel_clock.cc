#include "storm_simulation/parallel_clock.h"

#include <algorithm>

#include "common/assert.h"

namespace bootcache {
namespace {

constexpr std::size_t kBatchesPerThread = 6;

}  // namespace

void ParallelClock::Partition::send_callback(Partition& destination, Duration delay,
                                             Callback callback) {
  if (&destination == this) return loop_.post_delayed_callback(delay, std::move(callback));
  BOOTCACHE_ASSERT(delay >= owner_.lookahead_);
  const TimePoint due_time = clock_.get_time() + delay;
  next_due_time_ = std::min(next_due_time_, due_time);
  const std::scoped_lock lock(destination.inbox_mutex_);
  std::vector<RemoteCall>& inbox = destination.inboxes_[owner_.window_number_ % 2];
  inbox.push_back({{index_, inbox.size()}, due_time, std::move(callback)});
}

TimePoint ParallelClock::Partition::run_window() {
  std::vector<RemoteCall>& inbox = inboxes_[(owner_.window_number_ + 1) % 2];
  if (inbox.empty() && next_due_time_ > owner_.window_end_ && !owner_.runs_all_partitions_)
    return next_due_time_;
  std::ranges::sort(inbox, {}, &RemoteCall::order_key);
  for (RemoteCall& call : inbox)
    loop_.post_delayed_callback(call.due_time - clock_.get_time(), std::move(call.callback));
  inbox.clear();
  next_due_time_ = TimePoint::max();
  clock_.advance_time(owner_.window_end_ - clock_.get_time());
  next_due_time_ = std::min(next_due_time_, clock_.get_next_due_time());
  return next_due_time_;
}

void ParallelClock::advance_time(Duration duration) {
  batch_due_times_.resize(std::min(kBatchesPerThread * thread_count_, partitions_.size()));
  const TimePoint start_time = partitions_.front().clock_.get_time();
  end_time_ = start_time + duration;
  is_finished_ = false;
  first_window_number_ = window_number_ + 1;
  release_window(start_time);
  std::vector<std::jthread> workers;
  while (workers.size() + 1 < thread_count_) workers.emplace_back([this] { run_batches(); });
  run_batches();
}

void ParallelClock::release_window(TimePoint start_time) {
  ++window_number_;
  window_end_ = std::min(std::min(start_time, end_time_) + lookahead_, end_time_);
  runs_all_partitions_ = window_number_ == first_window_number_ || window_end_ == end_time_;
  released_batch_count_ += batch_due_times_.size();
}

// The thread that finishes a window releases the next, so none waits for a descheduled idle thread.
void ParallelClock::run_batches() {
  while (true) {
    const std::uint32_t wake_up_count = wake_up_count_;
    if (is_finished_) return;
    std::uint64_t batch_number = claimed_batch_count_;
    if (batch_number >= released_batch_count_) {
      wake_up_count_.wait(wake_up_count);
      continue;
    }
    if (!claimed_batch_count_.compare_exchange_weak(batch_number, batch_number + 1)) continue;
    run_batch(batch_number % batch_due_times_.size());
    if (++finished_batch_count_ % batch_due_times_.size() != 0) continue;
    is_finished_ = window_end_ == end_time_;
    if (!is_finished_) release_window(std::ranges::min(batch_due_times_));
    ++wake_up_count_;
    wake_up_count_.notify_all();
  }
}

void ParallelClock::run_batch(std::size_t batch_index) {
  TimePoint due_time = TimePoint::max();
  for (std::size_t index = batch_index; index < partitions_.size();
       index += batch_due_times_.size())
    due_time = std::min(due_time, partitions_[index].run_window());
  batch_due_times_[batch_index] = due_time;
}

}  // namespace bootcache
