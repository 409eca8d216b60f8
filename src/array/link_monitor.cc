#include "array/link_monitor.h"

namespace bootcache {

LinkMonitor::LinkMonitor(EventLoop& loop, MountMonitor& mounts)
    : mounts_(mounts), pool_(loop, "array", /*max_thread_count=*/4) {}

std::uint64_t LinkMonitor::get_change_count(const std::string& path) {
  if (!states_.contains(path)) start_check(path);
  return states_.at(path).change_count;
}

void LinkMonitor::start_check(const std::string& path) {
  PathState& state = states_[path];
  if (std::exchange(state.is_check_pending, true)) return;
  checks_.spawn_task(pool_.run_work([table = mounts_.get_table(), path] {
    return table->resolve_local_links(path);
  }),
                     [&state](std::string resolved_path) {
                       if (!state.resolved_path.empty() && state.resolved_path != resolved_path)
                         ++state.change_count;
                       state.resolved_path = std::move(resolved_path);
                       state.is_check_pending = false;
                     });
}

}  // namespace bootcache
