#include "frontend/nbd/server.h"

#include "common/log.h"
#include "frontend/nbd/block_status.h"
#include "frontend/nbd/handshake.h"
#include "frontend/nbd/messages.h"

namespace bootcache::nbd {
namespace {

// At either limit, further requests wait in the socket.
constexpr std::size_t kMaxTaskCount = 64;
constexpr std::size_t kMaxQueuedPartCount = 128;
// A hit up to this size needs no reservation if no other output is queued, so that the usual
// request writes to no memory that threads share.
constexpr std::uint64_t kUnreservedHitBlockCount = 2;

// The transmission phase of one connection. One task reads the requests and answers cache hits
// itself. Every other request gets its own task, so replies can be out of order.
class Transmission {
 public:
  Transmission(SocketStream& stream, ConnectionGroup::Member& member, BlockDevice& device,
               Extensions extensions)
      : stream_(stream),
        member_(member),
        budget_(stream.get_budget()),
        device_(device),
        extensions_(extensions),
        state_changes_(stream.get_loop()) {
    budget_.set_counters(device.get_reservation_counters());
  }

  Task<Status> serve_requests() {
    tasks_.spawn_task(stream_.wait_until_abandoned(), [this] { read_stop_source_.request_stop(); });
    const Status status = co_await receive_requests();
    member_.finish_input();
    stream_.flush_output();
    while (task_count_ > 0) co_await state_changes_.wait_for_notification();
    co_await stream_.drain_output();
    co_return status;
  }

 private:
  // A write, whose slices go to the device while later ones are still arriving.
  struct PendingWrite {
    RequestHeader request;
    std::uint64_t remaining_bytes = 0;
    Status status;
  };

  Task<Status> receive_requests() {
    while (true) {
      if (task_count_ >= kMaxTaskCount || stream_.get_queued_part_count() > kMaxQueuedPartCount) {
        co_await wait_for_capacity();
      }
      RequestHeader request;
      while (!stream_.try_read_header(view_mutable_object_bytes(request))) {
        if (stream_.is_input_closed()) co_return {};
        co_await stream_.wait_for_input();
      }
      const std::size_t payload_bytes = request.type == kCommandWrite ? request.length.value() : 0;
      if (request.magic != kRequestMagic || payload_bytes > kMaxPayloadBytes) {
        co_return make_error(ErrorCode::kInvalidArgument,
                             "invalid NBD request: magic={:#x} length={}", request.magic.value(),
                             request.length.value());
      }
      if (request.type == kCommandDisconnect) co_return {};

      const ReplyStatus rejection =
          validate_request(request, extensions_, device_.get_size_bytes());
      if (rejection.error != kErrorNone) {
        if (!co_await stream_.discard_input(payload_bytes)) co_return {};
        start_task(send_status(request, rejection));
      } else if (request.type == kCommandWrite) {
        co_await receive_write(request);
      } else if (request.type == kCommandRead || request.type == kCommandBlockStatus) {
        start_query(request);
      } else {
        co_await receive_modification(request);
      }
    }
  }

  Task<> wait_for_capacity() {
    co_await stream_.drain_output(kMaxQueuedPartCount);
    while (task_count_ >= kMaxTaskCount) co_await state_changes_.wait_for_notification();
  }

  void start_query(const RequestHeader& request) {
    if (request.type == kCommandBlockStatus) {
      start_task(serve_block_status(request));
    } else if (!try_serve_hit(request)) {
      start_task(serve_read(request));
    }
  }

  Task<> receive_modification(const RequestHeader& request) {
    if (request.type == kCommandFlush || co_await begin_modification())
      start_task(serve_modification(request));
  }

  // If it returns true, start the modification without suspending.
  Task<bool> begin_modification() {
    if (co_await member_.wait_for_draining_connections()) co_return true;
    stream_.abort_connection();
    co_return false;
  }

  void start_task(Task<> task) {
    ++task_count_;
    tasks_.spawn_task(std::move(task), [this] {
      --task_count_;
      state_changes_.notify_all();
    });
  }

