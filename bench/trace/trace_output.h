#pragma once

#include "common/trace.h"

namespace bootcache::bench {

// The inverse of parse_trace.
std::string format_trace(const Trace& trace);

}  // namespace bootcache::bench
