#include "agent/prefetch/boot_state.h"

namespace bootcache {
namespace {

// A boot has ended when it has read less than kMaxIdleByteCount in kIdleDuration.
constexpr std::uint64_t kMaxIdleByteCount = 4 * kMiB;
constexpr Duration kIdleDuration = 30s;
// At the start of a boot, any read counts, and this outlasts the countdown of a boot menu.
constexpr Duration kStartIdleDuration = 45s;
constexpr Duration kMaxBootDuration = 15min;
constexpr Duration kSessionDuration = 10min;

}  // namespace

void BootState::start_boot(TimePoint start_time) {
  start_time_ = active_time_ = start_time;
  read_byte_count_ = active_byte_count_ = 0;
  set_phase(BootPhase::kBoot);
}

void BootState::add_sample(TimePoint now, std::uint64_t read_byte_count, bool is_waiting) {
  read_byte_count_ = read_byte_count;
  if (phase_ == BootPhase::kSession && now - active_time_ >= kSessionDuration)
    set_phase(BootPhase::kSettled);
  if (phase_ != BootPhase::kBoot) return;
  if (is_waiting ||
      read_byte_count > active_byte_count_ + (is_at_start() ? 0 : kMaxIdleByteCount)) {
    active_time_ = now;
    active_byte_count_ = read_byte_count;
  }
  if (now - active_time_ >= (is_at_start() ? kStartIdleDuration : kIdleDuration) ||
      get_age(now) >= kMaxBootDuration)
    set_phase(BootPhase::kSession);
}

bool BootState::is_at_start() const {
  return phase_ == BootPhase::kBoot && read_byte_count_ < kMaxIdleByteCount;
}

Duration BootState::get_age(TimePoint now) const { return start_time_ ? now - *start_time_ : 1h; }

void BootState::set_phase(BootPhase phase) {
  phase_ = phase;
  if (on_change_) on_change_();
}

}  // namespace bootcache