  // The reply is sent when the stream runs out of buffered requests.
  bool try_serve_hit(const RequestHeader& request) {
    if (is_reply_incomplete_) return false;
    const ByteRange range = get_range(request);
    const std::uint64_t block_count = count_touched_blocks(range);
    BufferBudget::Reservation reservation;
    if (block_count > kUnreservedHitBlockCount || stream_.get_queued_part_count() > 0) {
      if (block_count > budget_.get_available_block_count()) stream_.flush_output();
      if (block_count > budget_.get_available_block_count()) return false;
      reservation = budget_.reserve_blocks(block_count);
    }
    ReadSegments segments;
    if (!device_.try_read_cached(range, segments)) return false;
    stream_.queue_copy(encode_read_header(request, extensions_, range).get_bytes());
    stream_.queue_segments(segments, std::move(reservation));
    return true;
  }

  Task<> serve_read(RequestHeader request) {
    ByteRange remaining = get_range(request);
    while (remaining.length > 0 && !is_abandoned()) {
      // The tasks that wait for an incomplete reply may hold the whole budget.
      co_await (is_continuation(request, remaining) ? stream_.drain_output()
                                                    : budget_.wait_until_available());
      const Result<std::uint64_t> length =
          co_await send_read_slice(request, budget_.reserve_slice(remaining));
      if (!length && is_abandoned()) break;
      if (!length) co_return co_await fail_read(request, remaining, length.error());
      remaining = remove_range_prefix(remaining, *length);
    }
    if (remaining.length > 0 && is_continuation(request, remaining)) stream_.abort_connection();
    if (stream_.is_aborted()) set_reply_incomplete(false);
  }

  // From then on, a read that fails gets no reply. A client repeats it after it has reconnected.
  [[nodiscard]] bool is_abandoned() const {
    return stream_.is_aborted() || read_stop_source_.stop_requested();
  }

  // Returns the slice's length, or 0 if it must be read again.
  Task<Result<std::uint64_t>> send_read_slice(const RequestHeader& request,
                                              BufferBudget::Slice slice) {
    ReadSegments segments =
        CO_TRY(co_await budget_.read_slice(device_, slice, read_stop_source_.get_token()));
    if (slice.exceeds_budget && !is_continuation(request, slice.range) &&
        (is_reply_incomplete_ || stream_.get_queued_part_count() > 0)) {
      // Blocks outside the budget must not wait for a client that may never take them.
      segments.clear();
      slice.reservation.reset();
      co_await wait_for_reply_boundary();
      co_await stream_.drain_output();
      co_return 0;
    }
    if (!is_continuation(request, slice.range)) co_await wait_for_reply_boundary();
    stream_.queue_copy(encode_read_header(request, extensions_, slice.range).get_bytes());
    if (is_last_of_several_chunks(request, slice.range) && budget_.has_stalled_read())
      co_await delay_payload();
    stream_.queue_segments(segments, std::move(slice.reservation));
    stream_.flush_output();
    if (!extensions_.has_structured_replies) {
      set_reply_incomplete(slice.range.get_end() != get_range(request).get_end());
    }
    co_return slice.range.length;
  }

  [[nodiscard]] bool is_last_of_several_chunks(const RequestHeader& request,
                                               ByteRange range) const {
    return extensions_.has_structured_replies && range.offset != request.offset &&
           range.get_end() == get_range(request).get_end();
  }

  // After each chunk, QEMU's client locks receive_mutex, which another request may have acquired to
  // wait for the next header. A complete read then waits for the stalled one. If the payload is not
  // there yet, the other requests run first, see that a chunk is in progress, and release the
  // mutex.
  Task<> delay_payload() {
    set_reply_incomplete(true);
    co_await stream_.wait_until_output_consumed();
    set_reply_incomplete(false);
  }

  Task<> fail_read(const RequestHeader& request, ByteRange remaining, const Error& error) {
    if (!is_continuation(request, remaining)) {
      co_return co_await send_status(request, to_reply_status(Failure(error)));
    }
    // The header reported success, so the specification requires a disconnection.
    log_warning("nbd_reply_aborted", "offset={} error=\"{}\"", remaining.offset, error.message);
    stream_.abort_connection();
    set_reply_incomplete(false);
  }

  // Returns whether `range` continues a simple reply whose header has been queued.
  [[nodiscard]] bool is_continuation(const RequestHeader& request, ByteRange range) const {
    return !extensions_.has_structured_replies && range.offset != request.offset;
  }

  void set_reply_incomplete(bool is_incomplete) {
    if (std::exchange(is_reply_incomplete_, is_incomplete) && !is_incomplete)
      state_changes_.notify_all();
  }

