#pragma once

#include "common/async/task.h"
#include "common/metrics.h"
#include "common/os/local_storage.h"

namespace bootcache {

// Keeps the standard process_* metrics and the free space of `storage` current until it is
// cancelled.
Task<> export_process_metrics(EventLoop& loop, Metrics& metrics, LocalStorage storage);

}  // namespace bootcache
