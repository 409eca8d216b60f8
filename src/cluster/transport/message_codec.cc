#include "cluster/transport/message_codec.h"

#include <algorithm>

namespace bootcache {
namespace {

enum class FrameType : std::uint8_t {
  kHeartbeatRequest = 1,
  kFetchRequest,
  kCacheOnlyRequest,
  kPromotion,
  kMethodRequest,
  kHeartbeatReply,
  kBlockReply,
  kCompressedBlockReply,
  kMethodReply,
  kErrorReply,
  kZstdBlockReply,
};

struct Preamble {
  std::array<char, 4> magic = {'B', 'C', 'R', 'P'};
  VersionRange versions;
};

static_assert(sizeof(Preamble) == 8 && sizeof(FrameHeader) == 24);

constexpr std::size_t kMaxRequestBodyBytes = kMaxMethodArgumentBytes + kKiB;
constexpr std::size_t kMaxReplyBodyBytes = kMaxMethodResultBytes + kKiB;
// Keeps arithmetic on a received duration from overflowing.
constexpr Duration kMaxDuration = 24h * 365;

// A priority's rank is transmitted as two fields: this one, and whether it is restricted to idle
// time.
enum class WireUrgency : std::uint8_t { kBoot, kScan, kPrefetch, kSpeculation, kWarmUp };

WireUrgency encode_urgency(const Priority& priority) {
  if (priority.is_preload()) return WireUrgency::kWarmUp;
  if (priority.is_speculative()) return WireUrgency::kSpeculation;
  if (!priority.is_awaited()) return WireUrgency::kPrefetch;
  return priority.is_scan ? WireUrgency::kScan : WireUrgency::kBoot;
}

void write_block_request(ByteWriter& writer, const BlockRequest& block) {
  writer.write_value(block.fingerprint);
  writer.write_value(block.address.digest);
  writer.write_value(block.address.file);
  writer.write_value(block.address.index);
}

// Returns nullopt if the bytes are truncated or invalid.
std::optional<BlockRequest> read_block_request(ByteReader& reader) {
  const BlockRequest block{.fingerprint = reader.read_value<Fingerprint>(),
                           .address = {.digest = reader.read_value<VersionDigest>(),
                                       .file = reader.read_value<VersionFile>(),
                                       .index = reader.read_value<std::uint64_t>()}};
  if (reader.is_truncated() || block.address.file > VersionFile::kProfile) return std::nullopt;
  return block;
}

class FrameEncoder {
 public:
  explicit FrameEncoder(Bytes& output) : output_(output), writer_(output) {}

  void encode_frame(const Message& message) {
    const std::size_t header_offset = output_.size();
    writer_.write_value(header_);
    std::visit([this](const auto& body) { encode_body(body); }, message.body);
    header_.request_id = message.request_id;
    header_.body_length = output_.size() - header_offset - sizeof(header_);
    std::memcpy(&output_[header_offset], &header_, sizeof(header_));
  }

 private:
  template <typename Code = std::uint8_t>
  void set_header(FrameType type, Code code = {}, Duration duration = {}) {
    header_.type = static_cast<std::uint8_t>(type);
    header_.code = static_cast<std::uint8_t>(code);
    header_.duration_nanoseconds = std::max(duration, Duration{}).count();
  }

  void encode_priority(FrameType type, const Priority& priority) {
    set_header(type, encode_urgency(priority), priority.boot_age);
    writer_.write_value(priority.waiter_count);
  }

  void encode_optional_priority_fields(const Priority& priority) {
    writer_.write_value(priority.retention);
    writer_.write_value(static_cast<std::uint8_t>(priority.is_idle_only()));
  }

  void encode_body(const HeartbeatRequest& /*request*/) {
    // With code 0, a node of release 0.4.0 reports each late read as a stall.
    set_header(FrameType::kHeartbeatRequest, true);
  }

