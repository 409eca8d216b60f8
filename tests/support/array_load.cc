#include "support/array_load.h"

#include <algorithm>

#include "common/async/async.h"
#include "support/starved_loop.h"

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

ArrayLoad::Reader::Reader(ArrayLoad& load)
    : loop(load.clock_),
      scheduler({loop, load.process_.random, load.process_.metrics}, load.layout_,
                load.options_.queue_order),
      path_delay(load.options_.seed + load.readers_.size()) {}

ArrayLoad::ArrayLoad(const ArrayLoadOptions& options)
    : options_(options),
      process_(clock_, options.seed),
      array_(clock_, nullptr, options.array),
      layout_({options.array.reads_per_second * options.rating_factor, options.reader_count}),
      read_counts_(options.reader_count) {
  for (std::size_t index = 0; index < options.reader_count; ++index) {
    Reader& reader = readers_.emplace_back(*this);
    if (index < options.starved_reader_count)
      tasks_.spawn_task(
          starve_loop(process_.loop, reader.loop, options.starvation, process_.random()));
    if (options.compares_delays) tasks_.spawn_task(compare_delays(index));
  }
  tasks_.spawn_task(run_poisson_process(
      options.background_load, [this] { background_latencies_.push_back(array_.enqueue_read()); }));
}

Task<Result<Duration>> ArrayLoad::read_block(std::size_t reader_index, Priority priority,
                                             VersionFile file) {
  Demand demand(priority);
  Reader& reader = readers_[reader_index];
  if (reader_index < options_.starved_reader_count) co_await sleep_for(reader.loop, 1us);
  const TimePoint arrival_time = clock_.get_time();
  const auto permit = CO_TRY(co_await reader.scheduler.acquire_permit(demand, file));
  const TimePoint issue_time = clock_.get_time();
  Duration latency = array_.enqueue_read();
  if (options_.jitter_probability) {
    latency += draw_duration(3ms);
    if (std::bernoulli_distribution(*options_.jitter_probability)(process_.random))
      latency += draw_duration(30ms);
  }
  if (options_.has_slow_paths) latency += draw_path_delay(reader_index);
  if (reader_index < options_.delayed_reader_count)
    latency += reader.path_delay.get_delay(issue_time);
  co_await sleep_for(reader.loop, latency);
  permit->record_completion(issue_time);
  ++read_counts_[reader_index];
  ++reader.period_read_count;
  reader.period_queue_time += issue_time - arrival_time;
  if (priority.is_idle_only()) ++period_idle_read_count_;
  co_return issue_time - arrival_time;
}

std::size_t ArrayLoad::select_reader() { return process_.random() % options_.reader_count; }

void ArrayLoad::saturate_readers(std::size_t active_count, Duration ramp_duration,
                                 ReadClass read_class) {
  const std::size_t queue_depth = std::max<std::size_t>(32, 4096 / active_count);
  for (std::size_t reader_index = 0; reader_index < active_count; ++reader_index) {
    const Duration start_delay = draw_duration(ramp_duration);
    for (std::size_t count = 0; count < queue_depth; ++count) {
      tasks_.spawn_task(read_repeatedly(reader_index, start_delay, {.read_class = read_class}));
    }
  }
}

void ArrayLoad::start_idle_reads() {
  const std::size_t queue_depth = RateController::get_idle_read_limit(layout_.get_array_capacity());
  for (std::size_t index = 0; index < queue_depth * options_.reader_count; ++index) {
    tasks_.spawn_task(read_repeatedly(index / queue_depth, 0s, kIdlePreload));
  }
}

void ArrayLoad::start_random_reads(double load, int burst_size) {
  tasks_.spawn_task(run_poisson_process(load / burst_size, [this, burst_size] {
    const std::size_t reader_index = select_reader();
    for (int count = 0; count < burst_size; ++count)
      tasks_.spawn_task(read_block(reader_index, {}), [](const Result<Duration>&) {});
  }));
}

void ArrayLoad::start_clients(std::size_t client_count, ReadClass read_class) {
  for (std::size_t count = 0; count < client_count; ++count)
    tasks_.spawn_task(run_client(read_class));
}

