#include "bench/results/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace bootcache::bench {
namespace {

constexpr std::uint64_t kBucketsPerOctave = 32;

std::size_t get_bucket_index(std::uint64_t value) {
  const auto shift = static_cast<std::uint64_t>(std::bit_width(value / (2 * kBucketsPerOctave)));
  return (shift * kBucketsPerOctave) + (value >> shift);
}

std::uint64_t get_bucket_maximum(std::size_t index) {
  const std::uint64_t shift = std::max<std::uint64_t>(index / kBucketsPerOctave, 1) - 1;
  return ((index - (shift * kBucketsPerOctave) + 1) << shift) - 1;
}

}  // namespace

void record_latency(LatencyHistogram& histogram, Duration latency) {
  const auto value = static_cast<std::uint64_t>(std::max<std::int64_t>(latency.count(), 0));
  const std::size_t index = get_bucket_index(value);
  if (index >= histogram.bucket_counts.size()) {
    histogram.bucket_counts.resize(index + 1);
  }
  ++histogram.bucket_counts[index];
  ++histogram.sample_count;
  histogram.sum_ns += value;
  histogram.maximum_ns = std::max(histogram.maximum_ns, value);
}

void merge_histogram(LatencyHistogram& total, const LatencyHistogram& part) {
  total.bucket_counts.resize(std::max(total.bucket_counts.size(), part.bucket_counts.size()));
  for (std::size_t index = 0; index < part.bucket_counts.size(); ++index) {
    total.bucket_counts[index] += part.bucket_counts[index];
  }
  total.sample_count += part.sample_count;
  total.sum_ns += part.sum_ns;
  total.maximum_ns = std::max(total.maximum_ns, part.maximum_ns);
}

Duration get_percentile(const LatencyHistogram& histogram, double fraction) {
  const auto rank =
      static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(histogram.sample_count)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    cumulative_count += histogram.bucket_counts[index];
    if (cumulative_count >= rank) {
      return Duration(std::min(get_bucket_maximum(index), histogram.maximum_ns));
    }
  }
  return {};
}

}  // namespace bootcache::bench
