#pragma once

#include <source_location>

namespace bootcache {

// Prints `expression` with its location and aborts.
[[noreturn]] void fail_assertion(const char* expression,
                                 std::source_location location = std::source_location::current());

}  // namespace bootcache

// Detects a bug in bootcache, in release builds too. Invalid input returns an Error instead.
#define BOOTCACHE_ASSERT(...)                          \
  (__builtin_expect(static_cast<bool>(__VA_ARGS__), 1) \
       ? void(0)                                       \
       : ::bootcache::fail_assertion(#__VA_ARGS__))
