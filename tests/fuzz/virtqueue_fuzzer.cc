// Serves a queue from arbitrary guest memory and an arbitrary inflight region. Requests can
// overwrite the rings, as a hostile guest would. MemoryDisk asserts that each range is valid.

#include <fuzzer/FuzzedDataProvider.h>

#include "common/asio_event_loop.h"
#include "common/async.h"
#include "frontend/vhost_user/virtio_block.h"
#include "support/memory_block_device.h"
#include "support/test_guest_memory.h"

namespace bootcache::vhost_user {
namespace {

constexpr int kMaxRequestCount = 32;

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
    BlockRequest request;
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
  const auto fill_bytes = [&input](MutableByteSpan bytes, std::size_t length) {
    std::memset(bytes.data(), 0, bytes.size());
    input.ConsumeData(bytes.data(), length);
  };
  fill_bytes(guest.inflight_region, input.ConsumeBool() ? guest.inflight_region.size() : 0);
  fill_bytes(guest.get_first_region(), guest.kRegionBytes);
  fill_bytes(guest.memory.translate_guest_range(guest.kRegionBytes, guest.kRegionBytes), 0);
  run_until_complete(loop, vhost_user::serve_requests(loop, guest));
  return 0;
}
