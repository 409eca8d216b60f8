#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "cluster/transport/key_store.h"
#include "cluster/transport/message_stream.h"
#include "cluster/transport/network.h"
#include "cluster/transport/send_queue.h"

namespace bootcache {

struct OpenedStream {
  std::unique_ptr<MessageStream> stream;
  std::optional<ClusterKey> key;  // Absent without TLS.
  Duration network_delay{};       // See ChannelHandler::handle_open.
};

// The state behind a production Channel, shared between the main loop and the I/O loop that
// receives, decrypts and hashes its messages.
//
// Messages that the main loop queues in one iteration form one batch. The main loop writes a batch
// of small messages itself, which saves a dependent fetch one thread wake-up. It never waits for
// the I/O loop: if the stream is busy, or the batch has a payload, the I/O loop writes it.
class Connection final : public Channel, public std::enable_shared_from_this<Connection> {
 public:
  Connection(EventLoop& main_loop, EventLoop& io_loop, KeyStore& key_store)
      : main_loop_(main_loop), io_loop_(io_loop), key_store_(key_store) {}

  // These three run on the main loop.

  // Runs `open_stream`, which has not started, on the I/O loop, and then serves its result.
  void start_io(Task<Result<OpenedStream>> open_stream, ChannelHandler& handler);
  // Waits for a handler call in progress, and prevents further ones.
  void stop_io();
  // Fails the connection if its stream is not open yet.
  void abort_handshake();

  // For `open_stream`: whether it is waiting for the remote host to accept a TCP connection.
  void set_connecting(bool is_connecting) { is_connecting_ = is_connecting; }
  [[nodiscard]] bool is_handshake_pending() const { return is_handshake_pending_; }

  std::size_t send_message(Message message) override;
  std::size_t get_unsent_message_count() override;
  void promote_reply(std::uint64_t request_id) override;
  ChannelActivity poll_activity() override;
  bool is_acknowledged() override;

 private:
  // Who will write the queued messages.
  enum class Writer { kNone, kMainLoop, kIoLoop };

  void write_on_main_loop();
  void post_io_loop_write();
  void fail_connection(Error error);
  std::optional<Message> take_message();
  // Requires stream_mutex_. Returns true if more remains to be written, by the I/O loop.
  Result<bool> write_batch();

  // These run on the I/O loop.
  Task<Status> receive_until_error(Task<Result<OpenedStream>> open_stream);
  Status receive_messages();
  Status check_key(const ClusterKey& key);
  Task<Status> monitor_key(ClusterKey key);
  void start_writing();
  Task<Status> write_until_drained();
  void close_stream();

  EventLoop& main_loop_;
  EventLoop& io_loop_;
  KeyStore& key_store_;

  // The mutexes are declared in locking order.
  std::mutex stream_mutex_;
  std::unique_ptr<MessageStream> stream_;  // Only the I/O loop changes the pointer.

  std::mutex handler_mutex_;
  ChannelHandler* handler_ = nullptr;

  std::mutex queue_mutex_;
  SendQueue queue_;
  Writer writer_ = Writer::kIoLoop;

  std::atomic<bool> is_connecting_ = false;
  std::atomic<bool> is_handshake_pending_ = true;
  std::atomic<bool> has_received_ = false;
  std::atomic<int> posted_callback_count_ = 0;

  // These belong to the I/O loop.
  bool is_writing_ = false;
  std::optional<std::uint64_t> key_change_count_;  // At the last successful check_key.
  Timer handshake_timer_;
  TaskScope tasks_;
};

}  // namespace bootcache
