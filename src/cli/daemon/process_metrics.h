#pragma once

#include "common/async/task.h"
#include "common/metrics.h"
#include "common/os/local_storage.h"

namespace bootcache {

// Keeps the standard process_* metrics and the free space of `storage` current until it is
// cancelled.
Task<> export_process_metrics(EventLoop& loop, Metrics& metrics, LocalStorage storage);

// Exports the failed starts that the packaged libvirt hook has recorded, while the result exists.
std::unique_ptr<Metrics::Collector> export_hook_failures(Metrics& metrics);

}  // namespace bootcache
