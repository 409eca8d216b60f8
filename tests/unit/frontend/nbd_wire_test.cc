// Tests the NBD server with byte sequences that libnbd cannot send.

#include <sys/socket.h>

#include "frontend/nbd/protocol.h"
#include "unit/frontend/export_fixture.h"

namespace bootcache::nbd {
namespace {

class WireClient {
 public:
  explicit WireClient(const std::string& socket_path,
                      std::uint32_t flags = kClientFlagFixedNewstyle)
      : socket_(require_value(connect_to_unix(socket_path))) {
    EXPECT_EQ(receive_value<ServerGreeting>().magic, kGreetingMagic);
    send_value(ClientGreeting{.flags = flags});
  }

  void send_bytes(ByteSpan bytes) {
    ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  void send_value(const Encodable auto& value) { send_bytes(view_object_bytes(value)); }
  void close_output() { ::shutdown(socket_.get(), SHUT_WR); }

  // The result is short if the server closes the connection.
  Bytes receive_bytes(std::size_t length) {
    Bytes bytes(length);
    if (length == 0) return bytes;
    bytes.resize(std::max<ssize_t>(::recv(socket_.get(), bytes.data(), length, MSG_WAITALL), 0));
    return bytes;
  }

  template <Encodable T>
  T receive_value() {
    return ByteReader(receive_bytes(sizeof(T))).read_value<T>();
  }

  bool is_disconnected() { return receive_bytes(1).empty(); }

  // Returns the type and payload of the first reply.
  std::pair<std::uint32_t, std::string> send_option(std::uint32_t option, ByteSpan payload) {
    send_value(
        OptionHeader{.option = option, .length = static_cast<std::uint32_t>(payload.size())});
    send_bytes(payload);
    const auto header = receive_value<OptionReplyHeader>();
    return {header.type, std::string(to_text(receive_bytes(header.length)))};
  }

  void open_export() {
    send_value(OptionHeader{.option = kOptionExportName});
    EXPECT_NE(receive_value<ExportNameReply>().transmission_flags & kFlagSendFua, 0);
    EXPECT_EQ(receive_bytes(kExportNamePaddingBytes), Bytes(kExportNamePaddingBytes));
  }

 private:
  FileDescriptor socket_;
};

class NbdWireTest : public ExportFixture {
 protected:
  NbdWireTest() : ExportFixture(FrontendProtocol::kNbd) {}

  void expect_read_reply(std::size_t length) {
    EXPECT_EQ(client.receive_value<SimpleReplyHeader>().magic, kSimpleReplyMagic);
    const Bytes data = client.receive_bytes(length);
    EXPECT_EQ(data.size(), length);
    EXPECT_TRUE(is_initial_content(0, data));
  }

