#include <gmock/gmock.h>
#include <sys/socket.h>

#include <filesystem>
#include <set>
#include <thread>

#include "cluster/rpc/rpc_client.h"
#include "cluster/transport/cluster_key.h"
#include "cluster/transport/message_stream.h"
#include "common/async/async.h"
#include "common/os/socket.h"
#include "support/memory_block_service.h"
#include "support/message_bytes.h"

namespace bootcache {
namespace {

constexpr Duration kTestTimeout = 60s;

Task<Result<std::string>> echo_argument(std::string argument) { co_return argument; }

Result<ClusterKeys> prune_key_file(const std::string& path) {
  return remove_old_keys(path, require_value(load_key_file(path)).front());
}

// Real sockets on loopback. The tests use RpcClient, which has no heartbeat timeout, so that a slow
// machine cannot fail them.
class TlsNetworkTest : public testing::Test {
 protected:
  TlsNetworkTest() {
    require_value(create_key_file(server_key_path));
    copy_key_file(server_key_path, client_key_path);
    methods["echo"] = echo_argument;
    server = require_value(start_rpc_server(runtime, *server_network, address, methods, &service));
    client.emplace(loop, *client_network, address);
  }

  void TearDown() override { workers.stop_threads(); }

  static void copy_key_file(const std::string& source, const std::string& destination) {
    std::filesystem::copy_file(source, destination,
                               std::filesystem::copy_options::overwrite_existing);
  }

  void wait_for_key_reload() {
    const TimePoint deadline = loop.get_time() + kTestTimeout;
    for (const auto& [network, path] : {std::pair(server_network.get(), server_key_path),
                                        std::pair(client_network.get(), client_key_path)}) {
      std::vector<std::string> expected_ids;
      for (const ClusterKey& key : require_value(load_key_file(path)))
        expected_ids.push_back(key.compute_id());
      while (network->get_key_ids() != expected_ids) ASSERT_LT(loop.get_time(), deadline);
    }
  }

  static MethodCall make_echo_call(std::string argument = "text") {
    return {.method = "echo", .argument = std::move(argument), .timeout = kTestTimeout};
  }

  Result<std::string> call_echo(const Endpoint& endpoint, std::string argument = "text") {
    return run_until_complete(
        loop, call_method(loop, *client_network, endpoint, make_echo_call(std::move(argument))));
  }

  Task<> expect_block(BlockRequest request, ReadClass read_class) {
    Demand demand({.read_class = read_class});
    MessageBody body =
        require_value(co_await client->send_request(FetchRequest{.block = request}, demand));
    EXPECT_EQ(
        require_value(take_reply<BlockReply>(std::move(body))).fetched.block.get_fingerprint(),
        request.fingerprint);
  }

  template <typename T>
  static Task<bool> wait_for_future(Future<T> future) {
    co_return co_await future.wait_until_ready(kTestTimeout);
  }

  // A method that outlasts the test.
  Task<Result<std::string>> wait_after_signal(Future<> signal) {
    signal.set_value();
    co_await sleep_for(loop, 10 * kTestTimeout);
    co_return "";
  }

  // Returns the number of bytes that arrive before the server closes the connection.
  Task<std::size_t> receive_until_closed(FileDescriptor descriptor) {
    AsyncSocket socket(loop, std::move(descriptor));
    Bytes buffer(kBlockSize);
    for (std::size_t total_length = 0;;) {
      co_await socket.wait_until_readable();
      const Result<std::size_t> length = socket.receive_bytes(buffer);
      if (!length) co_return total_length;
      total_length += *length;
    }
  }

  // Requests a block repeatedly without reading a reply, until the connection fails.
  Task<Status> request_without_reading(BlockRequest request) {
    MessageStream stream(
        std::make_unique<AsyncSocket>(loop, require_value(connect_to_tcp(address))));
    require_value(co_await stream.authenticate_peer(TlsSession::Role::kClient,
                                                    require_value(load_key_file(client_key_path))));
    while (true) {
      CO_TRY(stream.send_batch([&] { return Message{1, FetchRequest{.block = request}}; }));
      co_await stream.wait_until_writable();
    }
  }

