#include "bench/replay/virtio_driver.h"

#include <sys/eventfd.h>

#include "common/os/memory_file.h"
#include "common/os/socket.h"
#include "frontend/vhost_user/inflight_log.h"

namespace bootcache::bench {

using namespace vhost_user;

namespace {

constexpr std::size_t kPageSize = 4096;
constexpr std::size_t kMaxDataDescriptorCount = 126;
constexpr std::size_t kMaxQueueCount = 8;
constexpr std::uint64_t kRequiredFeatures =
    kFeatureVersion1 | kFeatureProtocolFeatures | kFeatureIndirectDescriptors;

Failure make_disconnection_error() {
  return make_error(ErrorCode::kUnavailable, "the vhost-user back end closed the connection");
}

}  // namespace

struct VirtioDriver::Slot {
  std::array<vring_desc, kMaxDataDescriptorCount + 2> descriptors;
  virtio_blk_outhdr header;
  std::uint8_t status;
  alignas(kPageSize) std::array<std::byte, kMaxDataBytes> data;
};

struct VirtioDriver::Rings {
  alignas(kPageSize) std::array<vring_desc, kSlotCount> descriptors;
  std::uint16_t available_flags;
  std::uint16_t available_index;
  std::array<std::uint16_t, kSlotCount> available_ring;
  std::uint16_t used_event;
  alignas(kPageSize) std::uint16_t used_flags;
  std::uint16_t used_index;
  std::array<vring_used_elem, kSlotCount> used_ring;
  std::uint16_t available_event;
};

// The file is sparse: only the pages that requests use take memory.
struct VirtioDriver::GuestLayout {
  std::array<Slot, kSlotCount> slots;
  std::array<Rings, kMaxQueueCount> rings;
};

Status VirtioDriver::create_guest_memory() {
  memory_file_ = TRY(create_memory_file());
  if (::ftruncate(memory_file_.get(), sizeof(GuestLayout)) != 0)
    return make_errno_error("cannot size guest memory");
  mapping_ = TRY(SharedMapping::map_file(memory_file_, 0, sizeof(GuestLayout)));
  memory_ = reinterpret_cast<GuestLayout*>(mapping_->get_bytes().data());
  for (std::size_t index = 0; index < options_.queue_count; ++index) {
    Queue& queue = queues_.emplace_back();
    queue.rings = &memory_->rings.at(index);
    queue.kick.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    queue.call.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!queue.kick || !queue.call) return make_errno_error("cannot create an eventfd");
    queue.call_watcher.emplace(loop_, queue.call.get(),
                               [this](Readiness) { interrupt_waiter_.resume_task(); });
  }
  return {};
}

// Guest-physical addresses, client addresses and file offsets are all equal.
std::uint64_t VirtioDriver::get_address(const void* pointer) const {
  return static_cast<const std::byte*>(pointer) - mapping_->get_bytes().data();
}

MutableByteSpan VirtioDriver::get_data(std::uint16_t slot_index) const {
  return memory_->slots.at(slot_index).data;
}

Status VirtioDriver::send_value(MessageType type, const Encodable auto& value, int descriptor) {
  return send_message(*stream_, {.type = type}, view_object_bytes(value), descriptor);
}

Task<Result<Message>> VirtioDriver::call_backend(MessageType type, ByteSpan payload) {
  CO_TRY(send_message(*stream_, {.type = type}, payload));
  std::optional<Message> reply = CO_TRY(co_await receive_message(*stream_));
  if (!reply) co_return make_disconnection_error();
  if (reply->header.type != type) co_return reply->reject_message("unexpected reply type");
  co_return std::move(*reply);
}

Task<Result<std::uint64_t>> VirtioDriver::query_integer(MessageType type) {
  const Message reply = CO_TRY(co_await call_backend(type));
  co_return reply.decode_payload<std::uint64_t>();
}

