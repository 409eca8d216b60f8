#include "agent/prefetch/prefetch_scheduler.h"

#include <algorithm>

namespace bootcache {
namespace {

constexpr std::size_t kWindowSize = 24;
constexpr double kDistantWindowFraction = 0.5;  // From kMinDistantRank on.
// A fetch of this age is waiting for the array or for a failing node, and does not use the link.
constexpr Duration kSlotLifetime = 100ms;
constexpr std::size_t kMaxSlotCount = 256;

constexpr double kCongestionFactor = 1.25;
constexpr Duration kCongestionMargin = 2ms;

}  // namespace

PrefetchScheduler::Slot::Slot(PrefetchScheduler& scheduler)
    : scheduler_(scheduler),
      entry_(scheduler.start_times_.insert(scheduler.start_times_.end(),
                                           scheduler.loop_.get_time())) {}

PrefetchScheduler::Slot::~Slot() { scheduler_.start_times_.erase(entry_); }

void PrefetchScheduler::activate_source(Source& source) {
  if (!source.is_linked()) active_sources_.push_back(source);
}

void PrefetchScheduler::start_fetches() {
  // A fetch that completes without suspending reenters this function.
  if (std::exchange(is_starting_, true)) return;
  while (Source* source = select_source()) {
    std::optional<Candidate> candidate = source->predictor.peek_candidate();
    if (!has_free_slot(candidate.value())) break;
    // Most candidates are cached. Skipping them needs no new selection.
    do {
      source->predictor.pop_candidate();
      if (source->try_start_fetch(*candidate)) break;
      candidate = source->predictor.peek_candidate();
    } while (candidate && candidate->rank < kMinDistantRank);
  }
  is_starting_ = false;
}

void PrefetchScheduler::record_hit_latency(Duration latency) {
  hit_latency_.add_latency(latency);
  const Duration mean = hit_latency_.get_latency();
  if (hit_latency_.is_full()) min_hit_latency_ = std::min(min_hit_latency_.value_or(mean), mean);
}

bool PrefetchScheduler::is_congested() const {
  return min_hit_latency_ &&
         hit_latency_.get_latency() > kCongestionFactor * *min_hit_latency_ + kCongestionMargin;
}

PrefetchScheduler::Source* PrefetchScheduler::select_source() {
  Source* best_source = nullptr;
  std::uint32_t best_rank = 0;
  for (auto entry = active_sources_.begin(); entry != active_sources_.end();) {
    Source& source = *entry++;
    const std::optional<Candidate> candidate = source.predictor.peek_candidate();
    if (!candidate) {
      source.unlink();
    } else if (best_source == nullptr || candidate->rank < best_rank) {
      best_source = &source;
      best_rank = candidate->rank;
    }
  }
  return best_source;
}

bool PrefetchScheduler::has_free_slot(const Candidate& candidate) {
  const std::size_t limit =
      candidate.rank < kMinDistantRank ? kWindowSize : kWindowSize * kDistantWindowFraction;
  if (start_times_.size() < limit) return true;
  if (start_times_.size() >= kMaxSlotCount) return false;
  const Duration age = loop_.get_time() - *std::prev(start_times_.end(), limit);
  if (age >= kSlotLifetime) return true;
  if (!expiry_timer_) {
    expiry_timer_ = loop_.start_timer(kSlotLifetime - age, [this] {
      expiry_timer_ = nullptr;
      start_fetches();
    });
  }
  return false;
}

}  // namespace bootcache
