#include "bench/replay/nbd_client.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/io/byte_stream.h"
#include "bench/io/nbd_address.h"
#include "frontend/nbd/protocol.h"

// libnbd receives each header field and payload of a reply with a system call of its own. This
// client receives a reply at once and has its bytes checked in the receive buffer.

namespace bootcache::bench {
namespace {

// Indexed by Operation.
constexpr std::array kCommands = {nbd::kCommandRead, nbd::kCommandWrite, nbd::kCommandFlush,
                                  nbd::kCommandTrim, nbd::kCommandWriteZeroes};
constexpr std::uint32_t kMaxReplyBytes = nbd::kMaxPayloadBytes + sizeof(nbd::OffsetDataPayload);

Failure make_protocol_error(std::string_view description) {
  return make_error(ErrorCode::kCorruption, "NBD protocol violation: {}", description);
}

struct PendingRequest {
  // Returns whether the delivered ranges cover a read exactly once.
  bool is_fully_delivered() {
    std::sort(delivered_ranges.begin(), delivered_ranges.end());
    std::uint64_t end = request.offset;
    for (const auto& [offset, length] : delivered_ranges) {
      if (offset != end) return false;
      end += length;
    }
    return request.operation != Operation::kRead || end == request.offset + request.length;
  }

  DiskRequest request;
  std::uint32_t error = nbd::kErrorNone;
  boost::container::small_vector<std::pair<std::uint64_t, std::uint64_t>, 2> delivered_ranges;
};

class NbdClient final : public DiskClient {
 public:
  NbdClient(AsioEventLoop& loop, FileDescriptor socket) : stream_(loop, std::move(socket)) {}

  ~NbdClient() override {
    if (!is_transmitting_) return;
    stream_.append_object(nbd::RequestHeader{.type = nbd::kCommandDisconnect});
    stream_.send_output();
  }

  Task<Status> run_handshake(const std::string& export_name) {
    const auto greeting = CO_TRY(co_await stream_.read_object<nbd::ServerGreeting>());
    if (greeting.magic != nbd::kGreetingMagic || greeting.option_magic != nbd::kOptionMagic) {
      co_return make_protocol_error("the greeting has an invalid magic number");
    }
    stream_.append_object(nbd::ClientGreeting{nbd::kClientFlagFixedNewstyle});
    // If the server refuses this option, it sends simple replies.
    std::ignore = co_await exchange_option(nbd::kOptionStructuredReply, {});
    Bytes data;
    ByteWriter writer(data);
    writer.write_value(nbd::BigUint32(export_name.size()));
    writer.write_bytes(to_bytes(export_name));
    writer.write_value(nbd::BigUint16(0));
    CO_TRY(co_await exchange_option(nbd::kOptionGo, data));
    is_transmitting_ = true;
    co_return Status();
  }

  [[nodiscard]] std::uint64_t get_size() const override { return size_bytes_; }

  void submit_request(const DiskRequest& request) override {
    pending_requests_[request.tag].request = request;
    stream_.append_object(
        nbd::RequestHeader{.type = kCommands[static_cast<std::size_t>(request.operation)],
                           .cookie = request.tag,
                           .offset = request.offset,
                           .length = request.length});
    if (request.operation == Operation::kWrite) {
      generate_content(request.content, request.offset, stream_.extend_output(request.length));
    }
    stream_.send_output();
  }

  Task<Status> receive_replies(ReplyHandler& handler) override {
    while (true) {
      // A chunk header is a simple header, with flags and type in the error field, and a length.
      const auto header = CO_TRY(co_await stream_.read_object<nbd::SimpleReplyHeader>());
      if (!pending_requests_.contains(header.cookie))
        co_return make_protocol_error("a reply has an unknown cookie");
      if (header.magic == nbd::kSimpleReplyMagic) {
        CO_TRY(co_await receive_simple_reply(header, handler));
      } else if (header.magic == nbd::kStructuredReplyMagic) {
        CO_TRY(co_await receive_chunk(header, handler));
      } else {
        co_return make_protocol_error("a reply has an invalid magic number");
      }
    }
  }

 private:
  Task<Status> exchange_option(std::uint32_t option, ByteSpan data) {
    stream_.append_object(
        nbd::OptionHeader{.option = option, .length = static_cast<std::uint32_t>(data.size())});
    stream_.append_bytes(data);
    stream_.send_output();
    while (true) {
      const auto header = CO_TRY(co_await stream_.read_object<nbd::OptionReplyHeader>());
      if (header.magic != nbd::kOptionReplyMagic || header.option != option ||
          header.length > kMaxReplyBytes) {
        co_return make_protocol_error("an option reply has an invalid header");
      }
      const ByteSpan payload = CO_TRY(co_await stream_.read_bytes(header.length));
      if (header.type == nbd::kOptionReplyAck) co_return Status();
      if ((header.type & nbd::kOptionErrorBit) != 0) {
        co_return make_error(ErrorCode::kUnavailable,
                             "the server refused NBD option {} with {:#x}: {}", option,
                             header.type.value(), to_text(payload));
      }
      const auto info = ByteReader(payload).read_value<nbd::ExportInfo>();
      if (payload.size() == sizeof(info) && info.type == nbd::kInfoExport)
        size_bytes_ = info.size_bytes;
    }
  }

