#include <absl/time/time.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "agent/control/control_json.h"
#include "agent/desktop/boot_history.h"
#include "cli/admin/agent_queries.h"
#include "cli/admin/boot_summary.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "common/json.h"

namespace bootcache {
namespace {

std::string format_time(const WallTime& time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S", absl::FromChrono(time), absl::LocalTimeZone());
}

// No boot is outside these limits, and WallTime overflows not far beyond them.
WallTime clamp_time(absl::Time time) {
  const absl::Time max_time = absl::FromCivil(absl::CivilYear(2200), absl::UTCTimeZone());
  return absl::ToChronoTime(std::clamp(time, absl::UnixEpoch(), max_time));
}

Result<WallTime> parse_time(std::string_view text) {
  const WallTime now = std::chrono::system_clock::now();
  if (const Result<Duration> age = parse_duration(text)) return now - *age;
  std::string full_text(text);
  if (text.find('-') == std::string_view::npos) {
    full_text.insert(0,
                     absl::FormatTime("%Y-%m-%d ", absl::FromChrono(now), absl::LocalTimeZone()));
  }
  std::ranges::replace(full_text, 'T', ' ');
  for (const char* format :
       {"%Y-%m-%d", "%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, full_text, absl::LocalTimeZone(), &time, nullptr))
      return clamp_time(time);
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid time '{}'; use HH:MM for today, 'YYYY-MM-DD HH:MM', or an age such as 2h", text);
}

constexpr ValueType<WallTime> kTimeValue = {"TIME", parse_time, format_time};

enum class BootGrouping { kLabel, kHost, kVersion };
constexpr std::array<std::string_view, 3> kBootGroupingNames = {"label", "host", "version"};

struct BootArguments {
  BootGrouping grouping = BootGrouping::kLabel;
  BootFilter filter;
  const Option* run_directory_option = nullptr;
};

std::string format_seconds(Duration duration) {
  return fmt::format("{:.2f}s", to_seconds(duration));
}

std::string format_version(const BootRecord& boot) {
  return boot.version == 0 ? boot.image : fmt::format("{}@{}", boot.image, boot.version);
}

void print_boot_table(const std::vector<BootRecord>& boots) {
  std::vector<TableRow> rows = {{"START", "DESKTOP", "HOST", "LABEL", "IMAGE", "STATE", "DURATION",
                                 "OPEN", "READ", "READ_WAIT", "WRITE_WAIT", "SLOWEST_SOURCE"}};
  for (const BootRecord& boot : boots) {
    std::uint64_t read_bytes = 0;
    for (const ReadStatistics::Totals& source : boot.sources.totals)
      read_bytes += source.byte_count;
    rows.push_back({format_time(boot.start_time), boot.desktop, boot.host, boot.label,
                    format_version(boot),
                    std::string(kBootRecordStateNames[static_cast<std::size_t>(boot.state)]) +
                        (boot.began_in_outage ? ",outage" : ""),
                    format_seconds(boot.duration), format_seconds(boot.open_time),
                    format_size(read_bytes), format_seconds(boot.read_wait_time),
                    format_seconds(boot.write_wait_time), std::string(find_slowest_source(boot))});
  }
  print_table(rows);
}

// Precondition: `boots` is not empty.
void print_source_table(const std::vector<BootRecord>& boots) {
  std::vector<TableRow> rows = {{"SOURCE", "READ_PER_BOOT", "WAIT_PER_BOOT"}};
  const BootRecord mean = compute_mean_boot(boots);
  for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
    const ReadStatistics::Totals& totals = mean.sources.totals[index];
    rows.push_back({std::string(kReadSourceNames[index]), format_size(totals.byte_count),
                    format_seconds(totals.wait_time)});
  }
  fmt::print("\n");
  print_table(rows);
}

Task<Result<AgentReplies<BootRecord>>> fetch_boots(CommandContext& context,
                                                   const BootArguments& arguments,
                                                   BootFilter filter) {
  const bool is_local = is_on_command_line(*arguments.run_directory_option);
  if (!is_local) {
    const Status access = co_await context.fall_back_to_local_catalog();
    if (!access) fmt::print(stderr, "warning: {}\n", access.error().message);
  }
  co_return co_await query_agents(context, is_local, &ControlClient::list_boots, std::move(filter));
}

Task<Status> run_boot_list_command(CommandContext& context, const BootArguments& arguments) {
  AgentReplies<BootRecord> replies =
      CO_TRY(co_await fetch_boots(context, arguments, arguments.filter));
  keep_latest_boots(replies.items, arguments.filter.max_count);
  if (context.get_options().use_json) {
    print_json(replies.items);
  } else {
    print_boot_table(replies.items);
    std::erase_if(replies.items,
                  [](const BootRecord& boot) { return boot.state == BootRecordState::kFailed; });
    if (!replies.items.empty()) print_source_table(replies.items);
  }
  co_return replies.status;
}

// Keeps the time of day across a change of daylight saving time.
WallTime subtract_day(WallTime time) {
  const absl::TimeZone zone = absl::LocalTimeZone();
  const absl::CivilSecond local_time = absl::ToCivilSecond(absl::FromChrono(time), zone);
  return time - absl::ToChronoSeconds(absl::FromCivil(local_time, zone) -
                                      absl::FromCivil(local_time - 24h / 1s, zone));
}

Json describe_percentiles(const BootSummary& summary) {
  const auto describe_duration = [&](Duration duration) {
    return summary.boot_count == 0 ? Json() : Json(to_seconds(duration));
  };
  return {{"boot_count", summary.boot_count},
          {"failed_count", summary.failed_count},
          {"p50_seconds", describe_duration(summary.p50_duration)},
          {"p90_seconds", describe_duration(summary.p90_duration)},
          {"p99_seconds", describe_duration(summary.p99_duration)}};
}

struct BootGroup {
  std::vector<BootRecord> boots;
  std::vector<BootRecord> previous_day_boots;
};

void print_boot_report(CommandContext& context, const std::map<std::string, BootGroup>& groups,
                       const BootArguments& arguments) {
  const std::string key_name(kBootGroupingNames[static_cast<std::size_t>(arguments.grouping)]);
  Json objects = Json::array();
  std::vector<TableRow> rows = {{boost::to_upper_copy(key_name), "BOOTS", "FAILED", "P50", "P90",
                                 "P99", "PREVIOUS_BOOTS", "PREVIOUS_P50", "PREVIOUS_P99",
                                 "STORAGE_WAIT", "CPU_WAIT", "CAUSE"}};
  for (const auto& [key, group] : groups) {
    const BootSummary current = summarize_boots(group.boots);
    const BootSummary previous = summarize_boots(group.previous_day_boots);
    const auto format_field = [](const BootSummary& summary, Duration BootSummary::* field) {
      return summary.boot_count == 0 ? "" : format_seconds(summary.*field);
    };
    rows.push_back({key, std::to_string(current.boot_count), std::to_string(current.failed_count),
                    format_field(current, &BootSummary::p50_duration),
                    format_field(current, &BootSummary::p90_duration),
                    format_field(current, &BootSummary::p99_duration),
                    std::to_string(previous.boot_count),
                    format_field(previous, &BootSummary::p50_duration),
                    format_field(previous, &BootSummary::p99_duration),
                    format_field(current, &BootSummary::storage_wait_time),
                    format_field(current, &BootSummary::cpu_wait_time), current.cause});
    objects.push_back(describe_percentiles(current));
    objects.back().update({{key_name, key},
                           {"previous_day", describe_percentiles(previous)},
                           {"storage_wait_seconds", to_seconds(current.storage_wait_time)},
                           {"cpu_wait_seconds", to_seconds(current.cpu_wait_time)},
                           {"is_delayed_by_storage", current.is_delayed_by_storage},
                           {"cause", current.cause}});
  }
  context.print_result(objects, format_table(rows));
}

Task<Status> run_boot_report_command(CommandContext& context, const BootArguments& arguments) {
  BootFilter filter = arguments.filter;
  const WallTime until = filter.until.value_or(std::chrono::system_clock::now());
  const absl::TimeZone zone = absl::LocalTimeZone();
  const WallTime since = filter.since.value_or(
      absl::ToChronoTime(absl::FromCivil(absl::ToCivilDay(absl::FromChrono(until), zone), zone)));
  if (since > until) {
    co_return make_error(ErrorCode::kInvalidArgument, "--since {} is after the period's end, {}",
                         format_time(since), format_time(until));
  }
  const WallTime previous_since = subtract_day(since);
  const WallTime previous_until = subtract_day(until);
  filter.since = previous_since;
  const AgentReplies<BootRecord> replies = CO_TRY(co_await fetch_boots(context, arguments, filter));
  std::map<std::string, BootGroup> groups;
  for (const BootRecord& boot : replies.items) {
    const std::array keys = {boot.label, boot.host, format_version(boot)};
    const std::string& key = keys.at(static_cast<std::size_t>(arguments.grouping));
    if (boot.start_time >= since) groups[key].boots.push_back(boot);
    if (boot.start_time >= previous_since && boot.start_time <= previous_until)
      groups[key].previous_day_boots.push_back(boot);
  }
  print_boot_report(context, groups, arguments);
  co_return replies.status;
}

void add_boot_options(Command& command, BootArguments& arguments, const std::string& since_help) {
  BootFilter& filter = arguments.filter;
  command.add_option("label", kTextValue, filter.label, "Only desktops with this label")
      .restrict_to_command();
  command.add_option("desktop", kTextValue, filter.desktop, "Only the desktop with this ID")
      .restrict_to_command();
  command.add_option("since", kTimeValue, filter.since, since_help);
  command.add_option("until", kTimeValue, filter.until, "Only boots that started before this time");
  arguments.run_directory_option = &command.add_run_directory_option();
  command.add_data_directory_option();
  command.add_json_flag();
}

void add_boot_list_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "boot list",
       .summary = "List the boots of all hosts, with the bytes and wait time of each source",
       .example = "--label B12 --since 07:50 --until 08:05",
       .details = "A boot lasts from the first open until it reads less than 4 MiB in 30 "
                  "seconds, and at most 15 minutes. Each agent keeps its last 2,000 boots. A TIME "
                  "is HH:MM for today, 'YYYY-MM-DD HH:MM', an RFC 3339 time, or an age such as 2h. "
                  "With --run-directory on the command line, only that agent is asked. The state "
                  "'outage' marks a boot that began while no host could read the catalog."},
      run_boot_list_command);
  add_boot_options(command, arguments, "Only boots that ended after this time");
  command
      .add_option("limit", kCountValue, arguments.filter.max_count,
                  "Show only this many of the most recent boots")
      .restrict_to_command();
}

void add_boot_report_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "boot report",
       .summary = "Summarize boot times, and say whether storage delayed them",
       .example = "--by label --since 07:50 --until 08:05",
       .details = "The PREVIOUS columns cover the same period one day earlier. STORAGE_WAIT, "
                  "CPU_WAIT and CAUSE describe the slowest tenth of the boots. CAUSE is a source "
                  "of `boot list` if storage delayed them, guest_cpu if the guests lacked CPU "
                  "time, or else not_storage. A TIME is as for `boot list`."},
      run_boot_report_command);
  command
      .add_option("by", kEnumValue<BootGrouping, kBootGroupingNames>, arguments.grouping,
                  "label, host or version")
      .restrict_to_command();
  add_boot_options(command, arguments,
                   "Only boots that started after this time; midnight if omitted");
}

}  // namespace

void add_boot_commands(CommandSet& commands) {
  add_boot_list_command(commands);
  add_boot_report_command(commands);
}

}  // namespace bootcache
