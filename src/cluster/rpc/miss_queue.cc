#include "cluster/rpc/miss_queue.h"

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::size_t kMinReservedSlotCount = 2;
constexpr Duration kAgingThreshold = 1s;

std::size_t get_group_index(PriorityClass priority_class) {
  return static_cast<std::size_t>(std::min(priority_class, PriorityClass::kPrefetch));
}

// BootAdmission delays a read by up to 2 s while it holds its slot. Without the exemption, a queued
// miss would wait for the sum of its predecessors' delays.
void exempt_from_boot_admission(Priority& priority) {
  constexpr Duration kExemptBootAge = 30s;
  if (priority.priority_class == PriorityClass::kBoot) {
    priority.boot_age = std::max(priority.boot_age, kExemptBootAge);
  } else if (priority.priority_class == PriorityClass::kScan) {
    priority.boot_age = {};  // A scan is exempt only without a boot age.
  }
}

}  // namespace

MissQueue::MissQueue(MissBudget& budget) : budget_(budget) { ++budget_.connection_count; }

MissQueue::~MissQueue() {
  for (const std::size_t active_count : active_counts_) budget_.active_count -= active_count;
  --budget_.connection_count;
}

bool MissQueue::promote_miss(std::uint64_t request_id, const Priority& increase) {
  const auto miss = std::ranges::find(misses_, request_id, &Miss::request_id);
  if (miss == misses_.end()) return false;
  Demand demand(miss->request.priority);
  demand.add_priority(increase);
  miss->request.priority = demand.get_priority();
  return true;
}

std::optional<MissQueue::Miss> MissQueue::admit_miss(TimePoint now) {
  const bool has_shared_slot = budget_.active_count < budget_.shared_slot_count;
  for (std::size_t group_index = 0; group_index < active_counts_.size(); ++group_index) {
    if (!has_shared_slot && active_counts_[group_index] >= get_reserved_slot_count()) continue;
    const auto entry = std::ranges::find(misses_, group_index, [](const Miss& miss) {
      return get_group_index(miss.request.priority.priority_class);
    });
    if (entry == misses_.end()) continue;
    ++active_counts_[group_index];
    ++budget_.active_count;
    Miss miss = *entry;
    misses_.erase(entry);
    if (now - miss.arrival_time > kAgingThreshold)
      exempt_from_boot_admission(miss.request.priority);
    return miss;
  }
  return std::nullopt;
}

void MissQueue::release_slot(PriorityClass priority_class) {
  --active_counts_[get_group_index(priority_class)];
  --budget_.active_count;
}

std::size_t MissQueue::get_reserved_slot_count() const {
  return std::max(budget_.shared_slot_count / budget_.connection_count, kMinReservedSlotCount);
}

}  // namespace bootcache
