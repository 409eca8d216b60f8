#pragma once

#include <deque>

#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace bootcache::bench {

struct VirtioDriverOptions {
  std::uint16_t queue_count = 1;
  // Accepted if the back end offers them.
  std::uint64_t optional_features = vhost_user::kFeatureEventIndex | vhost_user::kFeatureFlush;
  // The ring size in GET_INFLIGHT_FD. The default is the actual size.
  std::optional<std::uint16_t> announced_queue_size;
};

struct VirtioRequest {
  std::uint32_t type = VIRTIO_BLK_T_IN;
  std::uint64_t sector = 0;
  std::uint32_t data_length = 0;
};

struct VirtioCompletion {
  std::uint16_t slot_index = 0;
  std::uint8_t status = 0;
};

// Acts as QEMU and a guest's virtio-blk driver towards a vhost-user back end. Each outstanding
// request occupies a slot, which has its own data buffer in guest memory.
class VirtioDriver {
 public:
  static constexpr std::uint16_t kSlotCount = 128;
  static constexpr std::uint32_t kMaxDataBytes = 32 * kMiB;

  VirtioDriver(AsioEventLoop& loop, const VirtioDriverOptions& options)
      : loop_(loop), options_(options) {}

  // Like QEMU, a later call keeps guest memory, outstanding requests and the inflight region.
  Task<Status> connect_to_backend(std::string socket_path);

  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] const FileDescriptor& get_memory_file() const { return memory_file_; }
  [[nodiscard]] MutableByteSpan get_data(std::uint16_t slot_index) const;

  // Uses queue `slot_index % queue_count`.
  void submit_request(std::uint16_t slot_index, const VirtioRequest& request);

  // Returns kUnavailable once the back end has disconnected and no completion remains.
  Task<Result<VirtioCompletion>> wait_for_completion();

 private:
  struct Slot;
  struct Rings;
  struct GuestLayout;

  struct Queue {
    Rings* rings = nullptr;
    std::uint16_t used_index = 0;
    FileDescriptor kick;
    FileDescriptor call;
    std::optional<ReadinessWatcher> call_watcher;
  };

  Status create_guest_memory();
  [[nodiscard]] std::uint64_t get_address(const void* pointer) const;
  Task<Status> negotiate_features();
  Task<Status> share_inflight_region();
  Status start_queue(std::uint32_t index);
  Status send_value(vhost_user::MessageType type, const Encodable auto& value, int descriptor = -1);
  Task<Result<vhost_user::Message>> call_backend(vhost_user::MessageType type,
                                                 ByteSpan payload = {});
  Task<Result<std::uint64_t>> query_integer(vhost_user::MessageType type);

  AsioEventLoop& loop_;
  VirtioDriverOptions options_;
  std::uint64_t features_ = 0;
  std::uint64_t size_bytes_ = 0;
  FileDescriptor memory_file_;
  std::unique_ptr<vhost_user::SharedMapping> mapping_;
  GuestLayout* memory_ = nullptr;
  std::optional<vhost_user::Message> inflight_reply_;
  InlineWaiter interrupt_waiter_;
  std::deque<Queue> queues_;
  SharedBufferBudget budget_;
  std::optional<SocketStream> stream_;
  Timer disconnection_timer_;
  TaskScope disconnection_monitor_;
};

}  // namespace bootcache::bench
