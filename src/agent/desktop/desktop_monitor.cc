#include "agent/desktop/desktop_monitor.h"

namespace bootcache {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kPublishInterval = 10s;

}  // namespace

void DesktopMonitor::start_boot(BootRecord boot) {
  statistics_ = sampled_statistics_ = {};
  boot_state_.start_boot(dependencies_.desktop_loop.get_time() - boot.open_time);
  boot.duration = boot.open_time;
  boot_ = std::move(boot);
  dependencies_.metrics.boot_count.Increment();
  publish_boot();
}

void DesktopMonitor::finish_boot() {
  boot_state_.abandon_boot();
  finish_record();
}

void DesktopMonitor::finish_record() {
  if (!boot_) return;
  publish_statistics();
  dependencies_.metrics.boot_duration.Observe(to_seconds(boot_->duration));
  boot_.reset();
}

void DesktopMonitor::set_connected(bool is_connected) {
  if (is_connected == (sample_timer_ != nullptr)) return;
  if (is_connected) {
    dependencies_.metrics.connected_count.Increment();
    update_boot_state();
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
    update_boot_state();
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
  if (is_reading) boot_->duration = boot_state_.get_age(dependencies_.desktop_loop.get_time());
  has_unpublished_io_ |= is_reading || statistics_.write_wait_time != previous.write_wait_time;
}

void DesktopMonitor::update_boot_state() {
  std::uint64_t read_byte_count = 0;
  for (const ReadStatistics::Totals& totals : statistics_.sources.totals)
    read_byte_count += totals.byte_count;
  boot_state_.add_sample(dependencies_.desktop_loop.get_time(), read_byte_count,
                         /*is_waiting=*/statistics_.pending_read_count > 0);
  if (boot_state_.get_phase() != BootPhase::kBoot) finish_record();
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