  TemporaryDirectory directory;
  std::string server_key_path = directory.get_path() + "/server.key";
  std::string client_key_path = directory.get_path() + "/client.key";
  AsioEventLoop loop;
  EventLoopPool workers{"worker", 2};
  Random random{1};
  Metrics metrics;
  Runtime runtime{loop, random, metrics};
  std::unique_ptr<Network> server_network = make_tls_network(loop, workers, server_key_path);
  std::unique_ptr<Network> client_network = make_tls_network(loop, workers, client_key_path);
  MemoryBlockService service{loop};
  MethodTable methods;
  FileDescriptor reserved_port = require_value(reserve_loopback_port());
  NetworkAddress address{"127.0.0.1", require_value(get_local_port(reserved_port))};
  std::unique_ptr<RpcServer> server;
  std::optional<RpcClient> client;
};

TEST_F(TlsNetworkTest, IdleServerDoesNotRunMethodsOnItsConnectionThreads) {
  std::set<std::thread::id> thread_ids;
  methods["echo"] = [&](std::string argument) {
    thread_ids.insert(std::this_thread::get_id());
    return echo_argument(std::move(argument));
  };
  for (int count = 0; count < 10; ++count) {
    require_value(run_until_complete(loop, client->call_method(make_echo_call())));
  }
  EXPECT_THAT(thread_ids, testing::ElementsAre(std::this_thread::get_id()));
}

TEST_F(TlsNetworkTest, IdleServerRunsHintsOnItsConnectionThreads) {
  std::thread::id thread_id;
  methods[kHintMethod] = [&](std::string argument) {
    thread_id = std::this_thread::get_id();
    return echo_argument(std::move(argument));
  };
  // A hint that finds the main loop busy runs on the main thread.
  const TimePoint deadline = loop.get_time() + kTestTimeout;
  do {
    ASSERT_LT(loop.get_time(), deadline);
    require_value(run_until_complete(
        loop, client->call_method({.method = kHintMethod, .timeout = kTestTimeout})));
  } while (thread_id == std::this_thread::get_id());
}

TEST_F(TlsNetworkTest, ConcurrentHitsAndMissesShareOneConnection) {
  std::vector<BlockRequest> requests(50);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    requests[index] = service.add_random_block(
        index % 2 == 0 ? BlockOrigin::kNodeMemory : BlockOrigin::kArray, kBlockSize - index * 1000);
  }
  for (const std::size_t concurrency : {1, 8, 1000}) {
    run_until_complete(loop, run_concurrently(loop, 1000, concurrency, [&](std::size_t index) {
                         return expect_block(
                             requests[index % requests.size()],
                             index % 3 == 0 ? ReadClass::kDemand : ReadClass::kPrefetch);
                       }));
  }
}

TEST_F(TlsNetworkTest, LargeMethodPayloadArrivesAndOversizedOneIsRefused) {
  const std::string argument(to_text(make_random_bytes(kMaxMethodArgumentBytes, 1)));
  EXPECT_TRUE(require_value(call_echo(address, argument)) == argument);
  EXPECT_TRUE(has_error(call_echo(address, std::string(kMaxMethodArgumentBytes + 1, 'x')),
                        ErrorCode::kInvalidArgument, "limit"));
}

TEST_F(TlsNetworkTest, MethodResultMayBeLongerThanAnArgument) {
  const std::string result(to_text(make_random_bytes(5 * kMiB, 1)));
  methods["echo"] = [&](const std::string& /*argument*/) { return echo_argument(result); };
  EXPECT_TRUE(require_value(call_echo(address)) == result);
}

// RpcClient refuses such an argument itself, so the test uses a channel.
TEST_F(TlsNetworkTest, ServerRefusesAnOversizedArgumentOnTheClusterPort) {
  struct ReplyHandler final : ChannelHandler {
    explicit ReplyHandler(EventLoop& loop) : loop(loop), reply(loop) {}
    void handle_message(Message message) override {
      loop.post_callback([this, body = std::move(message.body)] { reply.set_value(body); });
    }
    void handle_close(Error error) override { ADD_FAILURE() << error.message; }
    Task<MessageBody> wait_for_reply() { co_return co_await reply; }

    EventLoop& loop;
    Future<MessageBody> reply;
  } handler(loop);
  const auto channel = client_network->open_channel(address, handler);
  channel->send_message({1, MethodRequest{"echo", std::string(60 * kMiB, '[')}});
  EXPECT_TRUE(has_error(take_reply<MethodReply>(run_until_complete(loop, handler.wait_for_reply())),
                        ErrorCode::kInvalidArgument, "limit"));
}

TEST_F(TlsNetworkTest, HostNameIsResolved) {
  EXPECT_EQ(require_value(call_echo(NetworkAddress{"localhost", address.port})), "text");
}

TEST_F(TlsNetworkTest, StoppedServerIsUnavailable) {
  server.reset();
  EXPECT_TRUE(has_error(call_echo(address), ErrorCode::kUnavailable, address.to_string()));
}

TEST_F(TlsNetworkTest, OnlyLocalSocketsWorkWithoutKeyFile) {
  std::filesystem::remove(client_key_path);
  const LocalAddress local_address{directory.get_path() + "/control"};
  EXPECT_TRUE(has_error(call_echo(local_address), ErrorCode::kUnavailable, local_address.path));
  const auto local_server =
      require_value(start_rpc_server(runtime, *client_network, local_address, methods, nullptr));
  const std::string argument(kMiB, 'x');
  EXPECT_TRUE(require_value(call_echo(local_address, argument)) == argument);
  EXPECT_TRUE(has_error(call_echo(address), ErrorCode::kInvalidArgument, "--key-file"));
}

TEST_F(TlsNetworkTest, ClientWithAnotherKeyIsRefused) {
  std::filesystem::remove(client_key_path);
  require_value(create_key_file(client_key_path));
  EXPECT_TRUE(has_error(call_echo(address), ErrorCode::kPermissionDenied, "same cluster key"));
}

TEST_F(TlsNetworkTest, ClientWithoutTlsGetsAtMostAnAlert) {
  constexpr std::size_t kAlertLength = 7;
  const Bytes stream = encode_stream({{1, FetchRequest{.block = service.add_random_block()}}});
  FileDescriptor socket = require_value(connect_to_tcp(address));
  ASSERT_EQ(::send(socket.get(), stream.data(), stream.size(), 0), stream.size());
  EXPECT_LE(run_until_complete(loop, receive_until_closed(std::move(socket))), kAlertLength);
}

TEST_F(TlsNetworkTest, IdleUnauthenticatedConnectionsAreClosedAndBlockNoClient) {
  raise_file_descriptor_limit();
  require_value(run_until_complete(loop, client->call_method(make_echo_call())));
  std::vector<FileDescriptor> sockets;
  for (int index = 1; index <= 1100; ++index) {
    sockets.push_back(require_value(connect_to_tcp(address)));
    if (index % 100 == 0) EXPECT_TRUE(call_echo(address));
  }
  // The limit closes the first, and the handshake timeout closes the last.
  EXPECT_EQ(run_until_complete(loop, receive_until_closed(std::move(sockets.front()))), 0);
  EXPECT_EQ(run_until_complete(loop, receive_until_closed(std::move(sockets.back()))), 0);
  EXPECT_TRUE(run_until_complete(loop, client->call_method(make_echo_call())));
}

TEST_F(TlsNetworkTest, ClientThatNeverReadsIsDisconnected) {
  EXPECT_TRUE(
      has_error(run_until_complete(loop, request_without_reading(service.add_random_block())),
                ErrorCode::kUnavailable));
  EXPECT_LT(metrics.export_values().at("bootcache_node_sent_bytes_total"),
            2 * kMaxOutstandingRequests * kBlockSize);
}

TEST_F(TlsNetworkTest, KeyRotationWorksInEitherOrderWithoutRestart) {
  for (const auto& [first_path, second_path] :
       {std::pair(server_key_path, client_key_path), std::pair(client_key_path, server_key_path)}) {
    for (const auto change_keys : {rotate_key, prune_key_file}) {
      require_value(change_keys(first_path));
      wait_for_key_reload();
      EXPECT_TRUE(call_echo(address));
      copy_key_file(first_path, second_path);
      wait_for_key_reload();
      EXPECT_TRUE(call_echo(address));
    }
  }
}

TEST_F(TlsNetworkTest, RemovedKeyLosesItsOpenConnections) {
  require_value(run_until_complete(loop, client->call_method(make_echo_call())));
  require_value(rotate_key(server_key_path));
  require_value(prune_key_file(server_key_path));
  wait_for_key_reload();
  // No request is served after the reload, however little time has passed.
  EXPECT_FALSE(run_until_complete(loop, client->call_method(make_echo_call())));
  EXPECT_TRUE(has_error(call_echo(address), ErrorCode::kPermissionDenied));
}

TEST_F(TlsNetworkTest, RemovedKeyLosesItsIdleConnections) {
  const Future<> is_received(loop);
  methods["wait"] =
      Method::make_cancellable([&](const std::string&) { return wait_after_signal(is_received); });
  TaskScope scope;
  const auto reply =
      start_task(loop, scope, client->call_method({.method = "wait", .timeout = kTestTimeout}));
  ASSERT_TRUE(run_until_complete(loop, wait_for_future(is_received)));
  require_value(rotate_key(server_key_path));
  require_value(prune_key_file(server_key_path));
  ASSERT_TRUE(run_until_complete(loop, wait_for_future(reply)));
  EXPECT_TRUE(has_error(reply.get_value(), ErrorCode::kUnavailable));
}

class TlsSessionTest : public testing::Test {
 protected:
  TlsSessionTest() {
    Bytes flight;
    for (TlsSession* session : {&client, &server, &client, &server}) {
      const Bytes received = std::exchange(flight, {});
      ByteSpan input = received;
      require_value(session->continue_handshake(input, flight));
    }
    require_value(server.encrypt_bytes(to_bytes("secret"), record));
  }

