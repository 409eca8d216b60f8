#include "agent/preload/preload_pacer.h"

#include <cmath>

#include "cluster/daemon_methods.h"
#include "cluster/membership/ownership.h"
#include "common/async/async.h"

namespace bootcache {
namespace {

constexpr double kMaxPreloadBlocksPerSecond = 1024;
// The sum over all agents.
constexpr double kMaxPreloadBlocksPerNodeSecond = 2048;
// A host whose desktops never rest still loads a boot set in about 10 minutes.
constexpr double kBusyPreloadBlocksPerSecond = 16;
// The permits of this period are granted together, so that their fetches share transfers.
constexpr Duration kPermitBatchInterval = 15ms;

// A boot reads hundreds of times a second.
constexpr double kBusyGuestReadsPerSecond = 50;
// Desktops update the counters once a second.
constexpr Duration kGuestSampleInterval = 1s;
constexpr Duration kBusyHoldDuration = 3s;

}  // namespace

bool PreloadPacer::is_host_busy() {
  const TimePoint now = loop_.get_time();
  const double boot_count = counters_.boot_count.Value();
  bool is_active = std::exchange(boot_count_, boot_count) != boot_count;
  if (now - sample_time_ >= kGuestSampleInterval) {
    const double read_count = counters_.read_count.Value();
    is_active |= read_count - std::exchange(read_count_, read_count) >
                 kBusyGuestReadsPerSecond * to_seconds(now - std::exchange(sample_time_, now));
  }
  if (is_active) busy_end_time_ = now + kBusyHoldDuration;
  return now < busy_end_time_;
}

Task<> PreloadPacer::acquire_permit() {
  const TimePoint now = loop_.get_time();
  if (batch_permit_count_ == 0) {
    const double rate = get_blocks_per_second();
    batch_permit_count_ = std::ceil(rate * to_seconds(kPermitBatchInterval));
    batch_time_ = now + bucket_.reserve_tokens(batch_permit_count_ / rate, now);
  }
  --batch_permit_count_;
  if (batch_time_ > now) co_await sleep_for(loop_, batch_time_ - now);
}

double PreloadPacer::get_blocks_per_second() {
  const Catalog& catalog = catalog_.get_catalog();
  if (std::exchange(catalog_sequence_number_, catalog.sequence_number) != catalog.sequence_number) {
    const double node_count = std::max<std::size_t>(list_owning_nodes(catalog).size(), 1);
    const double agent_count =
        std::max<std::size_t>(list_daemons(catalog, DaemonRole::kAgent).size(), 1);
    idle_blocks_per_second_ = std::min(kMaxPreloadBlocksPerSecond,
                                       kMaxPreloadBlocksPerNodeSecond * node_count / agent_count);
  }
  return is_host_busy() ? std::min(kBusyPreloadBlocksPerSecond, idle_blocks_per_second_)
                        : idle_blocks_per_second_;
}

}  // namespace bootcache
