#include "node/link_scheduler.h"

#include <algorithm>

#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr double kInitialWindow = 2;
constexpr Duration kProbeInterval = 10ms;
// After this long without a fetch, the probes end. The next fetch measures the link anew, whose
// route may have changed.
constexpr Duration kMeasurementLifetime = 5s;
// A desktop waits for a scan's fetch, which after this long counts as urgent.
constexpr Duration kMaxScanWaitDuration = 500ms;

}  // namespace

LinkScheduler::Entry::Entry(LinkScheduler& scheduler, Demand& demand)
    : scheduler_(scheduler), demand_(demand), change_(scheduler.loop_) {
  scheduler_.fetch_time_ = scheduler_.loop_.get_time();
  if (scheduler_.measurement_.is_empty())
    scheduler_.measurement_.spawn_task(scheduler_.measure_delays());
}

LinkScheduler::Entry::~Entry() {
  unlink();
  if (started_lane_ != nullptr) --started_lane_->started_count;
  scheduler_.start_queued_fetches();
}

Task<Status> LinkScheduler::Entry::wait_for_start() {
  const Priority& priority = demand_.get_priority();
  const Demand::Observer observer(demand_, [this](const Priority&) { change_.notify_all(); });
  Lane& boots = scheduler_.boots_;
  if (priority.is_speculative() &&
      (!scheduler_.has_room(boots) || scheduler_.queueing_delay_ > kPreloadTargetDelay)) {
    boots.is_limited |= !scheduler_.has_room(boots);
    co_return make_error(ErrorCode::kDeclined, "the site's link is busy");
  }
  bool is_overdue = false;
  for (const Lane* queued_lane = nullptr; started_lane_ == nullptr;) {
    Lane* lane = priority.is_preload() ? &scheduler_.preloads_ : &boots;
    if (priority.is_urgent() || is_overdue) lane = &scheduler_.demands_;
    if (std::exchange(queued_lane, lane) != lane) {
      unlink();
      lane->queue.push_back(*this);
      scheduler_.start_queued_fetches();
    } else {
      const bool is_scan = priority.is_awaited() && lane == &boots;
      is_overdue |= !co_await change_.wait_for_notification(
          is_scan ? std::optional(kMaxScanWaitDuration) : std::nullopt);
    }
  }
  co_return {};
}

LinkScheduler::LinkScheduler(Runtime runtime, Probe probe_link)
    : loop_(runtime.loop),
      probe_link_(std::move(probe_link)),
      round_trip_gauge_(runtime.metrics.add_gauge(
          "bootcache_link_round_trip_seconds",
          "A remote node's latest round trip to the main site, with the link's queue.")) {}

bool LinkScheduler::has_room(const Lane& lane) const {
  return lane.started_count + (&lane == &boots_ ? demands_.started_count : 0) + 1 <= lane.window;
}

void LinkScheduler::start_fetch(Entry& entry, Lane& lane) {
  entry.unlink();
  entry.started_lane_ = &lane;
  ++lane.started_count;
  entry.change_.notify_all();
}

void LinkScheduler::start_queued_fetches() {
  for (Lane* lane : {&demands_, &boots_, &preloads_}) {
    // Even the smallest window for preloading would take a share of a link that boots fill.
    if (lane == &preloads_ && demands_.started_count + boots_.started_count > 0 &&
        queueing_delay_ > kPreloadTargetDelay)
      return;
    while (!lane->queue.empty() && has_room(*lane)) start_fetch(lane->queue.front(), *lane);
    lane->is_limited |= !lane->queue.empty();
  }
}

Task<> LinkScheduler::measure_delays() {
  boots_.window = preloads_.window = kInitialWindow;
  demands_.window = demands_.min_window;
  queueing_delay_ = {};
  Duration min_round_trip = Duration::max();
  Duration previous_round_trip = Duration::max();
  while (demands_.started_count + boots_.started_count + preloads_.started_count > 0 ||
         loop_.get_time() - fetch_time_ < kMeasurementLifetime) {
    const TimePoint start_time = loop_.get_time();
    if (co_await probe_link_()) {
      const Duration round_trip = loop_.get_time() - start_time;
      round_trip_gauge_.Set(to_seconds(round_trip));
      min_round_trip = std::min(min_round_trip, round_trip);
      // One late reply may be due to the node that sent it.
      queueing_delay_ =
          std::min(round_trip, std::exchange(previous_round_trip, round_trip)) - min_round_trip;
      for (Lane* lane : {&demands_, &boots_, &preloads_}) update_window(*lane);
    } else {
      // Fetches read the array, whose scheduler has its own delay control.
      queueing_delay_ = {};
      boots_.window = kInitialWindow;
      update_window(demands_);
    }
    start_queued_fetches();
    co_await sleep_for(loop_, kProbeInterval);
  }
}

void LinkScheduler::update_window(Lane& lane) const {
  const double headroom = 1 - to_seconds(queueing_delay_) / to_seconds(lane.target_delay);
  if (!std::exchange(lane.is_limited, false) && headroom > 0) return;
  const double step = std::max(headroom, -2.0) * (0.5 + lane.window / 8);
  lane.window = std::clamp(lane.window + step, lane.min_window, lane.max_window);
}

}  // namespace bootcache
