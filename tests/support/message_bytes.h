#pragma once

#include <algorithm>
#include <vector>

#include "cluster/transport/message_codec.h"

namespace bootcache {

// Returns the plaintext of one direction of a channel.
inline Bytes encode_stream(const std::vector<Message>& messages, bool compress_blocks = false) {
  Bytes stream;
  encode_preamble(stream);
  for (Message message : messages) {
    auto* reply = std::get_if<BlockReply>(&message.body);
    if (reply != nullptr && compress_blocks) reply->fetched.block.compress_bytes();
    encode_message(message, stream);
  }
  return stream;
}

// Returns the complete messages of `stream`, which arrives `chunk_size` bytes at a time.
inline Result<std::vector<Message>> decode_stream(ByteSpan stream,
                                                  std::size_t chunk_size = SIZE_MAX) {
  MessageDecoder decoder;
  std::vector<Message> messages;
  while (!stream.empty()) {
    const MutableByteSpan buffer = decoder.get_input_buffer();
    const std::size_t length = std::min({buffer.size(), stream.size(), chunk_size});
    std::ranges::copy(stream.first(length), buffer.begin());
    stream = stream.subspan(length);
    std::optional<Message> message = TRY(decoder.commit_input(length));
    if (message) messages.push_back(std::move(*message));
  }
  return messages;
}

}  // namespace bootcache
