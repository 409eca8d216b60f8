// Tests the NBD server with libnbd, an independent client.

#include <libnbd.h>

#include <random>

#include "unit/frontend/export_fixture.h"

namespace bootcache {
namespace {

using NbdHandle = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

// The parameter selects structured replies.
class NbdServerTest : public ExportFixture, public testing::WithParamInterface<bool> {
 protected:
  NbdServerTest() : ExportFixture(FrontendProtocol::kNbd) {
    nbd_set_request_structured_replies(client, GetParam());
    nbd_set_strict_mode(client, 0);
    nbd_set_opt_mode(client, true);
    nbd_add_meta_context(client, LIBNBD_CONTEXT_BASE_ALLOCATION);
    EXPECT_EQ(nbd_connect_unix(client, socket_path.c_str()), 0) << nbd_get_error();
  }

  void open_export() { ASSERT_EQ(nbd_opt_go(client), 0) << nbd_get_error(); }

  std::int64_t start_read(std::uint64_t offset, Bytes& buffer) {
    return nbd_aio_pread(client, buffer.data(), buffer.size(), offset, {}, 0);
  }

  // Returns the request's errno value.
  int wait_for_reply(std::int64_t cookie) {
    int state = 0;
    while ((state = nbd_aio_command_completed(client, cookie)) == 0) nbd_poll(client, -1);
    return get_errno(state);
  }

  static int get_errno(int result) { return result < 0 ? nbd_get_errno() : 0; }

