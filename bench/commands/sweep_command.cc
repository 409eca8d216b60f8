#include <algorithm>

#include "bench/commands/commands.h"
#include "bench/results/comparison.h"
#include "bench/results/results_file.h"
#include "bench/storm/storm.h"
#include "common/log.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

// One column of the comparison.
struct SweepVariant {
  StormOptions options;
  std::string build_name;  // Empty for the default build, and for the other systems.
};

std::vector<SweepVariant> list_variants(const SweepCommand& command) {
  std::vector<SweepVariant> variants;
  StormOptions options = command.storm;
  for (const std::string& frontend : command.frontends) {
    options.frontend = frontend;
    for (const std::string& system : command.systems) {
      options.system = system;
      if (system != "bootcache" || command.programs.empty()) {
        variants.push_back({.options = options});
        continue;
      }
      for (std::size_t number = 1; const std::string& program : command.programs) {
        const std::size_t separator = program.find_first_of("=/");
        const bool has_name = separator != std::string::npos && program[separator] == '=';
        options.bootcache.program = has_name ? program.substr(separator + 1) : program;
        variants.push_back(
            {options, has_name ? program.substr(0, separator) : std::to_string(number)});
        ++number;
      }
    }
  }
  return variants;
}

Result<StormReport> run_and_save_storm(const SweepVariant& variant, std::uint32_t run_number,
                                       const std::string& output_directory) {
  StormReport report = TRY(run_storm(variant.options));
  if (!variant.build_name.empty()) report.results.system += "@" + variant.build_name;
  const Summary& summary = report.summary;
  log_info("storm_finished",
           "system={} run={} boot_p99_s={:.2f} io_wait_p99_s={:.2f} array_reads={} is_correct={}",
           report.results.system, run_number, summary.boot_time_s.p99, summary.io_wait_s.p99,
           summary.array.reads, summary.is_correct);
  if (!output_directory.empty()) {
    TRY(save_results(
        fmt::format("{}/{}-{}.json", output_directory, report.results.system, run_number),
        report.results, &summary));
  }
  return report;
}

}  // namespace

Status run_sweep_command(const SweepCommand& command) {
  if (!command.output_directory.empty())
    TRY(get_posix_file_system().create_directories(command.output_directory));
  std::vector<StormReport> reports;
  const std::vector<SweepVariant> variants = list_variants(command);
  for (std::uint32_t run_number = 1; run_number <= command.run_count; ++run_number) {
    for (const SweepVariant& variant : variants)
      reports.push_back(TRY(run_and_save_storm(variant, run_number, command.output_directory)));
  }
  fmt::print("{}", format_comparison(reports));
  if (std::ranges::all_of(reports, &Summary::is_correct, &StormReport::summary)) return {};
  return make_error(ErrorCode::kCorruption, "verification failed");
}

}  // namespace bootcache::bench
