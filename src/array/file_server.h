#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/os/file_system.h"

// A child process opens, reads and closes the array's files on behalf of this one. A process that
// has a file open on a hung mount cannot finish exiting, even after SIGKILL: it keeps its locks and
// sockets, and its parent is not notified (journal/hung-mount.md).

namespace bootcache {

// If `arguments` are those of a file server, serves until the parent has exited, and never returns.
// A program that uses FileServer calls it first in main.
void run_file_server_if_requested(std::span<const char* const> arguments);

// A read-only file that is open in the file server. Thread-safe. Destroying it never blocks.
class RemoteFile {
 public:
  RemoteFile(FileDescriptor file_socket, std::uint64_t size_bytes)
      : file_socket_(std::move(file_socket)), size_bytes_(size_bytes) {}

  // Like File::read_at, for at most kBlockSize bytes. Returns kUnavailable if the server has
  // exited.
  Result<std::size_t> read_at(std::uint64_t offset, MutableByteSpan destination);

  // Returns the first position from `offset` on that is not known to be in a hole, or UINT64_MAX.
  Result<std::uint64_t> find_data_offset(std::uint64_t offset);

  // Returns the size when the file was opened.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  Result<FileDescriptor> acquire_read_socket();
  void release_read_socket(FileDescriptor socket);

  FileDescriptor file_socket_;
  std::uint64_t size_bytes_;
  std::mutex mutex_;
  std::vector<FileDescriptor> idle_read_sockets_;
};

// Starts the child process on first use, and again if it has exited. Thread-safe.
class FileServer {
 public:
  FileServer();
  ~FileServer();

  // Blocks for as long as the file system does.
  Result<std::unique_ptr<RemoteFile>> open_file(const std::string& path,
                                                PageCacheUse page_cache_use);

 private:
  class Process;

  Result<FileDescriptor> open_file_socket();

  std::mutex mutex_;
  std::unique_ptr<Process> process_;
};

}  // namespace bootcache
