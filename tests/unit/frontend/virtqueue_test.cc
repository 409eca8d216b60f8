#include "frontend/vhost_user/virtqueue.h"

#include <gtest/gtest.h>

#include "support/test_guest_memory.h"

namespace bootcache::vhost_user {
namespace {

constexpr std::uint16_t kNext = VRING_DESC_F_NEXT;
constexpr std::uint16_t kWrite = VRING_DESC_F_WRITE;
constexpr std::uint16_t kIndirect = VRING_DESC_F_INDIRECT;

class VirtqueueTest : public testing::Test, public TestGuestMemory {
 protected:
  Virtqueue open_queue() {
    return require_value(Virtqueue::open_queue(memory, get_queue_options()));
  }

  void add_request(std::uint16_t head_index) {
    layout.available_ring.at(layout.available_index++ % kQueueSize) = head_index;
  }

  static std::vector<int> take_head_indexes(Virtqueue& queue) {
    std::vector<int> head_indexes;
    for (DescriptorChain chain; require_value(queue.take_request(chain)); chain = {})
      head_indexes.push_back(chain.head_index);
    return head_indexes;
  }

  testing::AssertionResult is_chain_rejected(const std::vector<vring_desc>& descriptors,
                                             std::string_view expected_text) {
    std::ranges::copy(descriptors, layout.descriptors.begin());
    DescriptorChain chain;
    return has_error(open_queue().take_request(chain), ErrorCode::kInvalidArgument, expected_text);
  }

  Layout& layout = get_layout();
};

TEST_F(VirtqueueTest, ChainMayContinueInAnIndirectTableAndSpanRegions) {
  layout.descriptors = {{{1000, 16, kNext, 1},
                         {2 * sizeof(vring_desc), 32, kIndirect, 0},
                         {kRegionBytes - 1, 3, kWrite | kNext, 1},
                         {2000, 1, kWrite, 0}}};
  add_request(0);
  DescriptorChain chain;
  ASSERT_TRUE(require_value(open_queue().take_request(chain)));
  EXPECT_EQ(chain.readable.get_size(), 16);
  chain.writable.write_bytes(to_bytes("abcd"));
  EXPECT_EQ(to_text(memory.translate_guest_range(kRegionBytes, 2)), "bc");
  EXPECT_EQ(to_text(memory.translate_guest_range(2000, 1)), "d");
}

TEST_F(VirtqueueTest, ChainWithAnUnmappedDataBufferKeepsItsStatusBuffer) {
  add_request(0);
  for (const std::uint16_t flags : {std::uint16_t{kNext}, std::uint16_t{kWrite | kNext}}) {
    layout.descriptors = {
        {{1000, 16, kNext, 1}, {2 * kRegionBytes - 1, 512, flags, 2}, {2000, 1, kWrite, 0}}};
    DescriptorChain chain;
    ASSERT_TRUE(require_value(open_queue().take_request(chain)));
    EXPECT_TRUE(chain.has_unmapped_buffer);
    EXPECT_EQ(&chain.writable.take_last_byte(), memory.translate_guest_range(2000, 1).data());
  }
}

TEST_F(VirtqueueTest, InvalidChainsAreRejected) {
  add_request(0);
  EXPECT_TRUE(is_chain_rejected({{0, 1, kNext, 0}}, "cyclic"));
  EXPECT_TRUE(is_chain_rejected({{0, 1, kNext, kQueueSize}}, "exceeds its table"));
  EXPECT_TRUE(is_chain_rejected({{2 * kRegionBytes - 1, 2, 0, 0}}, "outside guest memory"));
  EXPECT_TRUE(is_chain_rejected({{UINT64_MAX, 2, 0, 0}}, "outside guest memory"));
  EXPECT_TRUE(is_chain_rejected({{0, 1, kWrite | kNext, 1}, {0, 1, 0, 0}}, "follows a writable"));
  EXPECT_TRUE(is_chain_rejected({{0, 16, kIndirect, 0}}, "nested"));
  EXPECT_TRUE(is_chain_rejected({{0, 0, kIndirect, 0}}, "exceeds its table"));
  EXPECT_TRUE(is_chain_rejected({{16, 17, kIndirect, 0}}, "indirect table"));
  EXPECT_TRUE(is_chain_rejected({{2 * kRegionBytes - 16, 32, kIndirect, 0}}, "indirect table"));
  layout.available_ring[0] = kQueueSize;
  EXPECT_TRUE(is_chain_rejected({}, "exceeds its table"));
  layout.available_index = kQueueSize + 1;
  EXPECT_TRUE(is_chain_rejected({}, "overflow"));
}

TEST_F(VirtqueueTest, InvalidRingsAreRejected) {
  for (const VirtqueueOptions& options :
       std::vector<VirtqueueOptions>{{.size = 0},
                                     {.size = 6},
                                     {.size = 512},
                                     {.size = 65536},
                                     {.size = 8, .addresses = {.used_user_addr = 2}},
                                     {.size = 64, .inflight_region = inflight_region}}) {
    EXPECT_TRUE(has_error(Virtqueue::open_queue(memory, options), ErrorCode::kInvalidArgument));
  }
}

TEST_F(VirtqueueTest, EventIndexSuppressesInterruptsAcrossIndexWraparound) {
  layout.available_index = layout.used_index = UINT16_MAX;
  layout.used_event = 0;
  Virtqueue queue = open_queue();
  for (const std::uint16_t head_index : {4, 5, 6}) add_request(head_index);
  ASSERT_EQ(take_head_indexes(queue), (std::vector{4, 5, 6}));
  EXPECT_EQ(layout.available_event, 2);
  for (const std::uint16_t head_index : {4, 5, 6}) {
    queue.complete_request(head_index, 0);
    EXPECT_EQ(queue.take_interrupt_request(), head_index == 5);
  }
}

TEST_F(VirtqueueTest, CrashDuringACompletionNeitherLosesNorRepeatsARequest) {
  Virtqueue queue = open_queue();
  for (const std::uint16_t head_index : {5, 2, 0}) add_request(head_index);
  take_head_indexes(queue);
  add_request(7);

  require_value(InflightLog::open_log(inflight_region, kQueueSize, 0)).prepare_completion(2);
  queue = open_queue();
  EXPECT_EQ(take_head_indexes(queue), (std::vector{5, 2, 0, 7}));

  layout.used_index = 1;  // The guest has seen the completion, but the log has not.
  queue = open_queue();
  EXPECT_EQ(take_head_indexes(queue), (std::vector{5, 0, 7}));
}

}  // namespace
}  // namespace bootcache::vhost_user
