#pragma once

#include <deque>
#include <vector>

#include "array/array_scheduler.h"
#include "bench/workload/slow_host.h"
#include "support/simulated_array.h"

namespace bootcache {

// A layout in which a version's files are the objects "data" and "map".
class FixedArrayLayout : public ArrayLayout {
 public:
  explicit FixedArrayLayout(const ArrayCapacity& capacity) : capacity_(capacity) {}

  Task<Result<ArrayExtent>> locate_block(BlockRequest request) override;
  Task<Status> refresh_from_repository() override { co_return Status(); }
  [[nodiscard]] std::string describe_version(const VersionDigest&) const override {
    return "image@1";
  }
  [[nodiscard]] ArrayCapacity get_array_capacity() const override { return capacity_; }

 private:
  ArrayCapacity capacity_;
};

// Precondition: `samples` is not empty, and 0 <= quantile <= 1.
Duration get_quantile(std::vector<Duration> samples, double quantile);

struct ArrayLoadOptions {
  std::size_t reader_count = 1;
  SimulatedArrayOptions array;
  double rating_factor = 1;  // The capacity in the catalog, divided by the array's.
  // The background client's Poisson arrival rate, as a fraction of the array's capacity.
  double background_load = 0.05;
  // Adds 0 to 3 ms to each read, and a further 0 to 30 ms to this fraction of reads.
  std::optional<double> jitter_probability = 0.02;
  // Adds the delays of busy virtual machines, which differ between readers and persist over time.
  bool has_slow_paths = false;
  std::size_t starved_reader_count = 0;  // The first readers.
  bench::Starvation starvation;
  // The first readers' paths add 10 to 100 ms, which changes every 100 to 500 ms.
  std::size_t delayed_reader_count = 0;
  // The readers compare their delays as nodes do. Agents and commands do not.
  bool compares_delays = false;
  ArrayScheduler::QueueOrder queue_order = &get_priority_delay;
  std::uint64_t seed = 1;
};

// Many array schedulers and a background client on one simulated array. Reads carry no data.
class ArrayLoad {
 public:
  struct Report {
    double utilization = 0;  // Of the array, background client included.
    Duration background_p99{};
    double idle_utilization = 0;  // By reads for idle time.
    Duration mean_queue_time{};   // In the schedulers.
    Duration first_reader_queue_time{};
  };

  explicit ArrayLoad(const ArrayLoadOptions& options);

  // Returns the time spent in the scheduler.
  Task<Result<Duration>> read_block(std::size_t reader_index, Priority priority,
                                    VersionFile file = VersionFile::kData);
  std::size_t select_reader();

  // Gives the first `active_count` readers a permanent backlog, each from a random time within
  // `ramp_duration`.
  void saturate_readers(std::size_t active_count, Duration ramp_duration,
                        ReadClass read_class = ReadClass::kDemand);
  // Gives every reader a permanent backlog of reads for idle time.
  void start_idle_reads();
  // Starts independent demand reads on random readers, at `load` times the array's capacity.
  // `burst_size` reads arrive together at one reader.
  void start_random_reads(double load, int burst_size = 1);

  // Starts clients that each read from one random reader after another, so that the slowest reader
  // limits all of them. A kBoot client makes boots of 800 reads in 10 s of think time.
  void start_clients(std::size_t client_count, ReadClass read_class);

  // Simulates `duration`, and reports on that period.
  Report run_for(Duration duration);

  void set_array_latency(Duration latency) { array_.set_latency(latency); }
  SimulatedEventLoop& get_loop() { return process_.loop; }
  [[nodiscard]] const std::vector<std::uint64_t>& get_read_counts() const { return read_counts_; }

 private:
  struct Reader {
    explicit Reader(ArrayLoad& load);

    SimulatedEventLoop loop;
    ArrayScheduler scheduler;
    bench::VaryingDelay path_delay;
    Duration spike{};
    TimePoint spike_end_time;
    Duration period_queue_time{};
    std::uint64_t period_read_count = 0;
  };

  Duration draw_duration(Duration max_duration);
  Duration draw_path_delay(std::size_t reader_index);
  Task<> compare_delays(std::size_t reader_index);
  Task<> run_client(ReadClass read_class);
  Task<> read_repeatedly(std::size_t reader_index, Duration start_delay, Priority priority);
  Task<> run_poisson_process(double load, Function<void()> on_arrival);

  ArrayLoadOptions options_;
  SimulatedClock clock_;
  SimulatedProcess process_;
  SimulatedArray array_;
  FixedArrayLayout layout_;
  std::deque<Reader> readers_;
  std::vector<std::uint64_t> read_counts_;
  std::uint64_t period_idle_read_count_ = 0;
  std::vector<Duration> background_latencies_;
  TaskScope tasks_;
};

struct ColdBootReport {
  std::vector<Duration> demand_latencies;
  std::vector<Duration> demand_queue_times;
  std::size_t declined_count = 0;
};

// Makes `miss_count` dependent demand reads, each with `readahead_count` speculative reads, and
// `think_time` after each.
Task<ColdBootReport> run_cold_boot(ArrayLoad& load, int miss_count, int readahead_count,
                                   Duration think_time);

}  // namespace bootcache
