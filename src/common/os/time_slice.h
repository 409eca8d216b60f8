#pragma once

namespace bootcache {

// Shortens the calling thread's scheduler time slice, so that it preempts threads such as vCPUs
// when it wakes. Its share of the CPU and its nice value are
// unaffected. Linux before 6.12 ignores the request (journal/thread-handoff.md).
void request_short_time_slice();

}  // namespace bootcache
