#include <seccomp.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/units.h"
#include "file_mapper/block_mapping.h"
#include "file_mapper/protocol.h"

namespace bootcache {
namespace {

constexpr rlim_t kMaxCpuSeconds = 120;
constexpr rlim_t kMaxMemoryBytes = 2 * kGiB;
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

// From here on, the process can only compute and use its socket, whatever a parser does.
bool restrict_process() {
  // The sanitizers reserve terabytes of address space, and make system calls of their own.
  if (kIsSanitized) return true;
  const rlimit cpu_limit{kMaxCpuSeconds, kMaxCpuSeconds};
  const rlimit memory_limit{kMaxMemoryBytes, kMaxMemoryBytes};
  const rlimit core_limit{0, 0};
  if (::setrlimit(RLIMIT_CPU, &cpu_limit) != 0 || ::setrlimit(RLIMIT_AS, &memory_limit) != 0 ||
      ::setrlimit(RLIMIT_CORE, &core_limit) != 0)
    return false;
  ::close(STDIN_FILENO);
  scmp_filter_ctx filter = ::seccomp_init(SCMP_ACT_ERRNO(EPERM));
  for (const int system_call :
       {SCMP_SYS(recvfrom), SCMP_SYS(sendto), SCMP_SYS(brk), SCMP_SYS(mmap), SCMP_SYS(mremap),
        SCMP_SYS(munmap), SCMP_SYS(madvise), SCMP_SYS(futex), SCMP_SYS(clock_gettime),
        SCMP_SYS(rt_sigreturn), SCMP_SYS(exit_group)}) {
    if (::seccomp_rule_add(filter, SCMP_ACT_ALLOW, system_call, 0) != 0) return false;
  }
  return ::seccomp_load(filter) == 0;
}

void receive_bytes(MutableByteSpan bytes) {
  if (!bytes.empty() &&
      ::recv(STDOUT_FILENO, bytes.data(), bytes.size(), MSG_WAITALL) != std::ssize(bytes))
    ::_exit(1);
}

void send_message(MapperMessage::Type type, std::uint32_t value) {
  const MapperMessage message{type, value};
  if (::send(STDOUT_FILENO, &message, sizeof(message), 0) != sizeof(message)) ::_exit(1);
}

DiskFiles list_version_files(std::uint64_t size_bytes, MapperMessage::Type read_type) {
  return list_disk_files(
      size_bytes,
      [read_type, block = Bytes(kBlockSize)](std::uint32_t block_index) mutable -> ByteSpan {
        send_message(read_type, block_index);
        receive_bytes(block);
        return block;
      });
}

void run_job() {
  MappingJob job;
  receive_bytes(view_mutable_object_bytes(job));
  std::vector<std::uint32_t> blocks(job.block_count);
  receive_bytes(std::as_writable_bytes(std::span(blocks)));
  using enum MapperMessage::Type;
  const DiskFiles old_files = list_version_files(job.old_size_bytes, kReadOldBlock);
  const DiskFiles new_files =
      old_files.empty() ? DiskFiles() : list_version_files(job.new_size_bytes, kReadNewBlock);
  const MappedBlocks result = map_blocks_by_file(blocks, old_files, new_files);
  for (const std::uint32_t block_index : result.blocks) send_message(kResultBlock, block_index);
  send_message(kEnd, result.matched_file_count);
}

}  // namespace
}  // namespace bootcache

int main() {
  if (!bootcache::restrict_process()) ::_exit(2);
  bootcache::run_job();
  ::_exit(0);
}
