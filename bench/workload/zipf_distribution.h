#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <numeric>
#include <vector>

#include "bench/workload/random.h"

namespace bootcache::bench {

// Draws indexes with Zipf-distributed popularity. Ranks are assigned by a seeded permutation, so
// adjacent indexes have unrelated popularity.
class ZipfDistribution {
 public:
  // Precondition: item_count > 0.
  ZipfDistribution(std::size_t item_count, double exponent, WorkloadRandom& random)
      : cumulative_weights_(item_count) {
    for (std::size_t rank = 0; rank < item_count; ++rank) {
      cumulative_weights_[rank] = std::pow(static_cast<double>(rank + 1), -exponent);
      std::swap(cumulative_weights_[rank], cumulative_weights_[random.draw_index(rank + 1)]);
    }
    std::partial_sum(cumulative_weights_.begin(), cumulative_weights_.end(),
                     cumulative_weights_.begin());
  }

  [[nodiscard]] std::size_t draw_index(WorkloadRandom& random) const {
    const double weight = random.draw_fraction() * cumulative_weights_.back();
    return static_cast<std::size_t>(std::ranges::lower_bound(cumulative_weights_, weight) -
                                    cumulative_weights_.begin());
  }

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace bootcache::bench
