#include "common/os/time_slice.h"

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "common/units.h"

namespace bootcache {
namespace {

constexpr Duration kShortTimeSlice = 500us;

// struct sched_attr. glibc 2.36 lacks it, and the kernel's header conflicts with <sched.h>.
struct SchedulingAttributes {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t runtime_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;
};

}  // namespace

void request_short_time_slice() {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, /*pid=*/0, &attributes, sizeof(attributes), /*flags=*/0) != 0 ||
      attributes.policy != SCHED_NORMAL) {
    return;
  }
  // The flag would also reset a negative nice value that the operator has chosen.
  if (attributes.nice >= 0) attributes.flags |= SCHED_FLAG_RESET_ON_FORK;
  attributes.runtime_ns = kShortTimeSlice / 1ns;
  ::syscall(SYS_sched_setattr, /*pid=*/0, &attributes, /*flags=*/0);
}

}  // namespace bootcache
