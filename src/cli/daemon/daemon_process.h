#pragma once

#include <optional>
#include <string>

#include "cli/framework/command.h"
#include "cluster/daemon.h"
#include "common/log.h"

namespace bootcache {

// The options that `node` and `agent` have in common.
struct DaemonProcessOptions {
  DaemonRole role = DaemonRole::kNode;
  std::string name;
  std::uint32_t thread_count = 1;
  std::optional<NetworkAddress> metrics_address;
  Duration shutdown_timeout = 10s;
  LogLevel log_level = LogLevel::kInfo;

  void declare_options(Command& command, DaemonRole daemon_role);
};

// Makes a daemon with a small `memory_bytes` use fewer malloc arenas than glibc's eight per core,
// so that their overhead stays within its RSS limit. Call it before starting threads.
void limit_malloc_arenas(std::uint64_t memory_bytes);

using DaemonFactory = Function<Task<Result<std::unique_ptr<Daemon>>>(DaemonEnvironment)>;

// Gives a daemon the real environment, reports its state to systemd and over HTTP, and runs it
// until SIGTERM or SIGINT. On return, the threads of `desktop_loops`, which only an agent has, have
// stopped and the daemon is destroyed.
Status run_daemon_process(CommandContext& context, const DaemonProcessOptions& options,
                          DaemonFactory start_daemon, EventLoopPool* desktop_loops = nullptr);

}  // namespace bootcache