  WireClient client{socket_path};
};

TEST_F(NbdWireTest, InvalidOptionsGetErrorsAndNegotiationContinues) {
  EXPECT_EQ(client.send_option(999, Bytes(kMiB)).first, kOptionErrorUnsupported);
  EXPECT_EQ(client.send_option(kOptionStartTls, {}).first, kOptionErrorUnsupported);
  EXPECT_EQ(client.send_option(kOptionGo, Bytes(kMiB)).first, kOptionErrorTooBig);
  EXPECT_EQ(client.send_option(kOptionGo, Bytes(5)).first, kOptionErrorInvalid);
  EXPECT_EQ(client.send_option(kOptionGo, Bytes(7)).first, kOptionErrorInvalid);
  EXPECT_EQ(client.send_option(kOptionInfo, Bytes(6, std::byte{0xff})).first, kOptionErrorInvalid);
  EXPECT_EQ(client.send_option(kOptionList, Bytes(1)).first, kOptionErrorInvalid);
  EXPECT_EQ(client.send_option(kOptionSetMetaContext, Bytes(8)).first, kOptionErrorInvalid);
  client.open_export();
}

TEST_F(NbdWireTest, RefusalCarriesTheProvidersMessageAsValidUtf8) {
  call_on_loop([&] { disk.open_error = {ErrorCode::kCorruption, "/caf\xe9 is missing"}; });
  const auto [type, message] = client.send_option(kOptionGo, Bytes(6));
  EXPECT_EQ(type, kOptionErrorUnknownExport);
  EXPECT_EQ(message, "/caf? is missing");
  client.send_value(OptionHeader{.option = kOptionExportName});
  EXPECT_TRUE(client.is_disconnected());
}

TEST_F(NbdWireTest, UnknownClientFlagOrOptionMagicDisconnects) {
  EXPECT_TRUE(WireClient(socket_path, /*flags=*/0x80).is_disconnected());
  client.send_value(OptionHeader{.magic = 1});
  EXPECT_TRUE(client.is_disconnected());
}

TEST_F(NbdWireTest, BadRequestMagicOrOversizedWriteDisconnects) {
  for (const RequestHeader& request :
       {RequestHeader{.magic = 1},
        RequestHeader{.type = kCommandWrite, .length = kMaxPayloadBytes + 1}}) {
    WireClient invalid_client(socket_path);
    invalid_client.open_export();
    invalid_client.send_value(request);
    EXPECT_TRUE(invalid_client.is_disconnected());
  }
}

TEST_F(NbdWireTest, UnknownCommandOrOversizedReadGetsEinval) {
  client.open_export();
  for (const RequestHeader& request : {RequestHeader{.type = 99, .length = 1},
                                       RequestHeader{.type = kCommandBlockStatus, .length = 1},
                                       RequestHeader{.length = kMaxPayloadBytes + 1}}) {
    client.send_value(request);
    EXPECT_EQ(client.receive_value<SimpleReplyHeader>().error, kErrorInvalid);
  }
}

TEST_F(NbdWireTest, RequestSentOneByteAtATimeIsServed) {
  client.open_export();
  const RequestHeader request{.length = 512};
  for (const std::byte byte : view_object_bytes(request)) {
    client.send_value(byte);
    call_on_loop([] {});
  }
  expect_read_reply(512);
}

TEST_F(NbdWireTest, TruncatedWriteChangesNothing) {
  client.open_export();
  // The blocked loop sees the bytes and the end of input as one event.
  call_on_loop([&] {
    client.send_value(RequestHeader{.type = kCommandWrite, .length = 4096});
    client.send_bytes(Bytes(100));
    client.close_output();
  });
  EXPECT_TRUE(client.is_disconnected());
  EXPECT_EQ(call_on_loop([&] { return disk.operation_count; }), 0);
}

TEST_F(NbdWireTest, BufferedModificationsOfAClosedConnectionAreDiscarded) {
  for (const std::uint16_t type : {kCommandWrite, kCommandWriteZeroes, kCommandTrim}) {
    std::optional<WireClient> closed_client(socket_path);
    closed_client->open_export();
    call_on_loop([&] {
      closed_client->send_value(RequestHeader{.type = type, .length = 512});
      if (type == kCommandWrite) closed_client->send_bytes(Bytes(512));
      closed_client.reset();
    });
    ASSERT_TRUE(wait_until([&] { return disk.handle_count == 0; }));
    EXPECT_EQ(call_on_loop([&] { return disk.operation_count; }), 0) << "type=" << type;
  }
}

TEST_F(NbdWireTest, WritesBeforeADisconnectRequestApplyWithOrWithoutAnotherClient) {
  constexpr std::uint32_t kWriteBytes = 4096;
  constexpr std::uint64_t kWriteCount = 16;
  for (const bool has_other_client : {false, true}) {
    if (has_other_client) {
      client = WireClient(socket_path);
      client.open_export();
    } else {
      client.close_output();
      ASSERT_TRUE(client.is_disconnected());
    }
    std::optional<WireClient> closed_client(socket_path);
    closed_client->open_export();
    call_on_loop([&] {
      disk.operation_count = 0;
      for (std::uint64_t index = 0; index < kWriteCount; ++index) {
        closed_client->send_value(RequestHeader{.type = kCommandWrite, .length = kWriteBytes});
        closed_client->send_bytes(Bytes(kWriteBytes));
      }
      closed_client->send_value(RequestHeader{.type = kCommandDisconnect});
      closed_client.reset();
    });
    ASSERT_TRUE(wait_until([&] { return disk.handle_count == (has_other_client ? 1 : 0); }));
    EXPECT_EQ(call_on_loop([&] { return disk.operation_count; }), kWriteCount);
  }
}

TEST_F(NbdWireTest, WritesBeforeADisconnectRequestNeverReplaceALaterWriteOfAnOpenConnection) {
  constexpr std::uint32_t kWriteBytes = 512;
  constexpr std::uint64_t kWriteCount = 100;
  Bytes requests;
  ByteWriter writer(requests);
  for (std::uint64_t index = 0; index < kWriteCount; ++index) {
    writer.write_value(RequestHeader{.type = kCommandWrite, .length = kWriteBytes});
    writer.write_bytes(Bytes(kWriteBytes, std::byte{2}));
  }
  writer.write_value(RequestHeader{.type = kCommandDisconnect});
  client.open_export();
  const auto check_order = [&](std::uint16_t type, std::size_t closed_count) {
    SCOPED_TRACE(fmt::format("type={} closed_count={}", type, closed_count));
    const Bytes later_bytes(kWriteBytes, type == kCommandWrite ? std::byte{1} : std::byte{0});
    const RequestHeader later_request{.type = type, .length = kWriteBytes};
    const ByteSpan header = view_object_bytes(later_request);
    std::vector<WireClient> closed_clients;
    closed_clients.reserve(closed_count);
    while (closed_clients.size() < closed_count)
      closed_clients.emplace_back(socket_path).open_export();
    call_on_loop([&] {
      disk.operation_count = 0;
      // The event loop then reports this socket before the closed ones.
      client.send_bytes(header.first(1));
      for (WireClient& closed_client : closed_clients) closed_client.send_bytes(requests);
      closed_clients.clear();
      client.send_bytes(header.subspan(1));
      if (type == kCommandWrite) client.send_bytes(later_bytes);
    });
    EXPECT_EQ(client.receive_value<SimpleReplyHeader>().error, kErrorNone);
    ASSERT_TRUE(wait_until([&] { return disk.handle_count == 1; }));
    EXPECT_EQ(call_on_loop([&] { return disk.operation_count; }), closed_count * kWriteCount + 1);
    EXPECT_TRUE(call_on_loop(
        [&] { return std::ranges::equal(disk.get_range({0, kWriteBytes}), later_bytes); }));
  };
  for (const std::uint16_t type : {kCommandWrite, kCommandWriteZeroes, kCommandTrim}) {
    for (const std::size_t closed_count : {1, 2}) check_order(type, closed_count);
  }
}

TEST_F(NbdWireTest, WriteOfAHalfClosedConnectionIsServed) {
  client.open_export();
  call_on_loop([&] {
    client.send_value(RequestHeader{.type = kCommandWrite, .length = 512});
    client.send_bytes(Bytes(512));
    client.close_output();
  });
  EXPECT_EQ(client.receive_value<SimpleReplyHeader>().magic, kSimpleReplyMagic);
  EXPECT_TRUE(call_on_loop([&] { return is_all_zero(disk.get_range({0, 512})); }));
}

TEST_F(NbdWireTest, ClientsThatNeverReadBlockNeitherOthersNorStop) {
  constexpr std::size_t kStalledClientCount = 40;
  call_on_loop([&] { disk.cached_prefix_bytes = kMiB; });
  std::vector<WireClient> stalled_clients;
  for (std::size_t index = 0; index < kStalledClientCount; ++index) {
    stalled_clients.emplace_back(socket_path).open_export();
    const std::vector requests(1000,
                               RequestHeader{.length = index % 2 == 0 ? kMaxPayloadBytes : 65536U});
    stalled_clients.back().send_bytes(std::as_bytes(std::span(requests)));
  }
  client.open_export();
  client.send_value(RequestHeader{.length = kMaxPayloadBytes});
  expect_read_reply(kMaxPayloadBytes);
  // Each socket buffer holds 2 MiB, and the shared budget is 20 MiB.
  EXPECT_LE(call_on_loop([&] { return disk.read_byte_count; }),
            kMaxPayloadBytes + kStalledClientCount * (2 * kMiB + 3 * kBlockSize) + 20 * kMiB);
  stop_export().wait();
  EXPECT_EQ(call_on_loop([&] { return disk.handle_count; }), 0);
}

}  // namespace
}  // namespace bootcache::nbd
