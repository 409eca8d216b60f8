#include "cli/admin/boot_summary.h"

#include <algorithm>

namespace bootcache {
namespace {

// Smaller waits are overhead and sampling error.
constexpr Duration kMinSignificantWait = 1s;
constexpr std::string_view kGuestCpuName = "guest_cpu";

// Reads and writes can overlap.
Duration get_storage_wait_time(const BootRecord& boot) {
  return std::min(boot.open_time + boot.read_wait_time + boot.write_wait_time, boot.duration);
}

bool has_delayed_boot(Duration wait_time, const BootRecord& boot) {
  return wait_time >= std::max<Duration>(kMinSignificantWait, boot.duration / 10);
}

std::string_view find_slowest_storage(const BootRecord& boot) {
  if (2 * boot.pause_time > boot.read_wait_time) return "agent_paused";
  std::vector<std::pair<Duration, std::string_view>> waits = {{0s, ""},
                                                              {boot.write_wait_time, "writes"}};
  Duration unanswered_time = boot.read_wait_time;
  for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
    waits.emplace_back(boot.sources.totals[index].wait_time, kReadSourceNames[index]);
    unanswered_time -= waits.back().first;
  }
  // A read that has failed or still waits has no source.
  if (unanswered_time >= kMinSignificantWait) waits.emplace_back(unanswered_time, "unanswered");
  waits.emplace_back(boot.open_time, "open");
  return std::ranges::max_element(waits, {}, [](const auto& wait) { return wait.first; })->second;
}

}  // namespace

std::string_view find_slowest_source(const BootRecord& boot) {
  const Duration storage_wait_time = std::max(get_storage_wait_time(boot), boot.pause_time);
  if (boot.cpu_wait_time > storage_wait_time && has_delayed_boot(boot.cpu_wait_time, boot))
    return kGuestCpuName;
  const bool is_negligible = boot.duration >= 10s && storage_wait_time < boot.duration / 50;
  return is_negligible ? "none" : find_slowest_storage(boot);
}

BootRecord compute_mean_boot(std::span<const BootRecord> boots) {
  BootRecord mean;
  const auto count = std::ssize(boots);
  for (const BootRecord& boot : boots) {
    for (const auto field :
         {&BootRecord::duration, &BootRecord::open_time, &BootRecord::read_wait_time,
          &BootRecord::write_wait_time, &BootRecord::pause_time, &BootRecord::cpu_wait_time})
      mean.*field += boot.*field / count;
    for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
      mean.sources.totals[index].byte_count += boot.sources.totals[index].byte_count;
      mean.sources.totals[index].wait_time += boot.sources.totals[index].wait_time / count;
    }
  }
  for (ReadStatistics::Totals& totals : mean.sources.totals) totals.byte_count /= count;
  return mean;
}

BootSummary summarize_boots(std::vector<BootRecord> boots) {
  BootSummary summary;
  summary.failed_count = std::erase_if(
      boots, [](const BootRecord& boot) { return boot.state == BootRecordState::kFailed; });
  summary.boot_count = boots.size();
  if (boots.empty()) return summary;
  std::ranges::sort(boots, {}, &BootRecord::duration);
  const auto get_percentile = [&](std::size_t percentage) {
    return boots[divide_rounding_up(boots.size() * percentage, 100) - 1].duration;
  };
  summary.p50_duration = get_percentile(50);
  summary.p90_duration = get_percentile(90);
  summary.p99_duration = get_percentile(99);
  const BootRecord slow_boot =
      compute_mean_boot(std::span(boots).last(divide_rounding_up(boots.size(), 10)));
  summary.storage_wait_time = get_storage_wait_time(slow_boot);
  summary.cpu_wait_time = slow_boot.cpu_wait_time;
  const std::string_view source = find_slowest_source(slow_boot);
  summary.is_delayed_by_storage =
      source != kGuestCpuName &&
      has_delayed_boot(std::max(summary.storage_wait_time, slow_boot.pause_time), slow_boot);
  summary.cause = summary.is_delayed_by_storage || source == kGuestCpuName ? source : "not_storage";
  return summary;
}

}  // namespace bootcache
