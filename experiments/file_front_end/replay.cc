// Replays a trace at queue depth 1, with one thread per target, and prints one JSON line.
// A socket is driven as a vhost-user-blk device, as a guest would; a file is read with pread().
#include <fcntl.h>
#include <linux/virtio_blk.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <memory>
#include <thread>

#include "common.h"

namespace {

constexpr uint16_t kQueueSize = 16;
Options options;

struct GuestMemory {
  struct Descriptor {
    uint64_t address;
    uint32_t length;
    uint16_t flags, next;
  };
  Descriptor descriptors[kQueueSize];
  alignas(4096) std::atomic<uint16_t> available_ring[3 + kQueueSize];  // flags, index, entries
  alignas(4096) std::atomic<uint16_t> used_ring[3 + 4 * kQueueSize];
  alignas(4096) virtio_blk_outhdr header;
  uint8_t status;
  alignas(4096) uint64_t data[1 << 20];
};

class Disk {
 public:
  explicit Disk(const std::string& path) : is_socket_(std::filesystem::is_socket(path)) {
    const int memory_file = memfd_create("guest", 0);
    check_call(ftruncate(memory_file, sizeof *memory), "ftruncate");
    memory = static_cast<GuestMemory*>(
        mmap(nullptr, sizeof *memory, PROT_READ | PROT_WRITE, MAP_SHARED, memory_file, 0));
    if (is_socket_) {
      connect_device(path, memory_file);
    } else {
      const int flags = O_RDONLY | (options.has_flag("direct") ? O_DIRECT : 0);
      descriptor_ = check_call(open(path.c_str(), flags), path);
      if (options.has_flag("random")) posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
    }
  }

  // Returns 0 or errno.
  int execute_request(const Request& request) {
    if (!is_socket_) {
      const ssize_t size = pread(descriptor_, memory->data, request.length, request.offset);
      return size == request.length ? 0 : size < 0 ? errno : ENODATA;
    }
    constexpr uint16_t kNext = 1, kDeviceWrites = 2;
    const bool is_read = request.operation == 'r', is_flush = request.operation == 'f';
    memory->header.type = is_read    ? VIRTIO_BLK_T_IN
                          : is_flush ? VIRTIO_BLK_T_FLUSH
                                     : VIRTIO_BLK_T_OUT;
    memory->header.sector = request.offset / 512;
    memory->descriptors[0] = {offsetof(GuestMemory, header), 16, kNext, uint16_t(is_flush ? 2 : 1)};
    memory->descriptors[1] = {offsetof(GuestMemory, data), request.length,
                              uint16_t(is_read ? kNext | kDeviceWrites : kNext), 2};
    memory->descriptors[2] = {offsetof(GuestMemory, status), 1, kDeviceWrites, 0};
    const uint16_t index = ++memory->available_ring[1];  // Every entry is descriptor 0.
    eventfd_write(kick_, 1);
    // KVM's halt polling spins a halted vCPU in the same way, for 200 us by default.
    const double spin_deadline_us = spin_us_ > 0 ? get_time_us() + spin_us_ : 0;
    while (memory->used_ring[1] != index) {
      if (spin_us_ > 0 && get_time_us() < spin_deadline_us) continue;
      eventfd_t count;
      pollfd event{call_, POLLIN, 0};
      if (eventfd_read(call_, &count) < 0) poll(&event, 1, -1);
    }
    return memory->status == VIRTIO_BLK_S_OK ? 0 : EIO;
  }

  GuestMemory* memory;

 private:
  void send_message(uint32_t type, std::vector<uint64_t> payload, int descriptor = -1) {
    uint32_t header[] = {type, 1, uint32_t(8 * payload.size())};
    iovec parts[] = {{header, sizeof header}, {payload.data(), header[2]}};
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
    msghdr message{.msg_iov = parts, .msg_iovlen = 2};
    if (descriptor >= 0) {
      message.msg_control = control;
      message.msg_controllen = sizeof control;
      *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
      memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &descriptor, sizeof descriptor);
    }
    check_call(sendmsg(descriptor_, &message, 0), "sendmsg");
  }

  void wait_for_device() {
    char reply[20];
    send_message(1, {});  // GET_FEATURES
    if (recv(descriptor_, reply, 20, MSG_WAITALL) != 20)
      exit_with_error("no reply to GET_FEATURES");
  }

  void connect_device(const std::string& path, int memory_file) {
    sockaddr_un address{AF_UNIX};
    path.copy(address.sun_path, sizeof address.sun_path - 1);
    descriptor_ = socket(AF_UNIX, SOCK_STREAM, 0);
    check_call(connect(descriptor_, reinterpret_cast<sockaddr*>(&address), sizeof address), path);
    const auto get_address = [](const void* pointer) {
      return reinterpret_cast<uint64_t>(pointer);
    };
    wait_for_device();
    send_message(3, {});                                                      // SET_OWNER
    send_message(2, {1ULL << 32 | 1ULL << 30 | 1ULL << VIRTIO_BLK_F_FLUSH});  // SET_FEATURES
    send_message(16, {0});  // SET_PROTOCOL_FEATURES
    send_message(5, {1, 0, sizeof *memory, get_address(memory), 0}, memory_file);  // SET_MEM_TABLE
    send_message(8, {uint64_t(kQueueSize) << 32});                                 // SET_VRING_NUM
    send_message(10, {0});                                                         // SET_VRING_BASE
    send_message(9, {0, get_address(memory->descriptors), get_address(memory->used_ring),
                     get_address(memory->available_ring), 0});  // SET_VRING_ADDR
    send_message(13, {0}, call_);                               // SET_VRING_CALL
    send_message(12, {0}, kick_);                               // SET_VRING_KICK
    send_message(18, {1ULL << 32});                             // SET_VRING_ENABLE
    wait_for_device();
  }

