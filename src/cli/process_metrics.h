#pragma once

#include "common/local_storage.h"
#include "common/metrics.h"
#include "common/task.h"

namespace bootcache {

// Keeps the standard process_* metrics and the free space of `storage` current until it is
// cancelled.
Task<> export_process_metrics(EventLoop& loop, Metrics& metrics, LocalStorage storage);

}  // namespace bootcache
