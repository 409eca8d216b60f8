#pragma once

#include <gtest/gtest.h>

#include <cstdint>

namespace bootcache {

// A sanitizer slows a simulation down, and does not change its result.
inline constexpr std::uint64_t kTestSeedCount =
    __has_feature(address_sanitizer) || __has_feature(thread_sanitizer) ? 1 : 16;

// For INSTANTIATE_TEST_SUITE_P.
inline auto list_test_seeds() { return testing::Range<std::uint64_t>(1, kTestSeedCount + 1); }

}  // namespace bootcache
