#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "agent/prefetch/prefetch_scheduler.h"
#include "agent/prefetch/read_around.h"
#include "common/moving_average.h"

namespace bootcache {

// Loads the candidates of one version into the host cache. Errors are ignored; a desktop's own read
// reports them. Destroying it cancels its fetches.
class VersionFetcher {
 public:
  VersionFetcher(Runtime runtime, PrefetchScheduler& scheduler, VersionReader& reader,
                 ReadAround& read_around);

  // Has the contract of PrefetchScheduler::Source::try_start_fetch.
  bool try_start_fetch(const Candidate& candidate, const Priority& priority);
  // Bypasses the scheduler, whose fetches may all hang.
  void start_optional_fetch(std::uint64_t block_index);

 private:
  Task<> fetch_block(std::uint32_t block_index, Priority priority);
  Task<> fetch_page(std::uint32_t page_index, Priority priority);

  EventLoop& loop_;
  PrefetchScheduler& scheduler_;
  VersionReader& reader_;
  ReadAround& read_around_;
  Counter& profile_fetches_;
  Counter& readahead_fetches_;
  boost::unordered_flat_set<std::uint32_t> pending_blocks_;
  boost::unordered_flat_set<std::uint64_t> optional_blocks_;  // Of start_optional_fetch.
  // Of the requests for idle array time.
  MovingAverage declined_fraction_{/*max_sample_count=*/8, /*initial_mean=*/0};
  std::size_t suppressed_count_ = 0;
  TaskScope scope_;
};

}  // namespace bootcache
