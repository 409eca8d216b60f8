#include <unistd.h>

#include "agent/agent.h"
#include "cli/admin/start_checks.h"
#include "cli/commands/commands.h"
#include "cli/daemon/daemon_process.h"
#include "cli/daemon/desktop_sockets.h"
#include "cli/daemon/directory_lock.h"
#include "cli/daemon/mount_holder.h"
#include "common/nbd_uri.h"
#include "common/os/path.h"
#include "common/os/system_memory.h"
#include "hypervisor/placeholder_disk.h"
#include "node/node.h"

namespace bootcache {
namespace {

constexpr std::uint64_t kMinMemoryBytes = 8 * kMiB;
// Each thread costs memory, and on saturated cores CPU time (journal/client-core.md).
// A desktop thread takes about 150 KiB, which counts toward the limit on the agent's RSS.
constexpr std::uint64_t kMemoryBytesPerDesktopThread = 16 * kMiB;
constexpr std::uint64_t kMinDefaultDesktopThreadCount = 64;
constexpr std::uint64_t kMaxDefaultDesktopThreadCount = 512;

Result<std::uint64_t> parse_memory_size(std::string_view text) {
  const std::uint64_t size_bytes = TRY(parse_size(text));
  if (size_bytes >= kMinMemoryBytes) return size_bytes;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid value '{}': expected at least {}MiB; a number without a unit is bytes",
                    text, kMinMemoryBytes / kMiB);
}

// Lowers the default in `target` to `machine_percentage` of the machine's memory, and to what fits
// into the process's cgroups.
void add_memory_option(Command& command, std::uint64_t& target, int machine_percentage) {
  const std::string description =
      fmt::format("{}, at most {}% of the machine's memory and 75% of a cgroup's limit",
                  format_size(target), machine_percentage);
  for (const MemoryPool& pool : read_memory_pools()) {
    const std::uint64_t share_bytes =
        pool.is_cgroup ? (pool.total_bytes - std::min(pool.total_bytes, 64 * kMiB)) / 4 * 3
                       : pool.total_bytes / 100 * machine_percentage;
    target = std::clamp(share_bytes / kMiB * kMiB, kMinMemoryBytes, target);
  }
  ValueType<std::uint64_t> type = kSizeValue;
  type.parse_value = parse_memory_size;
  command.add_option("memory", type, target, "Limit on cached blocks and their index in memory")
      .default_description = description;
}

struct NodeArguments {
  DaemonProcessOptions process;
  NodeOptions node;
};

Status run_node_command(CommandContext& context, const NodeArguments& arguments) {
  NodeOptions options = arguments.node;
  options.name = arguments.process.name;
  limit_malloc_arenas(options.memory_bytes);
  return run_daemon_process(context, arguments.process, [&](DaemonEnvironment environment) {
    return start_node(std::move(environment), options);
  });
}

void add_node_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "node",
       .summary = "Run a cache node in the foreground",
       .example = "--name hv001 --memory 20GiB --disk 64GiB",
       .details = "A node caches a share of the cluster's blocks. It listens on the address that "
                  "'host add' registered. All of its data can be read again from the array."},
      run_node_command);
  arguments.process.declare_options(command, DaemonRole::kNode);
  add_memory_option(command, arguments.node.memory_bytes, /*machine_percentage=*/50);
  command.add_option("disk", kSizeValue, arguments.node.disk_bytes,
                     "Limit on cached blocks on the local disk; 0 turns the disk tier off");
  command.add_flag("compress", arguments.node.use_compression,
                   "Send blocks compressed with LZ4, and keep them so in memory");
  command.add_flag("preload", arguments.node.use_preloading,
                   "Load current and staged versions in idle array time, before any boot asks");
}

struct AgentArguments {
  DaemonProcessOptions process;
  AgentOptions agent;
  std::optional<std::uint32_t> desktop_thread_count;
  std::optional<std::string> socket_group;
  std::optional<std::string> mount_directory;
  // Removes the page faults of a storm that exceeds estimate_working_set. It is off because it
  // makes
  // --memory a reservation; turn it on if a host boots more than six images
  // (journal/first-touch.md).
  bool preallocate_memory = false;
};

Result<std::optional<gid_t>> find_assignable_group(const std::optional<std::string>& name) {
  if (!name) return std::nullopt;
  const gid_t group = TRY(find_socket_group(*name));
  if (::geteuid() == 0 || group == ::getegid() || ::group_member(group) != 0) return group;
  return make_error(ErrorCode::kInvalidArgument,
                    "--socket-group: the agent's user is not a member of group '{0}'; for the "
                    "packaged service, run 'usermod --append --groups {0} bootcache'",
                    *name);
}

Task<Result<std::unique_ptr<Daemon>>> start_agent_with_sockets(DaemonEnvironment environment,
                                                               Frontend& frontend,
                                                               DesktopSockets& sockets,
                                                               AgentOptions options) {
  auto agent = CO_TRY(co_await start_agent(std::move(environment), frontend, std::move(options)));
  sockets.close_unused_sockets();
  co_return agent;
}

Result<std::optional<std::string>> resolve_mount_directory(const std::optional<std::string>& path) {
  if (!path) return std::nullopt;
  return TRY(make_absolute_path(*path));
}

