#include "common/assert.h"

#include <fmt/core.h>

#include <cstdlib>

namespace bootcache {

void fail_assertion(const char* expression, std::source_location location) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", location.file_name(), location.line(),
             expression);
  std::abort();
}

}  // namespace bootcache
