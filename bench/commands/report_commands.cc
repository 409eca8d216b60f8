// The commands that report a whole storm.

#include "bench/commands/commands.h"
#include "bench/report/html_report.h"
#include "bench/report/plots.h"
#include "bench/report/time_tables.h"
#include "bench/results/comparison.h"
#include "bench/results/results_file.h"
#include "bench/storm/storm.h"
#include "common/os/file_system.h"

namespace bootcache::bench {
namespace {

Result<StormReport> make_report(StormResults results, const std::string& traces_directory) {
  if (results.replay.boots.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the results have no boots; include the files of `replay` or `storm`");
  }
  const Workload workload = TRY(build_workload(results.workload, traces_directory));
  const Summary summary = TRY(summarize_results(results, workload));
  return StormReport{std::move(results), summary};
}

Result<StormResults> merge_files(std::span<const std::string> paths) {
  StormResults results;
  for (const std::string& path : paths) TRY(merge_storm_results(results, TRY(load_results(path))));
  return results;
}

// Adds the boots in the files of `option` to `reference`, which is the control or the limit.
Status merge_reference(std::string_view option, std::span<const std::string> paths,
                       const WorkloadOptions& workload, ReplayResults& reference) {
  const StormResults results = TRY(merge_files(paths));
  if (!results.replay.boots.empty() && results.workload != workload) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} files have other workload options than the storm", option);
  }
  merge_replay_results(reference, results.replay);
  return {};
}

Status save_report_files(const StormReport& report, const OutputOptions& output) {
  FileSystem& file_system = get_posix_file_system();
  if (!output.results_path.empty())
    TRY(save_results(output.results_path, report.results, &report.summary));
  if (!output.html_path.empty())
    TRY(file_system.replace_file(output.html_path, to_bytes(format_html_report(report))));
  if (!output.table_path.empty())
    TRY(file_system.replace_file(output.table_path, to_bytes(format_time_tables(report))));
  if (output.plot_directory.empty()) return {};
  TRY(file_system.create_directories(output.plot_directory));
  for (const Plot& plot : draw_plots(report)) {
    TRY(file_system.replace_file(fmt::format("{}/{}.svg", output.plot_directory, plot.name),
                                 to_bytes(plot.svg)));
  }
  return {};
}

}  // namespace

Status write_report(const StormReport& report, const OutputOptions& output) {
  if (output.prints_tables && !output.prints_json) fmt::print("{}\n", format_time_tables(report));
  fmt::print("{}", output.prints_json ? format_results_json(report.results, &report.summary)
                                      : format_text_report(report));
  std::fflush(stdout);
  TRY(save_report_files(report, output));
  if (report.summary.is_correct) return {};
  return make_error(ErrorCode::kCorruption, "verification failed");
}

Status run_storm_command(const StormCommand& command) {
  return write_report(TRY(run_storm(command.storm)), command.output);
}

Status run_merge_command(const MergeCommand& command) {
  StormResults results = TRY(merge_files(command.input_paths));
  TRY(merge_reference("--control", command.control_paths, results.workload, results.control));
  TRY(merge_reference("--limit", command.limit_paths, results.workload, results.limit));
  for (const auto& [name, time_s] : command.actions) {
    if (!results.actions.empty() && results.actions.back().name == name) {
      results.actions.back().end_s = time_s;
    } else {
      results.actions.push_back({name, time_s, time_s});
    }
  }
  return write_report(TRY(make_report(std::move(results), command.traces_directory)),
                      command.output);
}

Status run_compare_command(const CompareCommand& command) {
  std::vector<StormReport> reports;
  for (const std::string& path : command.input_paths) {
    StormResults results = TRY(load_results(path));
    reports.push_back(TRY(make_report(std::move(results), command.traces_directory)));
  }
  fmt::print("{}", format_comparison(reports));
  return {};
}

}  // namespace bootcache::bench
