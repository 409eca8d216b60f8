#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "common/async/future.h"
#include "common/async/readiness_watcher.h"
#include "common/os/file_descriptor.h"
#include "frontend/block_device.h"
#include "frontend/buffer_budget.h"
#include "frontend/client_follower.h"
#include "frontend/inline_waiter.h"

namespace bootcache {

// A client's Unix stream socket, with buffered input for one reading task and a queue of output
// that refers to cached blocks. After transferring a quantum of bytes it pauses until the loop's
// other connections have run, so callers need not yield. Output that the socket refuses
// is discarded.
class SocketStream {
 public:
  SocketStream(AsioEventLoop& loop, FileDescriptor socket, SharedBufferBudget& shared_budget);

  [[nodiscard]] AsioEventLoop& get_loop() const { return loop_; }
  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }
  [[nodiscard]] BufferBudget& get_budget() { return budget_; }
  [[nodiscard]] ClientFollower& get_follower() { return follower_; }

  // Fills `header`, of at most a few hundred bytes, and returns true; or consumes nothing and
  // returns false. It sends the queued output before it reads the socket, so the replies to
  // requests that arrived together leave together.
  bool try_read_header(MutableByteSpan header);

  // To be awaited after try_read_header has failed, unless is_input_closed(). It does not allocate.
  [[nodiscard]] auto wait_for_input() { return reader_.wait_for_resumption(); }

  // Both return false if input ends first. Descriptors that arrive with the bytes are appended to
  // `descriptors`, or closed if it is null.
  Task<bool> read_exactly(MutableByteSpan destination,
                          std::vector<FileDescriptor>* descriptors = nullptr);
  Task<bool> discard_input(std::size_t length);

  [[nodiscard]] bool is_input_closed() const { return is_input_closed_; }
  // Asks the kernel whether both directions have ended, even if input remains to be read.
  [[nodiscard]] bool is_disconnected() const;
  // Waits until is_disconnected(), or until the first `output_timeout` of start_shutdown has
  // passed.
  Task<> wait_until_abandoned();
  // Returns the input that has arrived, without consuming it.
  [[nodiscard]] Bytes peek_input() const;

  // Both keep `reservation` until the bytes are sent.
  void queue_copy(ByteSpan bytes, BufferBudget::Reservation reservation = {});
  void queue_segments(ReadSegments& segments, BufferBudget::Reservation reservation);

  // Sends as much as the socket accepts now, and the remainder in the background.
  void flush_output();
  // Flushes, and waits until at most `max_part_count` copies and segments remain queued.
  Task<> drain_output(std::size_t max_part_count = 0);
  // Drains the output, and then waits at most a quarter of a second until the peer has read it.
  Task<> wait_until_output_consumed();
  [[nodiscard]] std::size_t get_queued_part_count() const { return output_.size(); }

  // Ends input now. Ends output too if the socket is full at a multiple of `output_timeout`.
  void start_shutdown(Duration output_timeout);
  // Ends both directions now.
  void abort_connection();
  [[nodiscard]] bool is_aborted() const { return is_aborted_; }

 private:
  struct OutputPart {
    [[nodiscard]] ByteSpan get_bytes() const {
      return copy.empty() ? segment.bytes : ByteSpan(copy.data(), copy.size());
    }

    boost::container::small_vector<std::byte, 32> copy;
    ReadSegment segment;
    BufferBudget::Reservation reservation;
  };

  static constexpr std::size_t kInputBufferBytes = 16 * kKiB;

  void handle_readiness(Readiness readiness);
  void resume_transfers();
  void schedule_resumption();
  bool has_quantum_left();
  std::size_t take_buffered_input(MutableByteSpan destination);
  bool fill_input_buffer();
  std::size_t receive_bytes(MutableByteSpan destination,
                            std::vector<FileDescriptor>* descriptors = nullptr);
  void close_input();
  void discard_output();
  void send_parts();
  void remove_sent_bytes(std::size_t length);

  AsioEventLoop& loop_;
  FileDescriptor socket_;
  BufferBudget budget_;
  ClientFollower follower_;
  std::size_t used_quantum_bytes_ = 0;

  std::array<std::byte, kInputBufferBytes> input_buffer_;
  ByteSpan input_;  // The unread part of input_buffer_.
  bool may_have_input_ = true;
  bool has_seen_hangup_ = false;
  bool is_input_closed_ = false;
  InlineWaiter reader_;

  std::vector<OutputPart> output_;
  std::size_t sent_bytes_of_first_part_ = 0;
  bool is_socket_full_ = false;
  bool is_aborted_ = false;
  WaitQueue output_progress_;

  bool is_shutdown_overdue_ = false;
  WaitQueue hangups_;

  Timer resumption_timer_;
  Timer shutdown_timer_;
  ReadinessWatcher watcher_;
};

}  // namespace bootcache
