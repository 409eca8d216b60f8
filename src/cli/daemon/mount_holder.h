#pragma once

#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "frontend/fuse/fuse_mount.h"

// A mount's reads fail once no process has its descriptors. The mount holder is a process that only
// keeps them and passes them to each agent, so that the agent can exit and needs no privilege. The
// agent in turn passes them to each new holder.

namespace bootcache {

enum class HolderMode {
  kService,   // Stays in the foreground, and keeps a copy in systemd's descriptor store.
  kDetached,  // The process exits once it has mounted, and a child continues.
};

// Continues the mount of an earlier holder, or else mounts `directory`, if any. Returns once that
// is unmounted. It unmounts it if it has had neither an agent nor an open file for 30 s, because
// every access to it would block.
Status run_mount_holder(const std::optional<std::string>& directory,
                        const std::string& run_directory, HolderMode mode);

struct ReceivedMount {
  FuseMount mount;
  FileDescriptor sender_socket;
  bool is_from_service = false;
};

// The agent's locked mount. While it exists, a holder that exits is replaced. Its destructor
// unmounts, unless a file is open.
class AgentMount {
 public:
  // Takes the mount of the holder in `run_directory`, which it starts if necessary. Without
  // `directory`, it returns null unless an earlier agent has left a mount with an open file.
  static Result<std::unique_ptr<AgentMount>> acquire_mount(
      const std::optional<std::string>& directory, const std::string& run_directory);

  AgentMount(ReceivedMount received, FileDescriptor listener, std::string run_directory);
  ~AgentMount();

  [[nodiscard]] const FuseMount& get_mount() const { return mount_; }

 private:
  void serve_new_holders() const;
  void replace_exited_holders();

  FuseMount mount_;
  FileDescriptor holder_socket_;
  FileDescriptor listener_;
  FileDescriptor stop_event_;
  std::string run_directory_;
  std::string executable_path_;  // Read early, because an upgrade deletes the running file.
  std::thread listener_thread_;
  std::thread replacement_thread_;
};

}  // namespace bootcache
