// Prints the tables of journal/array-scheduling.md and journal/speculation.md, in simulated time.
// Usage: array_scheduling [queue-order | idle | slow-readers]
// If NO_COMPARISON is set in the environment, the readers do not compare their delays.

#include <algorithm>
#include <future>

#include "common/async/async.h"
#include "support/array_load.h"

namespace bootcache {
namespace {

constexpr auto kSites = std::to_array<ArrayCapacity>(
    {{15'000, 1}, {4'500, 15}, {15'000, 15}, {15'000, 150}, {15'000, 1000}});

constexpr std::size_t kTenth = SIZE_MAX - 1;  // A reader count that print_queue_row replaces.

ArrayLoadOptions starve_all_readers(ArrayLoadOptions options) {
  options.starved_reader_count = SIZE_MAX;
  options.starvation = bench::kHerdStarvation;
  return options;
}

double to_milliseconds(Duration duration) { return 1000 * to_seconds(duration); }

void print_row(std::string_view title, ArrayLoadOptions options,
               Function<std::string(const ArrayLoadOptions&)> measure_cell) {
  std::vector<std::future<std::string>> cells;
  for (const ArrayCapacity& site : kSites) {
    options.compares_delays = site.reader_count > 1 && std::getenv("NO_COMPARISON") == nullptr;
    options.reader_count = site.reader_count;
    options.array.reads_per_second = site.reads_per_second;
    cells.push_back(std::async(std::launch::async, std::ref(measure_cell), options));
  }
  fmt::print("| {:<42} |", title);
  for (std::future<std::string>& cell : cells) fmt::print(" {:>20} |", cell.get());
  fmt::print("\n");
}

// Prints the worst utilization and background p99 of three seeds.
void print_load_row(std::string_view title, const ArrayLoadOptions& row_options,
                    Duration settling_time, Duration duration,
                    Function<void(ArrayLoad&, std::size_t)> start_load) {
  print_row(title, row_options, [&](ArrayLoadOptions options) {
    ArrayLoad::Report worst{.utilization = 1};
    for (options.seed = 1; options.seed <= 3; ++options.seed) {
      ArrayLoad load(options);
      start_load(load, options.reader_count);
      if (settling_time > 0s) load.run_for(settling_time);
      const ArrayLoad::Report report = load.run_for(duration);
      worst = {std::min(worst.utilization, report.utilization),
               std::max(worst.background_p99, report.background_p99)};
    }
    return fmt::format("{:.0f}%, {:.1f} ms", 100 * worst.utilization,
                       to_milliseconds(worst.background_p99));
  });
}

// Prints the demand reads' median latency and p99 queue time, and the declined readahead.
void print_boot_row(std::string_view title, const ArrayLoadOptions& row_options, bool is_warming) {
  print_row(title, row_options, [&](const ArrayLoadOptions& options) {
    constexpr int kMissCount = 1000;
    constexpr int kReadaheadCount = 16;
    ArrayLoad load(options);
    if (is_warming) load.saturate_readers(options.reader_count, 0s, ReadClass::kPreload);
    const ColdBootReport report =
        run_until_complete(load.get_loop(), run_cold_boot(load, kMissCount, kReadaheadCount, 5ms));
    return fmt::format("{:.1f} ms, {:.1f} ms, {:.1f}%",
                       to_milliseconds(get_quantile(report.demand_latencies, 0.5)),
                       to_milliseconds(get_quantile(report.demand_queue_times, 0.99)),
                       100.0 * report.declined_count / (kMissCount * kReadaheadCount));
  });
}

// Prints the utilization, and the mean queue time of the first reader and of all.
void print_queue_row(std::string_view title, const ArrayLoadOptions& row_options,
                     Duration settling_time, Function<void(ArrayLoad&)> start_load) {
  print_row(title, row_options, [&](ArrayLoadOptions options) {
    for (std::size_t* count : {&options.starved_reader_count, &options.delayed_reader_count})
      if (*count == kTenth) *count = divide_rounding_up(options.reader_count, 10);
    ArrayLoad load(options);
    start_load(load);
    load.run_for(settling_time);
    const ArrayLoad::Report report = load.run_for(5s);
    return fmt::format("{:.0f}%, {:.0f}, {:.0f} ms", 100 * report.utilization,
                       to_milliseconds(report.first_reader_queue_time),
                       to_milliseconds(report.mean_queue_time));
  });
}

void print_slow_reader_table() {
  const auto start_boots = [](ArrayLoad& load) { load.start_clients(1000, ReadClass::kDemand); };
  print_queue_row("Healthy", {}, 12s, start_boots);
  print_queue_row("One starved", {.starved_reader_count = 1}, 12s, start_boots);
  print_queue_row("A tenth starved", {.starved_reader_count = kTenth}, 12s, start_boots);
  print_queue_row("One delayed", {.delayed_reader_count = 1}, 12s, start_boots);
  print_queue_row("A tenth delayed", {.delayed_reader_count = kTenth}, 12s, start_boots);
  const auto start_bursts = [](ArrayLoad& load) { load.start_random_reads(0.4, 8); };
  print_queue_row("Bursts of 8 at 0.4 x capacity", {}, 2s, start_bursts);
  print_queue_row("The same, all starved", starve_all_readers({}), 2s, start_bursts);
  print_queue_row("The same, slow paths", {.has_slow_paths = true}, 2s, start_bursts);
  print_queue_row("The same, half of reads delayed", {.jitter_probability = 0.5}, 2s, start_bursts);
}

void print_window_tables() {
  const auto saturate_all = [](Duration ramp_duration, ReadClass read_class = ReadClass::kDemand) {
    return [=](ArrayLoad& load, std::size_t count) {
      load.saturate_readers(count, ramp_duration, read_class);
    };
  };
  const auto saturate_one = [](ArrayLoad& load, std::size_t) { load.saturate_readers(1, 0s); };
  const auto offer_load = [](double factor) {
    return [=](ArrayLoad& load, std::size_t) { load.start_random_reads(factor); };
  };
  print_load_row("Herd within 200 ms, first 300 ms", {}, 0s, 300ms, saturate_all(200ms));
  print_load_row("Herd at one instant, first 200 ms", {}, 0s, 200ms, saturate_all(0s));
  print_load_row("Prefetch at one instant, first 300 ms", {}, 0s, 300ms,
                 saturate_all(0s, ReadClass::kPrefetch));
  print_load_row("Warm-up at one instant, first 2 s", {}, 0s, 2s,
                 saturate_all(0s, ReadClass::kPreload));
  print_load_row("Saturated", {}, 1s, 5s, saturate_all(200ms));
  print_load_row("Saturated, no noise", {.jitter_probability = std::nullopt}, 1s, 5s,
                 saturate_all(200ms));
  print_load_row("Saturated, 20% of reads delayed", {.jitter_probability = 0.2}, 1s, 5s,
                 saturate_all(200ms));
  print_load_row("Random arrivals at 0.85 x capacity", {}, 0s, 3s, offer_load(0.85));
  print_load_row("Random arrivals at 1.1 x capacity", {}, 0s, 2s, offer_load(1.1));
  print_load_row("Random arrivals at 2 x capacity", {}, 0s, 2s, offer_load(2));
  print_load_row("One active reader", {}, 200ms, 2s, saturate_one);
  print_load_row("Background client at 60%", {.background_load = 0.6}, 1s, 5s, saturate_all(200ms));
  for (const double factor : {2, 5}) {
    print_load_row(fmt::format("Rating of {} x capacity", factor), {.rating_factor = factor}, 2s,
                   5s, saturate_all(200ms));
  }
  for (const auto latency : {10ms, 16ms, 25ms, 100ms}) {
    print_load_row(fmt::format("Saturated, array latency {} ms", latency.count()),
                   {.array = {.latency = latency}}, 10s, 5s, saturate_all(200ms));
  }
  print_load_row("One active reader, array latency 25 ms", {.array = {.latency = 25ms}}, 5s, 2s,
                 saturate_one);
  const auto start_boots = [](ArrayLoad& load, std::size_t) {
    load.start_clients(1000, ReadClass::kDemand);
  };
  const auto start_warm_up = [](ArrayLoad& load, std::size_t) {
    load.start_clients(8000, ReadClass::kPreload);
  };
  print_load_row("All starved, 1,000 boots", starve_all_readers({}), 2s, 3s, start_boots);
  print_load_row("All starved, saturated", starve_all_readers({}), 1s, 5s, saturate_all(200ms));
  print_load_row("All starved, background client at 60%",
                 starve_all_readers({.background_load = 0.6}), 1s, 5s, saturate_all(200ms));
  print_load_row("1,000 boots", {}, 12s, 5s, start_boots);
  print_load_row("Slow paths, 1,000 boots", {.has_slow_paths = true}, 12s, 5s, start_boots);
  print_load_row("Slow paths, warm-up", {.has_slow_paths = true}, 12s, 5s, start_warm_up);
  print_load_row("Slow paths, saturated", {.has_slow_paths = true}, 1s, 5s, saturate_all(200ms));
  print_load_row("Slow paths, background client at 60%",
                 {.background_load = 0.6, .has_slow_paths = true}, 1s, 5s, saturate_all(200ms));
  print_boot_row("Cold boot, no noise", {.jitter_probability = std::nullopt}, false);
  print_boot_row("Cold boot, network noise", {.jitter_probability = 0}, false);
  print_boot_row("Cold boot, 2% of reads delayed", {}, false);
  print_boot_row("Cold boot, 20% of reads delayed", {.jitter_probability = 0.2}, false);
  print_boot_row("Cold boot, slow paths", {.has_slow_paths = true}, false);
  print_boot_row("Cold boot during warm-up", {}, true);
}

// Prints the utilization by idle-time reads, the total, and the background p99.
void print_idle_row(std::string_view title, const ArrayLoadOptions& row_options, double demand_load,
                    Duration settling_time = 3s, Duration duration = 5s) {
  print_row(title, row_options, [&](const ArrayLoadOptions& options) {
    ArrayLoad load(options);
    load.start_idle_reads();
    if (demand_load > 0) load.start_random_reads(demand_load);
    if (settling_time > 0s) load.run_for(settling_time);
    const ArrayLoad::Report report = load.run_for(duration);
    return fmt::format("{:.1f}%, {:.0f}%, {:.1f} ms", 100 * report.idle_utilization,
                       100 * report.utilization, to_milliseconds(report.background_p99));
  });
}

void print_idle_table() {
  print_idle_row("Idle array, first 50 ms", {}, 0, 0s, 50ms);
  print_idle_row("Idle array", {}, 0);
  print_idle_row("Idle array, slow paths", {.has_slow_paths = true}, 0);
  print_idle_row("Idle array, latency 25 ms", {.array = {.latency = 25ms}}, 0);
  for (const double load : {0.4, 0.8, 1.1}) {
    print_idle_row(fmt::format("Demand at {} x capacity", load), {}, load);
  }
  print_idle_row("Background client at 60%", {.background_load = 0.6}, 0);
  print_idle_row("Background client at 90%", {.background_load = 0.9}, 0);
}

// A boot of the long-tail workload at one-tenth scale: 800 dependent reads, uniform over three
// 4 GiB images, in 10 s of think time. Only the first read of a block reaches the array.
Task<Duration> run_long_tail_boot(ArrayLoad& load, Duration start_delay,
                                  std::vector<bool>& is_cached, Random& random) {
  constexpr int kReadCount = 800;
  EventLoop& loop = load.get_loop();
  co_await sleep_for(loop, start_delay);
  const TimePoint start_time = loop.get_time();
  for (int count = 0; count < kReadCount; ++count) {
    co_await sleep_for(loop,
                       from_seconds(std::exponential_distribution(kReadCount / 10.0)(random)));
    const std::size_t block_index = random() % is_cached.size();
    if (is_cached[block_index]) continue;
    is_cached[block_index] = true;
    const Result<Duration> result = co_await load.read_block(
        load.select_reader(), {.waiter_count = 1, .boot_age = loop.get_time() - start_time});
    BOOTCACHE_ASSERT(result);
  }
  co_return loop.get_time() - start_time;
}

void print_queue_order_row(std::string_view title, ArrayScheduler::QueueOrder queue_order) {
  struct Scale {
    std::size_t host_count;
    double reads_per_second;
    std::uint64_t image_size_bytes;
  };
  fmt::print("| {:<34} |", title);
  for (const Scale& scale :
       {Scale{15, 4'500, 4 * kGiB}, Scale{150, 15'000, 40 * kGiB}, Scale{150, 12'000, 40 * kGiB}}) {
    ArrayLoad load({.reader_count = scale.host_count,
                    .array = {.reads_per_second = scale.reads_per_second},
                    .queue_order = queue_order});
    std::vector<bool> is_cached(3 * scale.image_size_bytes / kBlockSize);
    Random random(1);
    std::vector<Task<Duration>> boots;
    while (boots.size() < 40 * scale.host_count) {
      boots.push_back(
          run_long_tail_boot(load, from_seconds(std::uniform_real_distribution(0.0, 240.0)(random)),
                             is_cached, random));
    }
    const std::vector<Duration> boot_times =
        run_until_complete(load.get_loop(), gather_results(load.get_loop(), std::move(boots)));
    fmt::print(" {:.1f} / {:.1f} / {:.1f} s |", to_seconds(get_quantile(boot_times, 0.5)),
               to_seconds(get_quantile(boot_times, 0.99)), to_seconds(get_quantile(boot_times, 1)));
  }
  fmt::print("\n");
}

void print_queue_order_table() {
  print_queue_order_row("First in, first out", [](const Priority&) { return Duration(); });
  print_queue_order_row("Youngest boot first",
                        [](const Priority& priority) { return priority.boot_age; });
  print_queue_order_row("Strictly oldest boot first",
                        [](const Priority& priority) { return -priority.boot_age; });
  print_queue_order_row("Arrival time - boot age / 30",
                        [](const Priority& priority) { return -priority.boot_age / 30; });
  print_queue_order_row("Production", &get_priority_delay);
}

}  // namespace
}  // namespace bootcache

int main(int argument_count, char** arguments) {
  if (argument_count > 1 && std::string_view(arguments[1]) == "queue-order") {
    bootcache::print_queue_order_table();
  } else if (argument_count > 1 && std::string_view(arguments[1]) == "idle") {
    bootcache::print_idle_table();
  } else if (argument_count > 1 && std::string_view(arguments[1]) == "slow-readers") {
    bootcache::print_slow_reader_table();
  } else {
    bootcache::print_window_tables();
  }
}
