// Counts what three ways to survive a lost owner would cost in the full-scale workloads
// (journal/lost-owner.md). It is a model: a boot spreads its reads evenly over kBootSeconds, and
// nothing is evicted.

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>

#include "bench/workload/workload.h"
#include "common/byte_range.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

constexpr double kBootSeconds = 12;

// The requests that a block's owner gets: one from each host that reads it.
struct BlockUse {
  double first_request_s = std::numeric_limits<double>::infinity();
  double last_request_s = 0;
  std::uint32_t host_count = 0;
};

template <typename Value>
using ContentMap = boost::unordered_flat_map<ContentId, Value>;

void record_first_reads(const Workload& workload, const DesktopPlan& desktop,
                        ContentMap<double>& first_read_times) {
  const ImageLayout& layout = workload.images[desktop.image_index].versions.front();
  const auto trace = make_desktop_trace(workload, desktop);
  double time_s = desktop.start_s;
  for (const TraceRecord& record : *trace) {
    time_s += kBootSeconds / trace->size();
    if (!is_read(record)) continue;
    for (const std::uint64_t block_index : get_block_indexes({record.offset, record.length})) {
      double& first_read_s =
          first_read_times.try_emplace(layout[block_index], time_s).first->second;
      first_read_s = std::min(first_read_s, time_s);
    }
  }
}

ContentMap<BlockUse> collect_block_uses(const Workload& workload) {
  ContentMap<BlockUse> uses;
  for (std::uint32_t host_index = 0; host_index < workload.options.host_count; ++host_index) {
    ContentMap<double> first_read_times;
    for (const DesktopPlan& desktop : workload.desktops) {
      if (desktop.host_index == host_index) record_first_reads(workload, desktop, first_read_times);
    }
    for (const auto& [content_id, time_s] : first_read_times) {
      BlockUse& use = uses[content_id];
      use.first_request_s = std::min(use.first_request_s, time_s);
      use.last_request_s = std::max(use.last_request_s, time_s);
      ++use.host_count;
    }
  }
  return uses;
}

// Fingerprints are uniform, so the expected cost of one node is the total over the node count.
void print_costs(const std::string& name) {
  const Workload workload = require_value(build_workload({.name = name}));
  const ContentMap<BlockUse> uses = collect_block_uses(workload);
  const std::uint32_t node_count = workload.options.host_count;
  const auto count_blocks = [&](auto predicate) {
    return std::ranges::count_if(uses, [&](const auto& entry) { return predicate(entry.second); });
  };
  const auto is_boot_block = [&](const BlockUse& use) { return 2 * use.host_count >= node_count; };
  fmt::print("{} floor={} boot_blocks={}\n", name, uses.size(), count_blocks(is_boot_block));
  for (const double loss_s : {5, 15, 30, 120, 220}) {
    const auto is_cached = [&](const BlockUse& use) { return use.first_request_s < loss_s; };
    const auto is_reread = [&](const BlockUse& use) {
      return is_cached(use) && use.last_request_s >= loss_s;
    };
    fmt::print("  loss_s={} rereads={} refill_transfers={} rereads_despite_second_copy={}\n",
               loss_s, count_blocks(is_reread) / node_count, count_blocks(is_cached) / node_count,
               count_blocks([&](const BlockUse& use) {
                 return is_reread(use) && !is_boot_block(use);
               }) / node_count);
  }
}

}  // namespace
}  // namespace bootcache::bench

int main() {
  for (const char* name : {"campus", "long-tail"}) bootcache::bench::print_costs(name);
}