  void encode_body(const FetchRequest& request) {
    if (request.block.is_relayed) writer_.write_value(request.block.fingerprint);
    encode_priority(
        request.block.is_relayed ? FrameType::kCacheOnlyRequest : FrameType::kFetchRequest,
        request.priority);
    write_block_request(writer_, request.block);
    encode_optional_priority_fields(request.priority);
    writer_.write_value<std::uint8_t>(request.block.crosses_link ? 1 : 0);
    writer_.write_value<std::uint8_t>(request.block.is_delegated ? 1 : 0);
    writer_.write_value<std::uint16_t>(
        std::clamp<std::int64_t>(request.block.wait_duration / 1ms, 0, UINT16_MAX));
  }

  void encode_body(const CacheOnlyRequest& request) {
    set_header(FrameType::kCacheOnlyRequest, encode_urgency({request.read_class}));
    writer_.write_value(request.fingerprint);
  }

  void encode_body(const Promotion& promotion) {
    encode_priority(FrameType::kPromotion, promotion.increase);
    encode_optional_priority_fields(promotion.increase);
  }

  void encode_body(const MethodRequest& request) {
    set_header(FrameType::kMethodRequest);
    writer_.write_string(request.method);
    writer_.write_string(request.argument);
  }

  void encode_body(const HeartbeatReply& reply) {
    const auto& read = reply.stalled_read;
    set_header(FrameType::kHeartbeatReply, {}, read ? read->second : reply.stall_duration);
    if (read) write_block_request(writer_, read->first);
  }

  void encode_body(const BlockReply& reply) {
    const Block& block = reply.fetched.block;
    FrameType type =
        block.is_compressed() ? FrameType::kCompressedBlockReply : FrameType::kBlockReply;
    if (block.get_encoding() == Block::Encoding::kZstd) type = FrameType::kZstdBlockReply;
    set_header(type, reply.fetched.origin, reply.fetched.array_queue_time);
    writer_.write_bytes(block.get_encoded_bytes());
  }

  void encode_body(const MethodReply& reply) {
    set_header(FrameType::kMethodReply);
    writer_.write_string(reply.result);
  }

  void encode_body(const ErrorReply& reply) {
    set_header(FrameType::kErrorReply, reply.error.code);
    writer_.write_string(reply.error.message);
  }

  Bytes& output_;
  ByteWriter writer_;
  FrameHeader header_;
};

// Bytes after a body's last field are ignored, so that a release can append optional fields.
class FrameDecoder {
 public:
  FrameDecoder(const FrameHeader& header, ByteSpan body) : header_(header), reader_(body) {}

  Result<MessageBody> decode_frame(Buffer block_buffer) {
    MessageBody body = decode_body(std::move(block_buffer));
    if (is_valid_ && !reader_.is_truncated()) return body;
    return make_error(ErrorCode::kUnavailable, "invalid RPC frame: type={} code={} body_length={}",
                      header_.type, header_.code, header_.body_length);
  }

 private:
  MessageBody decode_body(Buffer block_buffer) {
    switch (static_cast<FrameType>(header_.type)) {
      case FrameType::kHeartbeatRequest:
        return HeartbeatRequest{};
      case FrameType::kFetchRequest:
        return decode_fetch_request(/*is_relayed=*/false);
      case FrameType::kCacheOnlyRequest: {
        const CacheOnlyRequest request{reader_.read_value<Fingerprint>(),
                                       decode_urgency().read_class};
        if (reader_.get_remaining_bytes().empty()) return request;
        return decode_fetch_request(/*is_relayed=*/true);
      }
      case FrameType::kPromotion:
        return Promotion{decode_optional_fields(decode_priority())};
      case FrameType::kMethodRequest:
        return MethodRequest{reader_.read_string(), reader_.read_string()};
      case FrameType::kHeartbeatReply:
        // With a block as the body, the duration is that of an array read, not of the main loop.
        return HeartbeatReply{reader_.get_remaining_bytes().empty() ? decode_duration() : 0s};
      case FrameType::kBlockReply:
        return decode_block_reply(Block(std::move(block_buffer)));
      case FrameType::kCompressedBlockReply:
        if (auto block = Block::decode_lz4(block_buffer.get_bytes())) {
          return decode_block_reply(std::move(*block));
        }
        break;
      case FrameType::kZstdBlockReply:
        if (auto block = Block::decode_zstd(block_buffer.get_bytes())) {
          return decode_block_reply(std::move(*block));
        }
        break;
      case FrameType::kMethodReply:
        return MethodReply{reader_.read_string()};
      case FrameType::kErrorReply:
        return ErrorReply{{static_cast<ErrorCode>(header_.code), reader_.read_string()}};
    }
    is_valid_ = false;
    return {};
  }

