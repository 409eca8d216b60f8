#include "bench/storm/daemon_network.h"

#include <poll.h>
#include <sys/socket.h>

#include <future>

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

}  // namespace
}  // namespace bootcache::bench
