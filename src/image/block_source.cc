#include "image/block_source.h"

#include <algorithm>
#include <limits>

namespace bootcache {

std::string BlockAddress::to_string() const {
  constexpr std::array kFileNames = {"data", "map", "profile"};
  return fmt::format("version_digest={} file={} block_index={}", digest.to_hex(),
                     kFileNames.at(static_cast<std::size_t>(file)), index);
}

Demand::Observer::Observer(Demand& demand, Function<void(const Priority&)> on_increase)
    : on_increase_(std::move(on_increase)) {
  demand.observers_.push_back(*this);
}

void Demand::add_priority(const Priority& increase) {
  const Priority old_priority = priority_;
  std::tie(priority_.read_class, priority_.is_scan, priority_.admission) =
      std::min(priority_.get_rank(), increase.get_rank());
  // An idle-only prefetch is more urgent than any preload, but the latter may use a busy array.
  if (priority_.is_idle_only() && old_priority.is_idle_only() != increase.is_idle_only())
    priority_.admission = Admission::kUnlessSaturated;
  priority_.retention = std::max(priority_.retention, increase.retention);
  priority_.waiter_count += std::min(
      increase.waiter_count, std::numeric_limits<std::uint32_t>::max() - priority_.waiter_count);
  priority_.boot_age = std::max(priority_.boot_age, increase.boot_age);
  priority_.failover_duration = std::max(priority_.failover_duration, increase.failover_duration);
  if (priority_ == old_priority) return;
  for (Observer& observer : observers_) observer.on_increase_(increase);
}

void Demand::remove_waiters(std::uint32_t waiter_count) {
  priority_.waiter_count -= std::min(priority_.waiter_count, waiter_count);
}

Status verify_block(const BlockRequest& request, const Block& block, std::string_view source_name) {
  if (block.get_fingerprint() == request.fingerprint) return {};
  return make_error(ErrorCode::kCorruption,
                    "fingerprint mismatch: {} source={} expected={} actual={}",
                    request.address.to_string(), source_name, request.fingerprint.to_hex(),
                    block.get_fingerprint().to_hex());
}

}  // namespace bootcache
