#include "cli/daemon/process_metrics.h"

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr Duration kDiskSpaceInterval = 15s;
// The hook appends one byte for each failure. It cannot depend on a setting, and /run never blocks.
constexpr const char* kHookFailurePath = "/run/libvirt/bootcache-hook-failures";

std::uint64_t read_hook_failure_count() {
  std::error_code error;
  const std::uint64_t size_bytes = std::filesystem::file_size(kHookFailurePath, error);
  return error ? 0 : size_bytes;
}

std::uint64_t read_resident_bytes() {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * ::getpagesize();
}

}  // namespace

Task<> export_process_metrics(EventLoop& loop, Metrics& metrics, LocalStorage storage) {
  metrics.add_gauge("process_start_time_seconds", "Start time of the process since the Unix epoch.")
      .Set(to_seconds(loop.get_wall_time().time_since_epoch()));
  Counter& cpu_seconds =
      metrics.add_counter("process_cpu_seconds_total", "User and system CPU time.");
  Gauge& resident_bytes = metrics.add_gauge("process_resident_memory_bytes", "Resident set size.");
  const auto collector = metrics.add_collector([&] {
    set_counter_total(cpu_seconds, static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    resident_bytes.Set(read_resident_bytes());
  });

  Gauge& size_bytes = metrics.add_gauge("bootcache_data_directory_size_bytes",
                                        "Size of the data directory's file system.");
  Gauge& available_bytes = metrics.add_gauge("bootcache_data_directory_available_bytes",
                                             "Free space on the data directory's file system.");
  // statvfs can block, so a collector must not call it.
  while (true) {
    const Result<DiskSpace> space = co_await run_blocking(loop, storage.executor, [storage] {
      return storage.file_system.get_disk_space(storage.directory);
    });
    if (space) {
      size_bytes.Set(space->total_bytes);
      available_bytes.Set(space->available_bytes);
    }
    co_await sleep_for(loop, kDiskSpaceInterval);
  }
}

std::unique_ptr<Metrics::Collector> export_hook_failures(Metrics& metrics) {
  Counter& failures = metrics.add_counter("bootcache_agent_hook_failures_total",
                                          "Starts of guests that failed in the libvirt hook.");
  return metrics.add_collector([&failures, previous_count = std::uint64_t{0}]() mutable {
    const std::uint64_t count = read_hook_failure_count();
    failures.Increment(count < previous_count ? count : count - previous_count);
    previous_count = count;
  });
}

}  // namespace bootcache
