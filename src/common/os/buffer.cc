#include "common/os/buffer.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <tuple>
#include <vector>

#include "common/assert.h"
#include "common/os/system_memory.h"
#include "common/thread_start.h"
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
// memory is therefore the peak number of live buffers plus a small reserve, or the preallocated
// size, until release_slots.
//
// The first touch of a huge page takes 0.1 ms on hardware and up to 10 ms in a virtual machine. Two
// background threads pay that: one preallocates at low priority, and one keeps the reserve filled.
class BufferArena {
 public:
  BufferSlot* allocate_slot() {
    const std::scoped_lock lock(mutex_);
    if (free_slots_.empty() && released_slots_.empty()) add_slots(take_huge_page());
    std::deque<BufferSlot*>& slots = free_slots_.empty() ? released_slots_ : free_slots_;
    BufferSlot* slot = slots.back();
    slots.pop_back();
    request_refill();
    return slot;
  }

  void free_slot(BufferSlot* slot) {
    const std::scoped_lock lock(mutex_);
    free_slots_.push_back(slot);
  }

  void preallocate_slots(std::size_t min_slot_count, std::size_t spare_slot_count) {
    const std::scoped_lock lock(mutex_);
    min_slot_count_ = std::max(min_slot_count_, min_slot_count);
    spare_slot_count_ = spare_slot_count;
    if (slots_.size() >= std::max(min_slot_count_, spare_slot_count_)) return;
    if (is_preallocating_) return;
    std::thread thread = try_start_thread([this] { run_preallocation(); });
    is_preallocating_ = thread.joinable();
    if (is_preallocating_) thread.detach();
  }

  std::size_t release_slots(std::size_t max_slot_count) {
    std::unique_lock lock(mutex_);
    min_slot_count_ = spare_slot_count_ = 0;
    const auto end = free_slots_.begin() + std::min(max_slot_count, free_slots_.size());
    const std::vector<BufferSlot*> slots(free_slots_.begin(), end);
    free_slots_.erase(free_slots_.begin(), end);
    lock.unlock();
    for (BufferSlot* slot : slots) {
      // khugepaged would fill the hole again.
      ::madvise(slot->data - reinterpret_cast<std::uintptr_t>(slot->data) % kHugePageSize,
                kHugePageSize, MADV_NOHUGEPAGE);
      ::madvise(slot->data, kBlockSize, MADV_DONTNEED);
    }
    lock.lock();
    released_slots_.insert(released_slots_.end(), slots.begin(), slots.end());
    return slots.size();
  }

  std::size_t get_free_slot_count() {
    const std::scoped_lock lock(mutex_);
    return free_slots_.size();
  }

 private:
  static constexpr std::size_t kSmallPageSize = 4 * kKiB;
  static constexpr std::size_t kHugePageSize = 2 * kMiB;
  static constexpr std::size_t kSlotsPerHugePage = kHugePageSize / kBlockSize;
  static constexpr std::size_t kRegionSize = 64 * kMiB;
  // About a tenth of a busy core. With less, a preempted page fault would block the process's mmap
  // calls, and the arena's mutex its allocations, for too long.
  static constexpr int kPreallocationNiceIncrement = 10;

  // A process that has needed only one huge page gets no reserve.
  [[nodiscard]] bool is_reserve_low() const {
    const std::size_t reserve_count =
        std::clamp(slots_.size() / 32, 2 * kSlotsPerHugePage, 32 * kSlotsPerHugePage);
    return slots_.size() > kSlotsPerHugePage && released_slots_.empty() &&
           free_slots_.size() < reserve_count;
  }

  void request_refill() {
    if (!is_reserve_low()) return;
    if (!prefault_thread_.joinable())
      prefault_thread_ = try_start_thread([this] { refill_reserve(); });
    reserve_low_.notify_one();
  }

  [[noreturn]] void refill_reserve() {
    ::pthread_setname_np(::pthread_self(), "prefault");
    std::unique_lock lock(mutex_);
    while (true) {
      reserve_low_.wait(lock, [this] { return is_reserve_low(); });
      prefault_huge_page(lock);
    }
  }

