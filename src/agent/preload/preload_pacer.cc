#include "agent/preload/preload_pacer.h"

#include "cluster/daemon_methods.h"

namespace bootcache {
namespace {

constexpr double kMaxPreloadBlocksPerSecond = 1024;
// The sum over all agents.
constexpr double kMaxPreloadBlocksPerNodeSecond = 2048;
// A host whose desktops never rest still loads a boot set in about 10 minutes.
constexpr double kBusyPreloadBlocksPerSecond = 16;

// A boot reads hundreds of times a second.
constexpr double kBusyGuestReadsPerSecond = 50;
// Desktops update the counters once a second.
constexpr Duration kGuestSampleInterval = 1s;
constexpr Duration kBusyHoldDuration = 3s;
// In a storm, a host is idle between its boots, which are seconds apart.
constexpr Duration kStormHoldDuration = 1min;

}  // namespace

bool PreloadPacer::is_host_busy() {
  const TimePoint now = loop_.get_time();
  const double boot_count = counters_.boot_count.Value();
  bool is_active = std::exchange(boot_count_, boot_count) != boot_count;
  if (is_active) storm_end_time_ = now + kStormHoldDuration;
  if (now - sample_time_ >= kGuestSampleInterval) {
    const double read_count = counters_.read_count.Value();
    is_active |= read_count - std::exchange(read_count_, read_count) >
                 kBusyGuestReadsPerSecond * to_seconds(now - std::exchange(sample_time_, now));
  }
  if (is_active) busy_end_time_ = now + kBusyHoldDuration;
  return now < busy_end_time_;
}

bool PreloadPacer::is_storm_possible() {
  is_host_busy();
  return loop_.get_time() < storm_end_time_;
}

const Ownership& PreloadPacer::get_ownership() {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(catalog_sequence_number_, catalog.sequence_number) != catalog.sequence_number) {
    const auto site = catalog.get_site(host_name_);
    ownership_ = Ownership(list_owning_nodes(catalog, site));
    const double node_count = std::max<std::size_t>(ownership_.get_nodes().size(), 1);
    const double agent_count = std::ranges::count_if(
        list_daemons(catalog, DaemonRole::kAgent),
        [&](const DaemonAddress& agent) { return catalog.get_site(agent.name) == site; });
    idle_blocks_per_second_ =
        std::min(kMaxPreloadBlocksPerSecond,
                 kMaxPreloadBlocksPerNodeSecond * node_count / std::max(agent_count, 1.0));
  }
  return ownership_;
}

double PreloadPacer::get_blocks_per_second() {
  get_ownership();
  return is_host_busy() ? std::min(kBusyPreloadBlocksPerSecond, idle_blocks_per_second_)
                        : idle_blocks_per_second_;
}

}  // namespace bootcache
