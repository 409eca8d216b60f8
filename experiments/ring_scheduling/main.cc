// Times the requests of many clients with think time on a bare ring server, for each way to
// schedule the server's threads (journal/core-pinning.md) and to wait for a kick
// (journal/hit-path.md). Restrict it to a few cores with taskset.

#include <liburing.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <memory>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr int kRequestCount = 2000;
constexpr std::size_t kReplyBytes = 40 << 10;
constexpr std::size_t kCacheBytes = 512 << 20;
constexpr double kThinkProbability = 0.6;
constexpr double kMeanThinkTimeUs = 1000;
constexpr int kThreadPerClient = -1;

enum class WaitMethod : std::uint8_t { kEpoll, kBlockingRead, kIoUring, kSocket };

struct Variant {
  const char* name;
  int threads_per_core = 0;  // With 0, each client copies its own replies.
  bool is_pinned = false;
  bool kicks_own_core = false;  // An upper bound: a real client has one eventfd.
  bool serves_every_ring = false;
  bool has_own_group = false;   // An autogroup, which the scheduler treats like a service's cgroup.
  Clock::duration poll_time{};  // Meanwhile, a thread yields between passes and suppresses kicks.
  WaitMethod wait_method = WaitMethod::kEpoll;
};

constexpr std::array kVariants{
    Variant{.name = "limit"},
    Variant{.name = "two-per-core", .threads_per_core = 2},
    Variant{.name = "one-per-core", .threads_per_core = 1},
    Variant{.name = "one-per-client", .threads_per_core = kThreadPerClient},
    Variant{.name = "blocking-read",
            .threads_per_core = kThreadPerClient,
            .wait_method = WaitMethod::kBlockingRead},
    Variant{.name = "io-uring",
            .threads_per_core = kThreadPerClient,
            .wait_method = WaitMethod::kIoUring},
    Variant{
        .name = "socket", .threads_per_core = kThreadPerClient, .wait_method = WaitMethod::kSocket},
    Variant{.name = "epoll-own-group", .threads_per_core = kThreadPerClient, .has_own_group = true},
    Variant{.name = "io-uring-own-group",
            .threads_per_core = kThreadPerClient,
            .has_own_group = true,
            .wait_method = WaitMethod::kIoUring},
    Variant{.name = "pinned", .threads_per_core = 1, .is_pinned = true},
    Variant{.name = "poll-50us", .threads_per_core = 1, .is_pinned = true, .poll_time = 50us},
    Variant{.name = "poll-300us", .threads_per_core = 1, .is_pinned = true, .poll_time = 300us},
    Variant{.name = "poll-own-group",
            .threads_per_core = 1,
            .is_pinned = true,
            .has_own_group = true,
            .poll_time = 300us},
    Variant{.name = "poll-every-ring",
            .threads_per_core = 1,
            .is_pinned = true,
            .serves_every_ring = true,
            .poll_time = 300us},
    Variant{.name = "own-core", .threads_per_core = 1, .is_pinned = true, .kicks_own_core = true},
};

std::array<int, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  ::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data());
  return sockets;
}

struct alignas(4096) Ring {
  int kick = ::eventfd(0, 0);
  int call = ::eventfd(0, EFD_NONBLOCK);
  std::array<int, 2> sockets = create_socket_pair();  // The client's end, then the server's.
  std::size_t offset = 0;
  std::atomic<int> client_core;
  std::atomic<bool> has_request;
  alignas(64) std::atomic<bool> has_reply;
  std::atomic<int> poller_count;
  Clock::duration lost_time{};  // Waits for replies, and timer lag.
  std::uint64_t checksum = 0;
  alignas(4096) std::array<std::uint64_t, kReplyBytes / sizeof(std::uint64_t)> data;
};

struct Host {
  const Variant& variant;
  const char* cache;
  std::span<Ring> rings;
  std::vector<int> cores;
  std::array<int, CPU_SETSIZE> core_kicks{};
};

void spin_for(Clock::duration duration) {
  for (const auto end = Clock::now() + duration; Clock::now() < end;) {
  }
}

void watch_event(int epoll, int descriptor) {
  epoll_event event{.events = EPOLLIN | EPOLLET};
  ::epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
}

void wait_for_events(int epoll) {
  std::array<epoll_event, 64> events;
  ::epoll_wait(epoll, events.data(), events.size(), -1);
}

