// Compares ways to answer NBD cache hits (journal/event-loop.md). Every variant except `product`
// is a minimal server of reads, so its cost is a lower bound for a real server of that design.
//
// Usage: nbd_event_loops product|asio|epoll|splice|io_uring SERVER_THREADS CONNECTIONS

#include <fcntl.h>
#include <liburing.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <deque>
#include <map>
#include <random>
#include <thread>

#include "common/async/async.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/server.h"

namespace bootcache::nbd {
namespace {

constexpr std::uint64_t kDiskBytes = 512 * kMiB;
constexpr Duration kRunDuration = 2s;
constexpr int kKernelBufferBytes = kMiB;
// Close to the recorded boots: a median of 16 KiB and a mean of 41 KiB.
constexpr std::array<std::uint32_t, 8> kReadSizesKiB = {4, 4, 8, 16, 16, 28, 128, 128};

using Sockets = std::vector<int>;

void append_segments(ByteRange range, ReadSegments& segments) {
  // Each 8-byte word holds its own offset.
  static const std::vector<Buffer> blocks = [] {
    std::vector<Buffer> buffers;
    for (std::uint64_t offset = 0; offset < kDiskBytes; offset += sizeof(offset)) {
      if (offset % kBlockSize == 0) buffers.push_back(Buffer::allocate_bytes(kBlockSize));
      std::memcpy(&buffers.back().get_mutable_bytes()[offset % kBlockSize], &offset,
                  sizeof(offset));
    }
    return buffers;
  }();
  while (range.length > 0) {
    const Buffer& block = blocks[range.offset / kBlockSize];
    const ByteSpan bytes = block.get_bytes().subspan(range.offset % kBlockSize);
    segments.push_back({bytes.first(std::min(bytes.size(), range.length)), block});
    range = remove_range_prefix(range, segments.back().bytes.size());
  }
}

// A connection of a minimal server. Its client has one request outstanding.
struct Connection {
  void prepare_reply() {
    segments.clear();
    append_segments({request.offset, request.length}, segments);
    vectors[0] = {&reply, sizeof(reply)};
    message = {.msg_iov = vectors.data(), .msg_iovlen = 1};
    for (const auto& [bytes, owner] : segments)
      vectors.at(message.msg_iovlen++) = {const_cast<std::byte*>(bytes.data()), bytes.size()};
  }

  int socket = -1;
  RequestHeader request;
  SimpleReplyHeader reply;
  ReadSegments segments;
  std::array<iovec, 4> vectors{};
  msghdr message{};
};

template <typename SendReply>
void run_epoll_loop(const Sockets& sockets, SendReply send_reply) {
  const FileDescriptor poller(::epoll_create1(0));
  for (const int socket : sockets) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = socket}};
    ::epoll_ctl(poller.get(), EPOLL_CTL_ADD, socket, &event);
  }
  std::array<epoll_event, 64> events{};
  Connection connection;
  for (std::size_t open_count = sockets.size(); open_count > 0;) {
    const int count = ::epoll_wait(poller.get(), events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      connection.socket = event.data.fd;
      if (::recv(connection.socket, &connection.request, sizeof(RequestHeader), 0) <= 0) {
        --open_count;
        continue;
      }
      connection.prepare_reply();
      send_reply(connection);
    }
  }
}

void serve_with_epoll(const Sockets& sockets) {
  run_epoll_loop(sockets, [](Connection& connection) {
    ::sendmsg(connection.socket, &connection.message, 0);
  });
}

void serve_with_splice(const Sockets& sockets) {
  std::array<int, 2> pipe{};
  BOOTCACHE_ASSERT(::pipe(pipe.data()) == 0 &&
                   ::fcntl(pipe[1], F_SETPIPE_SZ, kKernelBufferBytes) > 0);
  run_epoll_loop(sockets, [&](Connection& connection) {
    const ssize_t length =
        ::vmsplice(pipe[1], connection.vectors.data(), connection.message.msg_iovlen, 0);
    BOOTCACHE_ASSERT(::splice(pipe[0], nullptr, connection.socket, nullptr, length, 0) == length);
  });
}

