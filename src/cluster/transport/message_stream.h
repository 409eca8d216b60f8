#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "cluster/transport/async_socket.h"
#include "cluster/transport/message_codec.h"
#include "cluster/transport/tls_session.h"

namespace bootcache {

// Messages over one socket, with or without TLS. Buffers belong to the calling thread, and the
// stream keeps only what the socket did not accept, so an idle stream has none. Functions that are
// not tasks may run on any thread, one at a time. After an error, the stream must not be used.
class MessageStream {
 public:
  explicit MessageStream(std::unique_ptr<AsyncSocket> socket, bool is_server = false)
      : socket_(std::move(socket)), decoder_(is_server) {}

  // Performs the TLS handshake, before any message. Returns the key that both ends have.
  Task<Result<ClusterKey>> authenticate_peer(TlsSession::Role role, ClusterKeys keys);

  Task<> wait_until_readable();
  Task<> wait_until_writable() { return socket_->wait_until_writable(); }

  // Reads the socket once, and passes each completed message to `on_message`.
  Status receive_messages(absl::FunctionRef<void(Message)> on_message);

  // Writes the socket once: the rest of the previous batch, or else a new batch of messages from
  // `take_message`, which returns nothing when it has no more.
  Status send_batch(absl::FunctionRef<std::optional<Message>()> take_message);

  [[nodiscard]] const AsyncSocket& get_socket() const { return *socket_; }
  [[nodiscard]] bool has_unsent_bytes() const { return !unsent_bytes_.empty(); }

 private:
  Status decode_messages(ByteSpan input, absl::FunctionRef<void(Message)> on_message);
  Result<std::size_t> read_plaintext(ByteSpan& input, MutableByteSpan plaintext);
  Status send_or_keep_bytes(ByteSpan bytes);

  std::unique_ptr<AsyncSocket> socket_;
  bool is_preamble_sent_ = false;
  std::optional<TlsSession> tls_;
  MessageDecoder decoder_;
  Bytes early_input_;  // Received together with the end of the handshake.
  Bytes unsent_bytes_;
  std::size_t unsent_offset_ = 0;
};

}  // namespace bootcache
