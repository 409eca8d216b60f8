#include "cluster/transport/message_stream.h"

#include <algorithm>

namespace bootcache {
namespace {

// Both hold two blocks. Larger batches save few system calls, and delay other connections of the
// thread and more urgent replies.
constexpr std::size_t kReceiveBufferBytes = 2 * kBlockSize + kKiB;
constexpr std::size_t kBatchBytes = 2 * kBlockSize;

constexpr std::size_t kMaxHandshakeBytes = 4 * kKiB;

// Empties a per-thread buffer, and frees it if a large method payload has made it grow.
void recycle_buffer(Bytes& buffer) {
  buffer.clear();
  if (buffer.capacity() > 4 * kBatchBytes) buffer.shrink_to_fit();
}

}  // namespace

Task<Result<ClusterKey>> MessageStream::authenticate_peer(TlsSession::Role role, ClusterKeys keys) {
  tls_.emplace(role, std::move(keys));
  Bytes buffer(kMaxHandshakeBytes);
  for (MutableByteSpan free_space = buffer; !free_space.empty();) {
    const std::size_t length = CO_TRY(socket_->receive_bytes(free_space));
    ByteSpan input = free_space.first(length);
    free_space = free_space.subspan(length);
    Bytes output;
    const Result<bool> is_complete = tls_->continue_handshake(input, output);
    // The few hundred bytes of a handshake always fit the empty socket buffer.
    const Status send_status = send_or_keep_bytes(output);
    if (!is_complete) co_return Failure(is_complete.error());
    CO_TRY(send_status);
    if (*is_complete) {
      early_input_.assign(input.begin(), input.end());
      co_return tls_->get_key();
    }
    co_await socket_->wait_until_readable();
  }
  co_return make_error(ErrorCode::kPermissionDenied, "the TLS handshake exceeds {} bytes",
                       kMaxHandshakeBytes);
}

Task<> MessageStream::wait_until_readable() {
  if (early_input_.empty()) co_await socket_->wait_until_readable();
}

Status MessageStream::receive_messages(absl::FunctionRef<void(Message)> on_message) {
  if (!early_input_.empty()) return decode_messages(std::exchange(early_input_, {}), on_message);
  thread_local Bytes buffer(kReceiveBufferBytes);
  const std::size_t length = TRY(socket_->receive_bytes(buffer));
  return decode_messages(std::span(buffer).first(length), on_message);
}

Status MessageStream::decode_messages(ByteSpan input, absl::FunctionRef<void(Message)> on_message) {
  while (true) {
    const std::size_t length = TRY(read_plaintext(input, decoder_.get_input_buffer()));
    if (length == 0) return {};
    std::optional<Message> message = TRY(decoder_.commit_input(length));
    if (message) on_message(std::move(*message));
  }
}

Status MessageStream::send_batch(absl::FunctionRef<std::optional<Message>()> take_message) {
  if (has_unsent_bytes()) {
    unsent_offset_ += TRY(socket_->send_bytes(std::span(unsent_bytes_).subspan(unsent_offset_)));
    if (unsent_offset_ == unsent_bytes_.size()) unsent_bytes_ = Bytes();
    return {};
  }
  // The frames share TLS records, which saves more than the copy of their blocks costs.
  thread_local Bytes frames;
  thread_local Bytes output;
  recycle_buffer(frames);
  recycle_buffer(output);
  if (!std::exchange(is_preamble_sent_, true)) encode_preamble(frames);
  while (frames.size() < kBatchBytes) {
    const std::optional<Message> message = take_message();
    if (!message) break;
    encode_message(*message, frames);
  }
  if (!tls_) return send_or_keep_bytes(frames);
  TRY(tls_->encrypt_bytes(frames, output));
  return send_or_keep_bytes(output);
}

Result<std::size_t> MessageStream::read_plaintext(ByteSpan& input, MutableByteSpan plaintext) {
  if (tls_) return tls_->decrypt_bytes(input, plaintext);
  const std::size_t length = std::min(input.size(), plaintext.size());
  std::ranges::copy(input.first(length), plaintext.begin());
  input = input.subspan(length);
  return length;
}

Status MessageStream::send_or_keep_bytes(ByteSpan bytes) {
  if (bytes.empty()) return {};
  const ByteSpan remainder = bytes.subspan(TRY(socket_->send_bytes(bytes)));
  unsent_bytes_.assign(remainder.begin(), remainder.end());
  unsent_offset_ = 0;
  return {};
}

}  // namespace bootcache
