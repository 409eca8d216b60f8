// Measures what the delivery of blocks costs on separate machines (journal/bulk-delivery.md). Every
// machine serves the blocks of FILE, and fetches them from the others through a TransferQueue, as
// if the cluster had 150 owners. A probe makes dependent demand fetches meanwhile.
//
//   bulk_delivery FILE KEY_FILE START_UNIX_SECONDS PORT SELF_INDEX HOST... < STEPS
//
// Each line of STEPS is "ROUND_BLOCKS PACK_BLOCKS BLOCKS_PER_SECOND". A round's fetches start
// together. PACK_BLOCKS consecutive blocks have one owner, as if packs had already been built.

#include <algorithm>
#include <ctime>
#include <fstream>
#include <iostream>
#include <numeric>

#include "cluster/fetch/transfer_queue.h"
#include "cluster/peer/peer_client.h"
#include "common/async/async.h"
#include "common/os/file_system.h"
#include "support/memory_block_service.h"

namespace bootcache {
namespace {

constexpr std::size_t kOwnerCount = 150;
constexpr Duration kStepDuration = 5s;
constexpr Duration kStepInterval = 6s;

struct Step {
  std::size_t round_block_count = 0;
  std::size_t pack_block_count = 0;
  double blocks_per_second = 0;
};

double read_machine_busy_seconds() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::array<double, 7> ticks{};  // User, nice, system, idle, I/O wait, IRQ and soft IRQ.
  file >> label;
  for (double& tick_count : ticks) file >> tick_count;
  return (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) / 100;
}

class Experiment {
 public:
  Experiment(ByteSpan content, const std::string& key_path, std::uint16_t port,
             std::vector<NetworkAddress> peers)
      : peers_(std::move(peers)) {
    for (; content.size() >= kBlockSize; content = content.subspan(kBlockSize)) {
      if (!is_all_zero(content.first(kBlockSize)))
        requests_.push_back(service_.add_block(content.first(kBlockSize)));
    }
    service_.compress_stored_blocks();
    server_network_ = make_tls_network(loop_, server_workers_, key_path);
    client_network_ = make_tls_network(loop_, client_workers_, key_path);
    server_ = require_value(start_rpc_server(runtime_, *server_network_,
                                             NetworkAddress{"0.0.0.0", port}, methods_, &service_));
    client_ = make_peer_client(runtime_, *client_network_);
  }

  ~Experiment() {
    server_workers_.stop_threads();
    client_workers_.stop_threads();
  }

  void run_steps(WallTime start_time, std::istream& input) {
    wait_until(start_time - 1s);
    client_->set_members(peers_);
    client_->connect_members();
    for (Step step;
         input >> step.round_block_count >> step.pack_block_count >> step.blocks_per_second;
         start_time += kStepInterval) {
      wait_until(start_time);
      run_until_complete(loop_, run_step(step));
    }
    wait_until(start_time);
  }

 private:
  void wait_until(WallTime time) {
    run_until_complete(loop_,
                       sleep_for(loop_, std::max<Duration>(time - loop_.get_wall_time(), 1ms)));
  }

  Task<> run_step(Step step) {
    const double start_busy_seconds = read_machine_busy_seconds();
    const std::clock_t start_clock = std::clock();
    const TimePoint start_time = loop_.get_time();
    std::vector<double> latencies;
    TaskScope probe;
    probe.spawn_task(run_probe(latencies));
    std::size_t block_count = 0;
    for (; loop_.get_time() < start_time + kStepDuration; block_count += step.round_block_count) {
      co_await run_concurrently(loop_, step.round_block_count, SIZE_MAX, [&](std::size_t index) {
        return fetch_planned_block(block_count + index, step.pack_block_count);
      });
      const auto due_time =
          start_time + std::chrono::duration<double>((block_count + step.round_block_count) /
                                                     step.blocks_per_second);
      if (due_time > loop_.get_time())
        co_await sleep_for(loop_, std::chrono::ceil<Duration>(due_time - loop_.get_time()));
    }
    const double gigabytes = (block_count + latencies.size()) * kBlockSize / 1e9;
    std::ranges::sort(latencies);
    fmt::print(
        "round={} pack={} rate={} MB_per_s={:.1f} machine_s_per_GB={:.2f} process_s_per_GB={:.2f} "
        "probe_mean_ms={:.2f} probe_p99_ms={:.2f}\n",
        step.round_block_count, step.pack_block_count, step.blocks_per_second,
        1e3 * gigabytes / to_seconds(loop_.get_time() - start_time),
        (read_machine_busy_seconds() - start_busy_seconds) / gigabytes,
        1.0 * (std::clock() - start_clock) / CLOCKS_PER_SEC / gigabytes,
        std::reduce(latencies.begin(), latencies.end()) / latencies.size(),
        latencies.at(latencies.size() * 99 / 100));
  }

  Task<> fetch_planned_block(std::size_t position, std::size_t pack_block_count) {
    const std::size_t pack_index = position / pack_block_count;
    const std::size_t owner_index = compute_checksum(view_object_bytes(pack_index)) % kOwnerCount;
    Demand demand({.read_class = ReadClass::kPrefetch});
    TransferQueue::Entry entry(queue_, {}, owner_index, demand);
    co_await entry.wait_for_start();
    std::ignore = co_await client_->fetch_block(peers_[owner_index % peers_.size()],
                                                requests_[position % requests_.size()], demand);
  }

  Task<> run_probe(std::vector<double>& latencies) {
    while (true) {
      Demand demand({.waiter_count = 1});
      const TimePoint start_time = loop_.get_time();
      std::ignore = co_await client_->fetch_block(peers_[random_() % peers_.size()],
                                                  requests_[random_() % requests_.size()], demand);
      latencies.push_back(1e3 * to_seconds(loop_.get_time() - start_time));
      co_await sleep_for(loop_, 25ms);
    }
  }

  std::vector<NetworkAddress> peers_;
  AsioEventLoop loop_;
  EventLoopPool server_workers_{"server", get_core_count()};
  EventLoopPool client_workers_{"client", get_core_count()};
  Random random_{std::random_device()()};
  Metrics metrics_;
  Runtime runtime_{loop_, random_, metrics_};
  MemoryBlockService service_{loop_};
  MethodTable methods_;
  std::vector<BlockRequest> requests_;
  std::unique_ptr<Network> server_network_;
  std::unique_ptr<Network> client_network_;
  std::unique_ptr<RpcServer> server_;
  std::unique_ptr<PeerClient> client_;
  TransferQueue queue_{runtime_};
};

}  // namespace
}  // namespace bootcache

int main(int argc, char** argv) {
  using namespace bootcache;
  constexpr int kFirstHostIndex = 6;
  if (argc < kFirstHostIndex + 2) {
    fmt::print(stderr,
               "usage: bulk_delivery FILE KEY_FILE START_UNIX_SECONDS PORT SELF_INDEX HOST...\n");
    return 2;
  }
  const auto port = static_cast<std::uint16_t>(std::stoi(argv[4]));
  std::vector<NetworkAddress> peers;
  for (int index = kFirstHostIndex; index < argc; ++index) {
    if (index - kFirstHostIndex != std::stoi(argv[5])) peers.push_back({argv[index], port});
  }
  Experiment experiment(require_value(get_posix_file_system().read_file(argv[1])), argv[2], port,
                        std::move(peers));
  experiment.run_steps(WallTime(std::chrono::seconds(std::stoll(argv[3]))), std::cin);
}
