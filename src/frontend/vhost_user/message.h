#pragma once

#include <optional>
#include <vector>

#include "frontend/socket_stream.h"
#include "frontend/vhost_user/protocol.h"

namespace bootcache::vhost_user {

struct Message {
  // Decodes the start of the payload.
  template <Encodable T>
  Result<T> decode_payload() const {
    if (payload.size() < sizeof(T)) return reject_message("payload is too short");
    return ByteReader(payload).read_value<T>();
  }

  [[nodiscard]] Failure reject_message(std::string_view cause) const;

  MessageHeader header;
  Bytes payload;
  std::vector<FileDescriptor> descriptors;
};

// Returns nothing at the end of input.
Task<Result<std::optional<Message>>> receive_message(SocketStream& stream);

// Attaches `descriptor` unless it is negative. It does not wait: a peer that lets the socket fill
// with control messages has failed.
Status send_message(SocketStream& stream, MessageHeader header, ByteSpan payload,
                    int descriptor = -1);

}  // namespace bootcache::vhost_user
