#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <cstdint>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace bootcache {

// The numeric values are part of the RPC protocol. Append new codes; never renumber.
enum class ErrorCode : std::uint8_t {
  kInvalidArgument = 1,  // Invalid usage or configuration: exit code 2.
  kNotFound,
  kAlreadyExists,
  kFailedPrecondition,  // The current state forbids the operation, such as a desktop in use.
  kPermissionDenied,
  kUnsupported,
  kCorruption,  // Bytes differ from their fingerprint or checksum, or are missing.
  kNoSpace,
  kUnavailable,  // A peer or the array did not answer; a retry may succeed.
  kTimeout,
  kDeclined,  // A speculative request was dropped to leave capacity for demand reads.
  kIoError,
};

struct Error {
  ErrorCode code;
  std::string message;
};

// Converts to any Result.
using Failure = tl::unexpected<Error>;

// A value or an Error.
template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;

  // Moves the value out. Precondition: has_value().
  T take_value() {
    if constexpr (!std::is_void_v<T>) return std::move(**this);
  }
};

// Success (`return {};`) or an Error.
using Status = Result<void>;

template <typename... Args>
Failure make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return Failure(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Maps `error_number` to an ErrorCode and appends its description to `operation`.
Failure make_system_error(int error_number, std::string_view operation);

// Like make_system_error, for the current value of errno.
template <typename... Args>
Failure make_errno_error(fmt::format_string<Args...> format, Args&&... args) {
  const int error_number = errno;
  return make_system_error(error_number, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace bootcache

// NOLINTBEGIN(bugprone-macro-parentheses): return_keyword is a keyword.
#define BOOTCACHE_TRY_WITH(return_keyword, ...)                           \
  ({                                                                      \
    auto try_result = (__VA_ARGS__);                                      \
    if (!try_result) [[unlikely]]                                         \
      return_keyword ::bootcache::Failure(std::move(try_result.error())); \
    try_result.take_value();                                              \
  })
// NOLINTEND(bugprone-macro-parentheses)

// Evaluates to the value of a Result, or returns its Error from the enclosing function.
#define TRY(...) BOOTCACHE_TRY_WITH(return, __VA_ARGS__)
// The same inside a coroutine. Use it as a whole statement or as the initializer of a variable.
#define CO_TRY(...) BOOTCACHE_TRY_WITH(co_return, __VA_ARGS__)
