#include "agent/desktop/desktop_monitor.h"

#include "common/async/async.h"
#include "common/os/cpu_wait.h"

namespace bootcache {
namespace {

constexpr Duration kSampleInterval = 1s;
// A sample reads up to 16 files of /proc.
constexpr Duration kCpuSampleInterval = 3s;
constexpr Duration kSaveInterval = 10s;
// A sample that is this late shows that the agent or the desktop's thread did not run.
constexpr Duration kMinPauseDuration = 1s;

}  // namespace

Task<> DesktopMonitor::publish_waiting_boot(BootRecord boot) {
  EventLoop& loop = dependencies_.desktop_loop;
  const TimePoint start_time = loop.get_time();
  co_await sleep_for(loop, kSampleInterval);
  while (true) {
    boot.duration = boot.open_time = loop.get_time() - start_time;
    waiting_boot_ = boot;
    post_record(boot);
    co_await sleep_for(loop, kSaveInterval);
  }
}

void DesktopMonitor::start_boot(BootRecord boot) {
  cpu_sample_age_ = {};
  initial_cpu_wait_time_ = read_cpu_wait_time(boot.client_pid);
  waiting_boot_.reset();
  stall_start_time_.reset();
  statistics_ = sampled_statistics_ = {};
  uncounted_pause_time_ = {};
  boot_state_.start_boot(dependencies_.desktop_loop.get_time() - boot.open_time);
  boot.duration = boot.open_time;
  boot_ = std::move(boot);
  dependencies_.metrics.boot_count.Increment();
  if (boot_->began_in_outage) dependencies_.metrics.outage_boot_count.Increment();
  dependencies_.metrics.ensure_boot_group(boot_->label, boot_->image).boot_count.Increment();
  publish_boot();
}

void DesktopMonitor::finish_boot() {
  boot_state_.abandon_boot();
  finish_record();
}

void DesktopMonitor::fail_waiting_boot() {
  if (!waiting_boot_) return;
  waiting_boot_->state = BootRecordState::kFailed;
  post_record(*std::exchange(waiting_boot_, std::nullopt));
}

void DesktopMonitor::fail_boot() {
  set_record_state(BootRecordState::kFailed);
  boot_.reset();
}

void DesktopMonitor::finish_record() {
  if (!boot_) return;
  set_record_state(BootRecordState::kFinished);
  dependencies_.metrics.boot_duration.Observe(to_seconds(boot_->duration));
  dependencies_.metrics.ensure_boot_group(boot_->label, boot_->image)
      .boot_duration.Observe(to_seconds(boot_->duration));
  boot_.reset();
}

void DesktopMonitor::set_record_state(BootRecordState state) {
  if (boot_) has_unsaved_io_ |= std::exchange(boot_->state, state) != state;
  publish_statistics();
}

void DesktopMonitor::set_connected(bool is_connected, BootRecordState disconnected_state) {
  if (is_connected == (sample_timer_ != nullptr)) return;
  if (is_connected) {
    dependencies_.metrics.connected_count.Increment();
    update_boot_state(/*has_paused=*/false);
    set_record_state(BootRecordState::kBooting);
    schedule_sample();
  } else {
    // The guests of a stopping agent still wait, and alerts use its last sample.
    if (disconnected_state != BootRecordState::kIncomplete)
      dependencies_.metrics.connected_count.Decrement();
    sample_timer_.reset();
    set_record_state(disconnected_state);
  }
}

void DesktopMonitor::publish_statistics() {
  take_sample();
  if (boot_ && has_unsaved_io_) publish_boot();
}

void DesktopMonitor::schedule_sample() {
  const TimePoint due_time = dependencies_.desktop_loop.get_time() + kSampleInterval;
  sample_timer_ = dependencies_.desktop_loop.start_timer(kSampleInterval, [this, due_time] {
    const Duration delay = dependencies_.desktop_loop.get_time() - due_time;
    const bool has_paused = delay >= kMinPauseDuration;
    if (has_paused) uncounted_pause_time_ += delay;
    take_sample();
    sample_cpu_wait();
    update_boot_state(has_paused);
    if (boot_ && has_unsaved_io_)
      publish_boot(dependencies_.desktop_loop.get_time() - last_save_time_ >= kSaveInterval);
    schedule_sample();
  });
}

void DesktopMonitor::take_sample() {
  const IoStatistics previous = std::exchange(sampled_statistics_, statistics_);
  dependencies_.metrics.add_statistics(previous, statistics_);
  if (!boot_) return;
  const bool is_reading =
      statistics_.read_count != previous.read_count || statistics_.pending_read_count > 0;
  const TimePoint now = dependencies_.desktop_loop.get_time();
  if (statistics_.read_count != previous.read_count) stall_start_time_.reset();
  if (statistics_.pending_read_count > 0 && !stall_start_time_) stall_start_time_ = now;
  if (is_reading) {
    boot_->duration = boot_state_.get_age(now);
    boot_->pause_time += std::exchange(uncounted_pause_time_, {});
  }
  has_unsaved_io_ |= is_reading || statistics_.write_wait_time != previous.write_wait_time;
}

// The result does not fall when the client or one of its threads exits.
void DesktopMonitor::sample_cpu_wait() {
  if (!boot_ || boot_->duration < cpu_sample_age_ + kCpuSampleInterval) return;
  cpu_sample_age_ = boot_->duration;
  boot_->cpu_wait_time = std::max(boot_->cpu_wait_time,
                                  read_cpu_wait_time(boot_->client_pid) - initial_cpu_wait_time_);
}

void DesktopMonitor::update_boot_state(bool has_paused) {
  std::uint64_t read_byte_count = 0;
  for (const ReadStatistics::Totals& totals : statistics_.sources.totals)
    read_byte_count += totals.byte_count;
  // After a pause, a read can still be in the socket.
  boot_state_.add_sample(dependencies_.desktop_loop.get_time(), read_byte_count,
                         /*is_waiting=*/has_paused || statistics_.pending_read_count > 0);
  if (boot_state_.get_phase() == BootPhase::kBoot || !boot_) return;
  // The few reads of an idle desktop are not part of its boot's duration.
  take_sample();
  boot_->duration = std::min(boot_->duration, boot_state_.get_active_duration());
  has_unsaved_io_ = true;
  finish_record();
}

void DesktopMonitor::publish_boot(bool should_save) {
  const TimePoint now = dependencies_.desktop_loop.get_time();
  boot_->read_wait_time = statistics_.read_wait_time + (now - stall_start_time_.value_or(now));
  boot_->write_wait_time = statistics_.write_wait_time;
  boot_->longest_read_time = statistics_.longest_read_time;
  boot_->read_count = statistics_.read_count;
  boot_->written_bytes = statistics_.written_bytes;
  boot_->sources = statistics_.sources;
  if (should_save) {
    has_unsaved_io_ = false;
    last_save_time_ = now;
  }
  post_record(*boot_, should_save);
}

void DesktopMonitor::post_record(BootRecord boot, bool should_save) {
  dependencies_.main_loop.post_callback(
      [&history = dependencies_.history, boot = std::move(boot), should_save]() mutable {
        history.record_boot(std::move(boot), should_save);
      });
}

}  // namespace bootcache
