#pragma once

#include <algorithm>

#include "common/async/event_loop.h"

namespace bootcache {

// A host's network link, as one first-in, first-out queue per direction. Only blocks occupy it, but
// every message waits for the blocks before it.
class HostLink {
 public:
  explicit HostLink(const EventLoop& loop) : loop_(loop) {}

  // Queues an outgoing message, and returns the time until it has left the host.
  Duration enqueue_send(Duration link_time) {
    const TimePoint now = loop_.get_time();
    send_idle_time_ = std::max(send_idle_time_, now) +
                      std::chrono::duration_cast<Duration>(send_time_factor_ * link_time);
    return send_idle_time_ - now;
  }

  // Queues an incoming message, and returns the time until the host has it. A block that finds the
  // queue empty has crossed the sender's link and this one at the same time.
  Duration enqueue_receive(Duration link_time) {
    const TimePoint now = loop_.get_time();
    receive_idle_time_ = std::max(receive_idle_time_ + link_time, now);
    return receive_idle_time_ - now;
  }

  // The extra delay of what a slow host's daemons send to their clients on other hosts.
  void set_reply_delay(Duration delay) { reply_delay_ = delay; }
  [[nodiscard]] Duration get_reply_delay() const { return reply_delay_; }

  // Only nodes send blocks, so the host's own desktops still receive at the full rate.
  void set_send_time_factor(double factor) { send_time_factor_ = factor; }

 private:
  const EventLoop& loop_;
  double send_time_factor_ = 1;
  Duration reply_delay_{};
  TimePoint send_idle_time_;
  TimePoint receive_idle_time_;
};

}  // namespace bootcache
