#include "frontend/vhost_user/inflight_file.h"

#include "common/byte_range.h"
#include "frontend/vhost_user/virtqueue.h"

namespace bootcache::vhost_user {

std::uint64_t InflightFile::get_file_size(const InflightDescription& description) {
  return description.queue_count * (InflightLog::get_region_size(description.queue_size) +
                                    InflightLog::get_region_size(kMaxQueueSize));
}

Result<InflightFile> InflightFile::map_file(const FileDescriptor& file,
                                            const InflightDescription& description) {
  return InflightFile(TRY(SharedMapping::map_file(file, description.file_offset, description.size)),
                      description);
}

MutableByteSpan InflightFile::get_region(std::size_t queue_index, std::size_t queue_size) const {
  const std::size_t announced_length = InflightLog::get_region_size(description_.queue_size);
  const std::size_t max_length = InflightLog::get_region_size(kMaxQueueSize);
  const ByteRange range =
      queue_size <= description_.queue_size
          ? ByteRange{queue_index * announced_length, announced_length}
          : ByteRange{description_.queue_count * announced_length + queue_index * max_length,
                      max_length};
  const MutableByteSpan bytes = mapping_->get_bytes();
  if (queue_index >= description_.queue_count || !range.is_within(bytes.size())) return {};
  return bytes.subspan(range.offset, range.length);
}

}  // namespace bootcache::vhost_user
