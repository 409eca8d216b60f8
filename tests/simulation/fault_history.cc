#include "simulation/fault_history.h"

namespace bootcache {

bool FaultHistory::has_fault(unsigned impairments, const SimulatedHost* host,
                             TimeInterval interval) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return (entry.impairments & impairments) != 0 &&
           (host == nullptr || entry.host == nullptr || entry.host == host) &&
           entry.interval.start_time <= interval.end_time &&
           interval.start_time <= entry.interval.end_time;
  });
}

std::vector<TimeInterval> FaultHistory::list_windows(TimeInterval interval,
                                                     Duration duration) const {
  std::vector<TimeInterval> windows;
  const TimePoint last_start_time = interval.end_time - duration;
  if (interval.start_time >= last_start_time) return windows;
  windows.push_back({interval.start_time, interval.start_time + duration});
  for (const Entry& entry : entries_) {
    const TimePoint repair_time = entry.interval.end_time;
    if (repair_time >= interval.start_time && repair_time < last_start_time)
      windows.push_back({repair_time + 1ns, repair_time + duration});
  }
  return windows;
}

}  // namespace bootcache