  void run_preallocation() {
    ::pthread_setname_np(::pthread_self(), "preallocate");
    std::ignore = ::nice(kPreallocationNiceIncrement);  // On Linux, it affects only this thread.
    std::unique_lock lock(mutex_);
    while (needs_preallocation(lock)) prefault_huge_page(lock);
    is_preallocating_ = false;
  }

  bool needs_preallocation(std::unique_lock<std::mutex>& lock) const {
    lock.unlock();
    const std::vector<MemoryPool> pools = read_memory_pools();
    lock.lock();
    return released_slots_.empty() && compute_memory_headroom(pools) > 0 &&
           slots_.size() <
               std::max(min_slot_count_, has_spare_memory(pools) ? spare_slot_count_ : 0);
  }

  void prefault_huge_page(std::unique_lock<std::mutex>& lock) {
    std::byte* page = take_huge_page();
    lock.unlock();
    for (std::size_t offset = 0; offset < kHugePageSize; offset += kSmallPageSize)
      page[offset] = std::byte{0};
    lock.lock();
    add_slots(page);
  }

  std::byte* take_huge_page() {
    if (untouched_.empty()) {
      std::size_t mapping_size = kRegionSize + kHugePageSize;
      void* region = ::mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      BOOTCACHE_ASSERT(region != MAP_FAILED);
      std::align(kHugePageSize, kRegionSize, region, mapping_size);
      ::madvise(region, kRegionSize, MADV_HUGEPAGE);
      untouched_ = {static_cast<std::byte*>(region), kRegionSize};
    }
    return std::exchange(untouched_, untouched_.subspan(kHugePageSize)).data();
  }

  void add_slots(std::byte* page) {
    for (std::size_t index = 0; index < kSlotsPerHugePage; ++index) {
      BufferSlot& slot = slots_.emplace_back();
      slot.data = page + index * kBlockSize;
      free_slots_.push_front(&slot);
    }
  }

  std::mutex mutex_;
  std::condition_variable reserve_low_;
  std::thread prefault_thread_;
  std::size_t min_slot_count_ = 0;
  std::size_t spare_slot_count_ = 0;  // The target while the machine has spare memory.
  bool is_preallocating_ = false;
  MutableByteSpan untouched_;
  std::deque<BufferSlot> slots_;
  std::deque<BufferSlot*> free_slots_;      // The most recently freed slot is last.
  std::deque<BufferSlot*> released_slots_;  // Free, and not resident.
};

std::atomic<std::int64_t> promised_buffer_count = 0;

// Never destroyed, because static objects may hold buffers.
BufferArena& get_arena() {
  static auto* const arena = new BufferArena();
  return *arena;
}

}  // namespace

void preallocate_buffers(std::uint64_t size_bytes) {
  get_arena().preallocate_slots(size_bytes / kBlockSize, /*spare_slot_count=*/0);
}

void preallocate_spare_buffers(std::uint64_t size_bytes) {
  get_arena().preallocate_slots(/*min_slot_count=*/0, size_bytes / kBlockSize);
}

std::uint64_t release_free_buffers(std::uint64_t size_bytes) {
  return get_arena().release_slots(size_bytes / kBlockSize) * kBlockSize;
}

BufferPromise::BufferPromise() { ++promised_buffer_count; }

BufferPromise::~BufferPromise() { --promised_buffer_count; }

BufferUsage get_buffer_usage() {
  return {.free_bytes = static_cast<std::int64_t>(get_arena().get_free_slot_count() * kBlockSize),
          .promised_bytes = static_cast<std::int64_t>(promised_buffer_count * kBlockSize)};
}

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

void Buffer::truncate_bytes(std::size_t size) {
  BOOTCACHE_ASSERT(size <= slot_->size);
  slot_->size = size;
}

Buffer Buffer::copy_bytes(ByteSpan bytes) {
  Buffer buffer = allocate_bytes(bytes.size());
  std::ranges::copy(bytes, buffer.get_mutable_bytes().begin());
  return buffer;
}

}  // namespace bootcache
