#include "frontend/fuse/fuse_mount.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <future>

#include "common/os/file_system.h"
#include "common/os/memory_file.h"
#include "common/os/mount_list.h"
#include "common/os/subprocess.h"
#include "common/thread_start.h"
#include "frontend/fuse/fuse_library.h"

namespace bootcache {
namespace {

constexpr Duration kMountPointTimeout = 5s;
// With default_permissions, the kernel enforces the files' owner, group and mode. The agent
// refuses changes itself: with "ro", the kernel would also fail the utime of OpenStack Nova.
constexpr const char* kMountOptions =
    "noatime,default_permissions,fsname=bootcache,subtype=bootcache";

// statfs waits for as long as another mount on `directory` has a holder but no agent.
Status remove_abandoned_mount(const std::string& directory) {
  const auto error_number = std::make_shared<std::promise<int>>();
  std::future<int> result = error_number->get_future();
  std::thread thread = start_required_thread([directory, error_number] {
    struct statfs attributes{};
    error_number->set_value(::statfs(directory.c_str(), &attributes) == 0 ? 0 : errno);
  });
  if (result.wait_for(kMountPointTimeout) == std::future_status::timeout) {
    thread.detach();
    return make_error(ErrorCode::kTimeout,
                      "'{}' does not respond; check whether an agent with another --run-directory "
                      "has mounted it",
                      directory);
  }
  thread.join();
  if (result.get() != ENOTCONN || detach_mount(directory)) return {};
  return make_error(ErrorCode::kIoError, "cannot unmount the disconnected '{}'", directory);
}

Status prepare_mount_point(const std::string& directory) {
  TRY(remove_abandoned_mount(directory));
  FileSystem& file_system = get_posix_file_system();
  TRY(file_system.create_directories(directory));
  struct statx attributes{};
  ::statx(AT_FDCWD, directory.c_str(), 0, 0, &attributes);
  if ((attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
      TRY(file_system.list_directory(directory)).empty())
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--mount: '{}' has files or is a mount point; name an empty or new directory",
                    directory);
}

}  // namespace

Result<FuseMount> FuseMount::create_mount(const std::string& directory) {
  TRY(prepare_mount_point(directory));
  FileDescriptor state_file = TRY(create_memory_file(to_text(
      view_object_bytes(std::array<std::uint64_t, 2>{kMountStateMagic, kMountStateVersion}))));
  if (::ftruncate(state_file.get(), sizeof(MountState)) != 0)
    return make_errno_error("cannot allocate the state of mount '{}'", directory);
  // Without a privilege, allow_other needs user_allow_other in /etc/fuse.conf.
  Result<FuseSessionHandle> session =
      open_fuse_session(directory, fmt::format("{},allow_other", kMountOptions), {}, nullptr);
  if (!session && ::geteuid() != 0)
    session = open_fuse_session(directory, kMountOptions, {}, nullptr);
  if (!session) return Failure(session.error());
  FileDescriptor device(::fcntl(fuse_session_fd(session->get()), F_DUPFD_CLOEXEC, 0));
  if (!device) return make_errno_error("cannot duplicate the descriptor of '{}'", directory);
  FuseMount mount = TRY(adopt_mount(std::move(device), std::move(state_file)));
  directory.copy(mount.state_->directory.data(), mount.state_->directory.size() - 1);
  return mount;
}

Result<FuseMount> FuseMount::adopt_mount(FileDescriptor device, FileDescriptor state_file) {
  void* address =
      ::mmap(nullptr, sizeof(MountState), PROT_READ | PROT_WRITE, MAP_SHARED, state_file.get(), 0);
  if (address == MAP_FAILED) return make_errno_error("cannot map the state of the mount");
  FuseMount mount;
  mount.state_.reset(static_cast<MountState*>(address));
  if (mount.state_->magic != kMountStateMagic ||
      mount.state_->format_version != kMountStateVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "the mount has state format {}, but this release supports {}; run the "
                      "release that mounted it, or stop its guests and unmount it",
                      mount.state_->format_version, kMountStateVersion);
  }
  mount.device_ = std::move(device);
  mount.state_file_ = std::move(state_file);
  return mount;
}

bool FuseMount::is_mounted() const {
  pollfd entry{.fd = device_.get()};  // The only possible event is POLLERR.
  return state_->is_unmounted == 0 && ::poll(&entry, 1, 0) <= 0;
}

// Unlike flock, a record lock belongs to the process, not to the shared open file description.
bool FuseMount::try_lock_mount() const {
  struct flock lock{.l_type = F_WRLCK};
  return ::fcntl(state_file_.get(), F_SETLK, &lock) == 0;
}

void FuseMount::unlock_mount() const {
  struct flock lock{.l_type = F_UNLCK};
  ::fcntl(state_file_.get(), F_SETLK, &lock);
}

bool FuseMount::has_open_file() const {
  return std::ranges::any_of(state_->handles, [](const auto& handle) { return handle.id != 0; });
}

void FuseMount::unmount_if_unused() const {
  if (is_mounted() && !has_open_file() && detach_mount(get_directory())) state_->is_unmounted = 1;
}

void FuseMount::Unmapper::operator()(MountState* state) const {
  ::munmap(state, sizeof(MountState));
}

bool detach_mount(const std::string& directory) {
  return ::umount2(directory.c_str(), MNT_DETACH) == 0 ||
         run_checked_command({"fusermount3", "-u", "-z", "--", directory});
}

bool is_on_image_mount(const std::string& path) {
  struct statx attributes{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &attributes) != 0) return false;
  return std::ranges::any_of(read_mount_list(), [&](const MountEntry& mount) {
    return std::cmp_equal(mount.id, attributes.stx_mnt_id) && mount.type == "fuse.bootcache";
  });
}

}  // namespace bootcache
