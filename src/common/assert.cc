#include "common/assert.h"

#include <fmt/core.h>

#include <cstdlib>

#include "common/log_output.h"

namespace bootcache {

void fail_assertion(const char* expression, std::source_location location) {
  write_fatal_message(fmt::format("{}:{}: assertion failed: {}\n", location.file_name(),
                                  location.line(), expression));
  std::abort();
}

}  // namespace bootcache
