#include "agent/desktop_monitor.h"

namespace bootcache {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kPublishInterval = 10s;
constexpr Duration kBootIdleTimeout = 15s;
constexpr Duration kMaxBootDuration = 15min;

}  // namespace

DesktopMetrics::DesktopMetrics(Metrics& metrics)
    : desktop_count(metrics.add_gauge("bootcache_agent_desktops", "Desktops on this host.")),
      connected_count(metrics.add_gauge("bootcache_agent_connected_desktops",
                                        "Desktops whose disk a client has open.")),
      boot_count(metrics.add_counter("bootcache_agent_boots_total", "Boots started.")),
      refused_open_count(metrics.add_counter(
          "bootcache_agent_refused_opens_total",
          "Clients refused, because an overlay is damaged, a version is gone or the disk failed.")),
      boot_duration(metrics.add_duration_histogram("bootcache_agent_boot_duration_seconds",
                                                   "Time from a boot's open to its last read.")) {
  const auto add_counter = [&](const std::string& name, const std::string& help, auto get_value,
                               const MetricLabels& labels = {}) {
    derived_counters_.push_back({metrics.add_counter(name, help, labels), get_value});
  };
  add_counter("bootcache_agent_reads_total", "Guest reads.", &IoStatistics::read_count);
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

void DesktopMetrics::add_statistics(const IoStatistics& previous, const IoStatistics& current) {
  for (const auto& [counter, get_value] : derived_counters_) {
    const double increase = get_value(current) - get_value(previous);
    if (increase > 0) counter.Increment(increase);
  }
}

void DesktopMonitor::start_boot(BootRecord boot) {
  statistics_ = sampled_statistics_ = {};
  boot_start_time_ = dependencies_.desktop_loop.get_time() - boot.open_time;
  boot.duration = boot.open_time;
  boot_ = std::move(boot);
  dependencies_.metrics.boot_count.Increment();
  publish_boot();
}

void DesktopMonitor::finish_boot() {
  if (!boot_) return;
  publish_statistics();
  dependencies_.metrics.boot_duration.Observe(to_seconds(boot_->duration));
  boot_.reset();
}

void DesktopMonitor::set_connected(bool is_connected) {
  if (is_connected == (sample_timer_ != nullptr)) return;
  if (is_connected) {
    dependencies_.metrics.connected_count.Increment();
    if (has_boot_ended()) finish_boot();
    schedule_sample();
  } else {
    dependencies_.metrics.connected_count.Decrement();
    sample_timer_.reset();
    publish_statistics();
  }
}

void DesktopMonitor::publish_statistics() {
  take_sample();
  if (boot_ && has_unpublished_io_) publish_boot();
}

void DesktopMonitor::schedule_sample() {
  sample_timer_ = dependencies_.desktop_loop.start_timer(kSampleInterval, [this] {
    take_sample();
    if (has_boot_ended()) finish_boot();
    if (dependencies_.desktop_loop.get_time() - last_publish_time_ >= kPublishInterval) {
      publish_statistics();
    }
    schedule_sample();
  });
}

void DesktopMonitor::take_sample() {
  const IoStatistics previous = std::exchange(sampled_statistics_, statistics_);
  dependencies_.metrics.add_statistics(previous, statistics_);
  if (!boot_) return;
  const bool is_reading =
      statistics_.read_count != previous.read_count || statistics_.pending_read_count > 0;
  if (is_reading) boot_->duration = dependencies_.desktop_loop.get_time() - boot_start_time_;
  has_unpublished_io_ |= is_reading || statistics_.write_wait_time != previous.write_wait_time;
}

bool DesktopMonitor::has_boot_ended() const {
  return boot_ &&
         dependencies_.desktop_loop.get_time() - boot_start_time_ >=
             std::min(boot_->duration + kBootIdleTimeout, boot_->open_time + kMaxBootDuration);
}

void DesktopMonitor::publish_boot() {
  boot_->read_wait_time = statistics_.read_wait_time;
  boot_->write_wait_time = statistics_.write_wait_time;
  boot_->longest_read_time = statistics_.longest_read_time;
  boot_->read_count = statistics_.read_count;
  boot_->written_bytes = statistics_.written_bytes;
  boot_->sources = statistics_.sources;
  has_unpublished_io_ = false;
  last_publish_time_ = dependencies_.desktop_loop.get_time();
  dependencies_.main_loop.post_callback(
      [&history = dependencies_.history, boot = *boot_]() mutable {
        history.record_boot(std::move(boot));
      });
}

}  // namespace bootcache
