#include "cluster/transport/connection.h"

#include <algorithm>

#include "common/async/async.h"

namespace bootcache {
namespace {

// It only frees what a lost peer leaves behind. An overloaded peer must finish well before it.
constexpr Duration kHandshakeTimeout = 2min;
constexpr Duration kKeyCheckInterval = 1s;

bool has_payload(const MessageBody& body) {
  return std::holds_alternative<BlockReply>(body) || std::holds_alternative<MethodRequest>(body) ||
         std::holds_alternative<MethodReply>(body);
}

}  // namespace

void Connection::start_io(Task<Result<OpenedStream>> open_stream, ChannelHandler& handler) {
  handler_ = &handler;
  ++posted_callback_count_;
  io_loop_.post_callback(
      [this, self = shared_from_this(), task = std::move(open_stream)]() mutable {
        handshake_timer_ = io_loop_.start_timer(kHandshakeTimeout, [this] {
          fail_connection({ErrorCode::kTimeout, "the connection handshake timed out"});
        });
        tasks_.spawn_task(receive_until_error(std::move(task)),
                          [this](Status status) { fail_connection(std::move(status.error())); });
        --posted_callback_count_;
      });
}

void Connection::stop_io() {
  const std::scoped_lock lock(handler_mutex_);
  handler_ = nullptr;
  io_loop_.post_callback([self = shared_from_this()] { self->close_stream(); });
}

void Connection::abort_handshake() {
  if (!is_handshake_pending_) return;
  fail_connection({ErrorCode::kUnavailable, "too many connections are awaiting authentication"});
}

std::size_t Connection::send_message(Message message) {
  const Writer writer = has_payload(message.body) ? Writer::kIoLoop : Writer::kMainLoop;
  std::unique_lock lock(queue_mutex_);
  queue_.push_message(std::move(message));
  const std::size_t message_count = queue_.get_message_count();
  if (writer_ >= writer) return message_count;
  writer_ = writer;
  lock.unlock();
  if (writer == Writer::kIoLoop) {
    post_io_loop_write();
  } else {
    main_loop_.post_callback([weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->write_on_main_loop();
    });
  }
  return message_count;
}

std::size_t Connection::get_unsent_message_count() {
  const std::scoped_lock lock(queue_mutex_);
  return queue_.get_message_count();
}

void Connection::promote_reply(std::uint64_t request_id) {
  const std::scoped_lock lock(queue_mutex_);
  queue_.promote_reply(request_id);
}

ChannelActivity Connection::poll_activity() {
  if (has_received_.exchange(false)) return ChannelActivity::kReceived;
  const std::unique_lock lock(stream_mutex_, std::try_to_lock);
  if (!lock || posted_callback_count_ > 0 || (stream_ && stream_->get_socket().is_readable())) {
    return ChannelActivity::kLocalBacklog;
  }
  if (!stream_) {
    // The socket of a handshake is not visible here, so the next call checks the I/O loop instead.
    ++posted_callback_count_;
    io_loop_.post_callback([self = shared_from_this()] { --self->posted_callback_count_; });
  }
  return ChannelActivity::kSilent;
}

bool Connection::is_acknowledged() {
  // TCP_USER_TIMEOUT ends a TLS handshake whose data is not acknowledged.
  if (is_handshake_pending_) return !is_connecting_;
  const std::unique_lock lock(stream_mutex_, std::try_to_lock);
  return !lock || !stream_ || !stream_->get_socket().is_retransmitting();
}

void Connection::write_on_main_loop() {
  const std::unique_lock stream_lock(stream_mutex_, std::try_to_lock);
  {
    const std::scoped_lock queue_lock(queue_mutex_);
    if (writer_ != Writer::kMainLoop) return;
    writer_ = Writer::kIoLoop;
  }
  const Result<bool> has_more = stream_lock && stream_ ? write_batch() : true;
  if (!has_more) {
    fail_connection(has_more.error());
  } else if (*has_more) {
    post_io_loop_write();
  }
}

void Connection::post_io_loop_write() {
  ++posted_callback_count_;
  io_loop_.defer_callback([self = shared_from_this()] {
    self->start_writing();
    --self->posted_callback_count_;
  });
}

std::optional<Message> Connection::take_message() {
  std::unique_lock queue_lock(queue_mutex_);
  std::optional<Message> message = queue_.pop_message();
  queue_lock.unlock();
  if (auto* reply = message ? std::get_if<BlockReply>(&message->body) : nullptr) {
    const std::scoped_lock handler_lock(handler_mutex_);
    if (handler_ != nullptr) handler_->prepare_reply(*reply);
  }
  return message;
}

Result<bool> Connection::write_batch() {
  TRY(stream_->send_batch([this] { return take_message(); }));
  const std::scoped_lock lock(queue_mutex_);
  const bool has_more = stream_->has_unsent_bytes() || queue_.get_message_count() > 0;
  writer_ = has_more ? Writer::kIoLoop : Writer::kNone;
  return has_more;
}

Task<Status> Connection::receive_until_error(Task<Result<OpenedStream>> open_stream) {
  OpenedStream opened = CO_TRY(co_await Task(std::move(open_stream)));
  handshake_timer_.reset();
  is_handshake_pending_ = false;
  has_received_ = true;
  {
    const std::scoped_lock lock(stream_mutex_);
    stream_ = std::move(opened.stream);
    const std::scoped_lock handler_lock(handler_mutex_);
    if (handler_ != nullptr) handler_->handle_open(opened.network_delay);
  }
  if (opened.key) {
    tasks_.spawn_task(monitor_key(*opened.key),
                      [this](Status status) { fail_connection(std::move(status.error())); });
  }
  while (true) {
    start_writing();
    co_await stream_->wait_until_readable();
    if (opened.key) CO_TRY(check_key(*opened.key));
    CO_TRY(receive_messages());
  }
}

Status Connection::receive_messages() {
  const std::scoped_lock stream_lock(stream_mutex_);
  {
    // The caller writes next, so the handler's replies need no callback.
    const std::scoped_lock queue_lock(queue_mutex_);
    writer_ = Writer::kIoLoop;
  }
  has_received_ = true;
  return stream_->receive_messages([this](Message message) {
    const std::scoped_lock handler_lock(handler_mutex_);
    if (handler_ != nullptr) handler_->handle_message(std::move(message));
  });
}

Status Connection::check_key(const ClusterKey& key) {
  const std::uint64_t change_count = key_store_.get_change_count();
  if (key_change_count_ == change_count) return {};
  const ClusterKeys keys = TRY(key_store_.get_keys());
  if (std::ranges::find(keys, key) == keys.end()) {
    return make_error(ErrorCode::kUnavailable, "the connection's key {} has left the key file",
                      key.compute_id());
  }
  key_change_count_ = change_count;
  return {};
}

// For a connection that receives nothing. The timers of all connections expire together, which
// costs a loop one wake-up in each interval.
Task<Status> Connection::monitor_key(ClusterKey key) {
  while (true) {
    co_await sleep_for(
        io_loop_, kKeyCheckInterval - io_loop_.get_time().time_since_epoch() % kKeyCheckInterval);
    CO_TRY(check_key(key));
  }
}

void Connection::start_writing() {
  if (!stream_ || std::exchange(is_writing_, true)) return;
  tasks_.spawn_task(write_until_drained(), [this](Status status) {
    is_writing_ = false;
    if (!status) fail_connection(std::move(status.error()));
  });
}

Task<Status> Connection::write_until_drained() {
  while (true) {
    {
      const std::scoped_lock lock(stream_mutex_);
      const bool has_more = CO_TRY(write_batch());
      if (!has_more) co_return {};
    }
    // This also yields to other connections, and to requests that are more urgent than the queue.
    co_await stream_->wait_until_writable();
  }
}

void Connection::fail_connection(Error error) {
  // A callback, because the caller may be the main loop or one of the tasks to be cancelled.
  io_loop_.post_callback([this, self = shared_from_this(), error = std::move(error)]() mutable {
    close_stream();
    const std::scoped_lock lock(handler_mutex_);
    if (handler_ != nullptr) std::exchange(handler_, nullptr)->handle_close(std::move(error));
  });
}

void Connection::close_stream() {
  is_handshake_pending_ = false;
  tasks_.cancel_tasks();
  handshake_timer_.reset();
  const std::scoped_lock lock(stream_mutex_);
  stream_.reset();
}

}  // namespace bootcache
