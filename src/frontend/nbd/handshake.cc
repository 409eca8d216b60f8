#include "frontend/nbd/handshake.h"

#include "frontend/client_identity.h"

namespace bootcache::nbd {
namespace {

// QEMU assumes the same flags after a reconnection, so a later release must not remove one.
constexpr std::uint16_t kTransmissionFlags = kFlagHasFlags | kFlagSendFlush | kFlagSendFua |
                                             kFlagSendTrim | kFlagSendWriteZeroes |
                                             kFlagCanMultiConn | kFlagSendFastZero;
constexpr std::uint32_t kPreferredRequestBytes = 4096;
constexpr std::size_t kMaxOptionBytes = 16 * kKiB;

std::string_view read_string(ByteReader& reader) {
  return to_text(reader.read_bytes(reader.read_value<BigUint32>()));
}

bool is_fully_parsed(const ByteReader& reader) {
  return !reader.is_truncated() && reader.get_remaining_bytes().empty();
}

// Returns `value` followed by `text`.
Bytes encode_tagged_text(BigUint32 value, std::string_view text) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_value(value);
  writer.write_bytes(to_bytes(text));
  return bytes;
}

class Handshake {
 public:
  Handshake(SocketStream& stream, std::string_view export_name, DeviceProvider& provider)
      : stream_(stream), export_name_(export_name), provider_(provider) {}

  Task<Result<NegotiatedExport>> run_handshake() {
    stream_.queue_copy(view_object_bytes(
        ServerGreeting{.flags = kHandshakeFlagFixedNewstyle | kHandshakeFlagNoZeroes}));
    if (!co_await stream_.read_exactly(view_mutable_object_bytes(greeting_))) {
      co_return NegotiatedExport{};
    }
    if ((greeting_.flags & ~(kClientFlagFixedNewstyle | kClientFlagNoZeroes)) != 0) {
      co_return make_error(ErrorCode::kUnsupported, "unknown NBD client flags: flags={:#x}",
                           greeting_.flags.value());
    }
    while (!result_.device && header_.option != kOptionAbort) {
      if (!co_await stream_.read_exactly(view_mutable_object_bytes(header_))) break;
      CO_TRY(co_await receive_option());
      co_await stream_.drain_output();
    }
    co_return std::move(result_);
  }

 private:
  Task<Status> receive_option() {
    const std::size_t max_length =
        header_.option == kOptionExportName ? kMaxStringBytes : kMaxPayloadBytes;
    if (header_.magic != kOptionMagic || header_.length > max_length) {
      co_return make_error(ErrorCode::kInvalidArgument, "invalid NBD option: magic={:#x} length={}",
                           header_.magic.value(), header_.length.value());
    }
    Bytes payload(std::min<std::size_t>(header_.length, kMaxOptionBytes));
    if (!co_await stream_.read_exactly(payload)) co_return {};
    if (!co_await stream_.discard_input(header_.length - payload.size())) co_return {};
    switch (header_.option) {
      case kOptionExportName:
        co_return co_await handle_export_name(to_text(payload));
      case kOptionAbort:
        queue_reply(kOptionReplyAck);
        break;
      case kOptionList:
        if (!check_syntax(payload.empty())) break;
        queue_reply(kOptionReplyServer, encode_tagged_text(export_name_.size(), export_name_));
        queue_reply(kOptionReplyAck);
        break;
      case kOptionStructuredReply:
        if (!check_syntax(payload.empty())) break;
        result_.extensions.has_structured_replies = true;
        queue_reply(kOptionReplyAck);
        break;
      case kOptionInfo:
      case kOptionGo:
        co_await handle_info_or_go(ByteReader(payload));
        break;
      case kOptionListMetaContext:
      case kOptionSetMetaContext:
        handle_meta_context(ByteReader(payload));
        break;
      default:
        queue_error(kOptionErrorUnsupported,
                    fmt::format("option {} is not supported", header_.option.value()));
    }
    co_return {};
  }

  // This option has no error reply, so a refusal closes the connection.
  Task<Status> handle_export_name(std::string_view name) {
    CO_TRY(validate_export_name(name));
    const std::uint64_t size_bytes = CO_TRY(co_await open_device());
    stream_.queue_copy(view_object_bytes(
        ExportNameReply{.size_bytes = size_bytes, .transmission_flags = get_transmission_flags()}));
    if ((greeting_.flags & kClientFlagNoZeroes) == 0)
      stream_.queue_copy(Bytes(kExportNamePaddingBytes));
    co_return {};
  }

