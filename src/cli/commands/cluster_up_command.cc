
#include <algorithm>
#include <csignal>
#include <cstdio>

#include "cli/admin/cluster_status.h"
#include "cli/commands/commands.h"
#include "cli/daemon/directory_lock.h"
#include "cli/daemon/termination.h"
#include "cli/framework/config_file.h"
#include "cli/framework/output.h"
#include "common/log.h"
#include "common/os/path.h"
#include "common/os/socket.h"
#include "common/os/subprocess.h"

namespace bootcache {
namespace {

constexpr std::uint32_t kMaxHostCount = 1000;
constexpr Duration kStartupTimeout = 120s;
constexpr Duration kShutdownTimeout = 30s;
constexpr Duration kPollInterval = 100ms;
constexpr const char* kLoopbackAddress = "127.0.0.1";

struct UpArguments {
  std::uint32_t host_count = 3;
  std::string directory;
  double array_reads_per_second = 15000;
  std::uint64_t memory_bytes = 1 * kGiB;
  std::uint64_t disk_bytes = 4 * kGiB;
  std::optional<std::string> mount_directory;
};

struct ChildDaemon {
  DaemonRole role;
  std::string host_name;
  std::string log_path;
  Subprocess process;
};

// Runs this program's own commands, as an administrator would on separate hosts.
class LocalCluster {
 public:
  LocalCluster(UpArguments arguments, CommonOptions options)
      : arguments_(std::move(arguments)), context_(std::move(options)) {
    for (std::uint32_t number = 1; number <= arguments_.host_count; ++number) {
      host_names_.push_back(fmt::format("host{}", number));
    }
  }

  // Agents stop first, so that they do not report the nodes as failed.
  ~LocalCluster() {
    stop_daemons(DaemonRole::kAgent);
    stop_daemons(DaemonRole::kNode);
  }

  Status run_until_terminated() {
    const Status status = context_.run_task(run_cluster());
    // Ctrl-C also interrupts the child processes, which is no failure.
    return is_termination_requested() ? Status() : status;
  }

 private:
  Task<Status> run_cluster() {
    CO_TRY(co_await register_hosts());
    CO_TRY(write_config_file());
    for (const DaemonRole role : {DaemonRole::kNode, DaemonRole::kAgent}) {
      for (const std::string& name : host_names_) CO_TRY(start_daemon(role, name));
    }
    CO_TRY(co_await wait_until_ready());
    is_ready_ = true;
    while (!is_termination_requested()) {
      CO_TRY(handle_daemon_exits());
      co_await sleep_for(context_.get_loop(), kPollInterval);
    }
    co_return {};
  }

  // A daemon stays down, so that a user can kill one and observe the failover. The exception is a
  // killed or stopped agent with a mount, for which every access to the mount waits.
  Status handle_daemon_exits() {
    std::vector<std::string> restarted_hosts;
    std::erase_if(daemons_, [&](ChildDaemon& daemon) {
      const std::optional<int> exit_code = daemon.process.poll_exit_code();
      if (!exit_code) return false;
      log_warning("daemon_exited", "exit_code={} log={}", *exit_code, daemon.log_path);
      const bool has_failed = *exit_code == 1 || *exit_code == 2;
      if (daemon.role == DaemonRole::kAgent && arguments_.mount_directory && !has_failed)
        restarted_hosts.push_back(daemon.host_name);
      return true;
    });
    for (const std::string& name : restarted_hosts) {
      if (!is_termination_requested()) TRY(start_daemon(DaemonRole::kAgent, name));
    }
    return {};
  }

  [[nodiscard]] std::string get_path(const std::string& name) const {
    return arguments_.directory + "/" + name;
  }

  [[nodiscard]] std::vector<std::string> make_command_line(
      std::vector<std::string> arguments) const {
    const CommonOptions& options = context_.get_options();
    arguments.insert(arguments.begin(), get_executable_path());
    arguments.insert(arguments.end(), {"--config", options.config_file, "--repository",
                                       options.repository, "--key-file", options.key_file});
    return arguments;
  }