void run_client(const Host& host, Ring& ring) {
  std::mt19937 random(&ring - host.rings.data());
  const int epoll = ::epoll_create1(0);
  watch_event(epoll, ring.call);
  watch_event(epoll, ring.sockets[0]);
  for (int count = 0; count < kRequestCount; ++count) {
    auto due_time = Clock::now();
    if (std::bernoulli_distribution(kThinkProbability)(random)) {
      due_time += 1us * std::lround(std::exponential_distribution(1 / kMeanThinkTimeUs)(random));
      std::this_thread::sleep_until(due_time);
    }
    ring.offset = random() % (kCacheBytes / kReplyBytes) * kReplyBytes;
    if (host.variant.threads_per_core == 0) {
      std::memcpy(ring.data.data(), host.cache + ring.offset, kReplyBytes);
    } else if (host.variant.wait_method == WaitMethod::kSocket) {
      ::send(ring.sockets[0], &ring.offset, sizeof(ring.offset), 0);
      wait_for_events(epoll);
      ::recv(ring.sockets[0], ring.data.data(), kReplyBytes, MSG_WAITALL);
    } else {
      ring.client_core = ::sched_getcpu();
      const int kick = host.variant.kicks_own_core ? host.core_kicks[ring.client_core] : ring.kick;
      ring.has_request = true;
      if (ring.poller_count == 0) ::eventfd_write(kick, 1);
      while (!ring.has_reply.exchange(false)) wait_for_events(epoll);
    }
    ring.checksum += std::reduce(ring.data.begin(), ring.data.end());
    ring.lost_time += Clock::now() - due_time;
    spin_for(3us);
  }
  ::close(epoll);
}

void copy_reply(const Host& host, Ring& ring) {
  spin_for(1us);
  std::memcpy(ring.data.data(), host.cache + ring.offset, kReplyBytes);
  ring.has_reply = true;
}

// An upper bound: QEMU makes its kick nonblocking, and shares that flag with the server.
[[noreturn]] void serve_with_blocking_read(const Host& host, Ring& ring) {
  for (eventfd_t count = 0;; ::eventfd_write(ring.call, 1)) {
    ::eventfd_read(ring.kick, &count);
    copy_reply(host, ring);
  }
}

// The least that an NBD server does.
[[noreturn]] void serve_socket(const Host& host, const Ring& ring) {
  const int epoll = ::epoll_create1(0);
  watch_event(epoll, ring.sockets[1]);
  while (true) {
    wait_for_events(epoll);
    std::size_t offset = 0;
    ::recv(ring.sockets[1], &offset, sizeof(offset), 0);
    spin_for(1us);
    ::send(ring.sockets[1], host.cache + offset, kReplyBytes, 0);
  }
}

// One system call signals the client and waits for the next kick.
[[noreturn]] void serve_with_io_uring(const Host& host, Ring& ring) {
  static constexpr eventfd_t kIncrement = 1;
  io_uring queue{};
  if (::io_uring_queue_init(4, &queue, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) !=
      0)
    std::abort();
  ::io_uring_prep_poll_multishot(::io_uring_get_sqe(&queue), ring.kick, POLLIN);
  while (true) {
    ::io_uring_submit_and_wait(&queue, 1);
    ::io_uring_cq_advance(&queue, ::io_uring_cq_ready(&queue));
    if (!ring.has_request.exchange(false)) continue;
    copy_reply(host, ring);
    io_uring_sqe* entry = ::io_uring_get_sqe(&queue);
    ::io_uring_prep_write(entry, ring.call, &kIncrement, sizeof(kIncrement), /*offset=*/-1);
    entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
  }
}

// Returns whether any ring had a request.
bool serve_rings(const Host& host, const std::vector<Ring*>& rings, int core) {
  bool has_served = false;
  for (Ring* ring : rings) {
    if (!ring->has_request || (host.variant.kicks_own_core && ring->client_core != core) ||
        !ring->has_request.exchange(false))
      continue;
    copy_reply(host, *ring);
    has_served = true;
    ::eventfd_write(ring->call, 1);
  }
  return has_served;
}

