#pragma once

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>

#include "common/bytes.h"

namespace bootcache {
namespace detail {

struct BufferSlot {
  std::atomic<std::uint32_t> reference_count = 0;
  std::uint32_t size = 0;
  std::byte* data = nullptr;
};

void free_buffer_slot(BufferSlot* slot);

inline void intrusive_ptr_add_ref(BufferSlot* slot) {
  slot->reference_count.fetch_add(1, std::memory_order_relaxed);
}

inline void intrusive_ptr_release(BufferSlot* slot) {
  if (slot->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) free_buffer_slot(slot);
}

}  // namespace detail

// A reference to at most kBlockSize bytes in the process-wide arena of huge pages. Copies share the
// bytes and may be used on any thread. Every buffer occupies kBlockSize bytes, whatever its size,
// and is aligned for O_DIRECT.
class Buffer {
 public:
  // A null reference.
  Buffer() = default;

  // Returns `size` uninitialized bytes. Precondition (asserted): size <= kBlockSize.
  static Buffer allocate_bytes(std::size_t size);
  static Buffer copy_bytes(ByteSpan bytes);

  explicit operator bool() const { return slot_ != nullptr; }

  [[nodiscard]] ByteSpan get_bytes() const { return {slot_->data, slot_->size}; }
  // For filling the buffer before it is shared.
  [[nodiscard]] MutableByteSpan get_mutable_bytes() { return {slot_->data, slot_->size}; }
  // Also before it is shared. Precondition (asserted): `size` is at most the current size.
  void truncate_bytes(std::size_t size);

 private:
  boost::intrusive_ptr<detail::BufferSlot> slot_;
};

// Grows the arena to `size_bytes` in the background and at low priority, instead of when buffers
// are first needed. It stops when compute_memory_headroom is exhausted, or at a release.
void preallocate_buffers(std::uint64_t size_bytes);
// The same, but it stops when has_spare_memory is false.
void preallocate_spare_buffers(std::uint64_t size_bytes);

// Returns up to `size_bytes` of unused buffers to the kernel, and their size.
std::uint64_t release_free_buffers(std::uint64_t size_bytes);

// Announces that its owner may allocate a buffer at any time, whatever the memory limit is.
struct BufferPromise {
  BufferPromise();
  BufferPromise(const BufferPromise&) = delete;
  BufferPromise& operator=(const BufferPromise&) = delete;
  ~BufferPromise();
};

struct BufferUsage {
  std::int64_t free_bytes = 0;  // Resident, but in no buffer.
  std::int64_t promised_bytes = 0;
};

BufferUsage get_buffer_usage();

}  // namespace bootcache
