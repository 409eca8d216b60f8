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
  std::vector<std::jthread> workers;
  while (workers.size() + 1 < thread_count_) {
    workers.emplace_back([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (!try_run_batch()) std::this_thread::yield();
      }
    });
  }
  const TimePoint start_time = partitions_.front().clock_.get_time();
  const TimePoint end_time = start_time + duration;
  for (TimePoint due_time = start_time; window_end_ < end_time;
       due_time = std::min(std::ranges::min(batch_due_times_), end_time)) {
    ++window_number_;
    window_end_ = std::min(due_time + lookahead_, end_time);
    runs_all_partitions_ = due_time == start_time || window_end_ == end_time;
    released_batch_count_ += batch_due_times_.size();
    while (finished_batch_count_ < released_batch_count_) {
      if (!try_run_batch()) std::this_thread::yield();
    }
  }
}

bool ParallelClock::try_run_batch() {
  std::uint64_t batch_number = claimed_batch_count_;
  do {
    if (batch_number >= released_batch_count_) return false;
  } while (!claimed_batch_count_.compare_exchange_weak(batch_number, batch_number + 1));
  const std::size_t batch_count = batch_due_times_.size();
  TimePoint due_time = TimePoint::max();
  for (std::size_t index = batch_number % batch_count; index < partitions_.size();
       index += batch_count)
    due_time = std::min(due_time, partitions_[index].run_window());
  batch_due_times_[batch_number % batch_count] = due_time;
  ++finished_batch_count_;
  return true;
}

}  // namespace bootcache