  Task<> handle_info_or_go(ByteReader reader) {
    const std::string_view name = read_string(reader);
    const ByteSpan info_types =
        reader.read_bytes(reader.read_value<BigUint16>() * sizeof(BigUint16));
    if (!check_syntax(is_fully_parsed(reader)) || !check_export_name(name)) co_return;
    Task<Result<std::uint64_t>> get_size =
        header_.option == kOptionGo ? open_device() : provider_.get_device_size();
    const Result<std::uint64_t> size_bytes = co_await get_size;
    if (!size_bytes) {
      queue_error(kOptionErrorUnknownExport, size_bytes.error().message);
      co_return;
    }
    queue_reply(kOptionReplyInfo,
                view_object_bytes(ExportInfo{.size_bytes = *size_bytes,
                                             .transmission_flags = get_transmission_flags()}));
    if (is_block_size_requested(ByteReader(info_types))) {
      queue_reply(kOptionReplyInfo,
                  view_object_bytes(BlockSizeInfo{.minimum_bytes = 1,
                                                  .preferred_bytes = kPreferredRequestBytes,
                                                  .maximum_payload_bytes = kMaxPayloadBytes}));
    }
    queue_reply(kOptionReplyAck);
  }

  static bool is_block_size_requested(ByteReader info_types) {
    while (!info_types.get_remaining_bytes().empty()) {
      if (info_types.read_value<BigUint16>() == kInfoBlockSize) return true;
    }
    return false;
  }

  void handle_meta_context(ByteReader reader) {
    const bool is_list = header_.option == kOptionListMetaContext;
    if (!is_list) result_.extensions.has_allocation_context = false;
    const std::string_view name = read_string(reader);
    std::uint32_t query_count = reader.read_value<BigUint32>();
    bool is_match = is_list && query_count == 0;
    for (; query_count > 0 && !reader.is_truncated(); --query_count) {
      const std::string_view query = read_string(reader);
      is_match = is_match || query == kBaseAllocationContext || (is_list && query == "base:");
    }
    if (!is_list && !result_.extensions.has_structured_replies) {
      queue_error(kOptionErrorInvalid, "metadata contexts require structured replies");
      return;
    }
    if (!check_syntax(is_fully_parsed(reader)) || !check_export_name(name)) return;
    if (is_match) {
      queue_reply(kOptionReplyMetaContext,
                  encode_tagged_text(is_list ? 0 : kAllocationContextId, kBaseAllocationContext));
    }
    if (!is_list) result_.extensions.has_allocation_context = is_match;
    queue_reply(kOptionReplyAck);
  }

  // Returns the device's size.
  Task<Result<std::uint64_t>> open_device() {
    const ClientIdentity client = CO_TRY(get_client_identity(stream_.get_socket()));
    auto device = CO_TRY(co_await provider_.open_device(client));
    result_.device = std::move(device);
    co_return result_.device->get_size_bytes();
  }

  [[nodiscard]] std::uint16_t get_transmission_flags() const {
    const bool is_read_only = result_.device && result_.device->is_read_only();
    return is_read_only ? kTransmissionFlags | kFlagReadOnly : kTransmissionFlags;
  }

  [[nodiscard]] Status validate_export_name(std::string_view name) const {
    if (name.empty() || name == export_name_) return {};
    return make_error(ErrorCode::kNotFound, "unknown export name: this socket serves only '{}'",
                      export_name_);
  }

  // The two check functions queue an error reply if they return false.
  bool check_export_name(std::string_view name) {
    const Status status = validate_export_name(name);
    if (!status) queue_error(kOptionErrorUnknownExport, status.error().message);
    return status.has_value();
  }

  bool check_syntax(bool is_valid) {
    if (header_.length > kMaxOptionBytes) {
      queue_error(kOptionErrorTooBig, fmt::format("option data is too long: length={} limit={}",
                                                  header_.length.value(), kMaxOptionBytes));
      return false;
    }
    if (!is_valid) {
      queue_error(kOptionErrorInvalid, fmt::format("malformed option data: option={} length={}",
                                                   header_.option.value(), header_.length.value()));
    }
    return is_valid;
  }

  void queue_error(std::uint32_t type, std::string_view message) {
    queue_reply(type, to_bytes(encode_error_text(message)));
  }

  void queue_reply(std::uint32_t type, ByteSpan payload = {}) {
    stream_.queue_copy(
        view_object_bytes(OptionReplyHeader{.option = header_.option,
                                            .type = type,
                                            .length = static_cast<std::uint32_t>(payload.size())}));
    if (!payload.empty()) stream_.queue_copy(payload);
  }

  SocketStream& stream_;
  std::string_view export_name_;
  DeviceProvider& provider_;
  ClientGreeting greeting_;
  OptionHeader header_;  // Of the option in progress.
  NegotiatedExport result_;
};

}  // namespace

Task<Result<NegotiatedExport>> negotiate_export(SocketStream& stream, std::string_view export_name,
                                                DeviceProvider& provider) {
  Handshake handshake(stream, export_name, provider);
  co_return co_await handshake.run_handshake();
}

}  // namespace bootcache::nbd
