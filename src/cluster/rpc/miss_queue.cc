#include "cluster/rpc/miss_queue.h"

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::size_t kMinReservedSlotCount = 2;

std::size_t get_group_index(const Priority& priority) {
  if (!priority.is_awaited()) return 2;
  return priority.is_scan ? 1 : 0;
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

std::optional<MissQueue::Miss> MissQueue::admit_miss() {
  const bool has_shared_slot = budget_.active_count < budget_.shared_slot_count;
  for (std::size_t group_index = 0; group_index < active_counts_.size(); ++group_index) {
    const bool has_slot =
        has_shared_slot || active_counts_[group_index] < get_reserved_slot_count();
    if (!has_slot && group_index == get_group_index({ReadClass::kPrefetch})) continue;
    const auto entry = std::ranges::find_if(misses_, [&](const Miss& miss) {
      return get_group_index(miss.request.priority) == group_index &&
             (has_slot || !version_active_counts_.contains(miss.request.block.address.digest));
    });
    if (entry == misses_.end()) continue;
    ++active_counts_[group_index];
    ++budget_.active_count;
    Miss miss = *entry;
    misses_.erase(entry);
    ++version_active_counts_[miss.request.block.address.digest];
    return miss;
  }
  return std::nullopt;
}

void MissQueue::release_slot(const FetchRequest& request) {
  const VersionDigest& digest = request.block.address.digest;
  if (--version_active_counts_[digest] == 0) version_active_counts_.erase(digest);
  --active_counts_[get_group_index(request.priority)];
  --budget_.active_count;
}

std::size_t MissQueue::get_reserved_slot_count() const {
  return std::max(budget_.shared_slot_count / budget_.connection_count, kMinReservedSlotCount);
}

}  // namespace bootcache
