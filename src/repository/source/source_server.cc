#include "repository/source/source_server.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>

#include "common/async/async.h"
#include "frontend/nbd/server.h"
#include "frontend/unwritable_device.h"

namespace bootcache {
namespace {

constexpr std::size_t kMaxReadThreadCount = 32;

Result<ReadSegments> read_segments(SourceFile& source, ByteRange range) {
  Bytes content(range.length);
  if (range.offset < source.get_size()) {
    const std::size_t length = std::min(range.length, source.get_size() - range.offset);
    const Status status = source.read_bytes(range.offset, std::span(content).first(length));
    if (!status) return make_error(ErrorCode::kIoError, "{}", status.error().message);
  }
  ReadSegments segments;
  for (ByteSpan bytes = content; !bytes.empty();) {
    Buffer buffer =
        Buffer::copy_bytes(bytes.first(std::min<std::size_t>(bytes.size(), kBlockSize)));
    bytes = bytes.subspan(buffer.get_bytes().size());
    segments.push_back({.bytes = buffer.get_bytes(), .owner = std::move(buffer)});
  }
  return segments;
}

// Describes the start of `range`. `data_extents` are ascending and disjoint.
AllocationExtent find_first_extent(const std::vector<ByteRange>& data_extents, ByteRange range) {
  const auto next = std::ranges::upper_bound(data_extents, range.offset, {}, &ByteRange::get_end);
  if (next == data_extents.end()) return {.length = range.length, .is_zero = true};
  const bool is_hole = next->offset > range.offset;
  const std::uint64_t end = is_hole ? next->offset : next->get_end();
  return {.length = std::min(end - range.offset, range.length), .is_zero = is_hole};
}

class SourceDevice final : public UnwritableDevice {
 public:
  SourceDevice(EventLoop& loop, ThreadPool& read_pool, SourceFile& source)
      : loop_(loop), read_pool_(read_pool), source_(source) {}

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return source_.get_padded_size(); }
  [[nodiscard]] bool is_read_only() const override { return true; }

  Task<Result<ReadSegments>> read_range(ByteRange range, std::stop_token /*stop_token*/) override {
    return run_blocking(loop_, read_pool_,
                        [&source = source_, range] { return read_segments(source, range); });
  }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(
      ByteRange range, std::stop_token /*stop_token*/) override {
    if (!data_extents_) {
      data_extents_ = CO_TRY(co_await run_blocking(
          loop_, read_pool_, [&source = source_] { return source.list_data_extents(); }));
    }
    co_return std::vector{find_first_extent(*data_extents_, range)};
  }

 private:
  EventLoop& loop_;
  ThreadPool& read_pool_;
  SourceFile& source_;
  std::optional<std::vector<ByteRange>> data_extents_;
};

// An abstract socket has no file permissions.
bool is_peer_same_user(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length) == 0 &&
         credentials.uid == ::geteuid();
}

}  // namespace

class SourceServer::SourceExport final : public DeviceProvider {
 public:
  SourceExport(SourceServer& server, SourceFile& source, FileDescriptor listener)
      : server_(server), source_(source), listener_(std::move(listener)) {}

  // Call it on the server's loop.
  void start_accepting() {
    watcher_.emplace(server_.loop_, listener_.get(), [this](Readiness) { accept_connections(); });
  }

  Task<Result<std::uint64_t>> get_device_size() override { co_return source_.get_padded_size(); }

  Task<Result<std::unique_ptr<BlockDevice>>> open_device(ClientIdentity /*client*/) override {
    co_return std::make_unique<SourceDevice>(server_.loop_, server_.read_pool_, source_);
  }

 private:
  void accept_connections() {
    while (FileDescriptor socket{
        ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)}) {
      if (is_peer_same_user(socket)) tasks_.spawn_task(serve_connection(std::move(socket)));
    }
    if (errno == EAGAIN) return;
    // Without a free descriptor, QEMU would wait forever. Closing the listener makes it fail.
    watcher_.reset();
    listener_.reset();
  }

  Task<> serve_connection(FileDescriptor socket) {
    SocketStream stream(server_.loop_, std::move(socket), server_.budget_);
    nbd::ConnectionGroup group(server_.loop_);
    // QEMU reports a failed connection.
    std::ignore = co_await nbd::serve_connection(stream, "", *this, group);
  }

  SourceServer& server_;
  SourceFile& source_;
  FileDescriptor listener_;
  std::optional<ReadinessWatcher> watcher_;
  TaskScope tasks_;
};

SourceServer::SourceServer() : read_pool_("source-read", kMaxReadThreadCount) {
  loop_.start_thread("source-server");
}

SourceServer::~SourceServer() {
  loop_.stop_thread();
  read_pool_.stop_threads();
}

Result<std::string> SourceServer::add_source(SourceFile& source) {
  FileDescriptor listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof(address);
  // For an address without a path, the kernel selects a free name of hexadecimal digits.
  if (!listener || ::bind(listener.get(), generic_address, sizeof(address.sun_family)) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0 ||
      ::getsockname(listener.get(), generic_address, &length) != 0) {
    return make_errno_error("cannot create a socket for QEMU");
  }
  exports_.push_back(std::make_unique<SourceExport>(*this, source, std::move(listener)));
  loop_.post_callback(
      [source_export = exports_.back().get()] { source_export->start_accepting(); });
  return std::string(&address.sun_path[1]);
}

}  // namespace bootcache
