#include "array/file_server.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "common/assert.h"
#include "common/os/descriptor_passing.h"
#include "common/os/socket.h"
#include "common/thread_start.h"
#include "common/units.h"

// Each socket has its own thread in the server, so a blocked call delays no other. The server's
// stdin carries one file socket per open file. A file socket carries an OpenRequest, its Reply, and
// then one read socket per concurrent read. The server closes a file once all of its sockets are
// closed. Both ends are the same executable, so the messages have no version.

namespace bootcache {
namespace {

constexpr const char* kFileServerName = "bootcache-files";
// Of one file. Each keeps a thread and its buffer in the server.
constexpr std::size_t kMaxIdleReadSocketCount = 32;
constexpr int kReapTimeoutMilliseconds = 100;

bool can_run_file_server = false;

// The path follows.
struct OpenRequest {
  PageCacheUse page_cache_use;
  std::uint32_t path_length;
};

struct ReadRequest {
  std::uint64_t offset;
  std::uint64_t length;  // Or kFindDataLength, for RemoteFile::find_data_offset.
};

constexpr std::uint64_t kFindDataLength = UINT64_MAX;

struct Reply {
  std::uint64_t error_code = 0;  // An ErrorCode, or zero for success.
  // The length of the error message or data that follows, a file's size, or an offset.
  std::uint64_t length = 0;
};

Failure make_disconnect_error() {
  return make_error(ErrorCode::kUnavailable, "the {} process has exited", kFileServerName);
}

Status receive_bytes(const FileDescriptor& socket, MutableByteSpan destination) {
  while (!destination.empty()) {
    const ssize_t length = TEMP_FAILURE_RETRY(
        ::recv(socket.get(), destination.data(), destination.size(), MSG_WAITALL));
    if (length <= 0) return make_disconnect_error();
    destination = destination.subspan(length);
  }
  return {};
}

// One call, so that the header alone does not wake the receiver.
template <typename Header>
Status send_message(const FileDescriptor& socket, const Header& header, ByteSpan payload = {}) {
  std::array<ByteSpan, 2> parts = {view_object_bytes(header), payload};
  while (!parts[0].empty() || !parts[1].empty()) {
    std::array<iovec, 2> vectors{};
    std::ranges::transform(parts, vectors.begin(), [](ByteSpan part) {
      return iovec{const_cast<std::byte*>(part.data()), part.size()};
    });
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t length = TEMP_FAILURE_RETRY(::sendmsg(socket.get(), &message, MSG_NOSIGNAL));
    if (length < 0) return make_disconnect_error();
    const std::size_t header_length = std::min<std::size_t>(length, parts[0].size());
    parts = {parts[0].subspan(header_length), parts[1].subspan(length - header_length)};
  }
  return {};
}

template <typename Header>
Result<Header> receive_header(const FileDescriptor& socket) {
  Header header{};
  TRY(receive_bytes(socket, std::as_writable_bytes(std::span(&header, 1))));
  return header;
}

Result<std::string> receive_text(const FileDescriptor& socket, std::size_t length) {
  std::string text(length, '\0');
  TRY(receive_bytes(socket, std::as_writable_bytes(std::span(text))));
  return text;
}

Status send_error(const FileDescriptor& socket, const Error& error) {
  return send_message(socket, Reply{static_cast<std::uint64_t>(error.code), error.message.size()},
                      to_bytes(error.message));
}

// Returns Reply::length, or the server's error.
Result<std::uint64_t> receive_reply(const FileDescriptor& socket) {
  const auto reply = TRY(receive_header<Reply>(socket));
  if (reply.error_code == 0) return reply.length;
  std::string message = TRY(receive_text(socket, reply.length));
  return Failure(Error{static_cast<ErrorCode>(reply.error_code), std::move(message)});
}

// Returns a new socket whose other end has been sent over `parent_socket`.
Result<FileDescriptor> connect_through(const FileDescriptor& parent_socket) {
  SocketPair sockets = TRY(create_socket_pair());
  if (send_with_descriptor(parent_socket, to_bytes("+"), sockets.server.get()) != 1)
    return make_disconnect_error();
  return std::move(sockets.client);
}

// Calls `serve_socket` on a new thread for each connect_through, until `parent_socket` is closed.
template <typename Handler>
void accept_sockets(const FileDescriptor& parent_socket, const Handler& serve_socket) {
  while (true) {
    pollfd event{.fd = parent_socket.get(), .events = POLLIN};
    TEMP_FAILURE_RETRY(::poll(&event, 1, /*timeout=*/-1));
    std::array<std::byte, 1> marker{};
    std::vector<FileDescriptor> sockets;
    if (receive_with_descriptors(parent_socket, marker, sockets) <= 0) return;
    for (FileDescriptor& socket : sockets) {
      start_required_thread([serve_socket,
                             socket = std::make_shared<FileDescriptor>(std::move(socket))] {
        std::ignore = serve_socket(*socket);
      }).detach();
    }
  }
}

std::uint64_t seek_to_data(const std::string& path, std::uint64_t offset) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t data_offset = ::lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
  if (data_offset >= 0) return data_offset;
  return errno == ENXIO ? UINT64_MAX : offset;
}

Status serve_reads(const FileDescriptor& socket, File& file, const std::string& path) {
  alignas(kDirectIoAlignment) std::array<std::byte, kBlockSize> buffer;
  while (true) {
    const auto request = TRY(receive_header<ReadRequest>(socket));
    if (request.length == kFindDataLength) {
      TRY(send_message(socket, Reply{.length = seek_to_data(path, request.offset)}));
      continue;
    }
    const Result<std::size_t> length =
        file.read_at(request.offset, std::span(buffer).first(request.length));
    TRY(length ? send_message(socket, Reply{.length = *length}, std::span(buffer).first(*length))
               : send_error(socket, length.error()));
  }
}

Status serve_file(const FileDescriptor& socket) {
  const auto request = TRY(receive_header<OpenRequest>(socket));
  const std::string path = TRY(receive_text(socket, request.path_length));
  auto opened_file =
      get_posix_file_system().open_file(path, OpenMode::kReadOnly, request.page_cache_use);
  if (!opened_file) return send_error(socket, opened_file.error());
  const std::shared_ptr<File> file = opened_file.take_value();
  const Result<std::uint64_t> size_bytes = file->get_size();
  if (!size_bytes) return send_error(socket, size_bytes.error());
  TRY(send_message(socket, Reply{.length = *size_bytes}));
  accept_sockets(socket, [file, path](const FileDescriptor& read_socket) {
    return serve_reads(read_socket, *file, path);
  });
  return {};
}

}  // namespace

