#pragma once

#include <functional>
#include <optional>
#include <string>

#include "agent/base_image/base_image.h"
#include "agent/control/control_messages.h"
#include "cluster/fetch/cluster_source.h"
#include "frontend/fuse/fuse_mount.h"
#include "frontend/fuse/image_tree.h"
#include "overlay/journal_provider.h"

namespace bootcache {

struct AgentOptions {
  std::string name;
  std::string run_directory;  // An existing absolute path.
  std::string repository;  // The location of `environment.array`, which `desktop export` asks for.
  std::uint64_t memory_bytes = 8 * kGiB;
  std::uint64_t disk_bytes = 16 * kGiB;  // For boot sets.
  bool use_preloading = true;
  std::optional<std::uint64_t> overlay_limit_bytes;  // For each desktop.
  std::uint64_t journal_bytes = JournalProvider::kDefaultSizeBytes;
  Duration read_retry_timeout = kDefaultReadRetryTimeout;
  PrefetchOptions prefetch;
  const FuseMount* mount = nullptr;  // For --mount. It outlives the agent.
  FileOwner file_owner;
  // Examines the real host for `diagnose`, and may block. Empty in a simulation.
  std::function<std::vector<StartCheck>(const StartCheckRequest&, const std::vector<DesktopInfo>&)>
      run_start_checks;
};

}  // namespace bootcache
