// Times round trips between an unpinned client process and a bare echo server, for each way to
// schedule the server's thread (journal/client-core.md).

#include <fcntl.h>
#include <liburing.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr std::size_t kRequestBytes = 28;
constexpr std::size_t kReplyBytes = 16 * 1024;

enum class Wait { kEpoll, kBlockingRead, kPolling, kIoUring };
// kFollow reads the client's core from shared memory, so it excludes the cost of finding it.
enum class Affinity { kAny, kFixed, kFollow };

struct Variant {
  const char* name;
  Wait wait = Wait::kEpoll;
  Affinity affinity = Affinity::kAny;
  int policy = SCHED_OTHER;
  std::uint64_t slice_ns = 500'000;
  bool pins_client = false;
  bool is_idle_only_in_reply = false;
};

constexpr std::array kVariants{
    Variant{.name = "epoll"},
    Variant{.name = "blocking", .wait = Wait::kBlockingRead},
    Variant{.name = "io_uring", .wait = Wait::kIoUring},
    Variant{.name = "polling", .wait = Wait::kPolling},
    Variant{.name = "fixed", .affinity = Affinity::kFixed},
    Variant{.name = "follow", .affinity = Affinity::kFollow},
    Variant{.name = "follow-100us", .affinity = Affinity::kFollow, .slice_ns = 100'000},
    Variant{.name = "follow-batch", .affinity = Affinity::kFollow, .policy = SCHED_BATCH},
    Variant{.name = "idle", .policy = SCHED_IDLE},
    Variant{.name = "idle-fixed", .affinity = Affinity::kFixed, .policy = SCHED_IDLE},
    Variant{.name = "idle-follow", .affinity = Affinity::kFollow, .policy = SCHED_IDLE},
    Variant{.name = "idle-reply", .affinity = Affinity::kFollow, .is_idle_only_in_reply = true},
    Variant{.name = "both-pinned", .affinity = Affinity::kFollow, .pins_client = true},
};

struct SharedState {
  std::atomic<int> client_core;
  std::atomic<unsigned> request_count;
  std::atomic<unsigned> same_core_count;
  std::atomic<unsigned> migration_count;
  std::array<char, kReplyBytes> reply;
};

// A Unix socket like NBD's, or shared memory and two eventfds like vhost-user's.
struct Channel {
  bool is_socket = false;
  int request_writer = -1;
  int request_reader = -1;
  int reply_writer = -1;
  int reply_reader = -1;
  SharedState* shared = nullptr;
};

Channel open_channel(bool is_socket) {
  std::array<int, 2> ends{::eventfd(0, 0), ::eventfd(0, 0)};
  if (is_socket) ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  return {.is_socket = is_socket,
          .request_writer = ends[0],
          .request_reader = ends[is_socket ? 1 : 0],
          .reply_writer = ends[1],
          .reply_reader = ends[is_socket ? 0 : 1],
          .shared = new (memory) SharedState()};
}

void pin_thread(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  ::sched_setaffinity(0, sizeof(cores), &cores);
}

void set_policy(const Variant& variant) {
  const struct {
    std::uint32_t size, policy;
    std::uint64_t flags, nice_and_priority, runtime_ns, deadline_ns, period_ns;
  } attributes{.size = sizeof(attributes),
               .policy = static_cast<std::uint32_t>(variant.policy),
               .runtime_ns = variant.slice_ns};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void send_reply(const Variant& variant, const Channel& channel) {
  static const std::vector<char> block(kReplyBytes, 'x');
  if (variant.is_idle_only_in_reply) set_policy({.policy = SCHED_IDLE});
  if (channel.is_socket) {
    std::ignore = ::write(channel.reply_writer, block.data(), block.size());
  } else {
    std::ranges::copy(block, channel.shared->reply.begin());
    ::eventfd_write(channel.reply_writer, 1);
  }
  if (variant.is_idle_only_in_reply) set_policy(variant);
}

[[noreturn]] void run_server(const Variant& variant, const Channel& channel) {
  SharedState& shared = *channel.shared;
  // With autogroup scheduling, a session is a scheduling group, as a systemd service is.
  if (std::getenv("SEPARATE_SESSION") != nullptr) ::setsid();
  set_policy(variant);
  if (variant.affinity == Affinity::kFixed) pin_thread(::sched_getcpu());
  const int epoll = ::epoll_create1(0);
  epoll_event event{.events = EPOLLIN | EPOLLET};
  if (variant.wait == Wait::kEpoll)
    ::epoll_ctl(epoll, EPOLL_CTL_ADD, channel.request_reader, &event);
  io_uring ring{};
  if (variant.wait == Wait::kIoUring) ::io_uring_queue_init(4, &ring, 0);
  std::array<char, kRequestBytes> request{};
  int pinned_core = -1;
  for (unsigned reply_count = 0;; ++reply_count) {
    if (variant.wait == Wait::kIoUring) {
      ::io_uring_prep_read(::io_uring_get_sqe(&ring), channel.request_reader, request.data(),
                           request.size(), 0);
      ::io_uring_submit_and_wait(&ring, 1);
      ::io_uring_cq_advance(&ring, 1);
    } else {
      while (variant.wait != Wait::kBlockingRead && shared.request_count == reply_count) {
        if (variant.wait == Wait::kEpoll) ::epoll_wait(epoll, &event, 1, -1);
      }
      if (channel.is_socket || variant.wait == Wait::kBlockingRead) {
        std::ignore = ::read(channel.request_reader, request.data(), request.size());
      }
    }
    const int client_core = shared.client_core;
    if (::sched_getcpu() == client_core) ++shared.same_core_count;
    if (variant.affinity == Affinity::kFollow && pinned_core != client_core) {
      pin_thread(pinned_core = client_core);
      ++shared.migration_count;
    }
    send_reply(variant, channel);
  }
}

// Sends, polls and reads, as QEMU does.
void run_round_trip(const Channel& channel) {
  static std::array<char, kReplyBytes> buffer{1};
  channel.shared->client_core = ::sched_getcpu();
  ++channel.shared->request_count;
  if (channel.is_socket) {
    std::ignore = ::write(channel.request_writer, buffer.data(), kRequestBytes);
  } else {
    ::eventfd_write(channel.request_writer, 1);
  }
  pollfd entry{.fd = channel.reply_reader, .events = POLLIN};
  ::poll(&entry, 1, -1);
  if (channel.is_socket) {
    ::recv(channel.reply_reader, buffer.data(), buffer.size(), MSG_WAITALL);
  } else {
    std::ignore = ::read(channel.reply_reader, buffer.data(), sizeof(eventfd_t));
  }
}

void run_client(const Variant& variant, bool is_socket, Clock::duration think_time) {
  const Channel channel = open_channel(is_socket);
  const pid_t server = ::fork();
  if (server == 0) run_server(variant, channel);
  if (variant.pins_client) pin_thread(::sched_getcpu());
  std::vector<double> times;
  for (const auto end = Clock::now() + 300ms; Clock::now() < end;) {
    const auto start = Clock::now();
    run_round_trip(channel);
    times.push_back((Clock::now() - start) / 1.0us);
    if (think_time > 0us) std::this_thread::sleep_for(think_time);
  }
  ::kill(server, SIGKILL);
  rusage usage{};
  ::wait4(server, nullptr, 0, &usage);
  const double cpu_us = 1e6 * static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                        static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  std::ranges::sort(times);
  const auto count = static_cast<double>(times.size());
  std::printf(" |%4.0f %3.0f %3.0f %3.0f%% %2.0f%%",
              std::reduce(times.begin(), times.end()) / count, times[times.size() / 2],
              cpu_us / count, 100.0 * channel.shared->same_core_count / count,
              100.0 * channel.shared->migration_count / count);
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::vector<std::string_view> names(arguments + 1, arguments + argument_count);
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  std::puts("Columns: socket, socket with think time, ring, ring with think time.");
  std::puts("Cells: mean, median and server CPU in us; requests on one core; migrations.");
  for (const Variant& variant : kVariants) {
    if (!names.empty() && std::ranges::count(names, variant.name) == 0) continue;
    std::printf("%-12s", variant.name);
    for (const bool is_socket : {true, false}) {
      for (const auto think_time : {0us, 300us}) {
        if (::fork() == 0) {
          run_client(variant, is_socket, think_time);
          ::_exit(0);
        }
        ::wait(nullptr);
      }
    }
    std::puts("");
  }
}