  Task<Status> receive_simple_reply(nbd::SimpleReplyHeader header, ReplyHandler& handler) {
    const DiskRequest request = pending_requests_[header.cookie].request;
    pending_requests_[request.tag].error = header.error;
    if (request.operation == Operation::kRead && header.error == nbd::kErrorNone) {
      const ByteSpan data = CO_TRY(co_await stream_.read_bytes(request.length));
      CO_TRY(record_delivery(pending_requests_[request.tag], request.offset, data.size()));
      handler.handle_read_data(request.offset, data);
    }
    co_return complete_request(request.tag, handler);
  }

  Task<Status> receive_chunk(nbd::SimpleReplyHeader header, ReplyHandler& handler) {
    const std::uint16_t flags = header.error >> 16U;
    const std::uint16_t type = header.error & 0xffffU;
    const std::uint32_t length = CO_TRY(co_await stream_.read_object<nbd::BigUint32>());
    if (length > kMaxReplyBytes) co_return make_protocol_error("a chunk exceeds the payload limit");
    const ByteSpan payload = CO_TRY(co_await stream_.read_bytes(length));
    CO_TRY(handle_chunk(pending_requests_[header.cookie], type, ByteReader(payload), handler));
    co_return (flags & nbd::kChunkFlagDone) != 0 ? complete_request(header.cookie, handler)
                                                 : Status();
  }

  static Status handle_chunk(PendingRequest& pending, std::uint16_t type, ByteReader payload,
                             ReplyHandler& handler) {
    if (type == nbd::kChunkOffsetData) {
      const std::uint64_t offset = payload.read_value<nbd::OffsetDataPayload>().offset;
      TRY(record_delivery(pending, offset, payload.get_remaining_bytes().size()));
      handler.handle_read_data(offset, payload.get_remaining_bytes());
    } else if (type == nbd::kChunkOffsetHole) {
      static constexpr std::array<std::byte, 4096> kZeroes{};
      const auto hole = payload.read_value<nbd::OffsetHolePayload>();
      TRY(record_delivery(pending, hole.offset, hole.length));
      for (std::size_t position = 0; position < hole.length; position += kZeroes.size()) {
        handler.handle_read_data(
            hole.offset + position,
            ByteSpan(kZeroes).first(std::min(kZeroes.size(), hole.length - position)));
      }
    } else if ((type & nbd::kChunkErrorBit) != 0) {
      pending.error = payload.read_value<nbd::ErrorPayload>().error;
      if (pending.error == nbd::kErrorNone)
        return make_protocol_error("an error chunk has no error");
    } else if (type != nbd::kChunkNone) {
      return make_protocol_error("a chunk has an unexpected type");
    }
    return {};
  }

  static Status record_delivery(PendingRequest& pending, std::uint64_t offset,
                                std::uint64_t length) {
    const DiskRequest& request = pending.request;
    if (request.operation != Operation::kRead || length == 0 || length > request.length ||
        offset < request.offset || offset - request.offset > request.length - length) {
      return make_protocol_error("a chunk lies outside its request");
    }
    pending.delivered_ranges.emplace_back(offset, length);
    return {};
  }

  Status complete_request(std::uint64_t tag, ReplyHandler& handler) {
    PendingRequest& pending = pending_requests_[tag];
    Status status;
    if (pending.error != nbd::kErrorNone) {
      status = make_error(ErrorCode::kIoError, "NBD error {}", pending.error);
    } else if (!pending.is_fully_delivered()) {
      return make_protocol_error("the chunks of a read overlap or leave a gap");
    }
    pending_requests_.erase(tag);
    handler.handle_completion(tag, status);
    return {};
  }

  ByteStream stream_;
  bool is_transmitting_ = false;
  std::uint64_t size_bytes_ = 0;
  boost::unordered_flat_map<std::uint64_t, PendingRequest> pending_requests_;
};

}  // namespace

Task<Result<std::unique_ptr<DiskClient>>> connect_to_nbd_disk(AsioEventLoop& loop,
                                                              std::string uri) {
  const NbdUri target = CO_TRY(parse_nbd_uri(uri));
  FileDescriptor socket = CO_TRY(target.socket_path.empty() ? connect_to_tcp(target.tcp_address)
                                                            : connect_to_unix(target.socket_path));
  auto client = std::make_unique<NbdClient>(loop, std::move(socket));
  CO_TRY(co_await client->run_handshake(target.export_name));
  co_return std::unique_ptr<DiskClient>(std::move(client));
}

}  // namespace bootcache::bench
