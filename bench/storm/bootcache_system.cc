#include "bench/storm/bootcache_system.h"

#include <csignal>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "bench/io/nbd_address.h"
#include "bench/io/page_cache.h"
#include "bench/results/array_summary.h"
#include "bench/storm/product_commands.h"
#include "bench/storm/qemu_disks.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

constexpr std::uint64_t kDefaultNodeMemoryBytes = 20 * kGiB;
constexpr std::uint64_t kMinNodeMemoryBytes = 8 * kMiB;
constexpr Duration kStatusTimeout = 1min;
constexpr std::string_view kPreallocationThreadName = "preallocate";
constexpr Duration kPreallocationPollInterval = 50ms;

// Daemon indexes: the agents in host order, then the nodes.
class BootcacheSystem final : public SystemUnderTest {
 public:
  explicit BootcacheSystem(StormContext& context)
      : context_(context),
        options_(context.options.bootcache),
        host_count_(context.workload.options.host_count),
        node_count_(count_bootcache_daemons(context.options) - host_count_),
        repository_{.program = options_.program,
                    .repository = context.repository_directory,
                    .key_file = context.data_directory + "/cluster.key"} {
    if (options_.node_memory_bytes == 0) options_.node_memory_bytes = choose_node_memory();
    // The default is omitted, so that it cannot conflict with --desktop-argument.
    if (context.options.frontend == "vhost-user")
      options_.desktop_arguments.push_back("--frontend=" + context.options.frontend);
  }

  Status start_cluster() {
    TRY(repository_.initialize_cluster(kExemptReadsPerSecond));
    TRY(register_hosts());
    TRY(publish_images(/*are_late_patches=*/false));
    if (!context_.options.cache_state.starts_with("prepared"))
      TRY(publish_images(/*are_late_patches=*/true));
    if (context_.options.maintenance == "verify") TRY(publish_maintenance_image(0));
    TRY(repository_.initialize_cluster(context_.workload.options.array_reads_per_second));
    // `image publish` reads a later version's partition table on a connection that is not exempt.
    TRY(context_.discard_array_reads());
    for (std::size_t index = 0; index < host_count_ + node_count_; ++index)
      context_.daemons.emplace_back(make_daemon_options(index));
    return start_daemons();
  }

  Result<std::vector<std::string>> create_disks(std::span<const DesktopPlan> desktops) override {
    if (qemu_disks_.is_enabled()) return create_qemu_disks(desktops);
    std::vector<std::string> addresses(desktops.size());
    for (std::uint32_t host = 0; host < host_count_; ++host) {
      const auto host_addresses = TRY(
          get_agent(host).create_desktops(context_.workload, select_host_desktops(desktops, host)));
      auto next_address = host_addresses.begin();
      for (std::size_t index = 0; index < desktops.size(); ++index) {
        if (desktops[index].host_index == host) addresses[index] = *next_address++;
      }
    }
    return addresses;
  }

  Status delete_disks(std::span<const DesktopPlan> desktops) override {
    if (qemu_disks_.is_enabled()) {
      for (const DesktopPlan& desktop : desktops) TRY(qemu_disks_.delete_disk(desktop));
      if (qemu_disks_.uses_files()) return {};
    }
    for (std::uint32_t host = 0; host < host_count_; ++host) {
      TRY(get_agent(host).delete_desktops(select_host_desktops(desktops, host)));
    }
    return {};
  }

  [[nodiscard]] DiskResetFunction get_reset_function() const override {
    if (qemu_disks_.is_enabled()) return {};
    return [this](const DesktopPlan& desktop) {
      return get_agent(desktop.host_index).reset_desktop(desktop);
    };
  }

  Result<std::map<std::string, SourceUsage>> collect_source_usage(
      std::span<const DesktopPlan> desktops) override {
    std::map<std::string, SourceUsage> sources;
    for (std::uint32_t host = 0; host < host_count_; ++host) {
      TRY(get_agent(host).add_source_usage(select_host_desktops(desktops, host), sources));
    }
    return sources;
  }

