#include "frontend/socket_stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "common/async/async.h"
#include "common/os/descriptor_passing.h"
#include "common/os/socket.h"
#include "frontend/client_identity.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxPartsPerSend = kQuantumBytes / kOperationCostBytes;
// The kernel doubles this value, after limiting it to net.core.wmem_max.
constexpr int kSendBufferBytes = 1 * kMiB;
constexpr Duration kMaxOutputPollInterval = 128ms;

}  // namespace

SocketStream::SocketStream(AsioEventLoop& loop, FileDescriptor socket,
                           SharedBufferBudget& shared_budget)
    : loop_(loop),
      socket_(std::move(socket)),
      budget_(loop, shared_budget),
      follower_(get_client_pid(socket_)),
      output_progress_(loop),
      hangups_(loop),
      watcher_(loop, socket_.get(), [this](Readiness readiness) { handle_readiness(readiness); }) {
  set_socket_option(socket_, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
}

void SocketStream::handle_readiness(Readiness readiness) {
  if (readiness == Readiness::kHangup) {
    has_seen_hangup_ = true;
    hangups_.notify_all();
  }
  if (readiness != Readiness::kOutput) may_have_input_ = true;
  if (readiness != Readiness::kInput) is_socket_full_ = false;
  resume_transfers();
}

void SocketStream::resume_transfers() {
  used_quantum_bytes_ = 0;
  flush_output();
  // Input has its own quantum, so that a long reply does not starve it.
  used_quantum_bytes_ = 0;
  reader_.resume_task();  // This may destroy the stream.
}

void SocketStream::schedule_resumption() {
  if (resumption_timer_) return;
  resumption_timer_ = loop_.start_timer(Duration::zero(), [this] {
    resumption_timer_.reset();
    resume_transfers();
  });
}

bool SocketStream::has_quantum_left() {
  if (used_quantum_bytes_ < kQuantumBytes) return true;
  schedule_resumption();
  return false;
}

bool SocketStream::try_read_header(MutableByteSpan header) {
  while (input_.size() < header.size()) {
    flush_output();
    // Between messages, a short read proves that the socket is empty, which saves a recv per
    // request. The end of input can hide behind a short read, hence the other conditions.
    if (!may_have_input_ && !has_seen_hangup_ && input_.empty()) return false;
    if (!fill_input_buffer()) return false;
  }
  take_buffered_input(header);
  return true;
}

Task<bool> SocketStream::read_exactly(MutableByteSpan destination,
                                      std::vector<FileDescriptor>* descriptors) {
  destination = destination.subspan(take_buffered_input(destination));
  while (!destination.empty()) {
    flush_output();
    const std::size_t length = receive_bytes(destination, descriptors);
    if (is_input_closed_) co_return false;
    if (length == 0) co_await wait_for_input();
    destination = destination.subspan(length);
  }
  co_return true;
}

Task<bool> SocketStream::discard_input(std::size_t length) {
  Bytes discarded(std::min(length, kInputBufferBytes));
  for (; length > 0; length -= discarded.size()) {
    discarded.resize(std::min(length, discarded.size()));
    if (!co_await read_exactly(discarded)) co_return false;
  }
  co_return true;
}

bool SocketStream::is_disconnected() const {
  pollfd entry{.fd = socket_.get()};
  // With no requested events, only POLLHUP and POLLERR count.
  return TEMP_FAILURE_RETRY(::poll(&entry, 1, /*timeout=*/0)) != 0;
}

Task<> SocketStream::wait_until_abandoned() {
  while (!is_shutdown_overdue_ && !is_disconnected()) co_await hangups_.wait_for_notification();
}

Bytes SocketStream::peek_input() const {
  Bytes bytes(input_.begin(), input_.end());
  int queued_bytes = 0;
  if (::ioctl(socket_.get(), FIONREAD, &queued_bytes) != 0 || queued_bytes == 0) return bytes;
  bytes.resize(input_.size() + queued_bytes);
  const ssize_t length =
      ::recv(socket_.get(), &bytes[input_.size()], queued_bytes, MSG_PEEK | MSG_DONTWAIT);
  bytes.resize(input_.size() + std::max<ssize_t>(length, 0));
  return bytes;
}

std::size_t SocketStream::take_buffered_input(MutableByteSpan destination) {
  const std::size_t length = std::min(destination.size(), input_.size());
  std::copy_n(input_.data(), length, destination.data());
  input_ = input_.subspan(length);
  return length;
}

bool SocketStream::fill_input_buffer() {
  const MutableByteSpan buffer(input_buffer_);
  if (!input_.empty()) std::memmove(buffer.data(), input_.data(), input_.size());
  const std::size_t length = receive_bytes(buffer.subspan(input_.size()));
  input_ = buffer.first(input_.size() + length);
  return length > 0;
}

std::size_t SocketStream::receive_bytes(MutableByteSpan destination,
                                        std::vector<FileDescriptor>* descriptors) {
  if (is_input_closed_ || !has_quantum_left()) return 0;
  const ssize_t length =
      descriptors != nullptr
          ? receive_with_descriptors(socket_, destination, *descriptors)
          : ::recv(socket_.get(), destination.data(), destination.size(), MSG_DONTWAIT);
  may_have_input_ = length == std::ssize(destination);
  if (length <= 0) {
    is_input_closed_ = length == 0 || errno != EAGAIN;
    return 0;
  }
  used_quantum_bytes_ += kOperationCostBytes + length;
  return length;
}

void SocketStream::queue_copy(ByteSpan bytes, BufferBudget::Reservation reservation) {
  OutputPart& part = output_.emplace_back();
  part.copy.assign(bytes.data(), bytes.data() + bytes.size());
  part.reservation = std::move(reservation);
}

void SocketStream::queue_segments(ReadSegments& segments, BufferBudget::Reservation reservation) {
  for (ReadSegment& segment : segments) output_.emplace_back().segment = std::move(segment);
  output_.back().reservation = std::move(reservation);
}

void SocketStream::flush_output() {
  while (!output_.empty() && !is_socket_full_ && has_quantum_left()) send_parts();
}

void SocketStream::send_parts() {
  std::array<iovec, kMaxPartsPerSend> vectors;
  std::size_t vector_count = 0;
  std::size_t byte_count = 0;
  for (const OutputPart& part : output_) {
    const ByteSpan bytes =
        part.get_bytes().subspan(vector_count == 0 ? sent_bytes_of_first_part_ : 0);
    vectors.at(vector_count++) = {const_cast<std::byte*>(bytes.data()), bytes.size()};
    byte_count += bytes.size();
    used_quantum_bytes_ += kOperationCostBytes + bytes.size();
    if (used_quantum_bytes_ >= kQuantumBytes) break;
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vector_count};
  ssize_t length = 0;
  bool would_block = false;
  follower_.wake_client(byte_count, [&] {
    length = ::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    would_block = length < 0 && errno == EAGAIN;
  });
  if (length >= 0) {
    remove_sent_bytes(length);
  } else if (would_block) {
    is_socket_full_ = true;
    watcher_.request_output_event();
  } else if (is_disconnected()) {
    discard_output();  // The client's last requests may still be unread.
  } else {
    abort_connection();
  }
}

void SocketStream::remove_sent_bytes(std::size_t length) {
  length += sent_bytes_of_first_part_;
  auto part = output_.begin();
  for (; part != output_.end() && part->get_bytes().size() <= length; ++part) {
    length -= part->get_bytes().size();
  }
  output_.erase(output_.begin(), part);
  sent_bytes_of_first_part_ = length;
  output_progress_.notify_all();
}

Task<> SocketStream::drain_output(std::size_t max_part_count) {
  flush_output();
  while (output_.size() > max_part_count) co_await output_progress_.wait_for_notification();
}

Task<> SocketStream::wait_until_output_consumed() {
  co_await drain_output();
  for (Duration interval = 1ms; interval <= kMaxOutputPollInterval; interval *= 2) {
    int unread_bytes = 0;
    const bool is_consumed =
        ::ioctl(socket_.get(), SIOCOUTQ, &unread_bytes) != 0 || unread_bytes == 0;
    // After its last read, the peer also gets time to find the socket empty.
    co_await sleep_for(loop_, is_consumed ? 1ms : interval);
    if (is_consumed) co_return;
  }
}

void SocketStream::start_shutdown(Duration output_timeout) {
  close_input();
  shutdown_timer_ = loop_.start_timer(output_timeout, [this, output_timeout] {
    is_shutdown_overdue_ = true;
    hangups_.notify_all();
    if (is_socket_full_) return abort_connection();
    start_shutdown(output_timeout);
  });
}

void SocketStream::abort_connection() {
  ::shutdown(socket_.get(), SHUT_RDWR);  // Later sends fail, which discards their output too.
  close_input();
  is_aborted_ = true;
  hangups_.notify_all();
  discard_output();
}

void SocketStream::discard_output() {
  is_socket_full_ = false;
  output_.clear();
  sent_bytes_of_first_part_ = 0;
  output_progress_.notify_all();
}

void SocketStream::close_input() {
  is_input_closed_ = true;
  input_ = {};
  schedule_resumption();
}

}  // namespace bootcache