void serve_with_asio(const Sockets& sockets) {
  using Protocol = boost::asio::local::stream_protocol;
  struct Server {
    void receive_request() {
      socket.async_read_some(boost::asio::buffer(&connection.request, sizeof(RequestHeader)),
                             [this](boost::system::error_code error, std::size_t) {
                               if (error) return;
                               connection.prepare_reply();
                               ::sendmsg(socket.native_handle(), &connection.message, 0);
                               receive_request();
                             });
    }
    Protocol::socket socket;
    Connection connection{};
  };
  boost::asio::io_context context(1);
  std::deque<Server> servers;
  for (const int socket : sockets)
    servers.emplace_back(Protocol::socket(context, Protocol(), socket)).receive_request();
  context.run();
}

// Multishot receives into a buffer ring, registered files, and one system call per batch.
void serve_with_io_uring(const Sockets& sockets) {
  constexpr unsigned kEntryCount = 256;
  alignas(4096) std::array<io_uring_buf, kEntryCount> buffer_ring{};
  std::array<RequestHeader, kEntryCount> requests;
  for (std::uint16_t index = 0; index < kEntryCount; ++index) {
    buffer_ring[index] = {.addr = reinterpret_cast<std::uintptr_t>(&requests[index]),
                          .len = sizeof(RequestHeader),
                          .bid = index};
  }
  // Buffers are consumed in ring order, so advancing the tail returns the oldest one.
  std::uint16_t& buffer_ring_tail = buffer_ring[0].resv;
  buffer_ring_tail = kEntryCount;
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uintptr_t>(&buffer_ring),
                                .ring_entries = kEntryCount};
  io_uring ring{};
  BOOTCACHE_ASSERT(io_uring_queue_init(kEntryCount, &ring,
                                       IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) ==
                   0);
  BOOTCACHE_ASSERT(io_uring_register_buf_ring(&ring, &registration, 0) == 0);
  BOOTCACHE_ASSERT(io_uring_register_files(&ring, sockets.data(), sockets.size()) == 0);
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(entry, index, nullptr, 0, 0);
    entry->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    entry->user_data = index;
  }
  std::vector<Connection> connections(sockets.size());
  for (std::size_t open_count = sockets.size(); open_count > 0;) {
    io_uring_submit_and_wait(&ring, 1);
    for (unsigned count = io_uring_cq_ready(&ring); count > 0; --count) {
      const io_uring_cqe completion = ring.cq.cqes[*ring.cq.khead & ring.cq.ring_mask];
      io_uring_cq_advance(&ring, 1);
      if (completion.res <= 0) {
        --open_count;
        continue;
      }
      Connection& connection = connections[completion.user_data];
      connection.request = requests[completion.flags >> IORING_CQE_BUFFER_SHIFT];
      ++buffer_ring_tail;
      connection.prepare_reply();
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_sendmsg(entry, completion.user_data, &connection.message, 0);
      entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    }
  }
  io_uring_queue_exit(&ring);
}

// Every read is a hit, and the client sends nothing else.
class CachedDisk final : public BlockDevice, public DeviceProvider {
 public:
  Task<Result<std::unique_ptr<BlockDevice>>> open_device(ClientIdentity) override {
    co_return std::make_unique<CachedDisk>();
  }
  [[nodiscard]] std::uint64_t get_size_bytes() const override { return kDiskBytes; }
  bool try_read_cached(ByteRange range, ReadSegments& segments) override {
    append_segments(range, segments);
    return true;
  }
  Task<Result<std::uint64_t>> get_device_size() override { std::abort(); }
  Task<Result<ReadSegments>> read_range(ByteRange, std::stop_token) override { std::abort(); }
  Task<Status> write_bytes(std::uint64_t, ByteSpan) override { std::abort(); }
  Task<Status> write_zeroes(ByteRange, bool) override { std::abort(); }
  Task<Status> trim_range(ByteRange) override { std::abort(); }
  Task<> wait_for_writes() override { co_return; }
  Task<Status> flush_writes() override { std::abort(); }
  Task<Result<std::vector<AllocationExtent>>> get_allocation(ByteRange, std::stop_token) override {
    std::abort();
  }
};

void serve_with_product(const Sockets& sockets) {
  static SharedBufferBudget budget;
  AsioEventLoop loop;
  CachedDisk disk;
  ConnectionGroup group(loop);
  std::deque<SocketStream> streams;
  std::vector<Task<Status>> tasks;
  for (const int socket : sockets) {
    streams.emplace_back(loop, FileDescriptor(socket), budget);
    tasks.push_back(serve_connection(streams.back(), "", disk, group));
  }
  run_until_complete(loop, gather_results(loop, std::move(tasks)));
}

