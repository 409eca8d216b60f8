#pragma once

#include <memory>

#include "frontend/vhost_user/protocol.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace bootcache::vhost_user {

// The file that holds the InflightLog of each queue. It starts with the specification's layout: one
// region of the announced queue size per queue. QEMU 10.0.13 lets a guest use a larger ring than it
// announces, so one region of kMaxQueueSize per queue follows. Unused regions take no memory.
class InflightFile {
 public:
  static std::uint64_t get_file_size(const InflightDescription& description);

  static Result<InflightFile> map_file(const FileDescriptor& file,
                                       const InflightDescription& description);

  // The result is empty if the file has no region for this queue.
  [[nodiscard]] MutableByteSpan get_region(std::size_t queue_index, std::size_t queue_size) const;

 private:
  InflightFile(std::unique_ptr<SharedMapping> mapping, const InflightDescription& description)
      : mapping_(std::move(mapping)), description_(description) {}

  std::unique_ptr<SharedMapping> mapping_;
  InflightDescription description_;
};

}  // namespace bootcache::vhost_user
