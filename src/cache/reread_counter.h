#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "common/metrics.h"
#include "image/fingerprint.h"

namespace bootcache {

// Counts the array reads of blocks that this process has read before, in about 1 MiB. The count is
// exact up to 100,000 distinct blocks, and is then estimated from a sample of the fingerprints.
class RereadCounter {
 public:
  explicit RereadCounter(Metrics& metrics);

  void record_read(const Fingerprint& fingerprint);

 private:
  boost::unordered_flat_set<std::uint64_t> sampled_keys_;
  // A key is in the sample if it is a multiple of this power of two.
  std::uint64_t sampling_interval_ = 1;
  Counter& rereads_;
};

}  // namespace bootcache
