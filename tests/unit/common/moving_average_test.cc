#include "common/moving_average.h"

#include <gtest/gtest.h>

namespace bootcache {
namespace {

TEST(MovingAverageTest, IsTheMeanUntilFullAndThenExponential) {
  LatencyEstimator estimator(/*max_sample_count=*/2);
  estimator.add_latency(2ms);
  EXPECT_FALSE(estimator.is_full());
  estimator.add_latency(4ms);
  EXPECT_TRUE(estimator.is_full());
  EXPECT_EQ(estimator.get_latency(), 3ms);
  estimator.add_latency(7ms);
  EXPECT_EQ(estimator.get_latency(), 5ms);
}

TEST(MovingAverageTest, InitialMeanHasFullWeightUntilItDecays) {
  MovingAverage average(/*max_sample_count=*/4, /*initial_mean=*/1);
  average.add_sample(0);
  EXPECT_EQ(average.get_mean(), 0.75);
  average.add_sample(8, /*decay_factor=*/0);
  EXPECT_EQ(average.get_mean(), 8);
}

}  // namespace
}  // namespace bootcache
