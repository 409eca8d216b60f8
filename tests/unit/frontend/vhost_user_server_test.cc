#include <random>
#include <set>

#include "bench/replay/virtio_driver.h"
#include "common/async/async.h"
#include "common/os/memory_file.h"
#include "unit/frontend/export_fixture.h"

namespace bootcache::vhost_user {
namespace {

using bench::VirtioCompletion;
using bench::VirtioDriver;
using bench::VirtioDriverOptions;
using bench::VirtioRequest;

class VhostUserServerTest : public ExportFixture,
                            public testing::WithParamInterface<VirtioDriverOptions> {
 protected:
  static constexpr std::uint64_t kSectorCount = kDiskBytes / kSectorSize;

  VhostUserServerTest() : ExportFixture(FrontendProtocol::kVhostUser) {}

  Status connect_driver() {
    return run_until_complete(guest_loop, driver.connect_to_backend(socket_path));
  }

  Result<VirtioCompletion> wait_for_completion() {
    return run_until_complete(guest_loop, driver.wait_for_completion());
  }

  // Uses slot 0, and returns the status.
  int execute_request(const VirtioRequest& request, ByteSpan data = {}) {
    std::ranges::copy(data, driver.get_data(0).begin());
    driver.submit_request(0, request);
    return require_value(wait_for_completion()).status;
  }

  int erase_sectors(std::uint32_t type, const virtio_blk_discard_write_zeroes& segment) {
    return execute_request({.type = type, .data_length = sizeof(segment)},
                           view_object_bytes(segment));
  }

  // Returns whether the server answers the message on a new connection, rather than closing it.
  bool is_message_accepted(MessageType type, const Encodable auto& payload, int descriptor = -1) {
    SharedBufferBudget budget;
    SocketStream stream(guest_loop, require_value(connect_to_unix(socket_path)), budget);
    require_value(send_message(stream, {.type = type, .flags = kVersion | kFlagNeedReply},
                               view_object_bytes(payload), descriptor));
    return require_value(run_until_complete(guest_loop, receive_message(stream))).has_value();
  }

  AsioEventLoop guest_loop;
  VirtioDriver driver{guest_loop, GetParam()};
};

// Like QEMU 10.0.13, the last driver uses larger rings than it announces.
INSTANTIATE_TEST_SUITE_P(
    Drivers, VhostUserServerTest,
    testing::Values(VirtioDriverOptions{.queue_count = 4, .optional_features = 0},
                    VirtioDriverOptions{.queue_count = 4},
                    VirtioDriverOptions{.queue_count = 4, .announced_queue_size = 16}));

TEST_P(VhostUserServerTest, FullQueuesOfHitsAndMissesReturnTheRightBytes) {
  call_on_loop([&] { disk.cached_prefix_bytes = kDiskBytes / 2; });
  require_value(connect_driver());
  EXPECT_EQ(driver.get_size_bytes(), kDiskBytes);
  std::mt19937 random(1);
  std::array<VirtioRequest, VirtioDriver::kSlotCount> requests;
  const auto submit_read = [&](std::uint16_t slot_index) {
    VirtioRequest& request = requests.at(slot_index);
    request.data_length = (1 + random() % (1U << (random() % 10))) * kSectorSize;
    request.sector = random() % (kSectorCount - request.data_length / kSectorSize);
    driver.submit_request(slot_index, request);
  };
  for (std::uint16_t slot_index = 0; slot_index < VirtioDriver::kSlotCount; ++slot_index)
    submit_read(slot_index);
  for (int count = 0; count < 3000; ++count) {
    const auto [slot_index, status] = require_value(wait_for_completion());
    const VirtioRequest& request = requests.at(slot_index);
    ASSERT_EQ(status, VIRTIO_BLK_S_OK);
    ASSERT_TRUE(is_initial_content(request.sector * kSectorSize,
                                   driver.get_data(slot_index).first(request.data_length)));
    submit_read(slot_index);
  }
}

TEST_P(VhostUserServerTest, ModificationsAreReadBack) {
  require_value(connect_driver());
  Bytes expected = make_random_bytes(5 * kMiB, 2);
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_OUT, 3, 5 * kMiB}, expected), VIRTIO_BLK_S_OK);
  EXPECT_EQ(erase_sectors(VIRTIO_BLK_T_WRITE_ZEROES, {.sector = 4, .num_sectors = 2}),
            VIRTIO_BLK_S_OK);
  EXPECT_EQ(erase_sectors(VIRTIO_BLK_T_DISCARD, {.sector = 6, .num_sectors = 1}), VIRTIO_BLK_S_OK);
  std::fill_n(&expected[kSectorSize], 3 * kSectorSize, std::byte{0});
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_IN, 3, 5 * kMiB}, Bytes(5 * kMiB)), VIRTIO_BLK_S_OK);
  EXPECT_TRUE(to_text(driver.get_data(0)).starts_with(to_text(expected)));
}

