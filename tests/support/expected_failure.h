#pragma once

#include <gtest/gtest-spi.h>

#include <optional>

namespace bootcache {

// Intercepts the failures of the current test. On destruction, reports the test as skipped with the
// first of them, or as failed if there was none.
class ExpectedFailure {
 public:
  ExpectedFailure() = default;
  ExpectedFailure(const ExpectedFailure&) = delete;
  ExpectedFailure& operator=(const ExpectedFailure&) = delete;
  ~ExpectedFailure() { report_result(); }

 private:
  void report_result() {
    reporter_.reset();
    ASSERT_GT(failures_.size(), 0) << "the test passes; remove it from the expected failures";
    GTEST_SKIP() << "expected failure: " << failures_.GetTestPartResult(0).message();
  }

  testing::TestPartResultArray failures_;
  std::optional<testing::ScopedFakeTestPartResultReporter> reporter_{std::in_place, &failures_};
};

}  // namespace bootcache