  TlsSession client{TlsSession::Role::kClient, {{{1}}}};
  TlsSession server{TlsSession::Role::kServer, {{{2}}, {{1}}}};
  Bytes record;
  Bytes plaintext = Bytes(6);
};

TEST_F(TlsSessionTest, PartialRecordYieldsNoPlaintext) {
  EXPECT_THAT(std::string(to_text(record)), testing::Not(testing::HasSubstr("secret")));
  ByteSpan input = std::span(record).first(record.size() - 1);
  EXPECT_EQ(require_value(client.decrypt_bytes(input, plaintext)), 0);
  input = std::span(record).last(1);
  EXPECT_EQ(require_value(client.decrypt_bytes(input, plaintext)), 6);
  EXPECT_EQ(to_text(plaintext), "secret");
}

TEST_F(TlsSessionTest, TrafficKeyIsUpdatedEvenWhileARecordIsPartlyReceived) {
  ByteSpan partial_input = std::span(record).first(record.size() - 1);
  EXPECT_EQ(require_value(client.decrypt_bytes(partial_input, plaintext)), 0);
  int key_update_count = 0;
  for (std::size_t index = 0; index <= 2 * TlsSession::kRecordsPerKey; ++index) {
    Bytes output;
    require_value(client.encrypt_bytes(to_bytes("public"), output));
    key_update_count += output.size() > record.size() ? 1 : 0;
    ByteSpan input = output;
    ASSERT_EQ(require_value(server.decrypt_bytes(input, plaintext)), 6);
  }
  EXPECT_EQ(key_update_count, 2);
  partial_input = std::span(record).last(1);
  EXPECT_EQ(require_value(client.decrypt_bytes(partial_input, plaintext)), 6);
  EXPECT_EQ(to_text(plaintext), "secret");
}

TEST_F(TlsSessionTest, FlippedBitIsAnError) {
  record[8] ^= std::byte{1};
  ByteSpan input = record;
  EXPECT_TRUE(has_error(client.decrypt_bytes(input, plaintext), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace bootcache