  Task<Status> register_hosts() {
    if (!co_await context_.get_catalog_reader()) {
      CO_TRY(run_checked_command(
          make_command_line({"cluster", "init", "--array-reads-per-second",
                             std::to_string(arguments_.array_reads_per_second)})));
    }
    CatalogReader* reader = CO_TRY(co_await context_.get_catalog_reader());
    CO_TRY(check_registered_hosts(reader->get_catalog()));
    for (const std::string& name : host_names_) {
      if (!reader->get_catalog().hosts.contains(name)) CO_TRY(register_host(name));
    }
    co_return co_await reader->refresh_catalog();
  }

  // Loopback hosts must not join a production cluster.
  [[nodiscard]] Status check_registered_hosts(const Catalog& catalog) const {
    for (const DaemonAddress& daemon : list_daemons(catalog)) {
      if (daemon.address.host != kLoopbackAddress ||
          std::ranges::count(host_names_, daemon.name) == 0) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "repository '{}' has host {} at {}, which --hosts {} does not run; use "
                          "another directory, or raise --hosts to its earlier value",
                          context_.get_options().repository, daemon.name,
                          daemon.address.to_string(), arguments_.host_count);
      }
    }
    return {};
  }

  Status register_host(const std::string& name) {
    std::vector<std::string> arguments = {"host", "add", name};
    for (const char* option : {"--node", "--agent"}) {
      reserved_ports_.push_back(TRY(reserve_loopback_port()));
      const NetworkAddress address{kLoopbackAddress, TRY(get_local_port(reserved_ports_.back()))};
      arguments.insert(arguments.end(), {option, address.to_string()});
    }
    TRY(run_checked_command(make_command_line(std::move(arguments))));
    return {};
  }

  [[nodiscard]] Status write_config_file() const {
    const std::string text =
        format_config({{"repository", context_.get_options().repository},
                       {"key-file", context_.get_options().key_file},
                       {"name", host_names_.front()},
                       {"data-directory", get_path(host_names_.front() + "/data")},
                       {"run-directory", get_path(host_names_.front() + "/run")}});
    return get_posix_file_system().replace_file(get_path("client.toml"), to_bytes(text));
  }

  Status start_daemon(DaemonRole role, const std::string& name) {
    std::vector<std::string> arguments = {to_string(role),
                                          "--name",
                                          name,
                                          "--data-directory",
                                          get_path(name + "/data"),
                                          "--memory",
                                          std::to_string(arguments_.memory_bytes),
                                          "--disk",
                                          std::to_string(arguments_.disk_bytes)};
    if (role == DaemonRole::kAgent)
      arguments.insert(arguments.end(), {"--run-directory", get_path(name + "/run")});
    if (role == DaemonRole::kAgent && arguments_.mount_directory)
      arguments.insert(arguments.end(), {"--mount", *arguments_.mount_directory + "/" + name});
    TRY(get_posix_file_system().create_directories(get_path(name)));
    const std::string log_path = get_path(fmt::format("{}/{}.log", name, to_string(role)));
    if (!is_ready_) TRY(get_posix_file_system().remove_file(log_path));
    Subprocess process =
        TRY(Subprocess::start_logged_process(make_command_line(std::move(arguments)), log_path));
    daemons_.push_back({role, name, log_path, std::move(process)});
    return {};
  }

  Status check_daemons_running() {
    for (ChildDaemon& daemon : daemons_) {
      const std::optional<int> exit_code = daemon.process.poll_exit_code();
      if (!exit_code) continue;
      const Bytes log = TRY(get_posix_file_system().read_file(daemon.log_path));
      return make_error(*exit_code == 2 ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
                        "a daemon failed to start; '{}' contains:\n{}", daemon.log_path,
                        to_text(log));
    }
    return {};
  }

