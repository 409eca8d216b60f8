#pragma once

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "cluster/transport/message.h"
#include "common/async/asio_event_loop.h"
#include "common/os/socket.h"
#include "common/result.h"

namespace bootcache {

// A Unix socket, protected by its file permissions instead of the cluster key.
struct LocalAddress {
  std::string path;
};
using Endpoint = std::variant<NetworkAddress, LocalAddress>;

inline std::string to_string(const Endpoint& endpoint) {
  const auto* local_address = std::get_if<LocalAddress>(&endpoint);
  return local_address ? local_address->path : std::get<NetworkAddress>(endpoint).to_string();
}

// Receives a channel's events, one at a time, on a thread of the network's choice, and never from
// inside a call to the channel. A handler function must not destroy the channel.
class ChannelHandler {
 public:
  virtual ~ChannelHandler() = default;

  // The handshake has completed. Its packets spent about `network_delay` in transit.
  virtual void handle_open(Duration /*network_delay*/) {}
  virtual void handle_message(Message message) = 0;
  // Lets the handler compress a block that the channel is about to send. It must not use the
  // channel.
  virtual void prepare_reply(BlockReply& /*reply*/) {}
  // The last call: the channel could not be opened, has failed, or was closed by the other end.
  virtual void handle_close(Error error) = 0;
};

enum class ChannelActivity {
  kSilent,
  kReceived,      // Bytes have arrived, though perhaps not a whole message.
  kLocalBacklog,  // This process is behind with the channel's I/O, so silence proves nothing.
};

// One end of a connection. It belongs to the main loop. Destroying it closes the connection and
// discards unsent messages; no handler call runs after that.
class Channel {
 public:
  virtual ~Channel() = default;

  // Queues `message` and returns the number of unsent messages. Requests arrive in order. The
  // handler may call this function and promote_reply.
  virtual std::size_t send_message(Message message) = 0;

  virtual std::size_t get_unsent_message_count() = 0;

  // Clears BlockReply::is_background of the reply to `request_id`, if it is still queued.
  virtual void promote_reply(std::uint64_t request_id) = 0;

  // Reports on the time since the previous call.
  virtual ChannelActivity poll_activity() = 0;

  // Returns false if the remote host has not acknowledged the connection request, or if data is
  // being retransmitted. Otherwise a silent peer is slow or paused, and reconnecting gains nothing.
  virtual bool is_acknowledged() = 0;
};

// Accepts channels until it is destroyed.
class ChannelListener {
 public:
  virtual ~ChannelListener() = default;
};

// Runs on the main loop, takes a new channel and returns its handler.
using AcceptFunction = Function<ChannelHandler&(std::unique_ptr<Channel>)>;

// The injected transport: authenticated channels that carry messages between processes.
// Production uses TLS over TCP; tests use a simulated network. It outlives its channels.
class Network {
 public:
  virtual ~Network() = default;

  // Returns at once. Messages wait until the connection is established.
  virtual std::unique_ptr<Channel> open_channel(const Endpoint& endpoint,
                                                ChannelHandler& handler) = 0;

  // If the host name of `endpoint` cannot be resolved now, the listener starts once it can.
  virtual Result<std::unique_ptr<ChannelListener>> start_listener(const Endpoint& endpoint,
                                                                  AcceptFunction on_accept) = 0;

  // Returns ClusterKey::compute_id of each accepted key, the current key first.
  virtual std::vector<std::string> get_key_ids() = 0;
};

class HostResolver;

// Channels to a NetworkAddress authenticate with the cluster key in `key_file_path`, and fail with
// the error of load_key_file while there is none. A LocalAddress needs no key. Encryption and
// hashing run on `workers`, whose threads must stop before the result is destroyed. A null
// `resolver` selects one that stores no file.
std::unique_ptr<Network> make_tls_network(AsioEventLoop& main_loop, EventLoopPool& workers,
                                          const std::string& key_file_path,
                                          std::shared_ptr<HostResolver> resolver = nullptr);

}  // namespace bootcache
