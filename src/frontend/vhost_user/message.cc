#include "frontend/vhost_user/message.h"

#include "common/os/descriptor_passing.h"

namespace bootcache::vhost_user {
namespace {

constexpr std::size_t kMaxPayloadBytes = 4096;

}  // namespace

Failure Message::reject_message(std::string_view cause) const {
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid vhost-user message: {}: type={} flags={:#x} size={} descriptor_count={}", cause,
      static_cast<std::uint32_t>(header.type), header.flags, header.size, descriptors.size());
}

Task<Result<std::optional<Message>>> receive_message(SocketStream& stream) {
  Message message;
  if (!co_await stream.read_exactly(view_mutable_object_bytes(message.header),
                                    &message.descriptors)) {
    co_return std::nullopt;
  }
  if ((message.header.flags & kVersionMask) != kVersion || message.header.size > kMaxPayloadBytes) {
    co_return message.reject_message("unknown version or oversized payload");
  }
  message.payload.resize(message.header.size);
  if (!co_await stream.read_exactly(message.payload)) co_return std::nullopt;
  co_return std::move(message);
}

Status send_message(SocketStream& stream, MessageHeader header, ByteSpan payload, int descriptor) {
  header.size = payload.size();
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(header);
  writer.write_bytes(payload);
  if (send_with_descriptor(stream.get_socket(), bytes, descriptor) == std::ssize(bytes)) return {};
  return make_errno_error("cannot send vhost-user message: type={}",
                          static_cast<std::uint32_t>(header.type));
}

}  // namespace bootcache::vhost_user
