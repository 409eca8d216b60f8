#include "frontend/vhost_user/queue_server.h"

#include <sys/eventfd.h>

#include "common/async/async.h"
#include "common/log.h"

namespace bootcache::vhost_user {
namespace {

// Further requests of the device wait in their rings.
constexpr std::size_t kMaxPendingRequestCount = 128;

void signal_event(const FileDescriptor& event) {
  if (event) ::eventfd_write(event.get(), 1);
}

}  // namespace

// The kick is never read: each write to an eventfd is an edge, whatever its counter holds.
QueueServer::QueueServer(const Dependencies& dependencies, Virtqueue queue)
    : dependencies_(dependencies),
      queue_(std::move(queue)),
      kick_watcher_(dependencies.loop, dependencies.events.kick.get(),
                    [this](Readiness) { kick_waiter_.resume_task(); }) {
  // The previous agent may have crashed between a completion and its interrupt.
  signal_event(dependencies_.events.call);
  ring_task_.spawn_task(serve_requests(), [this](const Status& status) {
    log_warning("virtqueue_stopped", "desktop={} error=\"{}\"", dependencies_.export_name,
                status.error().message);
    signal_event(dependencies_.events.error);
  });
}

Task<> QueueServer::drain_requests() {
  ring_task_.cancel_tasks();
  if (queue_.has_inflight_log()) cancel_reads();
  while (!request_tasks_.is_empty())
    co_await dependencies_.pending_requests.completions.wait_for_notification();
}

// Returns only with an error.
Task<Status> QueueServer::serve_requests() {
  PendingRequests& pending = dependencies_.pending_requests;
  while (true) {
    const Result<bool> is_ring_empty = start_requests();
    interrupt_guest();
    if (!is_ring_empty) co_return Failure(is_ring_empty.error());
    if (*is_ring_empty) {
      co_await kick_waiter_.wait_for_resumption();
    } else if (pending.count >= kMaxPendingRequestCount) {
      co_await pending.completions.wait_for_notification();
    } else {
      co_await sleep_for(dependencies_.loop, Duration::zero());
    }
  }
}

// Works for up to one quantum, and returns whether the ring is empty.
Result<bool> QueueServer::start_requests() {
  std::uint64_t used_quantum_bytes = 0;
  while (used_quantum_bytes < kQuantumBytes &&
         dependencies_.pending_requests.count < kMaxPendingRequestCount) {
    TRY(dependencies_.memory.check_integrity());
    VirtioBlockRequest request;
    if (!TRY(queue_.take_request(request.chain))) return true;
    TRY(request.parse_chain());
    TRY(dependencies_.memory.check_integrity());
    used_quantum_bytes +=
        kOperationCostBytes + request.writable_bytes + request.chain.readable.get_size();
    if (dependencies_.block.try_serve_hit(request)) {
      complete_request(request);
    } else {
      request_tasks_.spawn_task(serve_request(std::move(request)));
    }
  }
  return false;
}

Task<> QueueServer::serve_request(VirtioBlockRequest request) {
  ++dependencies_.pending_requests.count;
  if (co_await dependencies_.block.serve_request(request, read_stop_source_.get_token()))
    complete_request(request);
  --dependencies_.pending_requests.count;
  interrupt_guest();
  dependencies_.pending_requests.completions.notify_all();
}

void QueueServer::complete_request(const VirtioBlockRequest& request) {
  // The guest has not received the data or the status if its memory file refused a page.
  if (!dependencies_.memory.check_integrity()) return kick_waiter_.resume_task();
  // The used length covers only a prefix, so it includes the status only after all of the data.
  const std::uint32_t unwritten_bytes = request.chain.writable.get_size();
  queue_.complete_request(
      request.chain.head_index,
      request.writable_bytes - (unwritten_bytes == 0 ? 0 : unwritten_bytes + 1));
}

void QueueServer::interrupt_guest() {
  dependencies_.follower.wake_client(/*byte_count=*/0, [this] {
    if (queue_.take_interrupt_request()) signal_event(dependencies_.events.call);
  });
}

}  // namespace bootcache::vhost_user
