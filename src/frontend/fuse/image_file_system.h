#pragma once

#include <memory>

#include "common/async/event_loop.h"
#include "frontend/fuse/fuse_mount.h"
#include "frontend/fuse/image_tree.h"

namespace bootcache {

// Serves each version as the file IMAGE/VERSION-DIGEST.raw. It belongs to its loop. Destroy it
// after that loop's thread has stopped. The next process answers the remaining requests.
class ImageFileSystem {
 public:
  virtual ~ImageFileSystem() = default;

  // Receives no further request. It blocks, so no loop may call it.
  virtual void stop_threads() = 0;
};

// Call it on `loop`, an AsioEventLoop. `mount`, whose lock this process has, and `provider` outlive
// the result.
Result<std::unique_ptr<ImageFileSystem>> start_image_file_system(EventLoop& loop,
                                                                 const FuseMount& mount,
                                                                 const FileOwner& owner,
                                                                 ImageFileProvider& provider);

}  // namespace bootcache
