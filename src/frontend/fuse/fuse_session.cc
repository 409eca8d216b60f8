#include "frontend/fuse/fuse_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "common/assert.h"
#include "common/log.h"
#include "common/thread_start.h"

namespace bootcache {
namespace {

// Beyond this many asynchronous reads, the kernel also delays hits. The remaining slots are for
// synchronous requests.
constexpr unsigned kMaxBackgroundRequestCount = 12288;
constexpr Duration kReceiverRetryDelay = 1ms;
// Interrupts a receiver's read().
constexpr int kReceiverStopSignal = SIGURG;

fuse_in_header read_request_header(ByteSpan request) {
  return ByteReader(request).read_value<fuse_in_header>();
}

void store_request(ByteSpan request, RequestSlot& slot) {
  BOOTCACHE_ASSERT(request.size() <= sizeof(slot));
  std::ranges::copy(request.subspan(sizeof(slot.length)), slot.other_bytes.begin());
  slot.length = request.size();
}

void configure_connection(void* /*user_data*/, fuse_conn_info* connection) {
  // With it, a read from the page cache would need a GETATTR, and so a running agent.
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
  connection->max_write = kMaxFuseReadBytes;  // libfuse derives the limit on reads from it.
  connection->max_background = connection->congestion_threshold = kMaxBackgroundRequestCount;
}

}  // namespace

Status FuseSession::start_serving(fuse_lowlevel_ops operations, void* user_data) {
  operations.init = configure_connection;
  const int device = ::fcntl(mount_.get_device().get(), F_DUPFD_CLOEXEC, 0);
  session_ = TRY(open_fuse_session(fmt::format("/dev/fd/{}", device), "ro", operations, user_data));

  MountState& state = mount_.get_state();
  // libfuse refuses every request until it has seen the INIT.
  if (state.init_request.length != 0)
    dispatch_request(&state.init_request, state.init_request.length);
  for (RequestSlot& slot : state.pending_requests | std::views::reverse) {
    // defer_reply takes the last free slot, so a repeated request stays where it is.
    free_slots_.push_back(&slot);
    if (slot.length == 0) continue;
    RequestSlot copy{slot.length.load(), slot.other_bytes};
    dispatch_request(&copy, copy.length);
    if (parallel_reply_) std::exchange(parallel_reply_, nullptr)();
    if (!free_slots_.empty() && free_slots_.back() == &slot) slot.length = 0;
  }

  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) {};
  ::sigaction(kReceiverStopSignal, &action, nullptr);
  const std::size_t thread_count = std::min(get_core_count(), state.receive_buffers.size());
  receiver_count_ = thread_count;
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(
        start_required_thread([this, index, thread_count] { run_receiver(index, thread_count); }));
  }
  return {};
}

void FuseSession::stop_threads() {
  is_stopping_ = true;
  // A signal that arrives just before read() has no effect, so it is repeated.
  while (receiver_count_ > 0) {
    for (std::thread& thread : threads_)
      ::pthread_kill(thread.native_handle(), kReceiverStopSignal);
    std::this_thread::sleep_for(kReceiverRetryDelay);
  }
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

std::uint64_t FuseSession::get_request_id() const {
  return read_request_header(current_request_).unique;
}

FuseSession::PendingRequest FuseSession::defer_reply(fuse_req_t request) {
  RequestSlot& slot = *free_slots_.back();
  free_slots_.pop_back();
  store_request(current_request_, slot);
  return {*this, request, slot};
}

void FuseSession::run_receiver(std::size_t thread_index, std::size_t thread_count) {
  ::pthread_setname_np(::pthread_self(), "fuse");
  auto& buffers = mount_.get_state().receive_buffers;
  // The previous process may have had more threads.
  for (std::size_t index = thread_index; index < buffers.size(); index += thread_count) {
    if (buffers.at(index).length != 0) process_received_request(buffers.at(index));
  }
  ReceiveBuffer& buffer = buffers.at(thread_index);
  while (!is_stopping_) {
    // The store also maps the page. A page fault after SIGKILL would fail the request with EIO.
    buffer.length = 0;
    if (::read(mount_.get_device().get(), &buffer, sizeof(buffer)) > 0) {
      process_received_request(buffer);
    } else if (errno != EINTR && errno != ENOENT) {
      log_error("mount_lost", "directory={} errno={}", mount_.get_directory(), errno);
      break;
    }
  }
  --receiver_count_;
}

void FuseSession::process_received_request(ReceiveBuffer& buffer) {
  Callback send_reply;
  for (; !is_stopping_; std::this_thread::sleep_for(kReceiverRetryDelay)) {
    const auto lock = loop_.lock_loop();
    if (free_slots_.empty()) continue;
    dispatch_request(&buffer, buffer.length);
    send_reply = std::exchange(parallel_reply_, nullptr);
    // Under the lock, so that no OPEN is repeated after the RELEASE of its handle.
    if (!send_reply) buffer.length = 0;
    break;
  }
  if (!send_reply) return;
  send_reply();
  buffer.length = 0;
}

void FuseSession::dispatch_request(void* bytes, std::size_t length) {
  current_request_ = {static_cast<const std::byte*>(bytes), length};
  const std::uint32_t opcode = read_request_header(current_request_).opcode;
  // As on a local disk, no signal fails a read with EINTR.
  if (opcode == FUSE_INTERRUPT) return;
  RequestSlot& init_request = mount_.get_state().init_request;
  if (opcode == FUSE_INIT) {
    if (std::exchange(is_initialized_, true)) return;
    if (init_request.length == 0) store_request(current_request_, init_request);
  }
  const fuse_buf request{.size = length, .mem = bytes};
  fuse_session_process_buf(session_.get(), &request);
}

}  // namespace bootcache
