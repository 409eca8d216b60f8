// Measures what a cluster's network allows, with plain TCP and no hashing: every host fetches from
// random peers at once. Usage: wire_limit START_UNIX_S PORT SELF_INDEX HOST... < STEPS Each line of
// STEPS is "SLOT_S UNIT_BYTES DEPTH TOTAL_MB RATE_MB_S PROBE_BYTES". RATE_MB_S 0 is unpaced, and
// DEPTH 0 only probes. Beside the transfer, a probe makes dependent fetches, alternately from one
// peer and from the faster of two.
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>
#include <mutex>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

constexpr size_t kMaxUnitSize = 16 << 20;
const std::vector<char> kPayload(kMaxUnitSize, 'x');

struct Peer {
  int bulk_fd = -1, probe_fd = -1;
  std::mutex bulk_mutex;
};

double get_time_s() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}
void sleep_until(double time_s) {
  std::this_thread::sleep_for(std::chrono::duration<double>(time_s - get_time_s()));
}

void disable_nagle(int fd) {
  const int enabled = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
}

void serve_connection(int fd) {
  disable_nagle(fd);
  for (uint32_t size;
       recv(fd, &size, sizeof size, MSG_WAITALL) == sizeof size && size <= kMaxUnitSize;) {
    if (send(fd, kPayload.data(), size, 0) != static_cast<ssize_t>(size)) break;
  }
  close(fd);
}

void accept_connections(uint16_t port) {
  const int fd = socket(AF_INET, SOCK_STREAM, 0), enabled = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {}, .sin_zero = {}};
  if (bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0 ||
      listen(fd, 4096) < 0)
    abort();
  for (int connection; (connection = accept(fd, nullptr, nullptr)) >= 0;)
    std::thread(serve_connection, connection).detach();
}

int connect_to_peer(const char* host, const char* port) {
  addrinfo* address;
  if (getaddrinfo(host, port, nullptr, &address) != 0) abort();
  for (int attempt = 0; attempt < 200; ++attempt, usleep(100'000)) {
    const int fd = socket(AF_INET, SOCK_STREAM, 0);
    disable_nagle(fd);
    if (connect(fd, address->ai_addr, address->ai_addrlen) == 0) return fd;
    close(fd);
  }
  abort();
}

void send_request(int fd, uint32_t size) { send(fd, &size, sizeof size, 0); }

// Returns the milliseconds until the first of `fds` has delivered `size` bytes, after all have.
double measure_fetch(const std::vector<int>& fds, uint32_t size, std::vector<char>& buffer) {
  const double start_s = get_time_s();
  std::vector<pollfd> inputs;
  std::vector<size_t> remaining_sizes(fds.size(), size);
  for (int fd : fds) send_request(fd, size), inputs.push_back({fd, POLLIN, 0});
  double first_s = 0;
  for (size_t open_count = fds.size();
       open_count > 0 && poll(inputs.data(), inputs.size(), 20'000) > 0;) {
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (inputs[index].revents == 0) continue;
      const ssize_t count = recv(inputs[index].fd, buffer.data(), remaining_sizes[index], 0);
      if (count > 0 && (remaining_sizes[index] -= count) > 0) continue;
      if (first_s == 0) first_s = get_time_s();
      inputs[index].fd = -1, --open_count;
    }
  }
  return (first_s - start_s) * 1000;
}

// Returns the machine's busy and stolen CPU seconds.
std::pair<double, double> read_cpu_times() {
  std::string label;
  double user, nice, system, idle, iowait, irq, softirq, steal;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> iowait >> irq >>
      softirq >> steal;
  return {(user + nice + system + irq + softirq) / 100, steal / 100};
}

std::string format_latencies(std::vector<double> samples) {
  if (samples.empty()) return "null";
  std::ranges::sort(samples);
  return "[" + std::to_string(samples[samples.size() / 2]) + "," +
         std::to_string(std::reduce(samples.begin(), samples.end()) / samples.size()) + "," +
         std::to_string(samples[samples.size() * 99 / 100]) + "]";
}

}  // namespace

int main(int argc, char** argv) {
  signal(SIGPIPE, SIG_IGN);
  std::thread(accept_connections, std::stoi(argv[2])).detach();
  std::deque<Peer> peers;
  const int host_count = argc - 4, self_index = std::stoi(argv[3]);
  for (int step = 1; step < host_count; ++step) {
    const char* host = argv[4 + (self_index + step) % host_count];
    Peer& peer = peers.emplace_back();
    peer.bulk_fd = connect_to_peer(host, argv[2]), peer.probe_fd = connect_to_peer(host, argv[2]);
  }
  double start_s = std::stod(argv[1]), slot_s, total_mb, rate_mb_s;
  std::vector<std::vector<char>> buffers(33);
  for (uint32_t unit_size, depth, probe_size;
       std::cin >> slot_s >> unit_size >> depth >> total_mb >> rate_mb_s >> probe_size;) {
    for (uint32_t index = 0; index < depth; ++index) buffers.at(index).assign(unit_size, 0);
    buffers.back().assign(probe_size, 0);
    sleep_until(start_s);
    const auto [initial_busy_s, initial_steal_s] = read_cpu_times();
    const double deadline_s = start_s + slot_s - 1;
    std::atomic<int64_t> next_unit = 0, received_size = 0, active_count = depth;
    std::atomic<double> end_s = start_s;
    std::vector<std::jthread> workers;
    for (uint32_t index = 0; index < depth; ++index) {
      workers.emplace_back([&, index] {
        std::mt19937 random(std::random_device{}());
        for (int64_t unit;
             (unit = next_unit++) * unit_size < total_mb * 1e6 && get_time_s() < deadline_s;) {
          if (rate_mb_s > 0) sleep_until(start_s + unit * unit_size / (rate_mb_s * 1e6));
          Peer& peer = peers[random() % peers.size()];
          std::lock_guard lock(peer.bulk_mutex);
          send_request(peer.bulk_fd, unit_size);
          received_size += recv(peer.bulk_fd, buffers[index].data(), unit_size, MSG_WAITALL);
        }
        end_s = get_time_s(), --active_count;
      });
    }
    std::mt19937 random(std::random_device{}());
    std::vector<double> latencies[2];
    for (size_t count = 0;
         probe_size > 0 && (depth == 0 || active_count > 0) && get_time_s() < deadline_s; ++count) {
      const size_t index = random() % peers.size();
      std::vector<int> fds = {peers[index].probe_fd};
      if (count % 2 == 1)
        fds.push_back(peers[(index + 1 + random() % (peers.size() - 1)) % peers.size()].probe_fd);
      latencies[count % 2].push_back(measure_fetch(fds, probe_size, buffers.back()));
      usleep(20'000);
    }
    workers.clear();
    sleep_until(deadline_s + 0.5);
    const auto [busy_s, steal_s] = read_cpu_times();
    std::cout << "{\"unit_size\":" << unit_size << ",\"depth\":" << depth
              << ",\"rate_mb_s\":" << rate_mb_s << ",\"probe_size\":" << probe_size
              << ",\"received_mb\":" << received_size / 1e6 << ",\"elapsed_s\":" << end_s - start_s
              << ",\"busy_s\":" << busy_s - initial_busy_s
              << ",\"steal_s\":" << steal_s - initial_steal_s
              << ",\"probe_p50_mean_p99_ms\":" << format_latencies(latencies[0])
              << ",\"hedged_p50_mean_p99_ms\":" << format_latencies(latencies[1]) << "}"
              << std::endl;
    start_s += slot_s;
  }
  sleep_until(start_s + 3);
  _exit(0);
}
