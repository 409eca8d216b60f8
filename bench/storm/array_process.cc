#include "bench/storm/array_process.h"

#include <csignal>

#include "bench/results/results_file.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

std::vector<std::string> make_array_arguments(const StormContext& context,
                                              const std::string& results_path) {
  const WorkloadOptions& workload = context.workload.options;
  std::vector<std::string> arguments = {get_executable_path(), "array"};
  const auto add_option = [&](std::string_view name, const auto& value) {
    arguments.insert(arguments.end(), {std::string(name), fmt::format("{}", value)});
  };
  add_option("--listen", context.array_address.to_string());
  add_option("--repository", context.repository_directory);
  add_option("--output", results_path);
  add_option("--workload", workload.name);
  add_option("--seed", workload.seed);
  add_option("--array-reads-per-second", workload.array_reads_per_second);
  add_option("--images", workload.image_count);
  add_option("--versions", workload.version_count);
  add_option("--patched-fraction", workload.patched_fraction);
  add_option("--image-size", workload.image_bytes);
  add_option("--boot-size", workload.boot_bytes);
  add_option("--tail-fraction", workload.tail_fraction);
  add_option("--application-size", workload.application_bytes);
  add_option("--traces-directory", context.options.traces_directory);
  for (const std::string& path : workload.trace_files) add_option("--trace", path);
  if (workload.is_incompressible) arguments.emplace_back("--incompressible");
  if (!context.options.maintenance.empty()) arguments.emplace_back("--maintenance-image");
  if (context.options.system == "bootcache")
    arguments.insert(arguments.end(), {"--exempt-publisher", "--separate-probes"});
  return arguments;
}

}  // namespace

ArrayProcess::ArrayProcess(const StormContext& context)
    : address_(context.array_address),
      results_path_(context.data_directory + "/array.json"),
      process_({.role = "array",
                .name = "0",
                .arguments = make_array_arguments(context, results_path_),
                .log_directory = context.log_directory}) {}

Status ArrayProcess::start_array() {
  TRY(process_.start_process());
  return process_.wait_until_ready([this] { return connect_to_tcp(address_).has_value(); });
}

Result<ArrayResults> ArrayProcess::take_results() {
  TRY(get_posix_file_system().remove_file(results_path_));
  process_.send_signal(SIGUSR1);
  TRY(process_.wait_until_ready([this] { return ::access(results_path_.c_str(), F_OK) == 0; }));
  return TRY(load_results(results_path_)).arrays.at(0);
}

}  // namespace bootcache::bench