Task<Status> VirtioDriver::connect_to_backend(std::string socket_path) {
  if (memory_ == nullptr) CO_TRY(create_guest_memory());
  disconnection_monitor_.cancel_tasks();
  FileDescriptor socket = CO_TRY(connect_to_unix(socket_path));
  stream_.emplace(loop_, std::move(socket), budget_);
  CO_TRY(co_await negotiate_features());

  struct CapacityConfig {
    ConfigHeader header{.size = sizeof(std::uint64_t)};
    std::array<std::byte, sizeof(std::uint64_t)> sector_count{};
  };
  const Message reply =
      CO_TRY(co_await call_backend(MessageType::kGetConfig, view_object_bytes(CapacityConfig{})));
  const auto config = CO_TRY(reply.decode_payload<CapacityConfig>());
  size_bytes_ = std::bit_cast<std::uint64_t>(config.sector_count) * kSectorSize;

  struct MemoryTable {
    MemoryTableHeader header{.region_count = 1};
    MemoryRegion region{.size = sizeof(GuestLayout)};
  };
  CO_TRY(send_value(MessageType::kSetMemoryTable, MemoryTable{}, memory_file_.get()));
  for (std::uint32_t index = 0; index < queues_.size(); ++index) CO_TRY(start_queue(index));
  // The reply shows that the back end has accepted all earlier messages.
  CO_TRY(co_await query_integer(MessageType::kGetFeatures));

  disconnection_monitor_.spawn_task(stream_->discard_input(SIZE_MAX), [this](bool) {
    // The waiter may destroy this driver, so it must not resume inside the monitor's task.
    disconnection_timer_ =
        loop_.start_timer(Duration::zero(), [this] { interrupt_waiter_.resume_task(); });
  });
  co_return {};
}

Task<Status> VirtioDriver::negotiate_features() {
  const std::uint64_t offered_features = CO_TRY(co_await query_integer(MessageType::kGetFeatures));
  if ((offered_features & kRequiredFeatures) != kRequiredFeatures) {
    co_return make_error(ErrorCode::kUnsupported,
                         "missing virtio features: required={:#x} offered={:#x}", kRequiredFeatures,
                         offered_features);
  }
  features_ = kRequiredFeatures | (offered_features & options_.optional_features);
  std::uint64_t protocol_features =
      CO_TRY(co_await query_integer(MessageType::kGetProtocolFeatures));
  protocol_features &=
      kProtocolFeatureMultiQueue | kProtocolFeatureConfig | kProtocolFeatureInflight;
  CO_TRY(send_value(MessageType::kSetProtocolFeatures, protocol_features));
  CO_TRY(send_message(*stream_, {.type = MessageType::kSetOwner}, {}));
  CO_TRY(send_value(MessageType::kSetFeatures, features_));
  if ((protocol_features & kProtocolFeatureInflight) == 0) co_return {};
  co_return co_await share_inflight_region();
}

Task<Status> VirtioDriver::share_inflight_region() {
  if (!inflight_reply_) {
    const InflightDescription request{
        .queue_count = options_.queue_count,
        .queue_size = options_.announced_queue_size.value_or(kSlotCount)};
    Message reply =
        CO_TRY(co_await call_backend(MessageType::kGetInflightFd, view_object_bytes(request)));
    if (reply.descriptors.size() != 1) co_return reply.reject_message("expected one descriptor");
    inflight_reply_ = std::move(reply);
  }
  co_return send_message(*stream_, {.type = MessageType::kSetInflightFd}, inflight_reply_->payload,
                         inflight_reply_->descriptors.front().get());
}

