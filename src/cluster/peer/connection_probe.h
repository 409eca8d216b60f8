#pragma once

#include <atomic>

#include "cluster/transport/network.h"

namespace bootcache {

// Tells a connection in TCP's retransmission backoff from a node that is paused or cut off: only in
// the first case does a new connection complete its handshake.
class ConnectionProbe final : private ChannelHandler {
 public:
  // Each attempt may lose a packet too. It does nothing after kMaxAttemptCount calls.
  void add_attempt(Network& network, const Endpoint& endpoint) {
    if (channels_.size() < kMaxAttemptCount)
      channels_.push_back(network.open_channel(endpoint, *this));
  }

  [[nodiscard]] bool has_succeeded() const { return has_succeeded_; }

 private:
  static constexpr std::size_t kMaxAttemptCount = 10;

  void handle_open(Duration /*network_delay*/) override { has_succeeded_ = true; }
  void handle_message(Message /*message*/) override {}
  void handle_close(Error /*error*/) override {}

  std::atomic<bool> has_succeeded_ = false;
  std::vector<std::unique_ptr<Channel>> channels_;
};

}  // namespace bootcache