  Status apply_action(Action action) override {
    const std::size_t first_node = host_count_;
    const WorkloadImage& patched_image = get_patched_image(context_.workload);
    switch (action) {
      case Action::kKillNode:
        return kill_daemons(first_node, 1);
      case Action::kKillTenth:
        return kill_daemons(first_node, divide_rounding_up(node_count_, 10));
      case Action::kKillAll:
        return kill_daemons(first_node, node_count_);
      case Action::kRestartNode:
        return kill_and_restart_daemons(first_node, 1);
      case Action::kRestartAgent:
        return kill_and_restart_daemons(0, 1);
      case Action::kRestartAll:
        return kill_and_restart_daemons(0, host_count_ + node_count_);
      case Action::kPauseNode:
      case Action::kResumeNode:
        context_.daemons[first_node].send_signal(action == Action::kPauseNode ? SIGSTOP : SIGCONT);
        return {};
      case Action::kIsolateHost:
        return context_.network.partition_daemons([](std::size_t index) { return index == 0; });
      case Action::kSplitCluster:
        return context_.network.partition_daemons([&](std::size_t index) {
          return is_agent(index) ? index < host_count_ / 2 : index - first_node < node_count_ / 2;
        });
      case Action::kSlowNode:
        return limit_node_bandwidth(divide_rounding_up(node_count_, 10));
      case Action::kPublishPatch:
        return repository_.publish_version(patched_image, 1, context_.array_address);
      case Action::kRollBackPatch:
        return repository_.run_subcommand({"image", "rollback", patched_image.name});
      case Action::kPublishLatePatches:
        return publish_images(/*are_late_patches=*/true);
      case Action::kStoreProfiles:
        return apply_to_images(
            [&](const WorkloadImage& image) { return repository_.store_profile(image); });
      case Action::kWarmImages:
        return apply_to_images([&](const WorkloadImage& image) {
          return repository_.run_subcommand({"image", "warm", get_image_reference(image)});
        });
      case Action::kWaitForPreload:
        return repository_.wait_for_preload(options_.preload_timeout);
      case Action::kRestartDaemons:
        return restart_daemons();
      case Action::kPublishMaintenance:
        return publish_maintenance_image(1);
      case Action::kVerifyMaintenance:
        return repository_.run_subcommand({"image", "verify", std::string(kMaintenanceImageName)});
    }
  }

 private:
  [[nodiscard]] bool is_agent(std::size_t index) const { return index < host_count_; }
  [[nodiscard]] std::string get_role(std::size_t index) const {
    return is_agent(index) ? "agent" : "node";
  }

  [[nodiscard]] std::string get_host_name(std::size_t index) const {
    if (is_agent(index)) return fmt::format("host-{}", index);
    return fmt::format("{}-{}", options_.dedicated_node_count > 0 ? "cache" : "host",
                       index - host_count_);
  }

  [[nodiscard]] AgentCommands get_agent(std::size_t host_index) const {
    return {.program = options_.program,
            .run_directory = fmt::format("{}/run-{}", context_.data_directory, host_index),
            .create_arguments = options_.desktop_arguments};
  }

  Result<std::vector<std::string>> create_qemu_disks(std::span<const DesktopPlan> desktops) {
    std::vector<std::string> addresses;
    for (const DesktopPlan& desktop : desktops)
      addresses.push_back(TRY(qemu_disks_.create_disk(get_agent(desktop.host_index), desktop)));
    return addresses;
  }

  [[nodiscard]] std::uint64_t choose_node_memory() const {
    if (context_.workload.options.name != "eviction") return kDefaultNodeMemoryBytes;
    return std::max(count_floor_blocks(context_.workload) * kBlockSize / 4 / node_count_,
                    kMinNodeMemoryBytes);
  }

  Status apply_to_images(const std::function<Status(const WorkloadImage&)>& function) const {
    for (const WorkloadImage& image : context_.workload.images) TRY(function(image));
    return {};
  }

  Status publish_images(bool are_late_patches) const {
    return apply_to_images([&](const WorkloadImage& image) -> Status {
      if (image.is_late_patch != are_late_patches) return {};
      return repository_.publish_version(image, 0, context_.array_address);
    });
  }

  Status publish_maintenance_image(std::size_t version_index) const {
    return repository_.publish_version(make_maintenance_image(context_.workload.options),
                                       version_index, context_.array_address);
  }

  Status register_hosts() const {
    std::map<std::string, std::vector<std::string>> commands;
    for (std::size_t index = 0; index < host_count_ + node_count_; ++index) {
      std::vector<std::string>& arguments = commands[get_host_name(index)];
      if (arguments.empty()) arguments = {"host", "add", get_host_name(index)};
      if (is_agent(index) && is_satellite_host(context_.workload.options, index))
        arguments.emplace_back("--site=satellite");
      arguments.insert(arguments.end(), {"--" + get_role(index),
                                         context_.network.get_service_address(index).to_string()});
    }
    for (const auto& [name, arguments] : commands) TRY(repository_.run_subcommand(arguments));
    return {};
  }

