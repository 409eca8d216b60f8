// Measures random block reads through an array back end, hashing included.
// Usage: array_reads LOCATION OBJECT BLOCK_COUNT

#include "common/async.h"
#include "support/array_load.h"
#include "support/test_helpers.h"

namespace bootcache {
namespace {

Task<> time_read(EventLoop& loop, Array& array, ArrayExtent extent, Duration& latency) {
  const TimePoint start_time = loop.get_time();
  require_value(co_await array.read_block(std::move(extent)));
  latency = loop.get_time() - start_time;
}

double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

void measure_reads(const std::string& location, const std::string& object,
                   std::uint64_t block_count) {
  AsioEventLoop loop;
  const std::unique_ptr<Array> array = require_value(open_array(loop, location));
  Random random(1);
  for (const std::size_t queue_depth : {1, 32}) {
    std::vector<Duration> latencies(10'000);
    const TimePoint start_time = loop.get_time();
    const double start_cpu_seconds = get_thread_cpu_seconds();
    run_until_complete(
        loop, run_concurrently(loop, latencies.size(), queue_depth, [&](std::size_t index) {
          return time_read(loop, *array, {object, random() % block_count * kBlockSize, kBlockSize},
                           latencies[index]);
        }));
    fmt::print("queue_depth={} reads_per_second={:.0f} median_us={} loop_cpu_us_per_read={:.0f}\n",
               queue_depth, latencies.size() / to_seconds(loop.get_time() - start_time),
               get_quantile(latencies, 0.5) / 1us,
               1e6 * (get_thread_cpu_seconds() - start_cpu_seconds) / latencies.size());
  }
}

}  // namespace
}  // namespace bootcache

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: array_reads LOCATION OBJECT BLOCK_COUNT\n");
    return 2;
  }
  bootcache::measure_reads(arguments[1], arguments[2], std::stoull(arguments[3]));
}
