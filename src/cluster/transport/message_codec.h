#pragma once

#include <optional>

#include "cluster/transport/message.h"

// The byte encoding of a channel, specified in docs/formats/rpc.md.

namespace bootcache {

// The protocol versions that a process speaks.
struct VersionRange {
  std::uint16_t min_version = 1;
  std::uint16_t max_version = 1;
};

// Appends the bytes that start each direction of a channel.
void encode_preamble(Bytes& output, VersionRange versions = {});

// Appends the frame of `message` to `output`.
void encode_message(const Message& message, Bytes& output);

// A method's argument that identifies one block.
std::string encode_block_argument(const BlockRequest& block);
Result<BlockRequest> decode_block_argument(std::string_view argument);

struct FrameHeader {
  std::uint32_t body_length = 0;
  std::uint8_t type = 0;
  std::uint8_t code = 0;
  std::uint16_t reserved = 0;
  std::uint64_t request_id = 0;
  std::uint64_t duration_nanoseconds = 0;
};

// Decodes the preamble and frames of an untrusted stream. The caller reads directly into the
// decoder's memory, so an uncompressed block's bytes arrive in their final Buffer.
class MessageDecoder {
 public:
  // A server receives no method results, so its decoder has a lower limit on a frame's length.
  explicit MessageDecoder(bool is_server = false) : is_server_(is_server) {}

  // Returns where the next bytes of the stream belong. Never empty.
  [[nodiscard]] MutableByteSpan get_input_buffer();

  // Consumes the first `length` bytes of that buffer, and returns the message that they complete,
  // if any. After an error, the decoder must not be used.
  Result<std::optional<Message>> commit_input(std::size_t length);

 private:
  enum class Stage { kPreamble, kHeader, kBody, kDiscardedBody };

  Status start_body();
  Result<MessageBody> finish_body();

  bool is_server_;
  Stage stage_ = Stage::kPreamble;
  std::size_t received_length_ = 0;  // Within the stage.
  FrameHeader header_;
  Buffer block_buffer_;  // The body of a block reply.
  Bytes bytes_;          // The preamble or any other body.
};

}  // namespace bootcache
