// Compares eviction policies on two bursts of boots with antivirus scans (journal/eviction.md).
// Each host has a cache, and their misses go to one cache that represents all nodes and holds a
// quarter of the distinct blocks. There is no disk tier, prefetch or latency.

#include <sys/prctl.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <future>

#include "bench/workload/workload.h"
#include "common/async/runtime.h"
#include "common/byte_range.h"
#include "experiments/eviction/policies.h"

namespace bootcache {
namespace {

constexpr double kBootSeconds = 10;
constexpr double kBurstSeconds = 72;
constexpr double kSecondBurstStartSeconds = 168;
constexpr std::uint64_t kScanRequestBytes = 16 * kKiB;
// An agent recognizes a scan only after this many blocks.
constexpr std::size_t kUnrecognizedScanBlockCount = 2048;

class Scenario {
 public:
  // Each host runs one scan of `scan_block_count` non-zero blocks, from a random position.
  Scenario(const std::string& workload_name, std::size_t scan_block_count) {
    bench::WorkloadOptions options = bench::get_scale_presets().at("tenth");
    options.name = workload_name;
    const bench::Workload workload = bench::build_workload(options).value();
    host_count_ = options.host_count;
    for (std::size_t index = 0; index < workload.images.size(); ++index) add_boots(workload, index);
    for (std::size_t index = 0; index < host_count_; ++index) {
      add_scan(workload.images[index % workload.images.size()].versions[0], index,
               scan_block_count);
    }
    std::ranges::sort(accesses_);
  }

  // Returns one row of the report.
  [[nodiscard]] std::string measure_policy(const NamedPolicy& policy,
                                           std::uint64_t host_bytes) const {
    const auto node_cache = policy.make_policy({.capacity = blocks_.size() / 4, .blocks = blocks_});
    std::vector<std::unique_ptr<Policy>> host_caches(host_count_);
    for (auto& cache : host_caches) {
      cache = policy.make_policy(
          {.capacity = host_bytes / kBlockSize, .is_host_cache = true, .blocks = blocks_});
    }
    std::vector<int> read_counts(blocks_.size());
    std::uint64_t host_miss_count = 0;
    double array_read_count = 0;
    for (const Access& access : accesses_) {
      if (host_caches[access.host_index]->access_block(access)) continue;
      ++host_miss_count;
      if (node_cache->access_block(access)) continue;
      ++array_read_count;
      ++read_counts[access.block_id];
    }
    const auto reread_count = std::ranges::count_if(
        common_block_ids_, [&](std::uint32_t block_id) { return read_counts[block_id] > 1; });
    return fmt::format("{:26} common_reread={:6.2f}% array_reads/floor={:5.2f} host_misses={}k",
                       policy.name, 100.0 * reread_count / common_block_ids_.size(),
                       array_read_count / blocks_.size(), host_miss_count / 1000);
  }

  [[nodiscard]] std::string describe_sizes() const {
    return fmt::format("floor={} common={}", blocks_.size(), common_block_ids_.size());
  }

 private:
  std::uint32_t get_block_id(bench::ContentId content_id) {
    const auto [entry, is_new] = block_ids_.try_emplace(content_id, blocks_.size());
    if (is_new) blocks_.emplace_back(Buffer::copy_bytes(view_object_bytes(content_id)));
    return entry->second;
  }

  double draw_time(double max_time_s) {
    return std::uniform_real_distribution(0.0, max_time_s)(random_);
  }

  // A block is common if 90% of the image's boots read it.
  void add_boots(const bench::Workload& workload, std::size_t image_index) {
    boost::unordered_flat_map<std::uint32_t, int> reader_counts;
    int boot_count = 0;
    for (const bench::DesktopPlan& desktop : workload.desktops) {
      if (desktop.image_index != image_index) continue;
      const double start_s = draw_time(kBurstSeconds) + boot_count++ % 2 * kSecondBurstStartSeconds;
      for (const std::uint32_t block_id : add_boot(workload, desktop, start_s))
        ++reader_counts[block_id];
    }
    for (const auto& [block_id, reader_count] : reader_counts) {
      if (reader_count >= 0.9 * boot_count) common_block_ids_.insert(block_id);
    }
  }

  boost::unordered_flat_set<std::uint32_t> add_boot(const bench::Workload& workload,
                                                    const bench::DesktopPlan& desktop,
                                                    double time_s) {
    const bench::ImageLayout& layout = workload.images[desktop.image_index].versions[0];
    const auto trace = bench::make_desktop_trace(workload, desktop);
    boost::unordered_flat_set<std::uint32_t> block_ids;
    for (const TraceRecord& record : *trace) {
      time_s += kBootSeconds / trace->size();
      if (!is_read(record)) continue;
      for (const std::uint64_t index : get_block_indexes({record.offset, record.length})) {
        if (layout[index] == 0) continue;
        const std::uint32_t block_id = get_block_id(layout[index]);
        block_ids.insert(block_id);
        accesses_.emplace_back(time_s, block_id,
                               std::max(record.offset, index * kBlockSize) % kBlockSize,
                               desktop.host_index);
      }
    }
    return block_ids;
  }

  void add_scan(bench::ImageLayout layout, std::size_t host_index, std::size_t block_count) {
    std::erase(layout, 0);
    block_count = std::min(block_count, layout.size());
    const std::size_t first_index = random_() % layout.size();
    const double start_s = draw_time(kSecondBurstStartSeconds);
    for (std::size_t count = 0; count < block_count; ++count) {
      const std::uint32_t block_id = get_block_id(layout[(first_index + count) % layout.size()]);
      for (std::uint64_t offset = 0; offset < kBlockSize; offset += kScanRequestBytes) {
        accesses_.emplace_back(start_s + kBurstSeconds * count / block_count, block_id, offset,
                               host_index, count >= kUnrecognizedScanBlockCount);
      }
    }
  }

  Random random_{1};
  std::size_t host_count_ = 0;
  boost::unordered_flat_map<bench::ContentId, std::uint32_t> block_ids_;
  boost::unordered_flat_set<std::uint32_t> common_block_ids_;
  std::vector<Block> blocks_;
  std::vector<Access> accesses_;
};

void compare_policies(const std::string& workload_name, std::uint64_t scan_bytes) {
  const Scenario scenario(workload_name, scan_bytes / kBlockSize);
  for (const std::uint64_t host_bytes : {256 * kMiB, 2 * kGiB}) {
    fmt::print("\nworkload={} scan={} host_cache={} {}\n", workload_name, format_size(scan_bytes),
               format_size(host_bytes), scenario.describe_sizes());
    std::vector<std::future<std::string>> rows;
    for (const NamedPolicy& policy : list_policies()) {
      rows.push_back(
          std::async(std::launch::async, &Scenario::measure_policy, &scenario, policy, host_bytes));
    }
    for (std::future<std::string>& row : rows) fmt::print("  {}\n", row.get());
  }
}

}  // namespace
}  // namespace bootcache

int main() {
  // Each block then touches 4 KiB of its buffer.
  ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  for (const char* workload_name : {"recorded", "campus"}) {
    bootcache::compare_policies(workload_name, 512 * bootcache::kMiB);
    bootcache::compare_policies(workload_name, 4 * bootcache::kGiB);
  }
}
