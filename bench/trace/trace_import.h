#pragma once

#include "image/trace.h"

namespace bootcache::bench {

// Converts a fio iolog, the output of blkparse or the log of nbdkit's log filter to a trace that
// starts at time 0. `device` selects a file, device number or export; it may be empty if the log
// has requests for only one. Every error is kInvalidArgument.
Result<Trace> import_trace(std::string_view log_text, std::string_view device = "");

}  // namespace bootcache::bench