  template <typename Enum>
  Enum decode_enum(std::uint8_t value, Enum max_value) {
    if (static_cast<Enum>(value) <= max_value) return static_cast<Enum>(value);
    is_valid_ = false;
    return max_value;  // The rest of the frame is still decoded, and may depend on the result.
  }

  [[nodiscard]] Duration decode_duration() const {
    return Duration(std::min<std::uint64_t>(header_.duration_nanoseconds, kMaxDuration.count()));
  }

  Priority decode_urgency() {
    constexpr std::array<Priority, 5> kPriorities = {
        {{},
         {.is_scan = true},
         {.read_class = ReadClass::kPrefetch},
         {.read_class = ReadClass::kPrefetch, .admission = Admission::kUnlessSaturated},
         {.read_class = ReadClass::kPreload}}};
    return kPriorities[static_cast<std::size_t>(decode_enum(header_.code, WireUrgency::kWarmUp))];
  }

  Priority decode_priority() {
    Priority priority = decode_urgency();
    priority.waiter_count = reader_.read_value<std::uint32_t>();
    priority.boot_age = decode_duration();
    return priority;
  }

  Priority decode_optional_fields(Priority priority) {
    if (reader_.get_remaining_bytes().empty()) return priority;
    priority.retention = decode_enum(reader_.read_value<std::uint8_t>(), Retention::kCommon);
    const bool is_idle_only = decode_enum<std::uint8_t>(reader_.read_value<std::uint8_t>(), 1) != 0;
    if (is_idle_only && (priority.is_speculative() || priority.is_preload()))
      priority.admission = Admission::kIdleOnly;
    return priority;
  }

  FetchRequest decode_fetch_request(bool is_relayed) {
    const Priority priority = decode_priority();
    FetchRequest request{decode_block_request(), decode_optional_fields(priority)};
    request.block.is_relayed = is_relayed;
    if (reader_.get_remaining_bytes().empty()) return request;
    request.block.crosses_link = reader_.read_value<std::uint8_t>() == 1;
    request.block.is_delegated = reader_.read_value<std::uint8_t>() == 1;
    request.block.wait_duration = reader_.read_value<std::uint16_t>() * 1ms;
    return request;
  }

  BlockRequest decode_block_request() {
    const std::optional<BlockRequest> block = read_block_request(reader_);
    if (!block) is_valid_ = false;
    return block.value_or(BlockRequest());
  }

  BlockReply decode_block_reply(Block block) {
    return {.fetched = {.block = std::move(block),
                        .origin = decode_enum(header_.code, BlockOrigin::kArrayFallback),
                        .array_queue_time = decode_duration(),
                        .encoded_size = header_.body_length}};
  }

