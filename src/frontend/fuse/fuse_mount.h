#pragma once

#include <memory>
#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"
#include "frontend/fuse/mount_state.h"

namespace bootcache {

// A FUSE mount, as the two descriptors with which any process can serve it. Reads wait
// while no process serves it, and fail for good once no process holds the descriptors.
class FuseMount {
 public:
  // Mounts on the empty or missing `directory`, after removing a mount that nobody holds.
  static Result<FuseMount> create_mount(const std::string& directory);
  // Takes the descriptors of a mount that another process created.
  static Result<FuseMount> adopt_mount(FileDescriptor device, FileDescriptor state_file);

  [[nodiscard]] std::string get_directory() const { return state_->directory.data(); }
  [[nodiscard]] const FileDescriptor& get_device() const { return device_; }
  [[nodiscard]] const FileDescriptor& get_state_file() const { return state_file_; }
  [[nodiscard]] MountState& get_state() const { return *state_; }

  [[nodiscard]] bool is_mounted() const;
  [[nodiscard]] bool has_open_file() const;

  // Makes this process the only one that serves or unmounts, until it exits or calls unlock_mount.
  [[nodiscard]] bool try_lock_mount() const;
  void unlock_mount() const;

  // Does nothing if a file is open, or this process may not unmount. Precondition: it has the lock.
  void unmount_if_unused() const;

 private:
  struct Unmapper {
    void operator()(MountState* state) const;
  };

  FuseMount() = default;

  FileDescriptor device_;
  FileDescriptor state_file_;
  std::unique_ptr<MountState, Unmapper> state_;
};

// Unmounts lazily, so that open files continue. Returns whether it has succeeded.
bool detach_mount(const std::string& directory);

// Returns whether `path`, after its symbolic links, is in the mount of an agent.
bool is_on_image_mount(const std::string& path);

}  // namespace bootcache
