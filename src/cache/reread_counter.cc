#include "cache/reread_counter.h"

namespace bootcache {

constexpr std::size_t kMaxSampleCount = 100'000;

RereadCounter::RereadCounter(Metrics& metrics)
    : rereads_(metrics.add_counter(
          "bootcache_array_rereads_total",
          "Array reads of blocks that this node had read before. Raise --disk or --memory.")) {}

void RereadCounter::record_read(const Fingerprint& fingerprint) {
  const auto is_excluded = [this](std::uint64_t key) { return key % sampling_interval_ != 0; };
  if (is_excluded(hash_value(fingerprint))) return;
  if (!sampled_keys_.insert(hash_value(fingerprint)).second) {
    rereads_.Increment(sampling_interval_);
  } else if (sampled_keys_.size() > kMaxSampleCount) {
    sampling_interval_ *= 2;
    boost::unordered::erase_if(sampled_keys_, is_excluded);
  }
}

}  // namespace bootcache
