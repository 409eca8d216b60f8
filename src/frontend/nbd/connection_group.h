#pragma once

#include <list>

#include "common/async/future.h"
#include "frontend/socket_stream.h"

namespace bootcache::nbd {

// Orders the modifications of one export's connections. A closed socket still delivers its buffered
// requests, although its client may have sent newer writes on another connection. If they end with
// NBD_CMD_DISC, the connection is draining: they start before any other connection's modification.
// Otherwise they are discarded.
class ConnectionGroup {
 public:
  // One connection. The group and `stream` outlive it.
  class Member {
   public:
    Member(ConnectionGroup& group, const SocketStream& stream);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member();

    // Waits for the draining connections that precede this one, and returns whether it may modify
    // the device. The caller must start the modification without suspending.
    Task<bool> wait_for_draining_connections();
    void mark_device_open() { has_device_ = true; }
    // Says that the connection starts no further request.
    void finish_input();

   private:
    friend class ConnectionGroup;
    enum class State : std::uint8_t { kOpen, kDraining, kFinished };

    void detect_disconnection();

    ConnectionGroup& group_;
    const SocketStream& stream_;
    State state_ = State::kOpen;
    bool has_device_ = false;
  };

  explicit ConnectionGroup(EventLoop& loop) : finished_inputs_(loop) {}

  // Returns whether a connection whose socket is closed has yet to release its device.
  [[nodiscard]] bool has_closed_connection() const;

 private:
  std::list<Member*> members_;
  std::list<Member*> draining_members_;  // In the order in which their disconnections were seen.
  WaitQueue finished_inputs_;
};

}  // namespace bootcache::nbd
