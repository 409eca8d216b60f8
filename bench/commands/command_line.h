#pragma once

namespace bootcache::bench {

// Runs bootcache-bench and returns its exit code: 0 for success, 1 for failure, 2 for invalid
// usage.
int run_command_line(int argument_count, const char* const* arguments);

}  // namespace bootcache::bench
