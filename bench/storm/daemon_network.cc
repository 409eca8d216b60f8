#include "bench/storm/daemon_network.h"

#include <fcntl.h>
#include <sched.h>

#include <fstream>

#include "common/assert.h"
#include "common/os/memory_file.h"
#include "common/os/socket.h"
#include "common/os/subprocess.h"

namespace bootcache::bench {
namespace {

constexpr std::uint16_t kServicePort = 7000;
constexpr std::uint16_t kMetricsPort = 7001;
// 198.18.0.0/15 is reserved for benchmarks (RFC 2544).
constexpr std::string_view kRouterHost = "198.19.0.1";

Result<FileDescriptor> enter_new_namespace() {
  if (::unshare(CLONE_NEWNET) != 0) {
    return make_errno_error(
        "cannot create a network namespace (run as root, or under `unshare --map-root-user`)");
  }
  FileDescriptor network_namespace(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  if (!network_namespace) return make_errno_error("cannot open the new network namespace");
  return network_namespace;
}

Status enter_namespace(const FileDescriptor& network_namespace) {
  if (::setns(network_namespace.get(), CLONE_NEWNET) != 0)
    return make_errno_error("cannot enter a network namespace");
  return {};
}

// Runs `commands`, one per line, in this thread's namespace.
Status run_ip_commands(std::string_view commands) {
  const FileDescriptor file = TRY(create_memory_file(commands));
  TRY(run_checked_command({"ip", "-batch", get_descriptor_path(file)}));
  return {};
}

}  // namespace

Result<DaemonNetwork> DaemonNetwork::create_loopback_network(std::size_t daemon_count) {
  DaemonNetwork network;
  while (network.addresses_.size() < 2 * daemon_count + 1) {
    network.port_reservations_.push_back(TRY(reserve_loopback_port()));
    const std::uint16_t port = TRY(get_local_port(network.port_reservations_.back()));
    network.addresses_.push_back({"127.0.0.1", port});
  }
  return network;
}

Result<DaemonNetwork> DaemonNetwork::create_private_network(std::size_t daemon_count) {
  DaemonNetwork network;
  network.router_namespace_ = TRY(enter_new_namespace());
  if (!(std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1 << std::flush)) {
    return make_errno_error("cannot enable forwarding in the private network namespace");
  }
  TRY(run_ip_commands(fmt::format("link set lo up\naddress add {}/32 dev lo\n", kRouterHost)));
  while (network.daemon_namespaces_.size() < daemon_count) TRY(network.add_daemon_namespace());
  network.addresses_.push_back({std::string(kRouterHost), kServicePort});
  return network;
}

Status DaemonNetwork::add_daemon_namespace() {
  const std::size_t index = daemon_namespaces_.size();
  const std::string host = fmt::format("198.18.{}.{}", index / 250, 1 + index % 250);
  addresses_.insert(addresses_.end(), {{host, kServicePort}, {host, kMetricsPort}});
  daemon_namespaces_.push_back(TRY(enter_new_namespace()));
  TRY(run_ip_commands(fmt::format(
      "link set lo up\n"
      "link add name uplink mtu 65000 type veth peer name daemon{0} mtu 65000 netns {1}\n"
      "address add {2} peer {3} dev uplink\n"
      "link set uplink up\n"
      "route add default via {3}\n",
      index, get_descriptor_path(router_namespace_), host, kRouterHost)));
  TRY(enter_namespace(router_namespace_));
  return run_ip_commands(
      fmt::format("link set daemon{0} up\nroute add {1} dev daemon{0}\n", index, host));
}

NetworkAddress DaemonNetwork::get_service_address(std::size_t daemon_index) const {
  return addresses_[2 * daemon_index];
}

NetworkAddress DaemonNetwork::get_metrics_address(std::size_t daemon_index) const {
  return addresses_[2 * daemon_index + 1];
}

Status DaemonNetwork::run_in_namespace(std::size_t daemon_index,
                                       const std::function<Status()>& function) const {
  if (!router_namespace_) return function();
  TRY(enter_namespace(daemon_namespaces_[daemon_index]));
  Status status = function();
  TRY(enter_namespace(router_namespace_));
  return status;
}

Status DaemonNetwork::partition_daemons(
    const std::function<bool(std::size_t)>& is_separated) const {
  BOOTCACHE_ASSERT(router_namespace_);
  // Each side's packets use a routing table that discards those for the other side.
  std::string commands;
  for (std::size_t index = 0; index < daemon_namespaces_.size(); ++index) {
    const auto [own_table, other_table] = is_separated(index) ? std::pair(1, 2) : std::pair(2, 1);
    commands += fmt::format(
        "rule add from {0} lookup {1} priority {1}\nroute add blackhole {0} table {2}\n",
        get_service_address(index).host, own_table, other_table);
  }
  return run_ip_commands(commands);
}

Status DaemonNetwork::limit_bandwidth(std::size_t daemon_index,
                                      std::uint64_t bytes_per_second) const {
  BOOTCACHE_ASSERT(router_namespace_);
  const auto limit_device = [&](const std::string& device) -> Status {
    // The bucket holds two packets of the link's MTU. tc's "bps" is bytes per second.
    TRY(run_checked_command({"tc", "qdisc", "add", "dev", device, "root", "tbf", "rate",
                             fmt::format("{}bps", bytes_per_second), "burst", "128k", "latency",
                             "100ms"}));
    return {};
  };
  TRY(limit_device(fmt::format("daemon{}", daemon_index)));
  return run_in_namespace(daemon_index, [&] { return limit_device("uplink"); });
}

}  // namespace bootcache::bench
