#include "bench/results/array_summary.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "common/byte_range.h"
#include "common/bytes.h"
#include "common/metrics.h"

namespace bootcache::bench {
namespace {

// A block is common if at least this share of its version's boots read it.
constexpr double kCommonBlockFraction = 0.9;

struct ContentUse {
  std::uint64_t array_read_count = 0;
  bool is_needed = false;
  bool is_common = false;
};
using ContentUses = boost::unordered_flat_map<ContentId, ContentUse>;

void mark_needed_contents(const Workload& workload, std::span<const DesktopPlan* const> desktops,
                          const ImageLayout& layout, ContentUses& uses) {
  std::vector<std::uint32_t> boot_counts(layout.size());
  std::uint32_t total_boot_count = 0;
  for (const DesktopPlan* desktop : desktops) {
    const std::uint32_t increment = desktop->is_scan ? 0 : 1;
    total_boot_count += increment;
    for (const std::uint64_t block : list_needed_blocks(workload, *desktop)) {
      if (boot_counts[block] == 0) uses[layout[block]].is_needed = true;
      boot_counts[block] += increment;
    }
  }
  for (std::size_t block = 0; block < layout.size(); ++block) {
    if (boot_counts[block] > 0 && boot_counts[block] >= kCommonBlockFraction * total_boot_count) {
      uses[layout[block]].is_common = true;
    }
  }
}

Status add_array_reads(const ArrayResults& array, const std::string& export_name,
                       const ImageLayout& layout, ContentUses& uses) {
  const auto reads = array.exports.find(export_name);
  if (reads == array.exports.end() ||
      reads->second.layout_checksum != compute_checksum(std::as_bytes(std::span(layout)))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an array did not serve this workload's export '{}'; give `array` and "
                      "`replay` the same workload options",
                      export_name);
  }
  std::size_t block = 0;
  for (const auto& [block_count, read_count] : reads->second.block_runs) {
    for (const std::size_t end = std::min(block + block_count, layout.size()); block < end;
         ++block) {
      if (read_count > 0) uses[layout[block]].array_read_count += read_count;
    }
  }
  return {};
}

Result<ContentUses> collect_content_uses(const StormResults& results, const Workload& workload,
                                         std::span<const std::size_t> version_indexes) {
  std::map<const ImageLayout*, std::vector<const DesktopPlan*>> desktops_by_version;
  for (std::size_t index = 0; index < workload.desktops.size(); ++index) {
    const DesktopPlan& desktop = workload.desktops[index];
    desktops_by_version[&workload.images[desktop.image_index].versions[version_indexes[index]]]
        .push_back(&desktop);
  }
  ContentUses uses;
  for (const WorkloadImage& image : workload.images) {
    for (std::size_t version_index = 0; version_index < image.versions.size(); ++version_index) {
      const ImageLayout& layout = image.versions[version_index];
      mark_needed_contents(workload, desktops_by_version[&layout], layout, uses);
      for (const ArrayResults& array : results.arrays) {
        TRY(add_array_reads(array, get_export_name(image, version_index), layout, uses));
      }
    }
  }
  uses.erase(kZeroContent);
  return uses;
}

void count_contents(const ContentUses& uses, ArraySummary& summary) {
  for (const auto& [content, use] : uses) {
    ++(use.is_needed ? summary.floor : summary.unneeded_blocks);
    if (use.is_common) ++summary.common_blocks;
    if (use.array_read_count < 2) continue;
    ++summary.blocks_read_twice;
    summary.duplicate_reads += use.array_read_count - 1;
    if (use.is_common) ++summary.common_blocks_read_twice;
  }
}

void summarize_seconds(const StormResults& results, ArraySummary& summary) {
  double stalled_busy_time_s = 0;
  for (std::size_t index = 0; index < summary.seconds.size(); ++index) {
    ArraySecond& total = summary.seconds[index];
    for (const ArrayResults& array : results.arrays) {
      const auto second =
          array.seconds.find(results.start_unix_time_s + static_cast<std::int64_t>(index));
      if (second == array.seconds.end()) continue;
      total.reads += second->second.reads;
      total.busy_fraction +=
          second->second.busy_fraction * array.reads_per_second / summary.reads_per_second;
    }
    summary.peak_reads_per_second = std::max(summary.peak_reads_per_second, total.reads);
    summary.busy_fraction += total.busy_fraction / summary.seconds.size();
    if (index < results.replay.seconds.size() && results.replay.seconds[index].stalled_reads >= 1) {
      ++summary.stalled_seconds;
      stalled_busy_time_s += total.busy_fraction;
    }
  }
  summary.busy_fraction_while_stalled =
      stalled_busy_time_s / std::max<std::uint64_t>(summary.stalled_seconds, 1);
}

}  // namespace

