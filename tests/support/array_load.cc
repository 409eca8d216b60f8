#include "support/array_load.h"

#include <algorithm>

#include "common/async/async.h"

namespace bootcache {

Task<Result<ArrayExtent>> FixedArrayLayout::locate_block(BlockRequest request) {
  co_return ArrayExtent{.object = request.address.file == VersionFile::kData ? "data" : "map",
                        .offset = request.address.index * kBlockSize,
                        .length = kBlockSize};
}

Duration get_quantile(std::vector<Duration> samples, double quantile) {
  const auto sample = samples.begin() + std::lround(quantile * (samples.size() - 1));
  std::ranges::nth_element(samples, sample);
  return *sample;
}

ArrayLoad::ArrayLoad(const ArrayLoadOptions& options)
    : options_(options),
      process_(clock_, options.seed),
      array_(clock_, nullptr, options.array),
      layout_({options.array.reads_per_second, options.reader_count}),
      read_counts_(options.reader_count),
      path_delays_(options.reader_count) {
  for (std::size_t index = 0; index < options.reader_count; ++index) {
    schedulers_.emplace_back(process_.get_runtime(), layout_, options.queue_order);
  }
  tasks_.spawn_task(run_poisson_process(
      options.background_load, [this] { background_latencies_.push_back(array_.enqueue_read()); }));
}

Task<Result<Duration>> ArrayLoad::read_block(std::size_t reader_index, Priority priority,
                                             VersionFile file) {
  Demand demand(priority);
  const TimePoint arrival_time = clock_.get_time();
  const auto permit = CO_TRY(co_await schedulers_[reader_index].acquire_permit(demand, file));
  const TimePoint issue_time = clock_.get_time();
  Duration latency = array_.enqueue_read();
  if (options_.jitter_probability) {
    latency += draw_duration(3ms);
    if (std::bernoulli_distribution(*options_.jitter_probability)(process_.random))
      latency += draw_duration(30ms);
  }
  if (options_.has_slow_paths) latency += draw_path_delay(reader_index);
  co_await sleep_for(process_.loop, latency);
  permit->record_completion(issue_time);
  ++read_counts_[reader_index];
  ++period_read_count_;
  if (priority.is_idle_only()) ++period_idle_read_count_;
  co_return issue_time - arrival_time;
}

std::size_t ArrayLoad::select_reader() { return process_.random() % options_.reader_count; }

void ArrayLoad::saturate_readers(std::size_t active_count, Duration ramp_duration,
                                 Urgency urgency) {
  const std::size_t queue_depth = std::max<std::size_t>(32, 4096 / active_count);
  for (std::size_t reader_index = 0; reader_index < active_count; ++reader_index) {
    const Duration start_delay = draw_duration(ramp_duration);
    for (std::size_t count = 0; count < queue_depth; ++count) {
      tasks_.spawn_task(read_repeatedly(reader_index, start_delay, {.urgency = urgency}));
    }
  }
}

void ArrayLoad::start_idle_reads() {
  const std::size_t queue_depth = IdleWindow::get_read_limit(layout_.get_array_capacity());
  for (std::size_t index = 0; index < queue_depth * options_.reader_count; ++index) {
    tasks_.spawn_task(read_repeatedly(index / queue_depth, 0s, kIdlePriority));
  }
}

void ArrayLoad::start_random_reads(double load) {
  tasks_.spawn_task(run_poisson_process(load, [this] {
    tasks_.spawn_task(read_block(select_reader(), {}), [](const Result<Duration>&) {});
  }));
}

void ArrayLoad::start_clients(std::size_t client_count, Urgency urgency) {
  for (std::size_t count = 0; count < client_count; ++count) tasks_.spawn_task(run_client(urgency));
}

ArrayLoad::Report ArrayLoad::run_for(Duration duration) {
  period_read_count_ = period_idle_read_count_ = 0;
  background_latencies_.clear();
  clock_.advance_time(duration);
  return {.utilization = (period_read_count_ + background_latencies_.size()) /
                         (to_seconds(duration) * options_.array.reads_per_second),
          .background_p99 = get_quantile(background_latencies_, 0.99),
          .idle_utilization =
              period_idle_read_count_ / (to_seconds(duration) * options_.array.reads_per_second)};
}

Duration ArrayLoad::draw_duration(Duration max_duration) {
  return Duration(process_.random() % (max_duration.count() + 1));
}

// The median is 2 to 7 ms, depending on the reader. One period of 100 ms in 20 has a further 20 to
// 100 ms; for every tenth reader, one in 4.
Duration ArrayLoad::draw_path_delay(std::size_t reader_index) {
  PathDelay& spike = path_delays_[reader_index];
  if (clock_.get_time() >= spike.end_time) {
    const bool has_spike = process_.random() % (reader_index % 10 == 9 ? 4 : 20) == 0;
    spike = {has_spike ? 20ms + draw_duration(80ms) : 0ms, clock_.get_time() + 100ms};
  }
  const double median_seconds = 1e-3 * (2 + (reader_index + 2) % 6);
  return spike.delay +
         from_seconds(median_seconds * std::lognormal_distribution(0.0, 0.5)(process_.random));
}

Task<> ArrayLoad::run_client(Urgency urgency) {
  constexpr int kBootReadCount = 800;
  const Duration think_time = urgency == Urgency::kBoot ? 10s : 0s;
  co_await sleep_for(process_.loop, draw_duration(think_time));
  while (true) {
    const TimePoint start_time = clock_.get_time();
    for (int count = 0; count < kBootReadCount; ++count) {
      co_await sleep_for(process_.loop, draw_duration(2 * think_time / kBootReadCount));
      const Result<Duration> result = co_await read_block(
          select_reader(),
          {.urgency = urgency, .waiter_count = 1, .boot_age = clock_.get_time() - start_time});
      BOOTCACHE_ASSERT(result);
    }
  }
}

Task<> ArrayLoad::read_repeatedly(std::size_t reader_index, Duration start_delay,
                                  Priority priority) {
  co_await sleep_for(process_.loop, start_delay);
  while (co_await read_block(reader_index, priority)) {
  }
}

Task<> ArrayLoad::run_poisson_process(double load, Function<void()> on_arrival) {
  std::exponential_distribution interval_seconds(load * options_.array.reads_per_second);
  while (true) {
    co_await sleep_for(process_.loop, from_seconds(interval_seconds(process_.random)));
    on_arrival();
  }
}

Task<ColdBootReport> run_cold_boot(ArrayLoad& load, int miss_count, int readahead_count,
                                   Duration think_time) {
  EventLoop& loop = load.get_loop();
  ColdBootReport report;
  TaskScope reads;
  for (int miss_index = 0; miss_index < miss_count; ++miss_index) {
    const TimePoint start_time = loop.get_time();
    const Future<Duration> queue_time(loop);
    reads.spawn_task(load.read_block(load.select_reader(), {}),
                     [&](const Result<Duration>& result) { queue_time.set_value(*result); });
    for (int count = 0; count < readahead_count; ++count) {
      reads.spawn_task(
          load.read_block(load.select_reader(), {.urgency = Urgency::kSpeculation}),
          [&](const Result<Duration>& result) { report.declined_count += result ? 0 : 1; });
    }
    report.demand_queue_times.push_back(co_await queue_time);
    report.demand_latencies.push_back(loop.get_time() - start_time);
    co_await sleep_for(loop, think_time);
  }
  co_return report;
}

}  // namespace bootcache