void run_server(const Host& host, std::size_t thread_index, std::size_t thread_count) {
  const Variant& variant = host.variant;
  if (variant.wait_method == WaitMethod::kBlockingRead)
    serve_with_blocking_read(host, host.rings[thread_index]);
  if (variant.wait_method == WaitMethod::kIoUring)
    serve_with_io_uring(host, host.rings[thread_index]);
  if (variant.wait_method == WaitMethod::kSocket) serve_socket(host, host.rings[thread_index]);
  const int core = host.cores[thread_index % host.cores.size()];
  cpu_set_t affinity{};
  CPU_SET(core, &affinity);
  if (variant.is_pinned) ::sched_setaffinity(0, sizeof(affinity), &affinity);
  const int epoll = ::epoll_create1(0);
  if (variant.kicks_own_core) watch_event(epoll, host.core_kicks[core]);
  std::vector<Ring*> rings;
  for (std::size_t index = 0; Ring & ring : host.rings) {
    const bool is_own = index++ % thread_count == thread_index;
    if (is_own) watch_event(epoll, ring.kick);
    if (is_own || variant.serves_every_ring || variant.kicks_own_core) rings.push_back(&ring);
  }
  while (true) {
    if (!serve_rings(host, rings, core)) wait_for_events(epoll);
    if (variant.poll_time == 0us) continue;
    for (Ring* ring : rings) ++ring->poller_count;
    for (auto end = Clock::now() + variant.poll_time; Clock::now() < end; ::sched_yield()) {
      if (serve_rings(host, rings, core)) end = Clock::now() + variant.poll_time;
    }
    for (Ring* ring : rings) --ring->poller_count;
  }
}

pid_t start_server_process(const Host& host) {
  if (const pid_t pid = ::fork(); pid != 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (host.variant.has_own_group) ::setsid();
  const int threads_per_core = host.variant.threads_per_core;
  const std::size_t thread_count = threads_per_core == kThreadPerClient
                                       ? host.rings.size()
                                       : threads_per_core * host.cores.size();
  for (std::size_t index = 0; index < thread_count; ++index)
    std::thread(run_server, std::cref(host), index, thread_count).detach();
  while (true) ::pause();
}

void measure_variant(const Variant& variant, const char* cache, std::size_t client_count) {
  void* memory = ::mmap(nullptr, client_count * sizeof(Ring), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Host host{variant, cache, {static_cast<Ring*>(memory), client_count}, {}};
  std::ranges::uninitialized_default_construct(host.rings);
  cpu_set_t affinity{};
  ::sched_getaffinity(0, sizeof(affinity), &affinity);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &affinity)) continue;
    host.cores.push_back(core);
    host.core_kicks[core] = ::eventfd(0, 0);
  }
  const pid_t server_pid = start_server_process(host);
  const std::clock_t start_clock = std::clock();
  std::vector<std::jthread> clients;
  for (Ring& ring : host.rings) clients.emplace_back(run_client, std::cref(host), std::ref(ring));
  clients.clear();
  const double client_cpu_us = 1e6 * (std::clock() - start_clock) / CLOCKS_PER_SEC;
  ::kill(server_pid, SIGKILL);
  rusage usage{};
  ::wait4(server_pid, nullptr, 0, &usage);

  Clock::duration lost_time{};
  for (const Ring& ring : host.rings) {
    lost_time += ring.lost_time;
    for (const int descriptor : {ring.kick, ring.call, ring.sockets[0], ring.sockets[1]})
      ::close(descriptor);
  }
  const double request_count = client_count * kRequestCount;
  const double cpu_us = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1e6 +
                        usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
  std::printf("%-16s lost_us=%.0f server_cpu_us=%.1f server_switches=%.2f client_cpu_us=%.1f\n",
              variant.name, lost_time / 1us / request_count, cpu_us / request_count,
              (usage.ru_nvcsw + usage.ru_nivcsw) / request_count, client_cpu_us / request_count);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::size_t client_count = argument_count > 1 ? std::stoul(arguments[1]) : 40;
  ::prctl(PR_SET_TIMERSLACK, 1);
  void* cache =
      ::mmap(nullptr, kCacheBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ::madvise(cache, kCacheBytes, MADV_HUGEPAGE);
  std::memset(cache, 1, kCacheBytes);
  const std::vector<std::string> names(arguments + std::min(argument_count, 2),
                                       arguments + argument_count);
  for (const Variant& variant : kVariants) {
    if (names.empty() || std::ranges::count(names, variant.name) > 0)
      measure_variant(variant, static_cast<const char*>(cache), client_count);
  }
}
