#include "bench/storm/product_commands.h"

#include <algorithm>
#include <sstream>

#include "bench/io/clock.h"
#include "bench/io/interrupt.h"
#include "bench/io/nbd_address.h"
#include "bench/trace/trace_output.h"
#include "common/json.h"
#include "common/log.h"
#include "common/os/memory_file.h"
#include "common/os/path.h"
#include "common/os/subprocess.h"

namespace bootcache::bench {
namespace {

// An agent refuses to reset or delete a desktop until it has processed its client's disconnect.
constexpr Duration kDisconnectTimeout = 10s;
constexpr Duration kPreloadPollInterval = 1s;

Status run_after_disconnect(const AgentCommands& agent, const std::string& verb,
                            const DesktopPlan& desktop) {
  const auto run_once = [&]() -> Status {
    TRY(run_checked_command({resolve_bootcache_program(agent.program), "desktop", verb, desktop.id,
                             "--run-directory", agent.run_directory}));
    return {};
  };
  return retry_until_success(run_once, kDisconnectTimeout);
}

}  // namespace

std::string resolve_bootcache_program(const std::string& program) {
  return program.empty() ? get_parent_directory(get_executable_path()) + "/bootcache" : program;
}

Status RepositoryCommands::run_subcommand(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), resolve_bootcache_program(program));
  arguments.insert(arguments.end(), {"--repository", repository, "--key-file", key_file});
  TRY(run_checked_command(arguments));
  return {};
}

Status RepositoryCommands::initialize_cluster(double array_reads_per_second) const {
  return run_subcommand({"cluster", "init", "--array-reads-per-second",
                         fmt::format("{:.0f}", array_reads_per_second)});
}

Status RepositoryCommands::publish_version(const WorkloadImage& image, std::size_t version_index,
                                           const NetworkAddress& array_address) const {
  const std::string source =
      format_nbd_tcp_uri(array_address, get_export_name(image, version_index));
  log_info("publishing_image", "name={} source={}", image.name, source);
  return run_subcommand({"image", "publish", image.name, source, "--no-copy"});
}

Status RepositoryCommands::store_profile(const WorkloadImage& image) const {
  const FileDescriptor trace_file =
      TRY(create_memory_file(format_trace(*image.make_boot_trace(0))));
  return run_subcommand(
      {"image", "profile", get_image_reference(image), "--trace", get_descriptor_path(trace_file)});
}

Status RepositoryCommands::wait_for_preload(Duration timeout) const {
  const TimePoint deadline = get_steady_time() + timeout;
  while (true) {
    const Status status = run_subcommand({"image", "warm", "--check"});
    if (status) return {};
    if (get_steady_time() >= deadline) {
      return make_error(ErrorCode::kTimeout, "the caches are incomplete after {:g} s: {}",
                        to_seconds(timeout), status.error().message);
    }
    TRY(sleep_until(get_steady_time() + kPreloadPollInterval));
  }
}

Result<std::vector<std::string>> AgentCommands::create_desktops(
    const Workload& workload, std::span<const DesktopPlan> desktops) const {
  std::map<std::uint32_t, std::vector<std::size_t>> indexes_by_image;
  for (std::size_t index = 0; index < desktops.size(); ++index)
    indexes_by_image[desktops[index].image_index].push_back(index);
  std::vector<std::string> addresses(desktops.size());
  for (const auto& [image_index, indexes] : indexes_by_image) {
    std::vector<std::string> arguments = {resolve_bootcache_program(program), "desktop", "create"};
    for (const std::size_t index : indexes) arguments.push_back(desktops[index].id);
    arguments.insert(arguments.end(), {"--image", get_image_reference(workload.images[image_index]),
                                       "--run-directory", run_directory});
    arguments.insert(arguments.end(), create_arguments.begin(), create_arguments.end());
    std::istringstream lines(TRY(run_checked_command(arguments)));
    for (const std::size_t index : indexes) {
      if (!std::getline(lines, addresses[index])) {
        return make_error(ErrorCode::kCorruption, "`desktop create` printed no address for '{}'",
                          desktops[index].id);
      }
    }
  }
  return addresses;
}

Result<std::string> AgentCommands::clone_image(const WorkloadImage& image,
                                               const std::string& overlay_path) const {
  const std::string output = TRY(run_checked_command(
      {resolve_bootcache_program(program), "image", "clone", get_image_reference(image),
       overlay_path, "--json", "--run-directory", run_directory}));
  return TRY(decode_json(output)).value("path", "");
}

Status AgentCommands::reset_desktop(const DesktopPlan& desktop) const {
  return run_after_disconnect(*this, "reset", desktop);
}

Status AgentCommands::delete_desktops(std::span<const DesktopPlan> desktops) const {
  for (const DesktopPlan& desktop : desktops) TRY(run_after_disconnect(*this, "delete", desktop));
  return {};
}

Status AgentCommands::add_source_usage(std::span<const DesktopPlan> desktops,
                                       std::map<std::string, SourceUsage>& sources) const {
  const std::string output =
      TRY(run_checked_command({resolve_bootcache_program(program), "boot", "list", "--json",
                               "--run-directory", run_directory}));
  try {
    for (const auto& boot : Json::parse(output)) {
      if (std::ranges::count(desktops, boot.at("desktop").get<std::string>(), &DesktopPlan::id) ==
          0)
        continue;
      for (const auto& [name, usage] : boot.at("sources").items()) {
        sources[name].bytes += usage.at("bytes").get<std::uint64_t>();
        sources[name].wait_time_s += usage.at("wait_seconds").get<double>();
      }
    }
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "unexpected output of `boot list --json`: {}",
                      exception.what());
  }
  return {};
}

std::vector<DesktopPlan> select_host_desktops(std::span<const DesktopPlan> desktops,
                                              std::uint32_t host_index) {
  std::vector<DesktopPlan> selected;
  std::ranges::copy_if(desktops, std::back_inserter(selected), [&](const DesktopPlan& desktop) {
    return desktop.host_index == host_index;
  });
  return selected;
}

}  // namespace bootcache::bench
