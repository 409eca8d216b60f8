#include "frontend/vhost_user/shared_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <mutex>

#include "common/byte_range.h"
#include "common/units.h"

namespace bootcache::vhost_user {
namespace {

// Keeps one client from exhausting the address space.
constexpr std::uint64_t kMaxFileBytes = 1 * kTiB;

// The signal handler may lock the mutex, because no thread touches a mapping while it holds it.
std::mutex mappings_mutex;
IntrusiveList<SharedMapping> mappings;
struct sigaction previous_bus_action;

}  // namespace

void SharedMapping::handle_bus_error(int signal_number, siginfo_t* info, void* /*context*/) {
  const auto address = reinterpret_cast<std::uintptr_t>(info->si_addr);
  const std::scoped_lock lock(mappings_mutex);
  for (SharedMapping& mapping : mappings) {
    const MutableByteSpan pages = mapping.pages_;
    if (address - reinterpret_cast<std::uintptr_t>(pages.data()) >= pages.size()) continue;
    mapping.is_truncated_ = true;
    if (::mmap(pages.data(), pages.size(), PROT_READ | PROT_WRITE,
               MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      return;
    }
  }
  ::sigaction(signal_number, &previous_bus_action, nullptr);
  ::raise(signal_number);
}

Result<std::unique_ptr<SharedMapping>> SharedMapping::map_file(const FileDescriptor& file,
                                                               std::uint64_t offset,
                                                               std::uint64_t size) {
  static std::once_flag handler_flag;
  std::call_once(handler_flag, [] {
    struct sigaction action{};
    action.sa_sigaction = &handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(SIGBUS, &action, &previous_bus_action);
  });

  struct stat status{};
  if (::fstat(file.get(), &status) != 0)
    return make_errno_error("cannot stat a shared memory file");
  if (size == 0 ||
      !ByteRange{offset, size}.is_within(std::min<std::uint64_t>(status.st_size, kMaxFileBytes))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shared memory region is empty, or exceeds its file or 1 TiB: offset={} "
                      "size={} file_size={}",
                      offset, size, status.st_size);
  }
  // On hugetlbfs, offset and length must be multiples of the huge page size, st_blksize.
  const std::size_t length =
      divide_rounding_up(offset + size, status.st_blksize) * status.st_blksize;
  void* address =
      ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file.get(), 0);
  if (address == MAP_FAILED) return make_errno_error("cannot map shared memory: size={}", length);
  ::madvise(address, length, MADV_DONTDUMP);  // A core dump must not contain guests' memory.
  std::unique_ptr<SharedMapping> mapping(
      new SharedMapping({static_cast<std::byte*>(address), length}, offset, size));
  const std::scoped_lock lock(mappings_mutex);
  mappings.push_back(*mapping);
  return mapping;
}

SharedMapping::~SharedMapping() {
  {
    const std::scoped_lock lock(mappings_mutex);
    unlink();
  }
  ::munmap(pages_.data(), pages_.size());
}

}  // namespace bootcache::vhost_user
