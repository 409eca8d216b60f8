#include "common/os/thread_affinity.h"

#include <sched.h>
#include <unistd.h>

#include <atomic>

namespace bootcache {
namespace {

std::atomic<bool> has_pinned_any_thread = false;

// The set is empty on a machine with more than CPU_SETSIZE cores.
cpu_set_t get_process_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(::getpid(), sizeof(cores), &cores);
  return cores;
}

}  // namespace

bool pin_thread(pid_t thread_id, int core) {
  cpu_set_t cores = get_process_cores();
  if (!CPU_ISSET(core, &cores)) return false;
  has_pinned_any_thread = true;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  return ::sched_setaffinity(thread_id, sizeof(cores), &cores) == 0;
}

void unpin_thread(pid_t thread_id) {
  const cpu_set_t cores = get_process_cores();
  ::sched_setaffinity(thread_id, sizeof(cores), &cores);
}

void clear_inherited_pinning() {
  if (has_pinned_any_thread) unpin_thread(::gettid());
}

}  // namespace bootcache