  [[nodiscard]] DaemonOptions make_daemon_options(std::size_t index) {
    DaemonOptions daemon = {.role = get_role(index),
                            .name = get_host_name(index),
                            .log_directory = context_.log_directory,
                            .memory_limit_bytes = is_agent(index) ? options_.agent_memory_bytes
                                                                  : options_.node_memory_bytes,
                            .metrics_address = context_.network.get_metrics_address(index)};
    daemon.arguments = {resolve_bootcache_program(options_.program), daemon.role};
    // Releases without preloading ignore the variable, but would refuse the option.
    if (context_.options.cache_state == "cold" || context_.options.cache_state == "profiled")
      daemon.arguments.insert(daemon.arguments.begin(), {"env", "BOOTCACHE_PRELOAD=false"});
    const auto add_option = [&](const std::string& name, const std::string& value) {
      daemon.arguments.insert(daemon.arguments.end(), {name, value});
    };
    add_option("--name", daemon.name);
    add_option("--repository", format_nbd_tcp_uri(context_.array_address));
    add_option("--key-file", repository_.key_file);
    add_option("--data-directory",
               fmt::format("{}/{}-{}", context_.data_directory, daemon.role, daemon.name));
    add_option("--memory", std::to_string(daemon.memory_limit_bytes));
    add_option("--metrics-listen", daemon.metrics_address->to_string());
    if (is_agent(index)) {
      add_option("--run-directory", get_agent(index).run_directory);
      if (qemu_disks_.uses_files())
        add_option("--mount", qemu_disks_.add_mount_directory(daemon.name));
    } else {
      add_option("--disk", std::to_string(options_.node_disk_bytes));
    }
    std::ranges::copy(is_agent(index) ? options_.agent_arguments : options_.node_arguments,
                      std::back_inserter(daemon.arguments));
    return daemon;
  }

  Status start_daemon(std::size_t index) {
    return context_.network.run_in_namespace(
        index, [&] { return context_.daemons[index].start_process(); });
  }

  Status wait_for_metrics(std::size_t index) {
    return context_.daemons[index].wait_until_ready(
        [&] { return connect_to_tcp(context_.network.get_metrics_address(index)).has_value(); });
  }

  Status start_daemons() {
    log_info("starting_daemons", "agents={} nodes={}", host_count_, node_count_);
    for (std::size_t index = 0; index < host_count_ + node_count_; ++index)
      TRY(start_daemon(index));
    for (std::size_t index = 0; index < host_count_ + node_count_; ++index)
      TRY(wait_for_metrics(index));
    TRY(retry_until_success([&] { return repository_.run_subcommand({"status"}); },
                            kStatusTimeout));
    return wait_for_preallocation();
  }

  // Real daemons start hours before a storm.
  Status wait_for_preallocation() const {
    for (const DaemonProcess& daemon : context_.daemons) {
      while (daemon.has_thread(kPreallocationThreadName))
        TRY(sleep_until(get_steady_time() + kPreallocationPollInterval));
    }
    return {};
  }

  Status restart_daemons() {
    for (const DaemonProcess& daemon : context_.daemons) daemon.send_signal(SIGTERM);
    for (DaemonProcess& daemon : context_.daemons) TRY(daemon.wait_for_exit());
    TRY(evict_from_page_cache(context_.data_directory));
    return start_daemons();
  }

  Status limit_node_bandwidth(std::size_t count) const {
    for (std::size_t index = host_count_; index < host_count_ + count; ++index)
      TRY(context_.network.limit_bandwidth(index, options_.slow_node_bytes_per_second));
    return {};
  }

  Status kill_and_restart_daemons(std::size_t first_index, std::size_t count) {
    TRY(kill_daemons(first_index, count));
    for (std::size_t index = first_index; index < first_index + count; ++index)
      TRY(start_daemon(index));
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      TRY(wait_for_metrics(index));
      context_.daemons[index].begin_measurement();
    }
    return {};
  }

  // The measurements end first, so that the daemons are killed at the same time.
  Status kill_daemons(std::size_t first_index, std::size_t count) {
    for (std::size_t index = first_index; index < first_index + count; ++index)
      context_.daemons[index].end_measurement();
    for (std::size_t index = first_index; index < first_index + count; ++index)
      context_.daemons[index].kill_process();
    return {};
  }

  StormContext& context_;
  BootcacheOptions options_;
  std::size_t host_count_;
  std::size_t node_count_;
  RepositoryCommands repository_;
  QemuDisks qemu_disks_{context_};
};

}  // namespace

std::size_t count_bootcache_daemons(const StormOptions& options) {
  const std::size_t host_count = options.workload.host_count;
  const std::size_t dedicated_node_count = options.bootcache.dedicated_node_count;
  return host_count + (dedicated_node_count > 0 ? dedicated_node_count : host_count);
}

Result<std::unique_ptr<SystemUnderTest>> start_bootcache_system(StormContext& context) {
  // QEMU opens its disk before the storm, which selects the version, and does not reconnect.
  const std::string& frontend = context.options.frontend;
  if ((context.workload.options.name == "patch" &&
       std::ranges::count(kQemuFrontendNames, frontend) > 0) ||
      (context.workload.options.name == "loss" && frontend == "qemu-nbd")) {
    return make_error(ErrorCode::kInvalidArgument, "--frontend {} does not support --workload {}",
                      frontend, context.workload.options.name);
  }
  // The config file of an installation on this machine must not affect the storm's cluster.
  ::setenv("BOOTCACHE_CONFIG", "/dev/null", /*replace=*/1);
  auto system = std::make_unique<BootcacheSystem>(context);
  TRY(system->start_cluster());
  return system;
}

}  // namespace bootcache::bench
