#pragma once

#include <optional>

#include "frontend/vhost_user/guest_memory.h"
#include "frontend/vhost_user/inflight_log.h"

namespace bootcache::vhost_user {

// Also the limit on the descriptors of one chain.
inline constexpr std::uint32_t kMaxQueueSize = 1024;

// A request's buffers. The list is a private copy, so the guest can change only their content.
struct DescriptorChain {
  std::uint16_t head_index = 0;
  GuestBuffers readable;
  GuestBuffers writable;
  bool has_unmapped_buffer = false;  // It is missing from `readable` and `writable`.
};

struct VirtqueueOptions {
  std::uint32_t size = 0;
  vhost_vring_addr addresses{};
  bool has_event_index = false;
  std::optional<MutableByteSpan> inflight_region;
};

// The device's side of a split virtqueue (virtio 1.2, section 2.7). The guest is untrusted: each
// field is read once and checked before use.
class Virtqueue {
 public:
  // Continues after the used ring's last entry, beginning with the requests that the inflight
  // region lists. `memory` and that region outlive the result.
  static Result<Virtqueue> open_queue(const GuestMemory& memory, const VirtqueueOptions& options);

  // Fills the empty `chain` and returns true, or asks the guest for a kick and returns false. After
  // an error, the queue accepts only completions.
  Result<bool> take_request(DescriptorChain& chain);

  void complete_request(std::uint16_t head_index, std::uint32_t written_bytes);

  // Returns whether the guest expects an interrupt for the completions since the last call.
  bool take_interrupt_request();

  [[nodiscard]] std::uint16_t get_available_index() const { return available_index_; }
  [[nodiscard]] bool has_inflight_log() const { return inflight_log_.has_value(); }

 private:
  Virtqueue(const GuestMemory& memory, const VirtqueueOptions& options);

  [[nodiscard]] std::uint16_t count_available_requests() const;
  Status read_chain(std::uint16_t head_index, DescriptorChain& chain) const;
  Result<ByteSpan> find_indirect_table(const vring_desc& descriptor) const;

  const GuestMemory* memory_;
  std::uint16_t size_;
  bool has_event_index_;
  const vring_desc* descriptors_;
  const vring_avail* available_ring_;
  vring_used* used_ring_;

  std::uint16_t available_index_ = 0;
  std::uint16_t used_index_ = 0;
  std::uint16_t signaled_used_index_ = 0;
  std::optional<InflightLog> inflight_log_;
  std::vector<std::uint16_t> recovered_head_indexes_;  // Newest first.
};

}  // namespace bootcache::vhost_user
