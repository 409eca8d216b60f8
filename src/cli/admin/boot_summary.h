#pragma once

#include <span>
#include <string>
#include <vector>

#include "agent/control/control_messages.h"

namespace bootcache {

// Returns what `boot` waited for longest: a name of kReadSourceNames, or one that
// docs/monitoring.md lists under SLOWEST_SOURCE.
std::string_view find_slowest_source(const BootRecord& boot);

// Returns a record with the mean of each duration and source. Precondition: `boots` is not empty.
BootRecord compute_mean_boot(std::span<const BootRecord> boots);

struct BootSummary {
  std::size_t boot_count = 0;  // Without the failed boots, which no other field includes.
  std::size_t failed_count = 0;
  // Nearest-rank percentiles.
  Duration p50_duration{};
  Duration p90_duration{};
  Duration p99_duration{};
  // The rest describes the mean of the slowest tenth of the boots.
  Duration storage_wait_time{};
  Duration cpu_wait_time{};
  bool is_delayed_by_storage = false;
  std::string cause;  // A result of find_slowest_source, or "not_storage".
};

BootSummary summarize_boots(std::vector<BootRecord> boots);

}  // namespace bootcache