Status VirtioDriver::start_queue(std::uint32_t index) {
  const Queue& queue = queues_[index];
  TRY(send_value(MessageType::kSetVringSize, vhost_vring_state{index, kSlotCount}));
  TRY(send_value(MessageType::kSetVringBase,
                 vhost_vring_state{index, load_shared(queue.rings->used_index)}));
  TRY(send_value(MessageType::kSetVringAddress,
                 vhost_vring_addr{.index = index,
                                  .desc_user_addr = get_address(&queue.rings->descriptors),
                                  .used_user_addr = get_address(&queue.rings->used_flags),
                                  .avail_user_addr = get_address(&queue.rings->available_flags)}));
  TRY(send_value(MessageType::kSetVringCall, std::uint64_t{index}, queue.call.get()));
  TRY(send_value(MessageType::kSetVringKick, std::uint64_t{index}, queue.kick.get()));
  return send_value(MessageType::kSetVringEnable, vhost_vring_state{index, 1});
}

void VirtioDriver::submit_request(std::uint16_t slot_index, const VirtioRequest& request) {
  BOOTCACHE_ASSERT(request.data_length <= kMaxDataBytes);
  Slot& slot = memory_->slots.at(slot_index);
  slot.header = {.type = request.type, .sector = request.sector};
  slot.status = UINT8_MAX;
  std::uint16_t descriptor_count = 0;
  const auto append_descriptor = [&](const void* pointer, std::uint32_t length,
                                     std::uint16_t flags) {
    vring_desc& descriptor = slot.descriptors.at(descriptor_count++);
    descriptor = {
        .addr = get_address(pointer), .len = length, .flags = flags, .next = descriptor_count};
  };
  append_descriptor(&slot.header, sizeof(slot.header), VRING_DESC_F_NEXT);
  // As from a guest's page cache, the data has one descriptor per page if that many fit.
  const std::uint32_t step =
      divide_rounding_up(request.data_length, kMaxDataDescriptorCount * kPageSize) * kPageSize;
  const bool is_input = request.type == VIRTIO_BLK_T_IN || request.type == VIRTIO_BLK_T_GET_ID;
  for (std::uint32_t offset = 0; offset < request.data_length; offset += step) {
    append_descriptor(&slot.data[offset], std::min(step, request.data_length - offset),
                      VRING_DESC_F_NEXT | (is_input ? VRING_DESC_F_WRITE : 0));
  }
  append_descriptor(&slot.status, sizeof(slot.status), VRING_DESC_F_WRITE);

  const Queue& queue = queues_[slot_index % queues_.size()];
  Rings& rings = *queue.rings;
  rings.descriptors[slot_index] = {
      .addr = get_address(&slot.descriptors),
      .len = static_cast<std::uint32_t>(descriptor_count * sizeof(vring_desc)),
      .flags = VRING_DESC_F_INDIRECT};
  const std::uint16_t ring_index = rings.available_index;
  rings.available_ring[ring_index % kSlotCount] = slot_index;
  store_shared(rings.available_index, ring_index + 1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if ((features_ & kFeatureEventIndex) == 0 || load_shared(rings.available_event) == ring_index) {
    ::eventfd_write(queue.kick.get(), 1);
  }
}

Task<Result<VirtioCompletion>> VirtioDriver::wait_for_completion() {
  while (true) {
    for (Queue& queue : queues_) {
      store_shared(queue.rings->used_event, queue.used_index);
      std::atomic_thread_fence(std::memory_order_seq_cst);
      if (load_shared(queue.rings->used_index) == queue.used_index) continue;
      const std::uint32_t slot_index = queue.rings->used_ring[queue.used_index++ % kSlotCount].id;
      if (slot_index >= kSlotCount) {
        co_return make_error(ErrorCode::kCorruption, "invalid used ring entry: id={}", slot_index);
      }
      // Like Linux's interrupt handler, it enables the next interrupt before the next submission.
      store_shared(queue.rings->used_event, queue.used_index);
      co_return VirtioCompletion{static_cast<std::uint16_t>(slot_index),
                                 memory_->slots[slot_index].status};
    }
    if (stream_->is_input_closed()) co_return make_disconnection_error();
    co_await interrupt_waiter_.wait_for_resumption();
  }
}

}  // namespace bootcache::bench
