#include "bench/replay/machine_sampler.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "bench/io/clock.h"

namespace bootcache::bench {
namespace {

constexpr const char* kCoresKey = "cores";

// Calls `visit(name, values)` for each line of `path` that has a name after `skipped_word_count`
// words, and then at least ten numbers.
void visit_proc_lines(const char* path, int skipped_word_count, const auto& visit) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream words(line);
    std::string name;
    for (int index = 0; index <= skipped_word_count; ++index) words >> name;
    std::array<std::int64_t, 10> values{};
    for (std::int64_t& value : values) words >> value;
    if (words) visit(name, values);
  }
}

std::int64_t sum_cpu_times_ms(const std::vector<pid_t>& pids) {
  double time_s = 0;
  for (const pid_t pid : pids) time_s += read_cpu_time(pid);
  return static_cast<std::int64_t>(1e3 * time_s);
}

void add_core_times(MachineSample& sample) {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  const std::int64_t tick_ms = 1000 / ::sysconf(_SC_CLK_TCK);
  visit_proc_lines("/proc/stat", 0, [&](const std::string& name, const auto& ticks) {
    if (!name.starts_with("cpu") || name == "cpu" || !CPU_ISSET(std::stoi(name.substr(3)), &cores))
      return;
    const auto [user, nice, system, idle, io_wait, irq, soft_irq, steal, guest, guest_nice] = ticks;
    sample.busy_ms += tick_ms * (user + nice + system + irq + soft_irq);
    sample.steal_ms += tick_ms * steal;
    sample.idle_ms += tick_ms * (idle + io_wait);
  });
}

}  // namespace

MachineSampler::Counters MachineSampler::read_counters() const {
  Counters counters;
  counters[kCoresKey] = {
      .duration_ms = static_cast<std::int64_t>(1e3 * to_seconds(get_steady_time() - storm_start_)),
      .agent_ms = sum_cpu_times_ms(pids_.agents),
      .node_ms = sum_cpu_times_ms(pids_.nodes),
      .replay_ms = sum_cpu_times_ms({::getpid()})};
  add_core_times(counters[kCoresKey]);
  visit_proc_lines("/proc/net/dev", 0, [&](const std::string& name, const auto& values) {
    if (name == "lo") return;
    counters["interface " + name] = {.received_kib = values[0] / 1024,
                                     .sent_kib = values[8] / 1024,
                                     .received_packets = values[1],
                                     .sent_packets = values[9]};
  });
  // Sizes are in sectors of 512 bytes.
  visit_proc_lines("/proc/diskstats", 2, [&](const std::string& name, const auto& values) {
    counters["disk " + name] = {.disk_busy_ms = values[9],
                                .disk_read_kib = values[2] / 2,
                                .disk_written_kib = values[6] / 2};
  });
  return counters;
}

// Tunnels, partitions and loop devices repeat the traffic of other devices, so a sample has the
// maximum over the devices and not their sum.
void MachineSampler::take_sample() {
  Counters counters = read_counters();
  MachineSample& sample = samples_.emplace_back();
  if (!previous_counters_) {
    sample.duration_ms = std::max<std::int64_t>(counters[kCoresKey].duration_ms, 0);
  } else {
    for (const auto& [name, previous] : *previous_counters_) {
      for (const auto field : kMachineSampleFields)
        sample.*field = std::max(sample.*field, counters[name].*field - previous.*field);
    }
  }
  previous_counters_ = std::move(counters);
}

}  // namespace bootcache::bench
