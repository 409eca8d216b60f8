#pragma once

#include "image/trace.h"

namespace bootcache::bench {

// The inverse of parse_trace.
std::string format_trace(const Trace& trace);

}  // namespace bootcache::bench
