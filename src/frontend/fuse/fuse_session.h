#pragma once

#include <thread>
#include <vector>

#include "common/async/asio_event_loop.h"
#include "frontend/fuse/fuse_library.h"
#include "frontend/fuse/fuse_mount.h"

namespace bootcache {

// Passes a mount's requests to libfuse's low-level operations, which run on `loop`. Each request
// stays in the MountState until it is answered, and the next process repeats those that it finds
// there. An operation must therefore be idempotent; the kernel discards a second reply.
class FuseSession {
 public:
  // A request that is answered after its operation has returned. It belongs to the loop.
  class PendingRequest {
   public:
    PendingRequest(FuseSession& session, fuse_req_t request, RequestSlot& slot)
        : session_(session), request_(request), slot_(slot) {}
    PendingRequest(PendingRequest&& other) noexcept
        : session_(other.session_),
          request_(std::exchange(other.request_, nullptr)),
          slot_(other.slot_) {}
    // Without a reply, the request is left to the next process.
    ~PendingRequest() {
      if (request_ != nullptr) fuse_reply_none(request_);
    }

    [[nodiscard]] fuse_req_t get_request() const { return request_; }

    // Calls `reply_function`, such as fuse_reply_err, with the request and `arguments`.
    void send_reply(auto reply_function, const auto&... arguments) {
      reply_function(std::exchange(request_, nullptr), arguments...);
      slot_.length = 0;
      session_.free_slots_.push_back(&slot_);
    }

   private:
    FuseSession& session_;
    fuse_req_t request_;
    RequestSlot& slot_;
  };

  FuseSession(AsioEventLoop& loop, const FuseMount& mount) : loop_(loop), mount_(mount) {}
  ~FuseSession() { stop_threads(); }

  // Call it on the loop.
  Status start_serving(fuse_lowlevel_ops operations, void* user_data);
  // Receives no further request. It blocks, so no loop may call it.
  void stop_threads();

  // The next three are for the operation in progress.
  [[nodiscard]] std::uint64_t get_request_id() const;
  // Precondition (asserted): the request fits into a RequestSlot.
  PendingRequest defer_reply(fuse_req_t request);
  // Calls `send_reply` after the loop is unlocked, so that threads copy their replies in parallel.
  void reply_in_parallel(Callback send_reply) { parallel_reply_ = std::move(send_reply); }

 private:
  void run_receiver(std::size_t thread_index, std::size_t thread_count);
  void process_received_request(ReceiveBuffer& buffer);
  void dispatch_request(void* bytes, std::size_t length);

  AsioEventLoop& loop_;
  const FuseMount& mount_;
  FuseSessionHandle session_{nullptr, fuse_session_destroy};
  std::vector<RequestSlot*> free_slots_;
  ByteSpan current_request_;
  Callback parallel_reply_;
  bool is_initialized_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::size_t> receiver_count_ = 0;  // The threads that have not returned.
  std::vector<std::thread> threads_;
};

}  // namespace bootcache
