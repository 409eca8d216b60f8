#pragma once

#include "common/async/future.h"
#include "common/async/readiness_watcher.h"
#include "frontend/client_follower.h"
#include "frontend/inline_waiter.h"
#include "frontend/vhost_user/virtio_block.h"

namespace bootcache::vhost_user {

// A queue's eventfds.
struct QueueEvents {
  FileDescriptor kick;   // The guest has added requests.
  FileDescriptor call;   // Interrupts the guest. Optional.
  FileDescriptor error;  // The queue has stopped on an invalid request. Optional.
};

// Counts the asynchronous requests of all queues of a device.
struct PendingRequests {
  std::size_t count = 0;
  WaitQueue completions;
};

// Serves the requests of one started queue. An invalid ring or chain stops it.
class QueueServer {
 public:
  struct Dependencies {
    AsioEventLoop& loop;
    VirtioBlock& block;
    const GuestMemory& memory;
    const QueueEvents& events;
    PendingRequests& pending_requests;
    ClientFollower& follower;
    std::string_view export_name;
  };

  QueueServer(const Dependencies& dependencies, Virtqueue queue);

  // Takes no more requests, and waits until those in progress have ended. With an inflight log, it
  // cancels the reads, which the queue's next server finds there.
  Task<> drain_requests();

  // Ends the reads that wait for the base image, without completing them.
  void cancel_reads() { read_stop_source_.request_stop(); }

  [[nodiscard]] std::uint16_t get_available_index() const { return queue_.get_available_index(); }

 private:
  Task<Status> serve_requests();
  Result<bool> start_requests();
  Task<> serve_request(VirtioBlockRequest request);
  void complete_request(const VirtioBlockRequest& request);
  void interrupt_guest();

  Dependencies dependencies_;
  Virtqueue queue_;
  std::stop_source read_stop_source_;
  InlineWaiter kick_waiter_;
  ReadinessWatcher kick_watcher_;
  TaskScope request_tasks_;
  TaskScope ring_task_;
};

}  // namespace bootcache::vhost_user