Status run_agent_command(CommandContext& context, const AgentArguments& arguments) {
  const std::optional<gid_t> socket_group = TRY(find_assignable_group(arguments.socket_group));
  DesktopSockets sockets(socket_group);
  AgentOptions options = arguments.agent;
  options.name = arguments.process.name;
  options.run_directory = TRY(make_absolute_path(context.get_options().run_directory));
  const std::string& repository = context.get_options().repository;
  options.repository = is_nbd_uri(repository) ? repository : TRY(make_absolute_path(repository));
  options.run_start_checks = std::bind_front(
      run_start_checks,
      AgentInstallation{
          get_storage_directory(context.get_options().data_directory, DaemonRole::kAgent),
          options.run_directory, socket_group});
  // QEMU's user must reach its socket, but no other user may list the directory or take its lock.
  TRY(get_posix_file_system().create_directories(options.run_directory, 0711));
  const FileDescriptor run_directory_lock = TRY(lock_directory(options.run_directory));
  TRY(create_placeholder_disk(options.run_directory, socket_group));
  const FileDescriptor placeholder_lock = TRY(lock_placeholder_disk(options.run_directory));
  const std::unique_ptr<AgentMount> mount = TRY(AgentMount::acquire_mount(
      TRY(resolve_mount_directory(arguments.mount_directory)), options.run_directory));
  if (mount) options.mount = &mount->get_mount();
  options.file_owner = {::geteuid(), socket_group};
  limit_malloc_arenas(options.memory_bytes);
  if (arguments.preallocate_memory) preallocate_buffers(options.memory_bytes);

  // Separate from the loops of cluster connections, so that no hit waits for TLS or hashing.
  EventLoopPool desktop_loops("desktop",
                              arguments.desktop_thread_count.value_or(std::clamp(
                                  options.memory_bytes / kMemoryBytesPerDesktopThread,
                                  kMinDefaultDesktopThreadCount, kMaxDefaultDesktopThreadCount)),
                              ThreadPlacement::kPinnedWhileBusy);
  const std::unique_ptr<Frontend> frontend = make_socket_frontend(desktop_loops, sockets);
  return run_daemon_process(
      context, arguments.process,
      [&](DaemonEnvironment environment) {
        return start_agent_with_sockets(std::move(environment), *frontend, sockets, options);
      },
      &desktop_loops);
}

void add_agent_command(CommandSet& commands) {
  auto [command, arguments] =
      commands.add_command({.name = "agent",
                            .summary = "Run a hypervisor host's agent in the foreground",
                            .example = "--name hv001 --memory 8GiB --socket-group libvirt-qemu",
                            .details = "An agent serves the disks of this host's desktops. Its "
                                       "data directory holds the only copy of their writes."},
                           run_agent_command);
  AgentOptions& agent = arguments.agent;
  arguments.process.declare_options(command, DaemonRole::kAgent);
  command.add_run_directory_option();
  add_memory_option(command, agent.memory_bytes, /*machine_percentage=*/25);
  command.add_option("disk", kSizeValue, agent.disk_bytes,
                     "Limit on boot sets on the local disk; 0 turns the disk tier off");
  command.add_flag("preload", agent.use_preloading,
                   "Load the boot sets of current and staged versions before any boot asks");
  command
      .add_option("desktop-threads", kCountValue, arguments.desktop_thread_count,
                  "Limit on threads for desktop requests; below it, each desktop has its own")
      .default_description =
      fmt::format("one per {} MiB of --memory, from {} to {}", kMemoryBytesPerDesktopThread / kMiB,
                  kMinDefaultDesktopThreadCount, kMaxDefaultDesktopThreadCount);
  command.add_flag(
      "preallocate", arguments.preallocate_memory,
      "Take all of --memory at startup, instead of up to 640 MiB for each published image");
  command.add_option("overlay-limit", kSizeValue, agent.overlay_limit_bytes,
                     "Limit on each desktop's written data");
  command.add_option("read-retry-timeout", kDurationValue, agent.read_retry_timeout,
                     "Time for which a block that no source delivers intact is retried before EIO");
  command.add_option("socket-group", kTextValue, arguments.socket_group,
                     "Group that may connect to the desktop sockets and read the image files");
  command.add_option("mount", kPathValue, arguments.mount_directory,
                     "Directory on which to mount every version as a read-only file");
  command.add_flag("readahead", agent.prefetch.use_readahead,
                   "Fetch the blocks near reads that no boot profile lists");
  command.add_flag("boot-profiles", agent.prefetch.use_profiles,
                   "Learn the order of a boot's reads, and prefetch in that order");
}

struct HoldMountArguments {
  std::optional<std::string> mount_directory;
  bool should_detach = false;
};

Status run_hold_mount_command(CommandContext& context, const HoldMountArguments& arguments) {
  return run_mount_holder(TRY(resolve_mount_directory(arguments.mount_directory)),
                          TRY(make_absolute_path(context.get_options().run_directory)),
                          arguments.should_detach ? HolderMode::kDetached : HolderMode::kService);
}

void add_hold_mount_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "hold-mount",
       .summary = "Keep the agent's mount while the agent restarts",
       .example = "--mount /var/lib/bootcache/images",
       .details = "The agent or bootcache-mount.service runs this command, which reads the agent's "
                  "settings. Without --mount, it only continues an existing mount."},
      run_hold_mount_command);
  command.table_name = "agent";
  command.add_option("mount", kPathValue, arguments.mount_directory, "The agent's --mount");
  command.add_run_directory_option();
  command.add_flag("detach", arguments.should_detach, "Continue in the background once mounted")
      .restrict_to_command();
}

}  // namespace

void add_daemon_commands(CommandSet& commands) {
  add_node_command(commands);
  add_agent_command(commands);
  add_hold_mount_command(commands);
}

}  // namespace bootcache
