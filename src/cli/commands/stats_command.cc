#include <array>
#include <cstdio>

#include "cli/admin/cluster_status.h"
#include "cli/admin/site_status.h"
#include "cli/commands/commands.h"
#include "common/json.h"
#include "common/metrics.h"

namespace bootcache {
namespace {

struct Column {
  const char* title;
  const char* json_name;
  std::string_view metric;
  const char* label = "";
  double table_unit = 1;
};

constexpr std::string_view kReadBytesMetric = "bootcache_agent_read_bytes_total";

constexpr auto kColumns = std::to_array<Column>({
    {"DESKTOPS", "connected_desktops", "bootcache_agent_connected_desktops"},
    {"BOOTS/s", "boots_per_second", "bootcache_agent_boots_total"},
    {"READS/s", "reads_per_second", "bootcache_agent_reads_total"},
    {"READ_MiB/s", "read_bytes_per_second", kReadBytesMetric, "", kMiB},
    {"HIT_MiB/s", "host_cache_bytes_per_second", kReadBytesMetric, "\"host_cache\"", kMiB},
    {"NODE_MiB/s", "node_bytes_per_second", "bootcache_node_sent_bytes_total", "", kMiB},
    {"WRITE_MiB/s", "written_bytes_per_second", "bootcache_agent_written_bytes_total", "", kMiB},
    {"WAITING", "waiting_reads", "bootcache_agent_read_wait_seconds_total"},
    {"ARRAY/s", "array_reads_per_second", "bootcache_array_reads_total"},
    {"QUEUED", "array_queued_reads", "bootcache_array_queued_reads"},
    {"FALLBACK/s", "fallback_reads_per_second", "bootcache_cluster_fallback_reads_total"},
});

constexpr std::uint64_t kRowsPerHeader = 24;

struct DaemonSample {
  std::string site;
  std::map<std::string, double> metrics;
};

// Follows the other columns, once for each remote site.
constexpr Column kLinkColumn = {"MiB/s", "link_bytes_per_second", kLinkBytesMetric, "", kMiB};

struct Sample {
  TimePoint time;
  std::size_t unreachable_count = 0;
  std::map<std::pair<std::string, DaemonRole>, DaemonSample> daemons;
  std::set<std::string> remote_sites;
};

struct StatsArguments {
  Duration interval = 1s;
  std::optional<std::uint32_t> row_count;
  std::optional<std::string> host;
};

Task<Result<Sample>> take_sample(CommandContext& context, const StatsArguments& arguments) {
  Sample sample{.time = context.get_loop().get_time()};
  const std::vector<DaemonReport> reports = CO_TRY(co_await query_daemons(
      context,
      {.timeout = std::clamp<Duration>(arguments.interval, 2s, 5s), .host = arguments.host}));
  for (const auto& [daemon, status] : reports) {
    if (daemon.site != kMainSite) sample.remote_sites.insert(daemon.site);
    if (!status) {
      ++sample.unreachable_count;
      continue;
    }
    sample.daemons[{daemon.name, daemon.role}] = {daemon.site, status->metrics};
  }
  co_return sample;
}

// Returns a gauge's sum, or a counter's rate. Counters are subtracted per daemon, so one that
// restarts, appears or disappears causes no spike.
double compute_value(const Column& column, const Sample& previous, const Sample& current,
                     const std::optional<std::string>& site = std::nullopt) {
  double sum = 0;
  for (const auto& [daemon, sample] : current.daemons) {
    if (site && sample.site != site) continue;
    const double value = sum_metric(sample.metrics, column.metric, column.label);
    if (!column.metric.ends_with("_total")) {
      sum += value;
    } else if (previous.daemons.contains(daemon)) {
      const double increase =
          value - sum_metric(previous.daemons.at(daemon).metrics, column.metric, column.label);
      sum += (increase < 0 ? value : increase) / to_seconds(current.time - previous.time);
    }
  }
  return sum;
}

std::string make_link_title(const std::string& site) {
  return fmt::format("{}_{}", site, kLinkColumn.title);
}

std::string format_header(const Sample& sample) {
  std::string line = "DOWN";
  for (const Column& column : kColumns) line += fmt::format("  {}", column.title);
  for (const std::string& site : sample.remote_sites) line += "  " + make_link_title(site);
  return line;
}

std::string format_row(const Sample& previous, const Sample& current, bool use_json) {
  Json fields = {{"unreachable_daemons", current.unreachable_count}};
  std::string line = fmt::format("{:4}", current.unreachable_count);
  for (const Column& column : kColumns) {
    const double value = compute_value(column, previous, current);
    fields[column.json_name] = value;
    line += fmt::format("  {:{}.0f}", value / column.table_unit, std::strlen(column.title));
  }
  for (const std::string& site : current.remote_sites) {
    const double value = compute_value(kLinkColumn, previous, current, site);
    fields[kLinkColumn.json_name][site] = value;
    line += fmt::format("  {:{}.0f}", value / kLinkColumn.table_unit, make_link_title(site).size());
  }
  return use_json ? encode_json(fields) : line;
}

Task<Status> run_stats_command(CommandContext& context, const StatsArguments& arguments) {
  EventLoop& loop = context.get_loop();
  Sample previous = CO_TRY(co_await take_sample(context, arguments));
  for (std::uint64_t row_index = 0; row_index != arguments.row_count; ++row_index) {
    co_await sleep_for(loop, previous.time + arguments.interval - loop.get_time());
    Sample current = CO_TRY(co_await take_sample(context, arguments));
    if (!context.get_options().use_json &&
        (row_index % kRowsPerHeader == 0 || current.remote_sites != previous.remote_sites))
      fmt::print("{}\n", format_header(current));
    fmt::print("{}\n", format_row(previous, current, context.get_options().use_json));
    if (std::fflush(stdout) != 0) co_return make_errno_error("cannot write to stdout");
    previous = std::move(current);
  }
  co_return {};
}

}  // namespace

void add_stats_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "stats",
       .summary = "Print the cluster's rates, one row per interval",
       .example = "--interval 5s --host hv001",
       .details = "DOWN counts the daemons that did not answer. HIT is what guests read from their "
                  "host's cache, and NODE is what nodes sent. WAITING is the mean number of guest "
                  "reads that wait. ARRAY counts array reads, QUEUED those that are not yet "
                  "issued, and FALLBACK those that no node delivered. Each remote site has a "
                  "column with what it fetched over its link."},
      run_stats_command);
  command.add_option("interval", kDurationValue, arguments.interval, "Time between rows");
  command.add_option("count", kCountValue, arguments.row_count, "Exit after this many rows");
  command.add_option("host", kTextValue, arguments.host, "Show only this host");
  command.add_json_flag();
}

}  // namespace bootcache
