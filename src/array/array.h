#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/async/asio_event_loop.h"
#include "common/async/task.h"
#include "common/os/socket.h"
#include "common/result.h"
#include "image/block.h"

namespace bootcache {

inline constexpr const char* kServerGroupAdvice =
    "an NFS server with manage-gids=y ignores this host's supplementary groups: on the server, add "
    "a user with the same ID to that group, then run 'exportfs -f' and, to clear the clients' "
    "cached denials, 'chmod -R g+r' on the repository";

// A byte range of an object on the array. An object is a file name in the repository or, for a
// version published with --no-copy, an absolute path or NBD URI.
struct ArrayExtent {
  std::string object;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
};

using HostLookup = Function<Task<Result<IpAddresses>>(std::string host)>;

// Read-only access to the array, without queueing or retries. Tasks may be cancelled.
// Errors: kNotFound if the object does not exist, kCorruption if it ends before the extent does,
// kUnavailable if the array cannot be reached, and kIoError if it reports a failed read.
class Array {
 public:
  virtual ~Array() = default;

  // Precondition: extent.length <= kBlockSize.
  virtual Task<Result<Block>> read_block(ArrayExtent extent) = 0;

  // Opens `object` again, which revalidates it on NFS and NBD, and returns its bytes from `offset`
  // to its end. It issues no read if the object ends at `offset`, and returns kCorruption if it
  // ends before.
  virtual Task<Result<Bytes>> read_tail(std::string object, std::uint64_t offset) = 0;

  // Makes the next read_block open `object` again, in case it was replaced with an intact copy.
  virtual void close_object(const std::string& /*object*/) {}

  // Resolves the host names of nbd:// URIs with `lookup` instead of the system's resolver.
  virtual void set_host_lookup(HostLookup&& /*lookup*/) {}
};

// `repository_location` is a directory or nbd://HOST:PORT. It does no I/O. The program's main
// must have called run_file_server_if_requested. Destroy the result after
// its tasks and before `loop`; that waits at most a second for a hung read.
Result<std::unique_ptr<Array>> open_array(AsioEventLoop& loop,
                                          const std::string& repository_location);

}  // namespace bootcache
