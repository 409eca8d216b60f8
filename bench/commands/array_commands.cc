// The commands that run on the array's machine.

#include <csignal>

#include "bench/array/array_server.h"
#include "bench/commands/commands.h"
#include "bench/io/nbd_address.h"
#include "bench/results/results_file.h"
#include "common/log.h"

namespace bootcache::bench {
namespace {

// Also lists the exports that need it in `options`.
Result<std::map<std::string, ImageLayout>> build_exports(const ArrayCommand& command,
                                                         ArrayOptions& options) {
  Workload workload = TRY(build_workload(command.workload, command.traces_directory));
  if (command.serves_maintenance_image) {
    const WorkloadImage& image =
        workload.images.emplace_back(make_maintenance_image(command.workload));
    options.maintenance_exports = {get_export_name(image, 0), get_export_name(image, 1)};
  }
  std::map<std::string, ImageLayout> layouts;
  for (const WorkloadImage& image : workload.images) {
    if (command.exempts_late_patches && image.is_late_patch)
      options.exempt_exports.insert(get_export_name(image));
    for (std::size_t index = 0; index < image.versions.size(); ++index) {
      layouts[get_export_name(image, index)] = image.versions[index];
      if (index > 0) options.storm_published_exports.insert(get_export_name(image, index));
    }
  }
  return layouts;
}

// Handles the versions of one image in order, from workload.images[first_index] on.
Status prepare_image(const PrepareCommand& command, const Workload& workload,
                     std::size_t first_index) {
  for (std::size_t index = first_index; index < first_index + workload.options.version_count;
       ++index) {
    const WorkloadImage& image = workload.images[index];
    if (command.late_patches == (image.is_late_patch ? "exclude" : "only")) continue;
    if (!command.array_addresses.empty()) {
      const NetworkAddress address = TRY(
          parse_network_address(command.array_addresses[index % command.array_addresses.size()]));
      TRY(command.repository.publish_version(image, 0, address));
    }
    if (command.stores_profiles) TRY(command.repository.store_profile(image));
  }
  return {};
}

}  // namespace

Status run_array_command(const ArrayCommand& command) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGUSR1}) sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  ArrayOptions options = command.array;
  options.reads_per_second = command.workload.array_reads_per_second / command.process_count;
  const std::map<std::string, ImageLayout> layouts = TRY(build_exports(command, options));
  ArrayModel model(options, layouts);
  NetworkAddress address = TRY(parse_network_address(command.listen_address));
  FileDescriptor listener = TRY(listen_on_tcp(address));
  address.port = TRY(get_local_port(listener));
  const ArrayServer server(model, std::move(listener), command.thread_count);
  fmt::print("{}\n", format_nbd_tcp_uri(address));
  std::fflush(stdout);

  for (int signal_number = SIGUSR1; signal_number == SIGUSR1;) {
    ::sigwait(&signals, &signal_number);
    ArrayResults results = model.take_results();
    if (command.is_repository_server) results.reads_per_second = 0;
    log_info("array_counts", "image_reads={} repository_reads={}", results.image_reads,
             results.repository_reads);
    if (!command.results_path.empty())
      TRY(save_results(command.results_path, {.arrays = {results}}));
  }
  return {};
}

Status run_prepare_command(const PrepareCommand& command) {
  if (command.array_addresses.empty() && !command.stores_profiles) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "pass --array to publish the images, --profiles to store their profiles, or both");
  }
  const Workload workload = TRY(build_workload(command.workload, command.traces_directory));
  // Daemons run while a late patch is published, and they would follow a higher rating.
  if (command.late_patches != "only")
    TRY(command.repository.initialize_cluster(kExemptReadsPerSecond));
  for (std::size_t index = 0; index < workload.images.size();
       index += workload.options.version_count)
    TRY(prepare_image(command, workload, index));
  return command.repository.initialize_cluster(command.workload.array_reads_per_second);
}

}  // namespace bootcache::bench
