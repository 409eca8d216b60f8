#include "frontend/nbd/messages.h"

#include <algorithm>
#include <optional>

#include "common/units.h"

namespace bootcache::nbd {
namespace {

constexpr std::size_t kMaxExtentCount = 4096;
constexpr std::size_t kMaxErrorMessageBytes = 512;

// Returns the flags other than FUA that `command` accepts, or nothing if it is unsupported.
std::optional<std::uint16_t> get_accepted_flags(std::uint16_t command, Extensions extensions) {
  switch (command) {
    case kCommandRead:
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return 0;
    case kCommandWriteZeroes:
      return kCommandFlagNoHole | kCommandFlagFastZero;
    case kCommandBlockStatus:
      if (extensions.has_allocation_context) return kCommandFlagRequestOne;
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

ReplyStatus reject_request(const RequestHeader& request, std::uint32_t error,
                           std::string_view cause) {
  return {.error = error,
          .message = fmt::format("{}: command={} flags={:#x} offset={} length={}", cause,
                                 request.type.value(), request.flags.value(),
                                 request.offset.value(), request.length.value())};
}

ChunkHeader make_final_chunk_header(const RequestHeader& request, std::uint16_t type,
                                    std::size_t length) {
  return {.flags = kChunkFlagDone,
          .type = type,
          .cookie = request.cookie,
          .length = static_cast<std::uint32_t>(length)};
}

}  // namespace

ReplyStatus validate_request(const RequestHeader& request, Extensions extensions,
                             std::uint64_t device_size_bytes) {
  const std::optional<std::uint16_t> accepted_flags = get_accepted_flags(request.type, extensions);
  if (!accepted_flags || (request.flags & ~(*accepted_flags | kCommandFlagFua)) != 0) {
    return reject_request(request, kErrorInvalid, "unsupported command or flag");
  }
  if (request.type == kCommandFlush) return {};
  const ByteRange range = get_range(request);
  if (range.length == 0 || (request.type == kCommandRead && range.length > kMaxPayloadBytes)) {
    return reject_request(request, kErrorInvalid, "length is zero or exceeds 32 MiB");
  }
  if (!range.is_within(device_size_bytes)) {
    const bool is_write = request.type == kCommandWrite || request.type == kCommandWriteZeroes;
    return reject_request(request, is_write ? kErrorNoSpace : kErrorInvalid,
                          "range exceeds the export size");
  }
  if ((request.flags & kCommandFlagFastZero) != 0 && (request.flags & kCommandFlagNoHole) != 0) {
    return reject_request(request, kErrorNotSupported, "zeroing with allocation is not fast");
  }
  return {};
}

ReplyStatus to_reply_status(const Status& status) {
  if (status) return {};
  return {.error = status.error().code == ErrorCode::kNoSpace ? kErrorNoSpace : kErrorIo,
          .message = status.error().message};
}

std::string encode_error_text(std::string_view message) {
  std::string text(message.substr(0, kMaxErrorMessageBytes));
  std::ranges::replace_if(
      text, [](unsigned char character) { return character == 0 || character >= 0x80; }, '?');
  return text;
}

ReplyBytes encode_status_reply(const RequestHeader& request, Extensions extensions,
                               const ReplyStatus& status) {
  if (status.error == kErrorNone || !extensions.has_structured_replies) {
    return ReplyBytes(SimpleReplyHeader{.error = status.error, .cookie = request.cookie});
  }
  const std::string message = encode_error_text(status.message);
  ReplyBytes reply(
      make_final_chunk_header(request, kChunkError, sizeof(ErrorPayload) + message.size()),
      ErrorPayload{.error = status.error,
                   .message_length = static_cast<std::uint16_t>(message.size())});
  reply.append_bytes(to_bytes(message));
  return reply;
}

ReplyBytes encode_read_header(const RequestHeader& request, Extensions extensions,
                              ByteRange slice) {
  if (!extensions.has_structured_replies) {
    if (slice.offset != request.offset) return ReplyBytes();
    return ReplyBytes(SimpleReplyHeader{.cookie = request.cookie});
  }
  ChunkHeader header =
      make_final_chunk_header(request, kChunkOffsetData, sizeof(OffsetDataPayload) + slice.length);
  if (slice.get_end() != get_range(request).get_end()) header.flags = 0;
  return ReplyBytes(header, OffsetDataPayload{.offset = slice.offset});
}

ReplyBytes encode_block_status_reply(const RequestHeader& request,
                                     std::span<const AllocationExtent> extents) {
  const std::size_t max_count = (request.flags & kCommandFlagRequestOne) != 0 ? 1 : kMaxExtentCount;
  extents = extents.first(std::min(extents.size(), max_count));
  const std::size_t length = sizeof(BlockStatusPayload) + extents.size() * sizeof(BlockDescriptor);
  ReplyBytes reply(make_final_chunk_header(request, kChunkBlockStatus, length),
                   BlockStatusPayload{.context_id = kAllocationContextId});
  for (const AllocationExtent& extent : extents) {
    const std::uint32_t zero_flags = extent.is_reserved ? kStateZero : kStateHole | kStateZero;
    reply.append_bytes(
        view_object_bytes(BlockDescriptor{.length = static_cast<std::uint32_t>(extent.length),
                                          .flags = extent.is_zero ? zero_flags : 0}));
  }
  return reply;
}

}  // namespace bootcache::nbd