void run_client_handshake(int socket) {
  const struct {
    ClientGreeting greeting{.flags = kClientFlagFixedNewstyle | kClientFlagNoZeroes};
    OptionHeader option{.option = kOptionExportName};
  } request;
  ::send(socket, &request, sizeof(request), 0);
  std::array<std::byte, sizeof(ServerGreeting) + sizeof(ExportNameReply)> reply{};
  ::recv(socket, reply.data(), reply.size(), MSG_WAITALL);
}

struct Totals {
  std::atomic<double> read_count = 0;
  std::atomic<double> byte_count = 0;
  std::atomic<double> server_cpu_seconds = 0;
  std::atomic<double> client_cpu_seconds = 0;
};

// Reads at queue depth 1 and checks every byte.
void run_client(int socket, Totals& totals) {
  constexpr std::size_t kHeaderWordCount = sizeof(SimpleReplyHeader) / sizeof(std::uint64_t);
  std::mt19937_64 random(socket);
  std::vector<std::uint64_t> words(kHeaderWordCount + kReadSizesKiB.back() * kKiB / 8);
  std::uint64_t read_count = 0;
  std::uint64_t byte_count = 0;
  const TimePoint deadline = std::chrono::steady_clock::now() + kRunDuration;
  for (; std::chrono::steady_clock::now() < deadline; ++read_count) {
    const std::uint32_t length = kReadSizesKiB[random() % kReadSizesKiB.size()] * kKiB;
    const std::uint64_t offset = random() % (kDiskBytes - length) / 4096 * 4096;
    const RequestHeader request{.offset = offset, .length = length};
    ::send(socket, &request, sizeof(request), 0);
    ::recv(socket, words.data(), sizeof(SimpleReplyHeader) + length, MSG_WAITALL);
    std::uint64_t difference = 0;
    for (std::size_t index = 0; index < length / 8; ++index)
      difference |= words[kHeaderWordCount + index] ^ (offset + 8 * index);
    BOOTCACHE_ASSERT(difference == 0);
    byte_count += length;
  }
  ::shutdown(socket, SHUT_RDWR);
  totals.read_count += read_count;
  totals.byte_count += byte_count;
}

double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + to_seconds(Duration(time.tv_nsec));
}

void run_experiment(const std::string& variant, std::size_t thread_count,
                    std::size_t connection_count) {
  const std::map<std::string, void (*)(const Sockets&)> servers = {
      {"product", serve_with_product},
      {"asio", serve_with_asio},
      {"epoll", serve_with_epoll},
      {"splice", serve_with_splice},
      {"io_uring", serve_with_io_uring}};
  ReadSegments segments;
  append_segments({}, segments);  // Fills the cache before the measurement.
  Totals totals;
  std::vector<Sockets> sockets_by_thread(thread_count);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < connection_count; ++index) {
    std::array<int, 2> pair{};
    BOOTCACHE_ASSERT(::socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
    ::setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &kKernelBufferBytes, sizeof(kKernelBufferBytes));
    sockets_by_thread[index % thread_count].push_back(pair[0]);
    threads.emplace_back([&, socket = pair[1]] {
      if (variant == "product") run_client_handshake(socket);
      run_client(socket, totals);
      totals.client_cpu_seconds += get_thread_cpu_seconds();
    });
  }
  for (const Sockets& sockets : sockets_by_thread) {
    const auto serve_sockets = servers.at(variant);
    threads.emplace_back([&, serve_sockets] {
      serve_sockets(sockets);
      totals.server_cpu_seconds += get_thread_cpu_seconds();
    });
  }
  threads.clear();
  fmt::print("{} threads={} connections={} gib_per_s={:.2f} server_us={:.2f} client_us={:.2f}\n",
             variant, thread_count, connection_count,
             totals.byte_count / kGiB / to_seconds(kRunDuration),
             1e6 * totals.server_cpu_seconds / totals.read_count,
             1e6 * totals.client_cpu_seconds / totals.read_count);
}

}  // namespace
}  // namespace bootcache::nbd

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: nbd_event_loops VARIANT SERVER_THREADS CONNECTIONS\n");
    return 2;
  }
  bootcache::nbd::run_experiment(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]));
}
