#include "bench/replay/vhost_user_client.h"

#include <algorithm>

#include "bench/replay/virtio_driver.h"

namespace bootcache::bench {
namespace {

// Indexed by Operation.
constexpr std::array<std::uint32_t, 5> kRequestTypes = {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT,
                                                        VIRTIO_BLK_T_FLUSH, VIRTIO_BLK_T_DISCARD,
                                                        VIRTIO_BLK_T_WRITE_ZEROES};

class VhostUserClient final : public DiskClient {
 public:
  explicit VhostUserClient(std::unique_ptr<VirtioDriver> driver) : driver_(std::move(driver)) {}

  [[nodiscard]] std::uint64_t get_size() const override { return driver_->get_size_bytes(); }

  void submit_request(const DiskRequest& request) override {
    const auto free_slot =
        std::ranges::find(slots_, false, [](const auto& slot) { return slot.has_value(); });
    if (free_slot == slots_.end()) return waiting_requests_.push_back(request);
    *free_slot = request;
    const std::uint16_t slot_index = free_slot - slots_.begin();
    driver_->submit_request(slot_index, encode_request(request, driver_->get_data(slot_index)));
  }

  Task<Status> receive_replies(ReplyHandler& handler) override {
    while (true) {
      const VirtioCompletion completion = CO_TRY(co_await driver_->wait_for_completion());
      const std::optional<DiskRequest> request = slots_[completion.slot_index];
      if (!request) {
        co_return make_error(ErrorCode::kCorruption, "completion without a request: slot_index={}",
                             completion.slot_index);
      }
      Status status;
      if (completion.status != VIRTIO_BLK_S_OK) {
        status = make_error(ErrorCode::kIoError, "virtio-blk status {}", completion.status);
      } else if (request->operation == Operation::kRead) {
        handler.handle_read_data(request->offset,
                                 driver_->get_data(completion.slot_index).first(request->length));
      }
      slots_[completion.slot_index].reset();
      if (!waiting_requests_.empty()) {
        submit_request(waiting_requests_.front());
        waiting_requests_.pop_front();
      }
      handler.handle_completion(request->tag, status);
    }
  }

 private:
  static VirtioRequest encode_request(const DiskRequest& request, MutableByteSpan data) {
    if (request.offset % kSectorSize != 0 || request.length % kSectorSize != 0) {
      return {.type = UINT32_MAX};  // Virtio cannot express it, so it fails as unsupported.
    }
    VirtioRequest encoded{.type = kRequestTypes[static_cast<std::size_t>(request.operation)],
                          .sector = request.offset / kSectorSize,
                          .data_length = request.length};
    if (request.operation == Operation::kWrite) {
      generate_content(request.content, request.offset, data.first(request.length));
    } else if (request.operation == Operation::kTrim || request.operation == Operation::kZero) {
      const virtio_blk_discard_write_zeroes segment{
          .sector = std::exchange(encoded.sector, 0),
          .num_sectors = static_cast<std::uint32_t>(request.length / kSectorSize),
          .flags = request.operation == Operation::kZero ? VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP : 0U};
      std::memcpy(data.data(), &segment, sizeof(segment));
      encoded.data_length = sizeof(segment);
    }
    return encoded;
  }

  std::unique_ptr<VirtioDriver> driver_;
  std::array<std::optional<DiskRequest>, VirtioDriver::kSlotCount> slots_;
  std::deque<DiskRequest> waiting_requests_;
};

}  // namespace

Task<Result<std::unique_ptr<DiskClient>>> connect_to_vhost_user_disk(AsioEventLoop& loop,
                                                                     std::string socket_path) {
  auto driver = std::make_unique<VirtioDriver>(loop, VirtioDriverOptions{});
  CO_TRY(co_await driver->connect_to_backend(std::move(socket_path)));
  co_return std::make_unique<VhostUserClient>(std::move(driver));
}

}  // namespace bootcache::bench