ArrayLoad::Report ArrayLoad::run_for(Duration duration) {
  period_idle_read_count_ = 0;
  background_latencies_.clear();
  clock_.advance_time(duration);
  const auto divide = [](Duration time, std::int64_t count) { return time / std::max(count, 1L); };
  Report report{.background_p99 = get_quantile(background_latencies_, 0.99),
                .first_reader_queue_time =
                    divide(readers_[0].period_queue_time, readers_[0].period_read_count)};
  Duration queue_time{};
  std::uint64_t read_count = 0;
  for (Reader& reader : readers_) {
    queue_time += std::exchange(reader.period_queue_time, {});
    read_count += std::exchange(reader.period_read_count, 0);
  }
  const double max_read_count = to_seconds(duration) * options_.array.reads_per_second;
  report.utilization = (read_count + background_latencies_.size()) / max_read_count;
  report.idle_utilization = period_idle_read_count_ / max_read_count;
  report.mean_queue_time = divide(queue_time, read_count);
  return report;
}

Duration ArrayLoad::draw_duration(Duration max_duration) {
  return Duration(process_.random() % (max_duration.count() + 1));
}

// The median is 2 to 7 ms, depending on the reader. One period of 100 ms in 20 has a further 20 to
// 100 ms; for every tenth reader, one in 4.
Duration ArrayLoad::draw_path_delay(std::size_t reader_index) {
  Reader& reader = readers_[reader_index];
  if (clock_.get_time() >= reader.spike_end_time) {
    const bool has_spike = process_.random() % (reader_index % 10 == 9 ? 4 : 20) == 0;
    reader.spike = has_spike ? 20ms + draw_duration(80ms) : 0ms;
    reader.spike_end_time = clock_.get_time() + 100ms;
  }
  const double median_seconds = 1e-3 * (2 + (reader_index + 2) % 6);
  return reader.spike +
         from_seconds(median_seconds * std::lognormal_distribution(0.0, 0.5)(process_.random));
}

Task<> ArrayLoad::compare_delays(std::size_t reader_index) {
  Reader& reader = readers_[reader_index];
  DelayEstimator& estimator = reader.scheduler.get_delay_estimator();
  const std::array peer_indexes = {select_reader(), select_reader(), select_reader()};
  co_await sleep_for(reader.loop, draw_duration(200ms));
  while (true) {
    co_await sleep_for(reader.loop, 200ms);
    const std::optional<Duration> local_mean = estimator.get_local_mean(clock_.get_time());
    if (!local_mean) continue;
    Duration min_mean = *local_mean;
    for (const std::size_t index : peer_indexes) {
      const DelayEstimator& peer = readers_[index].scheduler.get_delay_estimator();
      min_mean = std::min(min_mean, peer.get_local_mean(clock_.get_time()).value_or(min_mean));
    }
    estimator.compare_delays(*local_mean, min_mean, clock_.get_time());
  }
}

Task<> ArrayLoad::run_client(ReadClass read_class) {
  constexpr int kBootReadCount = 800;
  const Duration think_time = read_class == ReadClass::kDemand ? 10s : 0s;
  co_await sleep_for(process_.loop, draw_duration(think_time));
  while (true) {
    const TimePoint start_time = clock_.get_time();
    for (int count = 0; count < kBootReadCount; ++count) {
      co_await sleep_for(process_.loop, draw_duration(2 * think_time / kBootReadCount));
      const Result<Duration> result =
          co_await read_block(select_reader(), {.read_class = read_class,
                                                .waiter_count = 1,
                                                .boot_age = clock_.get_time() - start_time});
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
          load.read_block(load.select_reader(), {.read_class = ReadClass::kPrefetch,
                                                 .admission = Admission::kUnlessSaturated}),
          [&](const Result<Duration>& result) { report.declined_count += result ? 0 : 1; });
    }
    report.demand_queue_times.push_back(co_await queue_time);
    report.demand_latencies.push_back(loop.get_time() - start_time);
    co_await sleep_for(loop, think_time);
  }
  co_return report;
}

}  // namespace bootcache