  Task<> wait_for_reply_boundary() {
    while (is_reply_incomplete_) co_await state_changes_.wait_for_notification();
  }

  // If input ends within the payload, the write gets no reply.
  Task<> receive_write(const RequestHeader& request) {
    const auto write = std::make_shared<PendingWrite>(request, request.length);
    for (ByteRange remaining = get_range(request); remaining.length > 0;) {
      stream_.flush_output();  // Queued hits hold reservations.
      co_await budget_.wait_until_available();
      BufferBudget::WriteBuffer buffer = budget_.allocate_write_buffer(remaining);
      const std::size_t length = buffer.get_bytes().size();
      if (!co_await stream_.read_exactly(buffer.get_bytes())) co_return;
      if (!co_await begin_modification()) co_return;
      start_task(write_slice(write, remaining.offset, std::move(buffer)));
      remaining = remove_range_prefix(remaining, length);
    }
  }

  Task<> write_slice(std::shared_ptr<PendingWrite> write, std::uint64_t offset,
                     BufferBudget::WriteBuffer buffer) {
    Status status = co_await device_.write_bytes(offset, buffer.get_bytes());
    if (!status) write->status = std::move(status);
    write->remaining_bytes -= buffer.get_bytes().size();
    buffer = {};
    if (write->remaining_bytes == 0) co_await complete_modification(write->request, write->status);
  }

  // Serves a flush, trim or write zeroes request.
  Task<> serve_modification(RequestHeader request) {
    Status status;
    if (request.type == kCommandTrim) {
      status = co_await device_.trim_range(get_range(request));
    } else if (request.type == kCommandWriteZeroes) {
      status = co_await device_.write_zeroes(get_range(request),
                                             (request.flags & kCommandFlagNoHole) != 0);
    }
    co_await complete_modification(request, std::move(status));
  }

  Task<> complete_modification(const RequestHeader& request, Status status) {
    if (status && (request.type == kCommandFlush || (request.flags & kCommandFlagFua) != 0)) {
      status = co_await device_.flush_writes();
    }
    co_await send_status(request, to_reply_status(status));
  }

  Task<> serve_block_status(RequestHeader request) {
    co_await budget_.wait_until_available();
    BufferBudget::Reservation reservation = budget_.reserve_blocks(1);
    const auto extents = co_await query_block_status(device_, get_range(request),
                                                     (request.flags & kCommandFlagRequestOne) != 0,
                                                     read_stop_source_.get_token());
    if (!extents && is_abandoned()) co_return;
    if (!extents)
      co_return co_await send_status(request, to_reply_status(Failure(extents.error())));
    co_await send_reply(encode_block_status_reply(request, *extents), std::move(reservation));
  }

  Task<> send_status(const RequestHeader& request, const ReplyStatus& status) {
    return send_reply(encode_status_reply(request, extensions_, status), {});
  }

  Task<> send_reply(ReplyBytes reply, BufferBudget::Reservation reservation) {
    co_await wait_for_reply_boundary();
    stream_.queue_copy(reply.get_bytes(), std::move(reservation));
    stream_.flush_output();
  }

  SocketStream& stream_;
  ConnectionGroup::Member& member_;
  BufferBudget& budget_;
  BlockDevice& device_;
  Extensions extensions_;
  // True while a header lacks part of its payload, so that no other reply may be queued.
  bool is_reply_incomplete_ = false;
  std::stop_source read_stop_source_;
  std::size_t task_count_ = 0;
  WaitQueue state_changes_;
  TaskScope tasks_;
};

}  // namespace

Task<Status> serve_connection(SocketStream& stream, std::string_view export_name,
                              DeviceProvider& provider, ConnectionGroup& group) {
  ConnectionGroup::Member member(group, stream);
  // The open may change which clients can write.
  if (!co_await member.wait_for_draining_connections()) co_return {};
  const NegotiatedExport negotiated =
      CO_TRY(co_await negotiate_export(stream, export_name, provider));
  if (!negotiated.device) co_return {};
  member.mark_device_open();
  // A closed connection's last writes must not change what this client has already read.
  if (!co_await member.wait_for_draining_connections()) co_return {};
  co_await negotiated.device->wait_for_writes();
  Transmission transmission(stream, member, *negotiated.device, negotiated.extensions);
  co_return co_await transmission.serve_requests();
}

}  // namespace bootcache::nbd