  Task<Status> wait_until_ready() {
    const TimePoint deadline = context_.get_loop().get_time() + kStartupTimeout;
    while (!is_termination_requested()) {
      CO_TRY(check_daemons_running());
      const std::vector<DaemonReport> reports = CO_TRY(co_await query_daemons(context_));
      const auto failure =
          std::ranges::find_if(reports, [](const auto& report) { return !report.status; });
      if (failure == reports.end()) {
        print_summary();
        break;
      }
      if (context_.get_loop().get_time() > deadline) co_return Failure(failure->status.error());
      co_await sleep_for(context_.get_loop(), kPollInterval);
    }
    co_return {};
  }

  void print_summary() const {
    std::vector<TableRow> rows = {{"repository", context_.get_options().repository},
                                  {"key file", context_.get_options().key_file},
                                  {"config file", get_path("client.toml")}};
    for (const std::string& name : host_names_)
      rows.push_back({name + " run directory", get_path(name + "/run")});
    print_table(rows);
    std::fflush(stdout);
    fmt::print(
        stderr,
        "\nAll {} daemons are ready. Press Ctrl-C to stop them.\n"
        "In another shell, set BOOTCACHE_CONFIG to the config file and run 'bootcache status'.\n",
        daemons_.size());
  }

  void stop_daemons(DaemonRole role) {
    for (const ChildDaemon& daemon : daemons_) {
      if (daemon.role != role) continue;
      daemon.process.send_signal(SIGTERM);
      daemon.process.send_signal(SIGCONT);
    }
    for (ChildDaemon& daemon : daemons_) {
      if (daemon.role == role) daemon.process.wait_for_exit();
    }
  }

  UpArguments arguments_;
  CommandContext context_;
  std::vector<std::string> host_names_;
  std::vector<FileDescriptor> reserved_ports_;
  std::vector<ChildDaemon> daemons_;
  bool is_ready_ = false;
};

Status run_up_command(CommandContext& context, const UpArguments& given_arguments) {
  UpArguments arguments = given_arguments;
  if (arguments.host_count > kMaxHostCount) {
    return make_error(ErrorCode::kInvalidArgument, "--hosts: {} exceeds the limit of {}",
                      arguments.host_count, kMaxHostCount);
  }
  arguments.directory = TRY(make_absolute_path(arguments.directory));
  CommonOptions options = context.get_options();
  if (options.repository.empty()) options.repository = arguments.directory + "/repository";
  if (options.key_file.empty()) options.key_file = arguments.directory + "/cluster.key";
  TRY(get_posix_file_system().create_directories(arguments.directory));
  const FileDescriptor lock = TRY(lock_directory(arguments.directory));
  TRY(install_termination_handlers(kShutdownTimeout));
  return LocalCluster(std::move(arguments), std::move(options)).run_until_terminated();
}

}  // namespace

void add_cluster_up_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "cluster up",
       .summary = "Run a cluster on this machine until it is interrupted",
       .example = "--hosts 3 --directory /tmp/bootcache",
       .details = "Each host has a node process and an agent process on loopback. The repository "
                  "and the key file are under --directory by default. A later run continues with "
                  "the same images and desktops."},
      run_up_command);
  // The usual defaults belong to the installed cluster.
  command.common_options = {.config_file = "/dev/null", .repository = "", .key_file = ""};
  command.add_option("hosts", kCountValue, arguments.host_count, "Number of hosts");
  command
      .add_option("directory", kPathValue, arguments.directory, "Directory for the cluster's files")
      .set_required();
  command.add_option("array-reads-per-second", kNumberValue, arguments.array_reads_per_second,
                     "Rated capacity of the array, for a new repository");
  command.add_option("memory", kSizeValue, arguments.memory_bytes, "Memory limit of each daemon");
  command.add_option("disk", kSizeValue, arguments.disk_bytes, "Disk limit of each node and agent");
  command.add_option("mount", kPathValue, arguments.mount_directory,
                     "Mount the versions on MOUNT/HOST, and restart an agent that is killed");
}

}  // namespace bootcache
