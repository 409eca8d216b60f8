#include "common/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <mutex>

#include "common/assert.h"
#include "common/units.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size) static_cast<void>(0)
#define ASAN_UNPOISON_MEMORY_REGION(address, size) static_cast<void>(0)
#endif

namespace bootcache {
namespace {

using detail::BufferSlot;

// Equal slots cannot fragment, and a freed slot is reused before a new page is touched. Resident
// memory is therefore the peak number of live buffers, rounded up to one huge page.
class BufferArena {
 public:
  BufferSlot* allocate_slot() {
    const std::scoped_lock lock(mutex_);
    if (free_slots_.empty()) add_region();
    BufferSlot* slot = free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }

  void free_slot(BufferSlot* slot) {
    const std::scoped_lock lock(mutex_);
    free_slots_.push_back(slot);
  }

 private:
  static constexpr std::size_t kHugePageSize = 2 * kMiB;
  static constexpr std::size_t kRegionSize = 64 * kMiB;

  void add_region() {
    std::size_t mapping_size = kRegionSize + kHugePageSize;
    void* region = ::mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    BOOTCACHE_ASSERT(region != MAP_FAILED);
    std::align(kHugePageSize, kRegionSize, region, mapping_size);
    ::madvise(region, kRegionSize, MADV_HUGEPAGE);
    for (std::size_t offset = kRegionSize; offset > 0; offset -= kBlockSize) {
      BufferSlot& slot = slots_.emplace_back();
      slot.data = static_cast<std::byte*>(region) + offset - kBlockSize;
      free_slots_.push_back(&slot);
    }
  }

  std::mutex mutex_;
  std::deque<BufferSlot> slots_;
  std::vector<BufferSlot*> free_slots_;
};

// Never destroyed, because static objects may hold buffers.
BufferArena& get_arena() {
  static auto* const arena = new BufferArena();
  return *arena;
}

}  // namespace

void detail::free_buffer_slot(BufferSlot* slot) {
  ASAN_POISON_MEMORY_REGION(slot->data, kBlockSize);
  get_arena().free_slot(slot);
}

Buffer Buffer::allocate_bytes(std::size_t size) {
  BOOTCACHE_ASSERT(size <= kBlockSize);
  Buffer buffer;
  buffer.slot_ = get_arena().allocate_slot();
  buffer.slot_->size = size;
  ASAN_UNPOISON_MEMORY_REGION(buffer.slot_->data, size);
  return buffer;
}

Buffer Buffer::copy_bytes(ByteSpan bytes) {
  Buffer buffer = allocate_bytes(bytes.size());
  std::ranges::copy(bytes, buffer.get_mutable_bytes().begin());
  return buffer;
}

}  // namespace bootcache