  const FrameHeader& header_;
  ByteReader reader_;
  bool is_valid_ = true;
};

Status check_preamble(ByteSpan bytes) {
  const Preamble local;
  const auto remote = ByteReader(bytes).read_value<Preamble>();
  if (remote.magic != local.magic) {
    return make_error(ErrorCode::kUnsupported,
                      "the peer does not speak the bootcache RPC protocol");
  }
  if (remote.versions.min_version > local.versions.max_version ||
      remote.versions.max_version < local.versions.min_version) {
    return make_error(ErrorCode::kUnsupported,
                      "no common RPC protocol version: the peer speaks {} to {} and this release "
                      "speaks {} to {}; upgrade the older one",
                      remote.versions.min_version, remote.versions.max_version,
                      local.versions.min_version, local.versions.max_version);
  }
  return {};
}

}  // namespace

void encode_preamble(Bytes& output, VersionRange versions) {
  ByteWriter(output).write_value(Preamble{.versions = versions});
}

void encode_message(const Message& message, Bytes& output) {
  FrameEncoder(output).encode_frame(message);
}

std::string encode_block_argument(const BlockRequest& block) {
  Bytes argument;
  ByteWriter writer(argument);
  write_block_request(writer, block);
  return std::string(to_text(argument));
}

Result<BlockRequest> decode_block_argument(std::string_view argument) {
  ByteReader reader(to_bytes(argument));
  if (const std::optional<BlockRequest> block = read_block_request(reader)) return *block;
  return make_error(ErrorCode::kInvalidArgument, "the argument is not a block: length={}",
                    argument.size());
}

MutableByteSpan MessageDecoder::get_input_buffer() {
  if (stage_ == Stage::kHeader) return view_mutable_object_bytes(header_).subspan(received_length_);
  if (block_buffer_) return block_buffer_.get_mutable_bytes().subspan(received_length_);
  if (stage_ == Stage::kDiscardedBody) {
    bytes_.resize(std::min(header_.body_length - received_length_, kBlockSize));
    return bytes_;
  }
  // Memory grows with the bytes that have arrived, not with the length that the header claims.
  const std::size_t length = stage_ == Stage::kPreamble ? sizeof(Preamble) : header_.body_length;
  bytes_.resize(std::min(length, received_length_ + kBlockSize));
  return std::span(bytes_).subspan(received_length_);
}

Result<std::optional<Message>> MessageDecoder::commit_input(std::size_t length) {
  received_length_ += length;
  if (stage_ == Stage::kPreamble && received_length_ == sizeof(Preamble)) {
    TRY(check_preamble(bytes_));
    stage_ = Stage::kHeader;
    received_length_ = 0;
  }
  if (stage_ == Stage::kHeader && received_length_ == sizeof(header_)) TRY(start_body());
  if (stage_ < Stage::kBody || received_length_ < header_.body_length) return std::nullopt;
  MessageBody body = TRY(finish_body());
  return Message{header_.request_id, std::move(body)};
}

Status MessageDecoder::start_body() {
  const auto type = static_cast<FrameType>(header_.type);
  const bool is_block = type == FrameType::kBlockReply ||
                        type == FrameType::kCompressedBlockReply ||
                        type == FrameType::kZstdBlockReply;
  const bool is_method_request = type == FrameType::kMethodRequest;
  // An oversized argument is discarded, so that its caller gets an error reply.
  std::size_t max_length =
      is_server_ && !is_method_request ? kMaxRequestBodyBytes : kMaxReplyBodyBytes;
  if (is_block) max_length = kBlockSize;
  if (header_.body_length > max_length) {
    return make_error(ErrorCode::kUnavailable,
                      "RPC frame too long: type={} body_length={} limit={}", header_.type,
                      header_.body_length, max_length);
  }
  if (is_block) block_buffer_ = Buffer::allocate_bytes(header_.body_length);
  bytes_.clear();
  stage_ = is_method_request && header_.body_length > kMaxRequestBodyBytes ? Stage::kDiscardedBody
                                                                           : Stage::kBody;
  received_length_ = 0;
  return {};
}

Result<MessageBody> MessageDecoder::finish_body() {
  constexpr std::size_t kMaxRetainedBytes = 256;
  Result<MessageBody> body =
      stage_ == Stage::kDiscardedBody
          ? MethodRequest{.discarded_length = header_.body_length}
          : FrameDecoder(header_, bytes_).decode_frame(std::exchange(block_buffer_, {}));
  if (bytes_.capacity() > kMaxRetainedBytes) bytes_ = Bytes();
  stage_ = Stage::kHeader;
  received_length_ = 0;
  return body;
}

}  // namespace bootcache