  NbdHandle handle{nbd_create(), nbd_close};
  nbd_handle* client = handle.get();
  Bytes page = Bytes(4096);
};

INSTANTIATE_TEST_SUITE_P(StructuredReplies, NbdServerTest, testing::Bool());

TEST_P(NbdServerTest, InfoAndListDoNotOpenTheDevice) {
  std::string names;
  const auto append_name = [](void* output, const char* name, const char*) {
    *static_cast<std::string*>(output) += name;
    return 0;
  };
  EXPECT_EQ(nbd_opt_list(client, {.callback = append_name, .user_data = &names}), 1);
  EXPECT_EQ(names, "lab-1");
  nbd_set_export_name(client, "lab-1");
  EXPECT_EQ(nbd_opt_info(client), 0);
  EXPECT_EQ(nbd_get_size(client), kDiskBytes);
  EXPECT_EQ(nbd_get_block_size(client, LIBNBD_SIZE_MINIMUM), 1);
  EXPECT_EQ(nbd_can_multi_conn(client), 1);
  EXPECT_EQ(nbd_opt_abort(client), 0);
  EXPECT_EQ(call_on_loop([&] { return disk.open_count; }), 0);
}

TEST_P(NbdServerTest, UnknownNameIsRefusedAndNegotiationContinues) {
  nbd_set_export_name(client, "lab-2");
  EXPECT_EQ(get_errno(nbd_opt_go(client)), ENOENT);
  nbd_set_export_name(client, "lab-1");
  open_export();
  EXPECT_EQ(call_on_loop([&] { return disk.last_client.pid; }), ::getpid());
}

TEST_P(NbdServerTest, DisconnectReleasesTheDeviceBeforeClosingTheSocket) {
  open_export();
  EXPECT_EQ(nbd_shutdown(client, 0), 0);
  EXPECT_EQ(call_on_loop([&] { return disk.handle_count; }), 0);
}

TEST_P(NbdServerTest, PipelinedHitsAndMissesOfEverySizeReturnTheRightBytes) {
  call_on_loop([&] { disk.cached_prefix_bytes = kDiskBytes / 2; });
  open_export();
  struct Read {
    std::uint64_t offset;
    Bytes buffer;
    std::int64_t cookie;
  };
  std::vector<Read> reads(500);
  std::mt19937_64 random(1);
  for (std::size_t index = 0; Read & read : reads) {
    read.buffer.resize(index++ % 200 == 0 ? 32 * kMiB : 1 + random() % (1U << (random() % 22)));
    read.offset = random() % (kDiskBytes - read.buffer.size());
    read.cookie = start_read(read.offset, read.buffer);
  }
  for (const Read& read : reads) {
    ASSERT_EQ(wait_for_reply(read.cookie), 0);
    EXPECT_TRUE(is_initial_content(read.offset, read.buffer)) << "offset=" << read.offset;
  }
}

TEST_P(NbdServerTest, UnalignedModificationsMatchTheModel) {
  open_export();
  Bytes expected = get_initial_content();
  for (const std::size_t length : {32 * kMiB, kBlockSize + 1, kBlockSize, 1UL}) {
    const Bytes data = make_random_bytes(length, length);
    ASSERT_EQ(nbd_pwrite(client, data.data(), length, 777, 0), 0);
    std::ranges::copy(data, &expected[777]);
  }
  ASSERT_EQ(nbd_zero(client, 1001, 5, 0), 0);
  std::fill_n(&expected[5], 1001, std::byte{0});
  ASSERT_EQ(nbd_trim(client, 9, kDiskBytes - 9, 0), 0);
  std::fill_n(&expected[kDiskBytes - 9], 9, std::byte{0});
  EXPECT_TRUE(call_on_loop([&] { return to_text(disk.content) == to_text(expected); }));
  EXPECT_EQ(call_on_loop([&] { return disk.flush_count; }), 0);
}

TEST_P(NbdServerTest, FlushAndFuaReachTheDevice) {
  open_export();
  EXPECT_EQ(nbd_flush(client, 0), 0);
  EXPECT_EQ(nbd_pwrite(client, page.data(), page.size(), 0, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(nbd_zero(client, kDiskBytes, 0, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(nbd_trim(client, kDiskBytes, 0, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(nbd_pread(client, page.data(), page.size(), 0, LIBNBD_CMD_FLAG_FUA), 0);
  EXPECT_EQ(call_on_loop([&] { return disk.flush_count; }), 4);
}

TEST_P(NbdServerTest, InvalidRequestsGetTheSpecifiedErrorAndTheConnectionSurvives) {
  open_export();
  EXPECT_EQ(get_errno(nbd_pread(client, page.data(), 2, kDiskBytes - 1, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pread(client, page.data(), 2, UINT64_MAX, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pread(client, page.data(), 0, 0, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pwrite(client, page.data(), 512, 0, 1U << 15U)), EINVAL);
  EXPECT_EQ(get_errno(nbd_pwrite(client, get_initial_content().data(), kMiB, kDiskBytes - 1, 0)),
            ENOSPC);
  EXPECT_EQ(get_errno(nbd_zero(client, 2, kDiskBytes - 1, 0)), ENOSPC);
  EXPECT_EQ(get_errno(nbd_trim(client, 2, kDiskBytes - 1, 0)), EINVAL);
  EXPECT_EQ(get_errno(nbd_zero(client, 2, 0, LIBNBD_CMD_FLAG_FAST_ZERO | LIBNBD_CMD_FLAG_NO_HOLE)),
            ENOTSUP);
  EXPECT_EQ(call_on_loop([&] { return disk.operation_count; }), 0);
  EXPECT_EQ(wait_for_reply(start_read(0, page)), 0);
  EXPECT_TRUE(is_initial_content(0, page));
}

TEST_P(NbdServerTest, DeviceErrorsBecomeErrorReplies) {
  open_export();
  call_on_loop([&] {
    disk.io_error = {ErrorCode::kNoSpace, "overlay limit"};
    disk.io_error_offset = kBlockSize;
  });
  EXPECT_EQ(get_errno(nbd_pwrite(client, get_initial_content().data(), kMiB, 0, 0)), ENOSPC);
  call_on_loop([&] { disk.io_error = {ErrorCode::kCorruption, "fingerprint mismatch"}; });
  EXPECT_EQ(wait_for_reply(start_read(kBlockSize, page)), EIO);
  EXPECT_EQ(get_errno(nbd_flush(client, 0)), EIO);
  EXPECT_EQ(wait_for_reply(start_read(0, page)), 0);
}

TEST_P(NbdServerTest, ErrorLateInALargeReadFailsItAndDisconnectsOnlySimpleReplyClients) {
  open_export();
  call_on_loop([&] {
    disk.io_error = {ErrorCode::kCorruption, "fingerprint mismatch"};
    disk.io_error_offset = 7 * kMiB;
  });
  Bytes buffer(8 * kMiB);
  EXPECT_NE(wait_for_reply(start_read(0, buffer)), 0);
  EXPECT_EQ(nbd_aio_is_ready(client) == 1, GetParam());
}

TEST_P(NbdServerTest, HitIsAnsweredBeforeAnEarlierMiss) {
  open_export();
  call_on_loop([&] {
    disk.cached_prefix_bytes = kMiB;
    disk.set_paused(true);
  });
  Bytes miss_buffer(512);
  const std::int64_t miss = start_read(kMiB, miss_buffer);
  EXPECT_EQ(wait_for_reply(start_read(0, page)), 0);
  call_on_loop([&] { disk.set_paused(false); });
  EXPECT_EQ(wait_for_reply(miss), 0);
}

TEST_P(NbdServerTest, DeviceOutlivesADepartedClientsRequest) {
  open_export();
  call_on_loop([&] { disk.set_paused(true); });
  start_read(0, page);
  handle.reset();
  ASSERT_TRUE(wait_until([&] { return disk.operation_count == 1; }));
  EXPECT_EQ(call_on_loop([&] { return disk.handle_count; }), 1);
  call_on_loop([&] { disk.set_paused(false); });
  EXPECT_TRUE(wait_until([&] { return disk.handle_count == 0; }));
}

TEST_P(NbdServerTest, DisconnectionCancelsMoreStalledReadsThanTheServerAccepts) {
  open_export();
  call_on_loop([&] { disk.outage_offset = 0; });
  for (int count = 0; count < 100; ++count) start_read(0, page);
  ASSERT_TRUE(wait_until([&] { return disk.operation_count >= 64; }));
  handle.reset();
  EXPECT_TRUE(wait_until([&] { return disk.handle_count == 0; }));
}

TEST_P(NbdServerTest, StopClosesTheConnectionOfAStalledReadWithoutAnErrorReply) {
  open_export();
  call_on_loop([&] { disk.outage_offset = 0; });
  const std::int64_t cookie = start_read(0, page);
  ASSERT_TRUE(wait_until([&] { return disk.operation_count == 1; }));
  stop_export().wait();
  EXPECT_EQ(wait_for_reply(cookie), ENOTCONN);
}

TEST_P(NbdServerTest, StalledReadsBlockNeitherOtherReadsNorWrites) {
  open_export();
  call_on_loop([&] { disk.outage_offset = 4 * kMiB; });
  std::vector<Bytes> buffers(12, Bytes(2 * kMiB));
  std::vector<std::int64_t> cookies;
  cookies.reserve(buffers.size());
  for (Bytes& buffer : buffers) cookies.push_back(start_read(4 * kMiB, buffer));
  Bytes available_bytes(kMiB);
  EXPECT_EQ(wait_for_reply(start_read(0, available_bytes)), 0);
  EXPECT_TRUE(is_initial_content(0, available_bytes));
  EXPECT_EQ(nbd_pwrite(client, available_bytes.data(), kMiB, kMiB, 0), 0);
  call_on_loop([&] { disk.outage_offset = UINT64_MAX; });
  for (const std::int64_t cookie : cookies) EXPECT_EQ(wait_for_reply(cookie), 0);
  for (const Bytes& buffer : buffers) EXPECT_TRUE(is_initial_content(4 * kMiB, buffer));
}

TEST_P(NbdServerTest, StopCompletesRequestsInProgress) {
  open_export();
  call_on_loop([&] { disk.set_paused(true); });
  const std::int64_t cookie = start_read(0, page);
  ASSERT_TRUE(wait_until([&] { return disk.operation_count == 1; }));
  const std::future<void> stopped = stop_export();
  EXPECT_EQ(stopped.wait_for(0s), std::future_status::timeout);
  call_on_loop([&] { disk.set_paused(false); });
  EXPECT_EQ(wait_for_reply(cookie), 0);
  stopped.wait();
  EXPECT_EQ(call_on_loop([&] { return disk.handle_count; }), 0);
}

TEST_P(NbdServerTest, BlockStatusReportsZeroExtentsIfRepliesAreStructured) {
  open_export();
  ASSERT_EQ(nbd_can_meta_context(client, LIBNBD_CONTEXT_BASE_ALLOCATION) == 1, GetParam());
  if (!GetParam()) return;
  ASSERT_EQ(nbd_zero(client, kMiB, kMiB, 0), 0);
  using Entries = std::vector<std::uint32_t>;
  Entries entries;
  const auto store_entries = [](void* output, const char*, std::uint64_t, std::uint32_t* values,
                                std::size_t count, int*) {
    static_cast<Entries*>(output)->assign(values, values + count);
    return 0;
  };
  const nbd_extent_callback callback{.callback = store_entries, .user_data = &entries};
  ASSERT_EQ(nbd_block_status(client, 3 * kMiB, 0, callback, 0), 0);
  EXPECT_EQ(entries, (Entries{kMiB, 0, kMiB, LIBNBD_STATE_HOLE | LIBNBD_STATE_ZERO, kMiB, 0}));
  ASSERT_EQ(nbd_block_status(client, 3 * kMiB, 0, callback, LIBNBD_CMD_FLAG_REQ_ONE), 0);
  EXPECT_EQ(entries, (Entries{kMiB, 0}));
}

}  // namespace
}  // namespace bootcache