std::vector<std::uint64_t> list_needed_blocks(const Workload& workload,
                                              const DesktopPlan& desktop) {
  using Interval = boost::icl::interval<std::uint64_t>;
  const std::size_t block_count = workload.images[desktop.image_index].versions.front().size();
  // The set is slow, so it gets the writes only when a read reaches a written block.
  boost::icl::interval_set<std::uint64_t> written;
  std::vector<Interval::type> pending_writes;
  std::vector<bool> is_written(block_count);
  std::vector<bool> is_listed(block_count);
  const auto is_overwritten = [&](const Interval::type& range, std::uint64_t block) {
    for (const Interval::type& write : std::exchange(pending_writes, {})) written += write;
    return boost::icl::contains(
        written, range & Interval::right_open(block * kBlockSize, (block + 1) * kBlockSize));
  };
  std::vector<std::uint64_t> blocks;
  const auto add_blocks = [&](const Trace& trace) {
    for (const TraceRecord& record : trace) {
      const auto range = Interval::right_open(record.offset, record.offset + record.length);
      if (!is_read(record)) pending_writes.push_back(range);
      for (const std::uint64_t block : get_block_indexes({record.offset, record.length})) {
        if (!is_read(record)) {
          is_written[block] = true;
        } else if (!is_listed[block] && !(is_written[block] && is_overwritten(range, block))) {
          is_listed[block] = true;
          blocks.push_back(block);
        }
      }
    }
  };
  add_blocks(*make_desktop_trace(workload, desktop));
  add_blocks(make_bulk_trace(workload, desktop));
  return blocks;
}

void record_block_counts(const Workload& workload, StormResults& results) {
  double fetched_blocks = 0;
  bool has_counters = false;
  for (const DaemonUsage& daemon : results.daemons) {
    if (daemon.role != "agent" || daemon.counters.empty()) continue;
    has_counters = true;
    fetched_blocks += sum_metric(daemon.counters, "bootcache_memory_misses_total") -
                      sum_metric(daemon.counters, "bootcache_disk_hits_total") +
                      sum_metric(daemon.counters, "bootcache_agent_preloaded_blocks_total") +
                      sum_metric(daemon.counters, "bootcache_agent_spare_blocks_total");
  }
  if (!has_counters) return;
  MachineRecord& machine = results.replay.machines.front();
  machine.fetched_blocks = static_cast<std::uint64_t>(std::max(fetched_blocks, 0.0));
  for (const std::uint32_t host_index : machine.host_indexes) {
    boost::unordered_flat_set<ContentId> contents;
    for (const DesktopPlan& desktop : workload.desktops) {
      if (desktop.host_index != host_index) continue;
      const ImageLayout& layout = workload.images[desktop.image_index].versions.front();
      for (const std::uint64_t block : list_needed_blocks(workload, desktop))
        contents.insert(layout[block]);
    }
    contents.erase(kZeroContent);
    machine.needed_blocks += contents.size();
  }
}

std::uint64_t count_floor_blocks(const Workload& workload) {
  const std::vector<std::size_t> version_indexes(workload.desktops.size());
  return collect_content_uses({}, workload, version_indexes).value().size();
}

Result<ArraySummary> summarize_array(const StormResults& results, const Workload& workload,
                                     std::span<const std::size_t> version_indexes,
                                     double duration_s) {
  ArraySummary summary;
  if (results.arrays.empty()) return summary;
  for (const ArrayResults& array : results.arrays) {
    summary.reads_per_second += array.reads_per_second;
    summary.image_reads += array.image_reads;
    summary.repository_reads += array.repository_reads;
    summary.publisher_reads += array.publisher_reads;
  }
  count_contents(TRY(collect_content_uses(results, workload, version_indexes)), summary);
  summary.reads = summary.image_reads + summary.repository_reads;
  summary.reads_per_floor =
      static_cast<double>(summary.reads) / std::max<std::uint64_t>(summary.floor, 1);
  summary.floor_time_s = summary.floor / summary.reads_per_second;
  summary.seconds.resize(static_cast<std::size_t>(std::ceil(duration_s)));
  summarize_seconds(results, summary);
  return summary;
}

}  // namespace bootcache::bench
