#pragma once

#include "common/os/memory_file.h"
#include "frontend/vhost_user/virtqueue.h"
#include "support/test_helpers.h"

namespace bootcache::vhost_user {

// Guest memory of two adjacent regions, with one small queue at the start of the first.
struct TestGuestMemory {
  static constexpr std::uint16_t kQueueSize = 8;
  static constexpr std::uint64_t kRegionBytes = 4096;

  struct Layout {
    std::array<vring_desc, kQueueSize> descriptors;
    std::uint16_t available_flags;
    std::uint16_t available_index;
    std::array<std::uint16_t, kQueueSize> available_ring;
    std::uint16_t used_event;
    alignas(4) std::uint16_t used_flags;
    std::uint16_t used_index;
    std::array<vring_used_elem, kQueueSize> used_ring;
    std::uint16_t available_event;
  };

  TestGuestMemory() {
    for (const std::uint64_t address : {0UL, kRegionBytes}) {
      const FileDescriptor file = require_value(create_memory_file(std::string(kRegionBytes, 0)));
      require_value(memory.add_region(
          {.guest_address = address, .size = kRegionBytes, .client_address = address}, file));
    }
  }

  [[nodiscard]] MutableByteSpan get_first_region() const {
    return memory.translate_guest_range(0, kRegionBytes);
  }
  [[nodiscard]] Layout& get_layout() const {
    return *reinterpret_cast<Layout*>(get_first_region().data());
  }

  VirtqueueOptions get_queue_options() {
    return {.size = kQueueSize,
            .addresses = {.used_user_addr = offsetof(Layout, used_flags),
                          .avail_user_addr = offsetof(Layout, available_flags)},
            .has_event_index = true,
            .inflight_region = inflight_region};
  }

  GuestMemory memory;
  Bytes inflight_region = Bytes(InflightLog::get_region_size(kQueueSize));
};

}  // namespace bootcache::vhost_user
