// Measures the catalog checks of a herd in simulated time, with the production reader and peers.
// Unlike simulate_storm, it charges CPU time for every small message (journal/power-on.md).

#include <deque>

#include "cluster/catalog/agent_majority.h"
#include "cluster/catalog/catalog_peers.h"
#include "support/simulated_network.h"
#include "unit/repository/repository_fixture.h"

namespace bootcache {
namespace {

constexpr std::size_t kHostCount = 150;
constexpr std::size_t kBootCount = 2000;
constexpr Duration kWindow = 200ms;
constexpr std::uint64_t kSeedCount = 5;

struct Costs {
  const char* name;
  Duration round_trip;
  Duration message_time;  // Of a host, to receive a message and answer it.
  Duration array_time;    // Of the array, for one round trip.
  int array_round_trip_count;
  // The mean of each host's delay of sent messages, which is exponentially distributed.
  Duration mean_host_delay;
};

constexpr int kNbdRoundTripCount = 5;  // Connect, greeting, NBD_OPT_GO, read and close.
constexpr auto kCosts = std::to_array<Costs>({
    {"10 Gbit, NFS", 200us, 20us, 66us, 1, 100us},
    {"virtual, NFS", 2500us, 300us, 100us, 1, 3ms},
    {"virtual, NBD", 2500us, 300us, 100us, kNbdRoundTripCount, 3ms},
    {"saturated, NBD", 2500us, 1ms, 250us, kNbdRoundTripCount, 10ms},
});

// In kOutage, the array has hung for 10 s, and no agent has voted yet.
enum class Mode { kChecks, kLeases, kOutage };
constexpr std::array kModeNames = {"checks", "leases", "outage"};
constexpr int kMessagesPerHandshake = 5;

struct ArrayQueue {
  TimePoint idle_time;
  std::uint64_t read_count = 0;
};

// Each round trip of a catalog read waits in `queue`.
class QueueingArray final : public Array {
 public:
  QueueingArray(SimulatedArray& array, EventLoop& loop, const Costs& costs, ArrayQueue& queue)
      : client_(array, loop), loop_(loop), costs_(costs), queue_(queue) {}

  Task<Result<Block>> read_block(ArrayExtent extent) override { return client_.read_block(extent); }

  Task<Result<Bytes>> read_tail(std::string object, std::uint64_t offset) override {
    ++queue_.read_count;
    for (int index = 0; index < costs_.array_round_trip_count; ++index) {
      queue_.idle_time = std::max(queue_.idle_time, loop_.get_time()) + costs_.array_time;
      co_await sleep_for(loop_, queue_.idle_time - loop_.get_time() + costs_.round_trip);
    }
    co_return co_await client_.read_tail(object, offset);
  }

  void hang_reads() { client_.set_hung(true); }

 private:
  SimulatedArrayClient client_;
  EventLoop& loop_;
  const Costs& costs_;
  ArrayQueue& queue_;
};

struct Site : RepositoryFixture {
  struct CatalogDaemon : SimulatedProcess {
    CatalogDaemon(Site& site, const NetworkAddress& address)
        : SimulatedProcess(site.clock, site.random()),
          network(site.network.attach_process(loop, address.host)),
          array(site.array, loop, site.costs, site.queue),
          catalog(require_value(
              run_until_complete(loop, open_catalog_reader(get_runtime(), array, std::nullopt)))),
          peers(attach_catalog_peers(get_runtime(), *network, *catalog, address.host, *nodes)) {
      add_catalog_method(methods, loop, *catalog);
      add_vote_method(methods, *catalog);
      server = require_value(start_rpc_server(get_runtime(), *network, address, methods, nullptr));
    }

    std::unique_ptr<Network> network;
    QueueingArray array;
    std::unique_ptr<CatalogReader> catalog;
    std::unique_ptr<PeerClient> nodes = make_peer_client(get_runtime(), *network);
    std::unique_ptr<CatalogPeers> peers;
    MethodTable methods;
    std::unique_ptr<RpcServer> server;
  };

