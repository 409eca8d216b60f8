#pragma once

#include <cstdint>
#include <optional>

#include "common/async/event_loop.h"

namespace bootcache {

enum class BootPhase : std::uint8_t {
  kBoot,     // From power-on until the disk is idle.
  kSession,  // The next minutes, in which the user logs in and starts applications.
  kSettled,  // Also the phase of a desktop that booted before this agent started.
};

// The one definition of a desktop's boot, for priorities, profiles, scan detection and `boot list`.
// It belongs to the desktop's loop.
class BootState {
 public:
  void start_boot(TimePoint start_time);
  void abandon_boot() { set_phase(BootPhase::kSettled); }

  // Call it about once a second while the desktop is connected. `read_byte_count` is the total of
  // this boot, and `is_waiting` tells whether a read is in progress.
  void add_sample(TimePoint now, std::uint64_t read_byte_count, bool is_waiting);

  [[nodiscard]] BootPhase get_phase() const { return phase_; }
  // Whether the boot has read no more than firmware, a boot menu or a tool's probe does.
  [[nodiscard]] bool is_at_start() const;
  // It is an hour for a desktop that booted before this agent started.
  [[nodiscard]] Duration get_age(TimePoint now) const;

  // From the boot's start to the last sample whose reads exceeded those of an idle desktop.
  [[nodiscard]] Duration get_active_duration() const { return get_age(active_time_); }

  // `on_change` runs after each change of phase. It may be null.
  void set_observer(Callback on_change) { on_change_ = std::move(on_change); }

 private:
  void set_phase(BootPhase phase);

  BootPhase phase_ = BootPhase::kSettled;
  std::optional<TimePoint> start_time_;
  std::uint64_t read_byte_count_ = 0;
  // When the reads last exceeded those of an idle desktop, and their total at that time.
  TimePoint active_time_;
  std::uint64_t active_byte_count_ = 0;
  Callback on_change_;
};

}  // namespace bootcache
