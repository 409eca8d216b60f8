#include "bench/storm/daemon_network.h"

#include <poll.h>
#include <sys/socket.h>

#include <future>

#include "common/units.h"
#include "support/test_helpers.h"

namespace bootcache::bench {
namespace {

struct Connection {
  FileDescriptor client;
  FileDescriptor server;
};

Connection connect_daemons(const DaemonNetwork& network, std::size_t client_index,
                           std::size_t server_index) {
  const NetworkAddress address = network.get_service_address(server_index);
  const auto open_socket = [&](std::size_t daemon_index, auto open) {
    FileDescriptor socket;
    require_value(network.run_in_namespace(daemon_index, [&]() -> Status {
      socket = TRY(open(address));
      return {};
    }));
    return socket;
  };
  const FileDescriptor listener = open_socket(server_index, listen_on_tcp);
  return {open_socket(client_index, connect_to_tcp),
          FileDescriptor(::accept(listener.get(), nullptr, nullptr))};
}

bool delivers_byte(const FileDescriptor& sender, const FileDescriptor& receiver, int timeout_ms) {
  pollfd request = {.fd = receiver.get(), .events = POLLIN};
  EXPECT_EQ(::write(sender.get(), "x", 1), 1);
  return ::poll(&request, 1, timeout_ms) == 1;
}

void check_partition() {
  const Result<DaemonNetwork> network = DaemonNetwork::create_private_network(3);
  if (!network) GTEST_SKIP() << network.error().message;
  const Connection across_sides = connect_daemons(*network, 0, 1);
  const Connection within_side = connect_daemons(*network, 1, 2);
  require_value(network->partition_daemons([](std::size_t index) { return index == 0; }));
  EXPECT_TRUE(delivers_byte(within_side.client, within_side.server, 60'000));
  EXPECT_FALSE(delivers_byte(across_sides.client, across_sides.server, 100));
  EXPECT_FALSE(delivers_byte(across_sides.server, across_sides.client, 100));
}

TEST(DaemonNetworkTest, PartitionDropsOnlyPacketsBetweenItsSides) {
  // The thread that creates the network stays in its namespace.
  std::async(std::launch::async, check_partition).get();
}

void check_bandwidth_limit() {
  const Result<DaemonNetwork> network = DaemonNetwork::create_private_network(2);
  if (!network) GTEST_SKIP() << network.error().message;
  const Connection connection = connect_daemons(*network, 0, 1);
  require_value(network->limit_bandwidth(0, 4 * kMiB));
  for (const auto& [sender, receiver] :
       {std::pair(connection.client.get(), connection.server.get()),
        std::pair(connection.server.get(), connection.client.get())}) {
    const auto start = std::chrono::steady_clock::now();
    Bytes data(32 * kKiB);
    for (std::size_t sent_bytes = 0; sent_bytes < kMiB; sent_bytes += data.size()) {
      ASSERT_EQ(::send(sender, data.data(), data.size(), 0), std::ssize(data));
      ASSERT_EQ(::recv(receiver, data.data(), data.size(), MSG_WAITALL), std::ssize(data));
    }
    EXPECT_GE(std::chrono::steady_clock::now() - start, 200ms);
  }
}

TEST(DaemonNetworkTest, BandwidthLimitAppliesInBothDirections) {
  std::async(std::launch::async, check_bandwidth_limit).get();
}

}  // namespace
}  // namespace bootcache::bench
