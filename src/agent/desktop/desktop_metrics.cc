#include "agent/desktop/desktop_metrics.h"

namespace bootcache {

DesktopMetrics::DesktopMetrics(Metrics& metrics)
    : desktop_count(metrics.add_gauge("bootcache_agent_desktops", "Desktops on this host.")),
      connected_count(metrics.add_gauge("bootcache_agent_connected_desktops",
                                        "Desktops whose disk a client has open.")),
      boot_count(metrics.add_counter("bootcache_agent_boots_total", "Boots started.")),
      outage_boot_count(metrics.add_counter("bootcache_agent_outage_boots_total",
                                            "Boots started while no host could read the catalog.")),
      read_count(metrics.add_counter("bootcache_agent_reads_total", "Guest reads.")),
      refused_open_count(metrics.add_counter(
          "bootcache_agent_refused_opens_total",
          "Clients refused, because an overlay is damaged, a version is gone or the disk failed.")),
      boot_duration(metrics.add_duration_histogram("bootcache_agent_boot_duration_seconds",
                                                   "Time from a boot's open to its last read.")),
      metrics_(metrics) {
  ensure_boot_group("", "");
  const auto add_counter = [&](const std::string& name, const std::string& help, auto get_value,
                               const MetricLabels& labels = {}) {
    derived_counters_.push_back({metrics.add_counter(name, help, labels), get_value});
  };
  derived_counters_.push_back({read_count, &IoStatistics::read_count});
  add_counter("bootcache_agent_writes_total", "Guest writes, zeroes and trims.",
              &IoStatistics::write_count);
  add_counter("bootcache_agent_written_bytes_total", "Guest bytes written.",
              &IoStatistics::written_bytes);
  add_counter("bootcache_agent_flushes_total", "Guest flushes.", &IoStatistics::flush_count);
  add_counter("bootcache_agent_io_errors_total",
              "Guest requests that failed. Check the overlays' disk and the agent's log.",
              &IoStatistics::error_count);
  add_counter("bootcache_agent_write_wait_seconds_total",
              "Time that guest writes and flushes took.",
              [](const IoStatistics& io) { return to_seconds(io.write_wait_time); });
  for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
    const MetricLabels labels = {{"source", std::string(kReadSourceNames[index])}};
    add_counter(
        "bootcache_agent_read_bytes_total", "Guest bytes read, by source.",
        [index](const IoStatistics& io) { return io.sources.totals[index].byte_count; }, labels);
    add_counter(
        "bootcache_agent_read_wait_seconds_total", "Time that guest reads waited, by source.",
        [index](const IoStatistics& io) { return to_seconds(io.sources.totals[index].wait_time); },
        labels);
  }
}

DesktopMetrics::BootGroup DesktopMetrics::ensure_boot_group(const std::string& label,
                                                            const std::string& image) {
  constexpr std::size_t kMaxGroupCount = 64;  // In addition to the empty one.
  const MetricLabels labels = {{"label", label}, {"image", image}};
  const std::scoped_lock lock(boot_group_mutex_);
  if (boot_groups_.contains(labels)) return boot_groups_.at(labels);
  if (boot_groups_.size() > kMaxGroupCount) return boot_groups_.at({{"label", ""}, {"image", ""}});
  const BootGroup group{
      metrics_.add_counter("bootcache_agent_lab_boots_total", "Boots started, by label and image.",
                           labels),
      metrics_.add_duration_histogram(
          "bootcache_agent_lab_boot_duration_seconds",
          "Time from a boot's open to its last read, by label and image.", labels)};
  boot_groups_.emplace(labels, group);
  return group;
}

void DesktopMetrics::add_statistics(const IoStatistics& previous, const IoStatistics& current) {
  for (const auto& [counter, get_value] : derived_counters_) {
    const double increase = get_value(current) - get_value(previous);
    if (increase > 0) counter.Increment(increase);
  }
}

}  // namespace bootcache
