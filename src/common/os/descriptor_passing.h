#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/os/file_descriptor.h"

namespace bootcache {

inline constexpr std::size_t kMaxPassedDescriptorCount = 8;

// Like a nonblocking send, and attaches `descriptor` unless it is negative.
ssize_t send_with_descriptor(const FileDescriptor& socket, ByteSpan bytes, int descriptor);

// Like a nonblocking recv, and appends up to kMaxPassedDescriptorCount attached descriptors.
ssize_t receive_with_descriptors(const FileDescriptor& socket, MutableByteSpan destination,
                                 std::vector<FileDescriptor>& descriptors);

}  // namespace bootcache
