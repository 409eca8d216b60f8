#pragma once

#include <string_view>

#include "common/async/async_mutex.h"
#include "frontend/block_device.h"
#include "frontend/buffer_budget.h"
#include "frontend/vhost_user/virtqueue.h"

namespace bootcache::vhost_user {

// QEMU assumes the same features after a reconnection, so a later release must not remove one.
inline constexpr std::uint64_t kBlockFeatures =
    kFeatureFlush | 1ULL << VIRTIO_BLK_F_SEG_MAX | 1ULL << VIRTIO_BLK_F_BLK_SIZE |
    1ULL << VIRTIO_BLK_F_MQ | 1ULL << VIRTIO_BLK_F_DISCARD | 1ULL << VIRTIO_BLK_F_WRITE_ZEROES;

struct VirtioBlockRequest {
  // Moves the header and the status byte out of `chain`, which leaves the data. Fails if either is
  // missing, because such a request cannot be answered.
  Status parse_chain();

  DescriptorChain chain;
  virtio_blk_outhdr header{};
  std::byte* status = nullptr;
  std::uint32_t writable_bytes = 0;
};

// A virtio block device (virtio 1.2, section 5.2) over a BlockDevice.
class VirtioBlock {
 public:
  struct Dependencies {
    EventLoop& loop;
    BlockDevice& device;
    BufferBudget& budget;
    const GuestMemory& memory;
    std::string_view serial_number;
  };

  explicit VirtioBlock(const Dependencies& dependencies)
      : dependencies_(dependencies), yield_mutex_(dependencies.loop) {
    dependencies.budget.set_counters(dependencies.device.get_reservation_counters());
  }

  [[nodiscard]] virtio_blk_config get_config(std::uint16_t queue_count) const;

  // A guest that does not accept kFeatureFlush gets a write-through device.
  void set_features(std::uint64_t features) { is_write_through_ = (features & kFeatureFlush) == 0; }

  // The hit path: if `request` is a cached read, stores its data and status and returns true.
  bool try_serve_hit(VirtioBlockRequest& request);

  // Executes any request, stores its status and returns true. Returns false instead if `stop_token`
  // has cancelled a read.
  Task<bool> serve_request(VirtioBlockRequest& request, std::stop_token stop_token = {});

 private:
  Result<ByteRange> get_disk_range(std::uint64_t sector, std::uint64_t length) const;
  Task<Status> execute_request(VirtioBlockRequest& request, const std::stop_token& stop_token);
  Task<Status> read_sectors(std::uint64_t sector, GuestBuffers& destination,
                            const std::stop_token& stop_token);
  Task<Status> write_sectors(std::uint64_t sector, GuestBuffers& source);
  Task<Status> erase_sectors(std::uint32_t type, GuestBuffers& arguments);
  void write_serial_number(GuestBuffers& destination) const;

  Dependencies dependencies_;
  AsyncMutex yield_mutex_;  // Lets only one long read continue in each iteration of the loop.
  bool is_write_through_ = true;
};

}  // namespace bootcache::vhost_user