  const bool is_socket_;
  const long spin_us_ = options.get_number("spin-us", 0);
  const int kick_ = eventfd(0, EFD_NONBLOCK), call_ = eventfd(0, 0);
  int descriptor_ = -1;
};

struct Totals {
  std::map<char, double> time_us, count;
  double read_bytes = 0, longest_read_us = 0;
  int error_count = 0, wrong_read_count = 0, last_error = 0;
};

void replay_trace(Disk& disk, const std::vector<Request>& trace, Totals& totals) {
  const bool verifies = options.has_flag("verify"), skips_writes = options.has_flag("skip-writes");
  const long think_us = options.get_number("think-us", 0);
  std::set<uint64_t> written_sectors;
  const auto get_expected_word = [&](uint64_t offset) {
    return written_sectors.contains(offset / 512) ? ~get_pattern_word(offset)
                                                  : get_pattern_word(offset);
  };
  uint64_t* data = disk.memory->data;
  for (const Request& request : trace) {
    if (request.operation != 'r' && skips_writes) continue;
    for (uint64_t index = 0; request.operation == 'w' && index < request.length / 8; ++index) {
      if (verifies && index % 64 == 0) written_sectors.insert((request.offset + 8 * index) / 512);
      data[index] = ~get_pattern_word(request.offset + 8 * index);
    }
    if (think_us > 0) usleep(think_us);
    const double start_us = get_time_us();
    const int error = disk.execute_request(request);
    const double elapsed_us = get_time_us() - start_us;
    totals.time_us[request.operation] += elapsed_us;
    ++totals.count[request.operation];
    if (error != 0) ++totals.error_count, totals.last_error = error;
    if (request.operation != 'r' || error != 0) continue;
    totals.read_bytes += request.length;
    totals.longest_read_us = std::max(totals.longest_read_us, elapsed_us);
    for (uint64_t index = 0; verifies && index < request.length / 8; ++index) {
      if (data[index] == get_expected_word(request.offset + 8 * index)) continue;
      ++totals.wrong_read_count;
      break;
    }
  }
}

// Creates a sparse 40 GiB image in which each block that `trace` reads holds the pattern.
void create_image(const std::string& path, const std::vector<Request>& trace) {
  const int file = check_call(open(path.c_str(), O_WRONLY | O_CREAT, 0644), path);
  check_call(ftruncate(file, 40ULL << 30), "ftruncate");
  std::vector<uint64_t> words(kBlockSize / 8);
  for (uint64_t block : list_read_blocks(trace)) {
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = get_pattern_word(block * kBlockSize + 8 * index);
    }
    check_call(pwrite(file, words.data(), kBlockSize, block * kBlockSize), "pwrite");
  }
}

}  // namespace

int main(int argc, char** argv) {
  options = Options(argc, argv);
  if (options.arguments.size() < 2) {
    exit_with_error(
        "usage: replay TRACE TARGET... [--create] [--verify] [--skip-writes] [--repeat=N]\n"
        "  [--think-us=N] [--spin-us=N] [--direct] [--random]");
  }
  const std::vector<Request> trace = load_trace(options.arguments[0]);
  if (options.has_flag("create")) return create_image(options.arguments[1], trace), 0;
  const size_t target_count = options.arguments.size() - 1;
  std::vector<std::unique_ptr<Disk>> disks;
  for (size_t index = 1; index <= target_count; ++index) {
    disks.push_back(std::make_unique<Disk>(options.arguments[index]));
  }
  std::vector<Totals> totals(target_count);
  std::vector<std::thread> threads;
  const double start_cpu_us = get_time_us(CLOCK_PROCESS_CPUTIME_ID);
  for (size_t index = 0; index < target_count; ++index) {
    threads.emplace_back([&, index] {
      for (long pass = options.get_number("repeat", 1); pass > 0; --pass) {
        replay_trace(*disks[index], trace, totals[index]);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  Totals sum;
  for (Totals& part : totals) {
    for (char operation : {'r', 'w', 'f'}) {
      sum.time_us[operation] += part.time_us[operation];
      sum.count[operation] += part.count[operation];
    }
    sum.read_bytes += part.read_bytes;
    sum.error_count += part.error_count;
    sum.wrong_read_count += part.wrong_read_count;
    sum.last_error = std::max(sum.last_error, part.last_error);
    sum.longest_read_us = std::max(sum.longest_read_us, part.longest_read_us);
  }
  const auto get_mean_us = [&](char operation) {
    return sum.time_us[operation] / std::max(sum.count[operation], 1.0);
  };
  printf(
      "{\"reads\": %.0f, \"read_us\": %.1f, \"write_us\": %.1f, \"flush_us\": %.1f, \"wait_s\": "
      "%.3f, "
      "\"longest_read_ms\": %.1f, \"read_gib\": %.4f, \"client_cpu_s\": %.3f, \"errors\": %d, "
      "\"errno\": %d, \"wrong_reads\": %d}\n",
      sum.count['r'], get_mean_us('r'), get_mean_us('w'), get_mean_us('f'),
      (sum.time_us['r'] + sum.time_us['w'] + sum.time_us['f']) / 1e6 / target_count,
      sum.longest_read_us / 1e3, sum.read_bytes / (1 << 30),
      (get_time_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us) / 1e6, sum.error_count, sum.last_error,
      sum.wrong_read_count);
}
