// Serves a queue from arbitrarily corrupted guest memory and inflight region. Requests can
// overwrite the rings, as a hostile guest would. MemoryDisk asserts that each range is valid.

#include <fuzzer/FuzzedDataProvider.h>

#include "common/async/asio_event_loop.h"
#include "common/async/async.h"
#include "frontend/vhost_user/virtio_block.h"
#include "support/memory_block_device.h"
#include "support/test_guest_memory.h"

namespace bootcache::vhost_user {
namespace {

constexpr int kMaxRequestCount = 32;

// Makes two well-formed chains available, so that most inputs reach the block device.
void write_requests(FuzzedDataProvider& input, TestGuestMemory& guest) {
  constexpr std::uint64_t kRegionBytes = TestGuestMemory::kRegionBytes;
  for (const std::uint64_t address : {0UL, kRegionBytes}) {
    std::memset(guest.memory.translate_guest_range(address, kRegionBytes).data(), 0, kRegionBytes);
  }
  guest.inflight_region = Bytes(guest.inflight_region.size());
  const auto draw_integer = [&input](std::uint32_t max) {
    return input.ConsumeIntegralInRange(0U, max);
  };
  TestGuestMemory::Layout& layout = guest.get_layout();
  for (const std::uint16_t head_index : {0, 4}) {
    const struct {
      virtio_blk_outhdr header;
      virtio_blk_discard_write_zeroes segment;
    } request{
        {.type = draw_integer(15), .sector = draw_integer(17)},
        {.sector = draw_integer(17), .num_sectors = draw_integer(17), .flags = draw_integer(2)}};
    const std::uint64_t address = sizeof(layout) + head_index * sizeof(request);
    std::memcpy(&guest.get_first_region()[address], &request, sizeof(request));
    const std::uint32_t payload_bytes =
        input.ConsumeBool() ? sizeof(request.segment) : 512 * draw_integer(4);
    const std::uint16_t next_index = head_index + 1;
    layout.descriptors[head_index] = {address,
                                      std::uint32_t{sizeof(request.header)} + payload_bytes,
                                      VRING_DESC_F_NEXT, next_index};
    layout.descriptors[next_index] = {draw_integer(kRegionBytes), 512 * draw_integer(4) + 1,
                                      VRING_DESC_F_WRITE, 0};
    layout.available_ring[layout.available_index++] = head_index;
  }
}

void corrupt_memory(FuzzedDataProvider& input, TestGuestMemory& guest) {
  while (input.remaining_bytes() > 0) {
    const MutableByteSpan bytes =
        input.ConsumeBool() ? guest.inflight_region : guest.get_first_region().first(512);
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1);
    bytes[offset] = std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
}

Task<> serve_requests(EventLoop& loop, TestGuestMemory& guest) {
  Result<Virtqueue> queue = Virtqueue::open_queue(guest.memory, guest.get_queue_options());
  if (!queue) co_return;
  MemoryDisk disk(loop, Bytes(8000));
  disk.cached_prefix_bytes = 4096;
  MemoryBlockDevice device(disk);
  SharedBufferBudget shared_budget;
  BufferBudget budget(loop, shared_budget);
  VirtioBlock block({.loop = loop, .device = device, .budget = budget, .memory = guest.memory});
  for (int count = 0; count < kMaxRequestCount; ++count) {
    VirtioBlockRequest request;
    if (!queue->take_request(request.chain).value_or(false) || !request.parse_chain()) break;
    if (!block.try_serve_hit(request)) co_await block.serve_request(request);
    queue->complete_request(request.chain.head_index, request.writable_bytes);
    queue->take_interrupt_request();
  }
}

}  // namespace
}  // namespace bootcache::vhost_user

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace bootcache;
  static AsioEventLoop loop;
  static vhost_user::TestGuestMemory guest;
  FuzzedDataProvider input(data, size);
  vhost_user::write_requests(input, guest);
  vhost_user::corrupt_memory(input, guest);
  run_until_complete(loop, vhost_user::serve_requests(loop, guest));
  return 0;
}