TEST_P(VhostUserServerTest, GuestWithoutTheFlushFeatureGetsWriteThrough) {
  require_value(connect_driver());
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_OUT, 0, 512}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(execute_request({.type = VIRTIO_BLK_T_FLUSH}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(call_on_loop([&] { return disk.flush_count; }),
            GetParam().optional_features == 0 ? 2 : 1);
}

TEST_P(VhostUserServerTest, SerialNumberIsTheDesktopId) {
  require_value(connect_driver());
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_GET_ID, 0, VIRTIO_BLK_ID_BYTES}), VIRTIO_BLK_S_OK);
  EXPECT_EQ(to_text(driver.get_data(0).first(6)), std::string_view("lab-1\0", 6));
}

TEST_P(VhostUserServerTest, InvalidAndFailedRequestsGetAnErrorStatus) {
  require_value(connect_driver());
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_IN, kSectorCount - 1, 1024}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_OUT, 1ULL << 55U, 512}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_OUT, 0, 100}), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(execute_request({.type = 99}), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(erase_sectors(VIRTIO_BLK_T_DISCARD, {.num_sectors = 1, .flags = 1}),
            VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(erase_sectors(VIRTIO_BLK_T_DISCARD, {.sector = kSectorCount, .num_sectors = 1}),
            VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(call_on_loop([&] { return disk.operation_count; }), 0);
  call_on_loop([&] { disk.io_error = {ErrorCode::kNoSpace, "overlay limit"}; });
  EXPECT_EQ(execute_request({VIRTIO_BLK_T_OUT, 0, 512}), VIRTIO_BLK_S_IOERR);
}

TEST_P(VhostUserServerTest, RestartResubmitsExactlyTheUncompletedRequests) {
  call_on_loop([&] {
    disk.cached_prefix_bytes = kMiB;
    disk.set_paused(true);
  });
  require_value(connect_driver());
  // Slots 0 to 7 miss, and the later slots 8 to 15 complete before them.
  for (std::uint16_t slot_index = 0; slot_index < 16; ++slot_index) {
    driver.submit_request(slot_index,
                          {VIRTIO_BLK_T_IN, slot_index < 8 ? kMiB / kSectorSize : 0, 4096});
  }
  for (int count = 0; count < 8; ++count)
    EXPECT_GE(require_value(wait_for_completion()).slot_index, 8);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    destroy_export();
    EXPECT_TRUE(has_error(wait_for_completion(), ErrorCode::kUnavailable));
    start_export();
    require_value(connect_driver());
  }
  const std::future<void> stopped = stop_export();
  call_on_loop([&] { disk.set_paused(false); });
  std::multiset<int> slot_indexes;
  while (const Result<VirtioCompletion> completion = wait_for_completion()) {
    slot_indexes.insert(completion->slot_index);
    EXPECT_TRUE(is_initial_content(kMiB, driver.get_data(completion->slot_index).first(4096)));
  }
  EXPECT_EQ(slot_indexes, (std::multiset{0, 1, 2, 3, 4, 5, 6, 7}));
  stopped.wait();
}

TEST_P(VhostUserServerTest, TruncatedGuestMemoryCausesNeitherACrashNorAWriteOfZeroes) {
  call_on_loop([&] { disk.set_paused(true); });
  require_value(connect_driver());
  std::ranges::copy(ByteSpan(get_initial_content()).first(kMiB), driver.get_data(0).begin());
  driver.submit_request(0, {VIRTIO_BLK_T_OUT, 0, kMiB});
  driver.submit_request(1, {VIRTIO_BLK_T_IN, 0, kMiB});
  ASSERT_TRUE(wait_until([&] { return disk.operation_count == 2; }));
  ASSERT_EQ(::ftruncate(driver.get_memory_file().get(), 0), 0);
  call_on_loop([&] { disk.set_paused(false); });
  stop_export().wait();
  EXPECT_TRUE(call_on_loop([&] { return is_initial_content(0, disk.content); }));
}

TEST_P(VhostUserServerTest, InvalidMessageClosesOnlyItsConnection) {
  const FileDescriptor file = require_value(create_memory_file("short"));
  EXPECT_TRUE(is_message_accepted(MessageType::kSetVringSize, vhost_vring_state{255, 128}));
  EXPECT_FALSE(is_message_accepted(MessageType::kSetVringSize, vhost_vring_state{256, 128}));
  EXPECT_FALSE(is_message_accepted(MessageType{999}, 0UL));
  EXPECT_FALSE(is_message_accepted(MessageType::kSetFeatures, 0U));
  EXPECT_FALSE(is_message_accepted(MessageType::kSetFeatures, std::array<char, 5000>{}));
  EXPECT_FALSE(
      is_message_accepted(MessageType::kSetMemoryTable, MemoryTableHeader{.region_count = 1}));
  EXPECT_FALSE(is_message_accepted(MessageType::kSetVringCall, 0UL, file.get()));
  EXPECT_FALSE(is_message_accepted(MessageType::kSetInflightFd, InflightDescription{.size = kMiB},
                                   file.get()));
  EXPECT_TRUE(connect_driver());
}

TEST_P(VhostUserServerTest, WriteToTheConfigurationSpaceKeepsTheConnection) {
  const std::array<std::uint32_t, 4> header_and_value = {offsetof(virtio_blk_config, wce), 4, 0, 1};
  EXPECT_TRUE(is_message_accepted(MessageType::kSetConfig, header_and_value));
}

TEST_P(VhostUserServerTest, ConnectionWithoutAMessageDoesNotOpenTheDevice) {
  require_value(connect_to_unix(socket_path)).reset();
  require_value(connect_driver());
  EXPECT_EQ(call_on_loop([&] { return disk.open_count; }), 1);
}

TEST_P(VhostUserServerTest, SecondClientIsRefusedAndTheFirstContinues) {
  require_value(connect_driver());
  EXPECT_FALSE(is_message_accepted(MessageType::kSetFeatures, 0UL));
  EXPECT_EQ(execute_request({.type = VIRTIO_BLK_T_FLUSH}), VIRTIO_BLK_S_OK);
}

TEST_P(VhostUserServerTest, SilentConnectionDoesNotExcludeAClient) {
  const FileDescriptor silent_socket = require_value(connect_to_unix(socket_path));
  require_value(connect_driver());
  EXPECT_EQ(execute_request({.type = VIRTIO_BLK_T_FLUSH}), VIRTIO_BLK_S_OK);
}

TEST_P(VhostUserServerTest, NegotiationDoesNotDependOnTheDevice) {
  call_on_loop([&] { disk.open_error = {ErrorCode::kIoError, "fdatasync failed"}; });
  EXPECT_TRUE(is_message_accepted(MessageType::kGetFeatures, 0UL));
}

TEST_P(VhostUserServerTest, StopLeavesAStalledReadToTheNextConnection) {
  require_value(connect_driver());
  call_on_loop([&] { disk.outage_offset = 0; });
  driver.submit_request(0, {.type = VIRTIO_BLK_T_IN, .data_length = kSectorSize});
  ASSERT_TRUE(wait_until([&] { return disk.operation_count > 0; }));
  stop_export().wait();
  call_on_loop([&] { disk.outage_offset = UINT64_MAX; });
  start_export();
  require_value(connect_driver());
  EXPECT_EQ(require_value(wait_for_completion()).status, VIRTIO_BLK_S_OK);
  EXPECT_TRUE(is_initial_content(0, driver.get_data(0).first(kSectorSize)));
}

TEST_P(VhostUserServerTest, RefusedOpenClosesTheConnection) {
  call_on_loop([&] { disk.open_error = {ErrorCode::kCorruption, "overlay is missing"}; });
  EXPECT_TRUE(has_error(connect_driver(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace bootcache::vhost_user