  Site(const Costs& site_costs, std::uint64_t seed, Mode mode) : costs(site_costs), random(seed) {
    if (mode != Mode::kChecks)
      require_value(
          writer.append_record(SetOutageBootsRecord{.is_enabled = mode == Mode::kOutage}));
    array.set_latency(0s);
    std::vector<NetworkAddress> node_addresses;
    for (std::size_t index = 0; index < kHostCount; ++index) {
      const std::string name = fmt::format("host{}", index);
      repository.add_host({.name = name,
                           .node_address = node_addresses.emplace_back(name, 7000),
                           .agent_address = NetworkAddress{name, 7001}});
    }
    for (const NetworkAddress& address : node_addresses) nodes.emplace_back(*this, address);
    for (const NetworkAddress& address : node_addresses) {
      PeerClient& client = *agents.emplace_back(*this, NetworkAddress{address.host, 7001}).nodes;
      client.set_members(node_addresses);
      client.connect_members();
    }
    clock.advance_time(60s);
    if (mode == Mode::kOutage) {
      for (CatalogDaemon& node : nodes) node.array.hang_reads();
      for (CatalogDaemon& agent : agents) agent.array.hang_reads();
      clock.advance_time(10s);
    }
    network.set_conditions({.latency = costs.round_trip / 2,
                            .handshake_cpu_time = kMessagesPerHandshake * costs.message_time,
                            .message_cpu_time = costs.message_time});
    std::exponential_distribution delays(1 / to_seconds(costs.mean_host_delay));
    for (const NetworkAddress& address : node_addresses)
      network.set_send_delay(address.host, from_seconds(delays(random)));
  }

  // Appends the duration of each check. The hosts' shares of the boots are log-normal.
  void run_boots(std::size_t boot_count, Duration window, std::vector<double>& durations_ms) {
    std::vector<double> weights(kHostCount);
    for (double& weight : weights) weight = std::lognormal_distribution(0.0, 0.5)(random);
    std::discrete_distribution<std::size_t> host_indices(weights.begin(), weights.end());
    TaskScope tasks;
    for (std::size_t index = 0; index < boot_count; ++index) {
      tasks.spawn_task(agents[host_indices(random)].catalog->refresh_for_boot(),
                       [&, start_time = clock.get_time()](const Result<CatalogProof>& status) {
                         require_value(status);
                         durations_ms.push_back(1e3 * to_seconds(clock.get_time() - start_time));
                       });
      clock.advance_time(window / boot_count);
    }
    if (boot_count == 0) clock.advance_time(window);
    while (!tasks.is_empty()) clock.advance_time(1ms);
  }

  const Costs& costs;
  Random random;
  SimulatedNetwork network{clock};
  ArrayQueue queue;
  std::deque<CatalogDaemon> nodes;
  std::deque<CatalogDaemon> agents;
};

void measure_checks(const Costs& costs, Mode mode, std::size_t boot_count, Duration window) {
  std::vector<double> durations_ms;
  std::uint64_t read_count = 0;
  std::uint64_t call_count = 0;
  std::uint64_t heartbeat_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Site site(costs, seed, mode);
    const NetworkStatistics previous = site.network.get_statistics();
    site.queue.read_count = 0;
    site.run_boots(boot_count, window, durations_ms);
    read_count += site.queue.read_count;
    call_count += site.network.get_statistics().method_call_count - previous.method_call_count;
    heartbeat_count += site.network.get_statistics().heartbeat_count - previous.heartbeat_count;
  }
  if (durations_ms.empty()) durations_ms = {0};
  std::ranges::sort(durations_ms);
  fmt::print("| {} | {} | {} in {} s | {:.0f} | {:.0f} | {} | {} | {} |\n", costs.name,
             kModeNames.at(static_cast<std::size_t>(mode)), boot_count, to_seconds(window),
             std::reduce(durations_ms.begin(), durations_ms.end()) / durations_ms.size(),
             durations_ms[durations_ms.size() * 99 / 100], read_count / kSeedCount,
             call_count / kSeedCount, heartbeat_count / kSeedCount);
}

}  // namespace
}  // namespace bootcache

int main() {
  using namespace bootcache;
  fmt::print(
      "| Costs | Mode | Boots | Mean, ms | p99, ms | Catalog reads | Calls | Heartbeats |\n");
  for (const Costs& costs : kCosts) {
    for (const Mode mode : {Mode::kChecks, Mode::kLeases, Mode::kOutage}) {
      measure_checks(costs, mode, kBootCount, kWindow);
      measure_checks(costs, mode, 1500, 60s);
      if (mode != Mode::kOutage) measure_checks(costs, mode, 0, 60s);
    }
  }
}
