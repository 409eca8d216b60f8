#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "common/log.h"
#include "simulation/simulation.h"

namespace {

std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = ::write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace bootcache;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  bool is_verbose = false;
  bool has_sites = false;
  CLI::App parser("Runs the deterministic cluster simulation. Exits 1 if a promise is violated.");
  parser.add_option("--seed", first_seed, "The first seed");
  parser.add_option("--seed-count", seed_count, "The number of consecutive seeds");
  parser.add_flag("--sites", has_sites, "Places hosts at remote sites");
  parser.add_flag("--verbose", is_verbose, "Logs every event, and the daemons' messages");
  CLI11_PARSE(parser, argument_count, arguments);

  set_log_level(is_verbose ? LogLevel::kDebug : LogLevel::kOff);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int signal_number : {SIGABRT, SIGSEGV}) std::signal(signal_number, &report_crash);
  std::map<std::string, std::uint64_t> event_counts = {{"seed", seed_count}, {"violation", 0}};
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    crash_message = fmt::format("FAILED seed={} crashed\n", seed);
    const SimulationReport report = run_simulation(seed, has_sites);
    if (report.violation) fmt::print("FAILED seed={} {}\n", seed, *report.violation);
    for (const auto& [name, count] : report.event_counts) event_counts[name] += count;
  }
  for (const auto& [name, count] : event_counts) fmt::print("{:<32} {:>10}\n", name, count);
  return event_counts["violation"] == 0 ? 0 : 1;
}
