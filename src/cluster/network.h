#pragma once

#include <memory>
#include <string>

#include "common/asio_event_loop.h"
#include "common/result.h"

namespace bootcache {

// The injected transport: authenticated, ordered channels that carry messages between processes.
// Production uses TLS over TCP; tests use a simulated network.
class Network {
 public:
  virtual ~Network() = default;
};

// Channels authenticate with the cluster key in `key_file_path`. Their encryption and hashing may
// run on `workers`, whose threads must stop before the result is destroyed.
Result<std::unique_ptr<Network>> make_tls_network(AsioEventLoop& main_loop, EventLoopPool& workers,
                                                  const std::string& key_file_path);

}  // namespace bootcache
