#include "bench/commands/option_parsers.h"
#include "common/log.h"
#include "storm_simulation/storm_simulation.h"

namespace bootcache {
namespace {

void add_cost_options(CLI::App& parser, StormCosts& costs) {
  CLI::App& group = *parser.add_option_group("Costs", "--network sets those that are not given");
  group
      .add_option_function<std::string>(
          "--network", [&costs](const std::string& name) { costs = get_cost_presets().at(name); },
          "10gbit (default): 0.2 ms round trip; virtual: 2 ms and 400 MB/s, between virtual "
          "machines; shared: 2 cores with steal time, and 120 MiB/s")
      ->check(CLI::IsMember(get_cost_presets()));
  bench::add_duration_option(group, "--round-trip", costs.round_trip_time, "Between two hosts");
  bench::add_duration_option(group, "--jitter", costs.jitter, "Mean extra delay of a message");
  bench::add_size_option(group, "--bandwidth", costs.bytes_per_second, kMiB,
                         "Bytes per second of each host, in each direction");
  bench::add_number_option(group, "--cores", costs.core_count, {1, 256}, "Cores of each host");
  group.add_option("--steal", costs.steal_fraction, "Mean fraction of time that a host is stalled")
      ->check(CLI::Range(0.0, 0.14));
  bench::add_duration_option(group, "--send-time", costs.block_send_time,
                             "CPU time to send a block");
  bench::add_duration_option(group, "--receive-time", costs.block_receive_time,
                             "CPU time to receive and hash a block");
  bench::add_duration_option(group, "--request-time", costs.request_time,
                             "CPU time of a guest's request");
  bench::add_duration_option(group, "--flush-time", costs.flush_time, "A guest's flush");
}

void add_options(CLI::App& parser, StormSimulationOptions& options) {
  bench::add_workload_options(parser, options.workload, options.traces_directory);
  add_cost_options(parser, options.costs);
  parser
      .add_option("--cache-state", options.cache_state,
                  "Default: cold. warm: after yesterday's storm; image-warm: after `image warm`; "
                  "prepared: after one boot of each image")
      ->check(bench::require_one_of(kSimulatedCacheStateNames));
  bench::add_number_option(parser, "--nodes", options.max_node_count, {1, 10'000},
                           "The hosts that also have a node (default: all)");
  bench::add_size_option(parser, "--agent-memory", options.agent_memory_bytes, kMiB,
                         "--memory of each agent");
  bench::add_size_option(parser, "--node-memory", options.node_memory_bytes, kMiB,
                         "--memory of each node");
  bench::add_size_option(parser, "--slow-node-bandwidth", options.slow_node_bytes_per_second, kMiB,
                         "slow-node: bytes per second that its nodes send, instead of a delay");
  bench::add_number_option(parser, "--threads", options.thread_count, {1, 256},
                           "Default: 1. Use one per 20 hosts at most");
}

}  // namespace
}  // namespace bootcache

int main(int argument_count, char** arguments) {
  using namespace bootcache;
  StormSimulationOptions options;
  bool is_verbose = false;
  CLI::App parser("Runs a benchmark workload on production agents and nodes in simulated time.");
  add_options(parser, options);
  parser.add_flag("--verbose", is_verbose,
                  "Also prints progress, a time series, counters and warnings");
  CLI11_PARSE(parser, argument_count, arguments);

  if (options.workload.is_incompressible) options.costs.compression_ratio = 1;
  set_log_level(is_verbose ? LogLevel::kWarning : LogLevel::kOff);
  if (is_verbose) {
    options.on_progress = [](std::size_t time_s) { fmt::print(stderr, "{} s\r", time_s); };
  }
  const Result<StormSimulationReport> report = simulate_storm(options);
  if (!report) {
    fmt::print(stderr, "error: {}\n", report.error().message);
    return 1;
  }
  fmt::print("{}{}", format_report(*report), is_verbose ? format_report_details(*report) : "");
  return report->summary.is_correct ? 0 : 1;
}
