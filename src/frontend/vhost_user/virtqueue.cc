#include "frontend/vhost_user/virtqueue.h"

#include <algorithm>

namespace bootcache::vhost_user {
namespace {

Failure reject_descriptor(const vring_desc& descriptor, std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "{}: address={:#x} length={} flags={:#x}", cause,
                    descriptor.addr, descriptor.len, descriptor.flags);
}

// `table` needs no alignment.
vring_desc copy_descriptor(ByteSpan table, std::size_t index) {
  vring_desc descriptor;
  std::memcpy(&descriptor, &table[index * sizeof(descriptor)], sizeof(descriptor));
  // Keeps the compiler from loading a field from the table again.
  asm volatile("" : "+m"(descriptor));
  return descriptor;
}

}  // namespace

// Each ring ends with a 16-bit event index.
Virtqueue::Virtqueue(const GuestMemory& memory, const VirtqueueOptions& options)
    : memory_(&memory),
      size_(options.size),
      has_event_index_(options.has_event_index),
      descriptors_(static_cast<vring_desc*>(memory.translate_client_range(
          options.addresses.desc_user_addr, size_ * sizeof(vring_desc), VRING_DESC_ALIGN_SIZE))),
      available_ring_(static_cast<vring_avail*>(memory.translate_client_range(
          options.addresses.avail_user_addr,
          sizeof(vring_avail) + (size_ + 1) * sizeof(std::uint16_t), VRING_AVAIL_ALIGN_SIZE))),
      used_ring_(static_cast<vring_used*>(memory.translate_client_range(
          options.addresses.used_user_addr,
          sizeof(vring_used) + size_ * sizeof(vring_used_elem) + sizeof(std::uint16_t),
          VRING_USED_ALIGN_SIZE))) {}

Result<Virtqueue> Virtqueue::open_queue(const GuestMemory& memory,
                                        const VirtqueueOptions& options) {
  if (!std::has_single_bit(options.size) || options.size > kMaxQueueSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "queue size must be a power of two up to {}: size={}", kMaxQueueSize,
                      options.size);
  }
  Virtqueue queue(memory, options);
  if (queue.descriptors_ == nullptr || queue.available_ring_ == nullptr ||
      queue.used_ring_ == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "a ring is misaligned or outside guest memory");
  }
  queue.used_index_ = load_shared(queue.used_ring_->idx);
  queue.signaled_used_index_ = queue.used_index_;
  if (options.inflight_region) {
    queue.inflight_log_ =
        TRY(InflightLog::open_log(*options.inflight_region, queue.size_, queue.used_index_));
    queue.recovered_head_indexes_ = queue.inflight_log_->list_requests();
    std::ranges::reverse(queue.recovered_head_indexes_);
  }
  // Every request that was ever taken is either completed or in flight.
  queue.available_index_ = queue.used_index_ + queue.recovered_head_indexes_.size();
  return queue;
}

std::uint16_t Virtqueue::count_available_requests() const {
  return load_shared(available_ring_->idx) - available_index_;
}

Result<bool> Virtqueue::take_request(DescriptorChain& chain) {
  if (!recovered_head_indexes_.empty()) {
    TRY(read_chain(recovered_head_indexes_.back(), chain));
    recovered_head_indexes_.pop_back();
    return true;
  }
  std::uint16_t request_count = count_available_requests();
  if (request_count == 0 && has_event_index_) {
    store_shared(*reinterpret_cast<std::uint16_t*>(used_ring_->ring + size_), available_index_);
    // A request that was added before the guest saw this store comes without a kick.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    request_count = count_available_requests();
  }
  if (request_count == 0) return false;
  if (request_count > size_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "available ring overflow: request_count={} queue_size={}", request_count,
                      size_);
  }
  TRY(read_chain(load_shared(available_ring_->ring[available_index_ % size_]), chain));
  if (inflight_log_) inflight_log_->add_request(chain.head_index);
  ++available_index_;
  return true;
}

Status Virtqueue::read_chain(std::uint16_t head_index, DescriptorChain& chain) const {
  chain.head_index = head_index;
  ByteSpan table = std::as_bytes(std::span(descriptors_, size_));
  bool is_indirect_table = false;
  std::size_t index = head_index;
  for (std::size_t count = 0; count <= kMaxQueueSize; ++count) {
    if (index >= table.size() / sizeof(vring_desc)) {
      return make_error(ErrorCode::kInvalidArgument, "descriptor index exceeds its table: index={}",
                        index);
    }
    const vring_desc descriptor = copy_descriptor(table, index);
    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      if (std::exchange(is_indirect_table, true))
        return reject_descriptor(descriptor, "nested indirect table");
      table = TRY(find_indirect_table(descriptor));
      index = 0;
      continue;
    }
    const bool is_writable = (descriptor.flags & VRING_DESC_F_WRITE) != 0;
    if (!is_writable && chain.writable.get_size() > 0) {
      return reject_descriptor(descriptor, "readable buffer follows a writable buffer");
    }
    if (!memory_->append_guest_range(descriptor.addr, descriptor.len,
                                     is_writable ? chain.writable : chain.readable)) {
      // QEMU does not share all of a guest's memory. The last buffer can report the failure.
      if ((descriptor.flags & VRING_DESC_F_NEXT) == 0)
        return reject_descriptor(descriptor, "buffer is outside guest memory");
      chain.has_unmapped_buffer = true;
    }
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) return {};
    index = descriptor.next;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "descriptor chain is cyclic or too long: head_index={}", head_index);
}

Result<ByteSpan> Virtqueue::find_indirect_table(const vring_desc& descriptor) const {
  const ByteSpan table = memory_->translate_guest_range(descriptor.addr, descriptor.len);
  if (table.size() != descriptor.len || table.size() % sizeof(vring_desc) != 0) {
    return reject_descriptor(descriptor, "indirect table has an invalid address or length");
  }
  return table;
}

void Virtqueue::complete_request(std::uint16_t head_index, std::uint32_t written_bytes) {
  vring_used_elem& element = used_ring_->ring[used_index_ % size_];
  store_shared(element.id, head_index);
  store_shared(element.len, written_bytes);
  if (inflight_log_) inflight_log_->prepare_completion(head_index);
  store_shared(used_ring_->idx, ++used_index_);
  if (inflight_log_) inflight_log_->commit_completion(head_index, used_index_);
}

bool Virtqueue::take_interrupt_request() {
  const std::uint16_t previous_index = std::exchange(signaled_used_index_, used_index_);
  if (previous_index == used_index_) return false;
  // The guest must see the completions before its suppression fields are read.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_index_)
    return (load_shared(available_ring_->flags) & VRING_AVAIL_F_NO_INTERRUPT) == 0;
  return vring_need_event(load_shared(available_ring_->ring[size_]), used_index_, previous_index) !=
         0;
}

}  // namespace bootcache::vhost_user
