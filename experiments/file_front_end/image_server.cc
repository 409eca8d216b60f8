// Serves the files of a directory as immutable images over /dev/fuse.
// The parent process only mounts, holds the descriptor and restarts the worker process.
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <map>
#include <thread>

#include "common.h"

namespace {

// Protocol 7.40 definitions that Debian 12's <linux/fuse.h> lacks.
constexpr int kNotifyResend = 7;
constexpr uint32_t kInitPassthroughFlags2 = 1U << 5;
constexpr uint32_t kOpenPassthrough = 1U << 7;
struct BackingMap {
  int32_t descriptor;
  uint32_t flags;
  uint64_t padding;
};
constexpr unsigned long kBackingOpenIoctl = _IOW(229, 1, BackingMap);

constexpr uint64_t kAttributeTimeoutSeconds = 1ULL << 30;

// read() writes each request directly into shared memory, so that a request is never held only by
// a process that can die. The next worker replies to every slot that has a nonzero length.
struct RequestSlot {
  fuse_in_header header;
  char body[16384];
};

struct Image {
  std::string name;
  int descriptor;
  uint64_t size;
  const char* bytes;
};

Options options;
int device = -1;
std::map<uint64_t, Image> images_by_node_id;  // Node IDs must not change across restarts.

// Returns 0 or errno. A notification has unique == 0 and its type in `error`.
int send_message(uint64_t unique, int error, const void* first = nullptr, size_t first_size = 0,
                 const void* second = nullptr, size_t second_size = 0) {
  fuse_out_header header{uint32_t(sizeof header + first_size + second_size), error, unique};
  iovec parts[] = {{&header, sizeof header},
                   {const_cast<void*>(first), first_size},
                   {const_cast<void*>(second), second_size}};
  return writev(device, parts, 3) < 0 ? errno : 0;
}

int store_range(uint64_t node_id, uint64_t offset, uint64_t size) {
  fuse_notify_store_out store{node_id, offset, uint32_t(size), 0};
  const char* bytes = images_by_node_id.at(node_id).bytes + offset;
  return send_message(0, FUSE_NOTIFY_STORE, &store, sizeof store, bytes, size);
}

fuse_attr get_attributes(uint64_t node_id) {
  fuse_attr attributes{.ino = node_id, .mode = S_IFDIR | 0555, .nlink = 1, .blksize = 4096};
  if (node_id != FUSE_ROOT_ID) {
    attributes.mode = S_IFREG | 0444;
    attributes.size = images_by_node_id.at(node_id).size;
    attributes.blocks = attributes.size / 512;
  }
  return attributes;
}

void handle_init(const fuse_in_header& header, const fuse_init_in& request) {
  fuse_init_out reply{.major = 7, .minor = std::min(request.minor, 40U)};
  reply.max_readahead = options.get_number("readahead", 131072);
  reply.flags = FUSE_ASYNC_READ | FUSE_ASYNC_DIO | FUSE_MAX_PAGES | FUSE_INIT_EXT;
  reply.max_background = reply.congestion_threshold = options.get_number("max-background", 1024);
  reply.max_write = 4096;
  reply.max_pages = 256;
  if (options.has_flag("passthrough")) {
    reply.flags2 = kInitPassthroughFlags2;
    reply.unused[0] = 1;  // max_stack_depth
  }
  send_message(header.unique, 0, &reply, sizeof reply);
}

int handle_open(const fuse_in_header& header, const fuse_open_in& request) {
  if ((request.flags & O_DIRECT) && options.has_flag("reject-direct")) {
    return send_message(header.unique, -EINVAL);
  }
  // The handle is the opener's thread ID, so a restarted worker can still attribute reads.
  fuse_open_out reply{.fh = header.pid, .open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
  // An observed handle bypasses the page cache, so the server sees each of its reads.
  static long observed_open_count = options.get_number("observe-opens", 0);
  if (observed_open_count-- > 0) reply.open_flags |= FOPEN_DIRECT_IO;
  if (options.has_flag("passthrough")) {
    // All open files of one inode must use the same backing ID.
    static std::map<uint64_t, int> backing_ids;
    if (!backing_ids.contains(header.nodeid)) {
      BackingMap map{images_by_node_id.at(header.nodeid).descriptor, 0, 0};
      backing_ids[header.nodeid] =
          check_call(ioctl(device, kBackingOpenIoctl, &map), "BACKING_OPEN");
    }
    reply.open_flags = kOpenPassthrough | FOPEN_NOFLUSH;
    reply.padding = backing_ids[header.nodeid];
  }
  if (options.has_flag("log")) {
    printf("open pid=%u uid=%u direct=%d\n", header.pid, header.uid, !!(request.flags & O_DIRECT));
  }
  return send_message(header.unique, 0, &reply, sizeof reply);
}

// Models a separate mount process: copies `bytes` from another thread through a Unix socket.
const char* relay_bytes(const char* bytes, size_t size) {
  thread_local std::vector<char> buffer(1 << 20);
  thread_local const int client = [] {
    int sockets[2];
    check_call(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), "socketpair");
    std::thread([server = sockets[1]] {
      for (iovec range; read(server, &range, sizeof range) > 0;) writev(server, &range, 1);
    }).detach();
    return sockets[0];
  }();
  const iovec range{const_cast<char*>(bytes), size};
  check_call(write(client, &range, sizeof range), "write");
  check_call(recv(client, buffer.data(), size, MSG_WAITALL), "recv");
  return buffer.data();
}

void handle_read(const fuse_in_header& header, const fuse_read_in& request) {
  static const bool is_logged = options.has_flag("log");
  static const bool stores_block = options.has_flag("store-block");
  static const bool uses_relay = options.has_flag("relay");
  static const bool prefaults = options.has_flag("prefault");
  static const long miss_delay_us = options.get_number("miss-delay-us", 0);
  if (is_logged) {
    printf("read pid=%u handle=%lu offset=%lu size=%u direct=%d\n", header.pid, request.fh,
           request.offset, request.size, !!(request.flags & O_DIRECT));
  }
  // With O_DIRECT, QEMU reads offset 0 synchronously while it opens the file.
  if (miss_delay_us > 0 && request.offset > 0) usleep(miss_delay_us);
  const Image& image = images_by_node_id.at(header.nodeid);
  const uint64_t start = std::min(request.offset, image.size);
  const uint64_t end = std::min(start + request.size, image.size);
  const char* bytes = image.bytes + start;
  // If SIGKILL arrives while writev() faults `bytes` in, the kernel fails the request with EIO.
  if (prefaults)
    madvise(const_cast<char*>(bytes) - start % 4096, end - start + start % 4096,
            MADV_POPULATE_READ);
  if (uses_relay && end > start) bytes = relay_bytes(bytes, end - start);
  send_message(header.unique, 0, bytes, end - start);
  // STORE waits for the lock of a page that another READ holds, so this deadlocks if all threads
  // wait.
  if (stores_block && end % kBlockSize != 0 && end < image.size) {
    store_range(header.nodeid, end, std::min(kBlockSize - end % kBlockSize, image.size - end));
  }
}

void handle_readdir(const fuse_in_header& header, const fuse_read_in& request) {
  const auto next = images_by_node_id.upper_bound(request.offset);
  if (next == images_by_node_id.end()) return void(send_message(header.unique, 0));
  std::string name = next->second.name;
  fuse_dirent entry{next->first, next->first, uint32_t(name.size()), S_IFREG >> 12};
  name.resize(FUSE_DIRENT_ALIGN(name.size()));
  send_message(header.unique, 0, &entry, FUSE_NAME_OFFSET, name.data(), name.size());
}

int handle_request(const RequestSlot& slot) {
  const fuse_in_header& header = slot.header;
  const void* body = slot.body;
  switch (header.opcode) {
    case FUSE_INIT:
      return handle_init(header, *static_cast<const fuse_init_in*>(body)), 0;
    case FUSE_OPEN:
      return handle_open(header, *static_cast<const fuse_open_in*>(body));
    case FUSE_READ:
      return handle_read(header, *static_cast<const fuse_read_in*>(body)), 0;
    case FUSE_READDIR:
      return handle_readdir(header, *static_cast<const fuse_read_in*>(body)), 0;
    case FUSE_LOOKUP:
      for (const auto& [node_id, image] : images_by_node_id) {
        if (image.name != slot.body) continue;
        fuse_entry_out reply{node_id, 0, kAttributeTimeoutSeconds, kAttributeTimeoutSeconds,
                             0,       0, get_attributes(node_id)};
        return send_message(header.unique, 0, &reply, sizeof reply);
      }
      return send_message(header.unique, -ENOENT);
    case FUSE_GETATTR: {
      fuse_attr_out reply{kAttributeTimeoutSeconds, 0, 0, get_attributes(header.nodeid)};
      return send_message(header.unique, 0, &reply, sizeof reply);
    }
    case FUSE_STATFS: {
      fuse_statfs_out reply{{.bsize = 4096, .namelen = 255, .frsize = 4096}};
      return send_message(header.unique, 0, &reply, sizeof reply);
    }
    case FUSE_LSEEK: {
      if (options.has_flag("no-lseek")) return send_message(header.unique, -ENOSYS);
      const auto& request = *static_cast<const fuse_lseek_in*>(body);
      if (options.has_flag("log")) printf("lseek offset=%lu\n", request.offset);
      const int descriptor = images_by_node_id.at(header.nodeid).descriptor;
      const off_t offset = lseek(descriptor, request.offset, request.whence);
      if (offset < 0) return send_message(header.unique, -errno);
      return send_message(header.unique, 0, &offset, sizeof offset);
    }
    case FUSE_RELEASE:
      return send_message(header.unique, 0);
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
      return 0;
    default:
      if (options.has_flag("log")) printf("unsupported opcode=%u\n", header.opcode);
      return send_message(header.unique, -ENOSYS);
  }
}

void serve_requests(RequestSlot* slot, bool replays_slot) {
  if (replays_slot && slot->header.len != 0) handle_request(*slot);  // A second reply gets ENOENT.
  for (;;) {
    slot->header.len = 0;
    if (read(device, slot, sizeof *slot) > 0) {
      handle_request(*slot);
    } else if (errno != EINTR && errno != ENOENT) {
      _exit(errno == ENODEV ? 0 : 1);
    }
  }
}

// Pushes the blocks that `trace_path` reads into the page cache of every image.
void store_trace_blocks(const std::string& trace_path) {
  const std::vector<uint64_t> blocks = list_read_blocks(load_trace(trace_path));
  for (const auto& [node_id, image] : images_by_node_id) {
    for (uint64_t block : blocks) {
      madvise(const_cast<char*>(image.bytes) + block * kBlockSize, kBlockSize, MADV_POPULATE_READ);
    }
    // STORE fails with ENOENT unless the kernel has the inode. O_PATH holds it without a FLUSH.
    const std::string path = options.arguments[1] + "/" + image.name;
    check_call(open(path.c_str(), O_PATH), path);
    int error_count = 0;
    const double start_us = get_time_us(CLOCK_THREAD_CPUTIME_ID);
    for (uint64_t block : blocks)
      error_count += !!store_range(node_id, block * kBlockSize, kBlockSize);
    printf("stored blocks=%zu errors=%d cpu_us_per_block=%.1f\n", blocks.size(), error_count,
           (get_time_us(CLOCK_THREAD_CPUTIME_ID) - start_us) / blocks.size());
  }
}

void run_worker(RequestSlot* slots, int thread_count, bool is_restart) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (const auto& entry : std::filesystem::directory_iterator(options.arguments[0])) {
    const int descriptor = check_call(open(entry.path().c_str(), O_RDONLY), entry.path());
    struct stat status;
    fstat(descriptor, &status);
    void* bytes = mmap(nullptr, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
    madvise(bytes, status.st_size, MADV_RANDOM);
    images_by_node_id[status.st_ino + FUSE_ROOT_ID] = {
        entry.path().filename(), descriptor, uint64_t(status.st_size), static_cast<char*>(bytes)};
  }
  const std::string recovery = options.get_text("recovery", "slots");
  if (recovery == "clone") {
    uint32_t session = device;
    device = check_call(open("/dev/fuse", O_RDWR), "/dev/fuse");
    check_call(ioctl(device, FUSE_DEV_IOC_CLONE, &session), "FUSE_DEV_IOC_CLONE");
  }
  if (recovery == "resend" && is_restart) {
    if (int error = send_message(0, kNotifyResend)) printf("resend failed: %s\n", strerror(error));
  }
  printf("worker pid=%d\n", getpid());
  for (int index = 0; index < thread_count; ++index) {
    std::thread(serve_requests, &slots[index], recovery == "slots").detach();
  }
  if (options.has_flag("store")) store_trace_blocks(options.get_text("store", ""));
  for (;;) pause();
}

}  // namespace

