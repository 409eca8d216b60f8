#pragma once

#include <gtest/gtest.h>

#include <stdexcept>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace bootcache {

// Returns the value of `result`, or fails the test with the error's message.
template <typename T>
T require_value(Result<T> result) {
  if (!result) throw std::runtime_error("unexpected error: " + result.error().message);
  return result.take_value();
}

// For EXPECT_TRUE: `result` is an error with `expected_code` whose message contains
// `expected_text`.
template <typename T>
testing::AssertionResult has_error(const Result<T>& result, ErrorCode expected_code,
                                   std::string_view expected_text = "") {
  if (result) return testing::AssertionFailure() << "the operation succeeded";
  const Error& error = result.error();
  if (error.code == expected_code && error.message.find(expected_text) != std::string::npos) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << "code=" << static_cast<int>(error.code) << " message=" << error.message;
}

// Returns pseudorandom bytes that depend only on `seed`.
Bytes make_random_bytes(std::size_t size, std::uint64_t seed);

// Threads and processes that the calling thread starts afterwards inherit the affinity.
void pin_to_current_core();

// A new directory that is removed with its content on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace bootcache
