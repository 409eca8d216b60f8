// Measures the RPC transport on loopback, with both ends in this process (journal/wire-costs.md).
//
//   wire_costs FILE [compress]      FILE supplies the blocks' bytes.

#include <malloc.h>

#include <algorithm>
#include <ctime>

#include "cluster/peer/peer_client.h"
#include "cluster/transport/cluster_key.h"
#include "common/async/async.h"
#include "common/os/file_system.h"
#include "common/os/socket.h"
#include "support/memory_block_service.h"

namespace bootcache {
namespace {

double get_cpu_microseconds() { return 1e6 * std::clock() / CLOCKS_PER_SEC; }

class Experiment {
 public:
  Experiment(ByteSpan content, bool use_compression) {
    for (; content.size() >= kBlockSize; content = content.subspan(kBlockSize)) {
      requests_.push_back(service_.add_block(content.first(kBlockSize)));
    }
    if (use_compression) service_.compress_stored_blocks();
    small_request_ = service_.add_block(to_bytes("small"));
    const std::string key_path = directory_.get_path() + "/key";
    require_value(create_key_file(key_path));
    server_network_ = make_tls_network(loop_, server_workers_, key_path);
    client_network_ = make_tls_network(loop_, client_workers_, key_path);
    server_ =
        require_value(start_rpc_server(runtime_, *server_network_, address_, methods_, &service_));
    client_ = make_peer_client(runtime_, *client_network_);
  }

  ~Experiment() {
    server_workers_.stop_threads();
    client_workers_.stop_threads();
  }

  void measure_fetches(std::size_t demand_depth, std::size_t prefetch_depth, std::size_t count) {
    TaskScope prefetches;
    prefetches.spawn_task(run_concurrently(
        loop_, prefetch_depth > 0 ? SIZE_MAX : 0, prefetch_depth, [&](std::size_t) {
          return fetch_block(*client_, select_request(), ReadClass::kPrefetch);
        }));
    latencies_.clear();
    fetch_count_ = 0;
    const TimePoint start_time = loop_.get_time();
    const double start_cpu = get_cpu_microseconds();
    run_until_complete(loop_, run_concurrently(loop_, count, demand_depth, [&](std::size_t) {
                         return fetch_block(*client_, select_request(), ReadClass::kDemand);
                       }));
    std::ranges::sort(latencies_);
    fmt::print(
        "demand_depth={} prefetch_depth={} p50_us={:.0f} p99_us={:.0f} MB_per_s={:.0f} "
        "cpu_us_per_block={:.0f}\n",
        demand_depth, prefetch_depth, latencies_[count / 2], latencies_[count * 99 / 100],
        fetch_count_ * kBlockSize / 1e6 / to_seconds(loop_.get_time() - start_time),
        (get_cpu_microseconds() - start_cpu) / fetch_count_);
  }

  void measure_connections(std::size_t count, Duration interval) {
    std::vector<std::unique_ptr<PeerClient>> clients(count);
    const std::size_t start_heap_bytes = ::mallinfo2().uordblks;
    const double start_cpu = get_cpu_microseconds();
    run_until_complete(loop_, run_concurrently(loop_, count, count, [&](std::size_t index) {
                         return connect_client(clients[index], index * interval);
                       }));
    fmt::print(
        "connections={} interval_s={} cpu_us_each={:.0f} heap_bytes_each={} free_heap_bytes={}\n",
        count, to_seconds(interval), (get_cpu_microseconds() - start_cpu) / count,
        (::mallinfo2().uordblks - start_heap_bytes) / count, ::mallinfo2().fordblks);
  }

 private:
  BlockRequest select_request() { return requests_[random_() % requests_.size()]; }

  Task<> connect_client(std::unique_ptr<PeerClient>& client, Duration delay) {
    co_await sleep_for(loop_, delay);
    client = make_peer_client(runtime_, *client_network_);
    co_await fetch_block(*client, small_request_, ReadClass::kDemand);
  }

  Task<> fetch_block(PeerClient& client, BlockRequest request, ReadClass read_class) {
    Demand demand({.read_class = read_class});
    const TimePoint start_time = loop_.get_time();
    require_value(co_await client.fetch_block(address_, request, demand));
    ++fetch_count_;
    if (demand.get_priority().is_awaited())
      latencies_.push_back(1e6 * to_seconds(loop_.get_time() - start_time));
  }

  TemporaryDirectory directory_;
  FileDescriptor reserved_port_ = require_value(reserve_loopback_port());
  NetworkAddress address_{"127.0.0.1", require_value(get_local_port(reserved_port_))};
  AsioEventLoop loop_;
  EventLoopPool server_workers_{"server", 1};
  EventLoopPool client_workers_{"client", 1};
  Random random_{1};
  Metrics metrics_;
  Runtime runtime_{loop_, random_, metrics_};
  MemoryBlockService service_{loop_};
  MethodTable methods_;
  std::vector<BlockRequest> requests_;
  BlockRequest small_request_;
  std::vector<double> latencies_;
  std::size_t fetch_count_ = 0;
  std::unique_ptr<Network> server_network_;
  std::unique_ptr<Network> client_network_;
  std::unique_ptr<RpcServer> server_;
  std::unique_ptr<PeerClient> client_;
};

}  // namespace
}  // namespace bootcache

int main(int argc, char** argv) {
  using namespace bootcache;
  if (argc < 2) {
    fmt::print(stderr, "usage: wire_costs FILE [compress]\n");
    return 2;
  }
  raise_file_descriptor_limit();
  Experiment experiment(require_value(get_posix_file_system().read_file(argv[1])),
                        /*use_compression=*/argc > 2);
  experiment.measure_fetches(1, 0, 5000);
  experiment.measure_fetches(32, 0, 10'000);
  experiment.measure_fetches(1, 128, 500);
  experiment.measure_connections(1000, 2ms);
  experiment.measure_connections(1000, 0ms);
}