int main(int argc, char** argv) {
  options = Options(argc, argv);
  if (options.arguments.size() != 2) {
    exit_with_error(
        "usage: image_server IMAGE_DIRECTORY MOUNT_POINT [--threads=N] [--readahead=BYTES]\n"
        "  [--max-background=N] [--miss-delay-us=N] [--store=TRACE] [--store-block] [--log]\n"
        "  [--passthrough] [--reject-direct] [--no-lseek] [--no-allow-other] [--observe-opens=N]\n"
        "  [--recovery=slots|resend|clone|none] [--restart-delay-ms=N] [--prefault] [--relay]");
  }
  setvbuf(stdout, nullptr, _IOLBF, 0);
  device = check_call(open("/dev/fuse", O_RDWR), "/dev/fuse");
  const std::string mount_options = "fd=" + std::to_string(device) +
                                    ",rootmode=40000,user_id=0,group_id=0,default_permissions" +
                                    (options.has_flag("no-allow-other") ? "" : ",allow_other");
  check_call(mount("bootcache", options.arguments[1].c_str(), "fuse.bootcache",
                   MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOATIME, mount_options.c_str()),
             "mount " + options.arguments[1]);
  const int thread_count = options.get_number("threads", 1);
  auto* slots =
      static_cast<RequestSlot*>(mmap(nullptr, thread_count * sizeof(RequestSlot),
                                     PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  for (bool is_restart = false;; is_restart = true) {
    if (fork() == 0) run_worker(slots, thread_count, is_restart);
    int status = 0;
    wait(&status);
    if (WIFEXITED(status)) return WEXITSTATUS(status);
    usleep(1000 * options.get_number("restart-delay-ms", 0));
  }
}
