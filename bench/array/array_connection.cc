#include "bench/array/array_connection.h"

#include <deque>

#include "bench/array/array_handshake.h"
#include "common/async/async.h"
#include "frontend/nbd/protocol.h"

namespace bootcache::bench {
namespace {

std::vector<nbd::BlockDescriptor> describe_allocation(const ImageLayout& layout,
                                                      const nbd::RequestHeader& request) {
  std::vector<nbd::BlockDescriptor> extents;
  const std::uint64_t end = request.offset + request.length;
  for (std::uint64_t offset = request.offset; offset < end;) {
    const std::uint64_t block = offset / kBlockSize;
    const std::uint32_t flags =
        layout[block] == kZeroContent ? nbd::kStateHole | nbd::kStateZero : 0;
    if (extents.empty() || extents.back().flags != flags) {
      if (!extents.empty() && (request.flags & nbd::kCommandFlagRequestOne) != 0) break;
      extents.push_back({.flags = flags});
    }
    const std::uint64_t length = std::min(end, (block + 1) * kBlockSize) - offset;
    extents.back().length += length;
    offset += length;
  }
  return extents;
}

// The transmission phase. Requests enter the array's queue on arrival. Reply bytes are generated
// only when they are due and the socket has space, so a slow client costs little memory.
class Transmission {
 public:
  Transmission(AsioEventLoop& loop, ArrayModel& model, ByteStream& stream,
               NegotiatedExport negotiated)
      : loop_(loop),
        model_(model),
        stream_(stream),
        export_(std::move(negotiated)),
        request_arrivals_(loop) {}

  Task<> serve_requests() {
    TaskScope scope;
    scope.spawn_task(receive_requests(), [this](const Status& status) {
      is_receiving_ = false;
      if (!status) requests_.clear();
      request_arrivals_.notify_all();
    });
    while (is_receiving_ || !requests_.empty()) {
      if (requests_.empty()) {
        co_await request_arrivals_.wait_for_notification();
        continue;
      }
      const QueuedRequest request = requests_.front();
      requests_.pop_front();
      if (request.due_time) {
        // A timer even for an overdue reply, so that one connection cannot occupy the loop.
        co_await sleep_for(loop_, *request.due_time - loop_.get_time());
        if (!export_.source.is_exempt)
          model_.record_reply_lag(loop_.get_time() - *request.due_time);
      }
      append_reply(request.header);
      stream_.send_output();
      co_await stream_.wait_until_sent();
    }
  }

 private:
  struct QueuedRequest {
    nbd::RequestHeader header;
    std::optional<TimePoint> due_time;
  };

  Task<Status> receive_requests() {
    while (true) {
      const auto header = CO_TRY(co_await stream_.read_object<nbd::RequestHeader>());
      const bool is_write = header.type == nbd::kCommandWrite;
      if (header.magic != nbd::kRequestMagic ||
          (is_write && header.length > nbd::kMaxPayloadBytes)) {
        co_return make_error(ErrorCode::kInvalidArgument, "invalid NBD request header");
      }
      if (header.type == nbd::kCommandDisconnect) co_return Status();
      if (is_write) CO_TRY(co_await stream_.read_bytes(header.length));
      requests_.push_back({.header = header});
      if (header.type == nbd::kCommandRead && validate_request(header) == nbd::kErrorNone) {
        requests_.back().due_time =
            model_.schedule_read(export_.source, header.offset, header.length, loop_.get_time());
      }
      request_arrivals_.notify_all();
    }
  }

  [[nodiscard]] std::uint32_t validate_request(const nbd::RequestHeader& request) const {
    const std::uint64_t size = export_.source.size_bytes;
    const bool is_in_range =
        request.length > 0 && request.offset <= size && request.length <= size - request.offset;
    switch (request.type) {
      case nbd::kCommandRead:
        return is_in_range && request.length <= nbd::kMaxPayloadBytes ? nbd::kErrorNone
                                                                      : nbd::kErrorInvalid;
      case nbd::kCommandBlockStatus:
        return is_in_range && export_.has_allocation_context ? nbd::kErrorNone : nbd::kErrorInvalid;
      case nbd::kCommandWrite:
      case nbd::kCommandTrim:
      case nbd::kCommandWriteZeroes:
        return nbd::kErrorPermission;
      default:
        return nbd::kErrorInvalid;
    }
  }

  void append_reply(const nbd::RequestHeader& request) {
    if (const std::uint32_t error = validate_request(request); error != nbd::kErrorNone) {
      append_error(request, error);
    } else if (request.type == nbd::kCommandBlockStatus) {
      append_allocation(request);
    } else if (export_.source.layout != nullptr) {
      append_data_header(request);
      generate_image_bytes(*export_.source.layout, request.offset,
                           stream_.extend_output(request.length));
    } else if (Bytes data(request.length);
               export_.source.file->read_exactly_at(request.offset, data)) {
      append_data_header(request);
      stream_.append_bytes(data);
    } else {
      append_error(request, nbd::kErrorIo);
    }
  }

  // Appends a reply's only chunk, up to its `trailing_length` bytes of variable-length payload.
  void append_chunk(const nbd::RequestHeader& request, std::uint16_t type, const auto& fields,
                    std::size_t trailing_length) {
    stream_.append_object(
        nbd::ChunkHeader{.flags = nbd::kChunkFlagDone,
                         .type = type,
                         .cookie = request.cookie,
                         .length = static_cast<std::uint32_t>(sizeof(fields) + trailing_length)});
    stream_.append_object(fields);
  }

  void append_error(const nbd::RequestHeader& request, std::uint32_t error) {
    if (export_.has_structured_replies) {
      append_chunk(request, nbd::kChunkError, nbd::ErrorPayload{.error = error}, 0);
    } else {
      stream_.append_object(nbd::SimpleReplyHeader{.error = error, .cookie = request.cookie});
    }
  }

  void append_data_header(const nbd::RequestHeader& request) {
    if (export_.has_structured_replies) {
      append_chunk(request, nbd::kChunkOffsetData, nbd::OffsetDataPayload{request.offset},
                   request.length);
    } else {
      stream_.append_object(nbd::SimpleReplyHeader{.cookie = request.cookie});
    }
  }

  void append_allocation(const nbd::RequestHeader& request) {
    const auto extents = export_.source.layout != nullptr
                             ? describe_allocation(*export_.source.layout, request)
                             : std::vector<nbd::BlockDescriptor>{{.length = request.length}};
    const ByteSpan bytes = std::as_bytes(std::span(extents));
    append_chunk(request, nbd::kChunkBlockStatus, nbd::BlockStatusPayload{kAllocationContextId},
                 bytes.size());
    stream_.append_bytes(bytes);
  }

  AsioEventLoop& loop_;
  ArrayModel& model_;
  ByteStream& stream_;
  NegotiatedExport export_;
  std::deque<QueuedRequest> requests_;
  WaitQueue request_arrivals_;
  bool is_receiving_ = true;
};

}  // namespace

Task<> serve_array_connection(AsioEventLoop& loop, ArrayModel& model, FileDescriptor socket) {
  ByteStream stream(loop, std::move(socket));
  Result<NegotiatedExport> negotiated = co_await negotiate_export(stream, model);
  if (negotiated)
    co_await Transmission(loop, model, stream, negotiated.take_value()).serve_requests();
}

}  // namespace bootcache::bench