void run_file_server_if_requested(std::span<const char* const> arguments) {
  can_run_file_server = true;
  if (arguments.empty() || std::string_view(arguments[0]) != kFileServerName) return;
  ::prctl(PR_SET_NAME, kFileServerName);
  accept_sockets(FileDescriptor(STDIN_FILENO), serve_file);
  ::_exit(0);
}

Result<std::size_t> RemoteFile::read_at(std::uint64_t offset, MutableByteSpan destination) {
  BOOTCACHE_ASSERT(destination.size() <= kBlockSize);
  FileDescriptor socket = TRY(acquire_read_socket());
  TRY(send_message(socket, ReadRequest{offset, destination.size()}));
  const std::uint64_t length = TRY(receive_reply(socket));
  TRY(receive_bytes(socket, destination.first(length)));
  release_read_socket(std::move(socket));
  return length;
}

Result<std::uint64_t> RemoteFile::find_data_offset(std::uint64_t offset) {
  FileDescriptor socket = TRY(acquire_read_socket());
  TRY(send_message(socket, ReadRequest{offset, kFindDataLength}));
  const std::uint64_t data_offset = TRY(receive_reply(socket));
  release_read_socket(std::move(socket));
  return data_offset;
}

Result<FileDescriptor> RemoteFile::acquire_read_socket() {
  const std::scoped_lock lock(mutex_);
  if (idle_read_sockets_.empty()) return connect_through(file_socket_);
  FileDescriptor socket = std::move(idle_read_sockets_.back());
  idle_read_sockets_.pop_back();
  return socket;
}

void RemoteFile::release_read_socket(FileDescriptor socket) {
  const std::scoped_lock lock(mutex_);
  if (idle_read_sockets_.size() < kMaxIdleReadSocketCount)
    idle_read_sockets_.push_back(std::move(socket));
}

// Unlike a Subprocess, it outlives the thread that started it, is not awaited without a timeout,
// and starts without copying the page tables of a large cache.
class FileServer::Process {
 public:
  Process(pid_t pid, FileDescriptor socket) : pid_(pid), socket_(std::move(socket)) {}

  ~Process() {
    const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
    ::kill(pid_, SIGKILL);
    pollfd event{.fd = process.get(), .events = POLLIN};
    ::poll(&event, 1, kReapTimeoutMilliseconds);
    ::waitpid(pid_, nullptr, WNOHANG);
  }

  // The child inherits no descriptor, because it can outlive this process on a hung mount.
  static Result<std::unique_ptr<Process>> start_process() {
    BOOTCACHE_ASSERT(can_run_file_server);
    SocketPair sockets = TRY(create_socket_pair());
    posix_spawn_file_actions_t actions;
    ::posix_spawn_file_actions_init(&actions);
    ::posix_spawn_file_actions_adddup2(&actions, sockets.server.get(), STDIN_FILENO);
    ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
    ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
    ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    const std::array<char*, 2> arguments = {const_cast<char*>(kFileServerName), nullptr};
    pid_t pid = 0;
    // This path names the running executable even after an upgrade has replaced the file.
    const int error_number =
        ::posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
    ::posix_spawn_file_actions_destroy(&actions);
    if (error_number != 0)
      return make_system_error(error_number, fmt::format("cannot start {}", kFileServerName));
    return std::make_unique<Process>(pid, std::move(sockets.client));
  }

  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }

  [[nodiscard]] bool has_exited() const {
    pollfd event{.fd = socket_.get()};
    return ::poll(&event, 1, /*timeout=*/0) > 0;
  }

 private:
  pid_t pid_;
  FileDescriptor socket_;
};

FileServer::FileServer() = default;
FileServer::~FileServer() = default;

Result<std::unique_ptr<RemoteFile>> FileServer::open_file(const std::string& path,
                                                          PageCacheUse page_cache_use) {
  Result<FileDescriptor> socket = open_file_socket();
  // A lack of descriptors or processes says nothing about the file.
  if (!socket) return make_error(ErrorCode::kUnavailable, "{}", socket.error().message);
  TRY(send_message(*socket, OpenRequest{page_cache_use, static_cast<std::uint32_t>(path.size())},
                   to_bytes(path)));
  const std::uint64_t size_bytes = TRY(receive_reply(*socket));
  return std::make_unique<RemoteFile>(socket.take_value(), size_bytes);
}

Result<FileDescriptor> FileServer::open_file_socket() {
  const std::scoped_lock lock(mutex_);
  if (!process_ || process_->has_exited()) process_ = TRY(Process::start_process());
  return connect_through(process_->get_socket());
}

}  // namespace bootcache
