#pragma once

#include "array/array.h"
#include "array/detachable_pool.h"
#include "array/file_server.h"
#include "common/async/asio_event_loop.h"
#include "common/os/file_system.h"
#include "image/block.h"

namespace bootcache {

// An open object of the array: what a back end implements. The contracts are those of Array.
class ArrayObject {
 public:
  virtual ~ArrayObject() = default;

  virtual Task<Result<Block>> read_block(std::uint64_t offset, std::uint32_t length) = 0;

  // Returns the size when the object was opened.
  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;
  // Returns false once every further read would fail.
  [[nodiscard]] virtual bool is_connected() const = 0;
};

inline Failure make_truncation_error(std::string_view location, std::uint64_t offset,
                                     std::uint32_t length) {
  return make_error(ErrorCode::kCorruption, "'{}' is truncated: cannot read offset={} length={}",
                    location, offset, length);
}

using OpenResult = Result<std::shared_ptr<ArrayObject>>;

// Reads and hashes on `pool`.
Task<OpenResult> open_file_object(std::shared_ptr<DetachablePool> pool,
                                  std::shared_ptr<FileServer> server, std::string path,
                                  PageCacheUse page_cache_use);

// Connects on `pool`, because name resolution blocks, and then pipelines reads on `loop`.
// `lookup` may be empty, and outlives the task. `is_short_lived` saves the round trips that
// negotiate structured replies.
Task<OpenResult> open_nbd_object(AsioEventLoop& loop, std::shared_ptr<DetachablePool> pool,
                                 HostLookup& lookup, std::string uri, bool is_short_lived);

}  // namespace bootcache
