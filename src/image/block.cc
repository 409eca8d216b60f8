#include "image/block.h"

#include <algorithm>

#include "common/assert.h"
#include "common/units.h"

namespace bootcache {

Block make_padded_block(ByteSpan bytes) {
  BOOTCACHE_ASSERT(bytes.size() <= kBlockSize);
  Buffer buffer = Buffer::allocate_bytes(kBlockSize);
  const MutableByteSpan destination = buffer.get_mutable_bytes();
  std::ranges::copy(bytes, destination.begin());
  std::ranges::fill(destination.subspan(bytes.size()), std::byte{0});
  return Block(std::move(buffer));
}

}  // namespace bootcache
