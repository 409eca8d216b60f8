// Compares readahead policies on the first boot of each image, in a model where every fetch has a
// fixed latency and reads are serial. Results are in journal/readahead.md.
#include <fmt/core.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "agent/prefetch/readahead.h"
#include "bench/replay/trace_schedule.h"
#include "bench/workload/workload.h"
#include "common/byte_range.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

struct Policy {
  std::string name;
  std::optional<std::uint64_t> fixed_depth;
  std::optional<double> leader_bonus;
  // Fetches exactly those blocks within this distance of a read that the boot will read.
  std::optional<std::uint64_t> oracle_distance;
};

struct Totals {
  Duration wait_time{};
  std::size_t fetched_count = 0;
  std::size_t read_count = 0;
};

class BootModel {
 public:
  BootModel(const ImageLayout& layout, const Policy& policy, Duration latency)
      : layout_(layout), policy_(policy), latency_(latency) {
    if (policy.leader_bonus) readahead_.start_aggressive_mode(*policy.leader_bonus);
  }

  void replay_boot(const Trace& trace, Totals& totals) {
    for (const TraceRecord& record : trace) {
      if (!is_read(record)) continue;
      for (const std::uint64_t index : get_block_indexes({record.offset, record.length}))
        needed_blocks_.insert(index);
    }
    TraceSchedule schedule(trace, 10s);
    while (const std::optional<Duration> now = schedule.get_next_due_time()) {
      const std::size_t index = schedule.issue_next_request();
      const TraceRecord& record = trace[index];
      schedule.complete_request(
          index, is_read(record) ? read_range({record.offset, record.length}, *now) - *now : 0s);
    }
    totals.wait_time += schedule.get_end_time() - schedule.get_think_time();
    totals.fetched_count += arrival_times_.size();
    totals.read_count += read_blocks_.size();
  }

 private:
  // Returns the completion time.
  Duration read_range(ByteRange range, Duration now) {
    Duration completion_time = now;
    for (const std::uint64_t index : get_block_indexes(range)) {
      if (layout_[index] == 0) continue;
      read_blocks_.insert(layout_[index]);
      completion_time =
          std::max(completion_time,
                   arrival_times_.try_emplace(layout_[index], now + latency_).first->second);
    }
    BlockRange next_blocks = readahead_.observe_read(range);
    if (policy_.fixed_depth) next_blocks.end = next_blocks.first + *policy_.fixed_depth;
    if (const std::optional<std::uint64_t> distance = policy_.oracle_distance) {
      next_blocks = {.first = std::max(range.offset / kBlockSize, *distance) - *distance,
                     .end = next_blocks.first + *distance};
    }
    for (std::uint64_t index = next_blocks.first; index < std::min(next_blocks.end, layout_.size());
         ++index) {
      if (layout_[index] == 0 || arrival_times_.contains(layout_[index])) continue;
      if (try_select_block(index)) arrival_times_[layout_[index]] = now + latency_;
    }
    return completion_time;
  }

  bool try_select_block(std::uint64_t block_index) {
    if (policy_.oracle_distance) return needed_blocks_.contains(block_index);
    return policy_.fixed_depth || readahead_.try_charge_fetch(block_index);
  }

  const ImageLayout& layout_;
  const Policy& policy_;
  Duration latency_;
  Readahead readahead_;
  boost::unordered_flat_map<ContentId, Duration> arrival_times_;
  boost::unordered_flat_set<ContentId> read_blocks_;
  boost::unordered_flat_set<std::uint64_t> needed_blocks_;
};

void compare_policies() {
  std::vector<Policy> policies;
  for (const int depth : {0, 1, 2, 4, 8, 16})
    policies.push_back({.name = fmt::format("fixed depth {}", depth), .fixed_depth = depth});
  policies.push_back({.name = "streams only"});
  for (const double bonus : {0.2, 0.35, 0.5, 1.0, 2.0})
    policies.push_back({.name = fmt::format("leader, bonus {}", bonus), .leader_bonus = bonus});
  for (const int distance : {2, 4, 16})
    policies.push_back(
        {.name = fmt::format("oracle, distance {}", distance), .oracle_distance = distance});

  for (const char* workload_name : {"recorded", "campus"}) {
    const Workload workload = require_value(build_workload({.name = workload_name}));
    fmt::print("\n| {} | Wait, 1.4 ms | Wait, 6 ms | Fetches / blocks read |\n|---|--:|--:|--:|\n",
               workload_name);
    for (const Policy& policy : policies) {
      fmt::print("| {} ", policy.name);
      Totals totals;
      for (const Duration latency : {1400us, 6000us}) {
        totals = {};
        for (const WorkloadImage& image : workload.images)
          BootModel(image.versions[0], policy, latency)
              .replay_boot(*image.make_boot_trace(1), totals);
        fmt::print("| {:.2f} s ", to_seconds(totals.wait_time) / workload.images.size());
      }
      fmt::print("| {:.2f} |\n", static_cast<double>(totals.fetched_count) / totals.read_count);
    }
  }
}

}  // namespace
}  // namespace bootcache::bench

int main() { bootcache::bench::compare_policies(); }
