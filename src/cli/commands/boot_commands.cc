#include <absl/time/time.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "agent/control/control_json.h"
#include "agent/desktop/boot_history.h"
#include "cli/admin/agent_queries.h"
#include "cli/commands/commands.h"
#include "cli/framework/output.h"

namespace bootcache {
namespace {

std::string format_time(const WallTime& time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S", absl::FromChrono(time), absl::LocalTimeZone());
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
      return absl::ToChronoTime(time);
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid time '{}'; use HH:MM for today, 'YYYY-MM-DD HH:MM', or an age such as 2h", text);
}

constexpr ValueType<WallTime> kTimeValue = {"TIME", parse_time, format_time};

struct BootListArguments {
  BootFilter filter;
  std::string run_directory;
  const Option* run_directory_option = nullptr;
  bool use_json = false;
};

std::string format_seconds(Duration duration) {
  return fmt::format("{:.2f}s", to_seconds(duration));
}

std::string_view find_slowest_source(const BootRecord& boot) {
  if (2 * boot.pause_time > boot.read_wait_time) return "agent_paused";
  std::vector<std::pair<Duration, std::string_view>> waits = {{0s, ""},
                                                              {boot.write_wait_time, "writes"}};
  Duration unanswered_time = boot.read_wait_time;
  for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
    waits.emplace_back(boot.sources.totals[index].wait_time, kReadSourceNames[index]);
    unanswered_time -= waits.back().first;
  }
  // A read that has failed or still waits has no source. Smaller differences are overhead.
  if (unanswered_time >= 1s) waits.emplace_back(unanswered_time, "unanswered");
  waits.emplace_back(boot.open_time, "open");
  return std::ranges::max_element(waits, {}, [](const auto& wait) { return wait.first; })->second;
}

void print_boot_table(const std::vector<BootRecord>& boots) {
  std::vector<TableRow> rows = {{"START", "DESKTOP", "HOST", "LABEL", "IMAGE", "STATE", "DURATION",
                                 "OPEN", "READ", "READ_WAIT", "WRITE_WAIT", "SLOWEST_SOURCE"}};
  for (const BootRecord& boot : boots) {
    std::uint64_t read_bytes = 0;
    for (const ReadStatistics::Totals& source : boot.sources.totals)
      read_bytes += source.byte_count;
    rows.push_back({format_time(boot.start_time), boot.desktop, boot.host, boot.label,
                    boot.version == 0 ? boot.image : fmt::format("{}@{}", boot.image, boot.version),
                    std::string(kBootRecordStateNames[static_cast<std::size_t>(boot.state)]),
                    format_seconds(boot.duration), format_seconds(boot.open_time),
                    format_size(read_bytes), format_seconds(boot.read_wait_time),
                    format_seconds(boot.write_wait_time), std::string(find_slowest_source(boot))});
  }
  print_table(rows);
}

// Precondition: `boots` is not empty.
void print_source_table(const std::vector<BootRecord>& boots) {
  std::vector<TableRow> rows = {{"SOURCE", "READ_PER_BOOT", "WAIT_PER_BOOT"}};
  for (std::size_t index = 0; index < kReadSourceNames.size(); ++index) {
    ReadStatistics::Totals sum;
    for (const BootRecord& boot : boots) {
      sum.byte_count += boot.sources.totals[index].byte_count;
      sum.wait_time += boot.sources.totals[index].wait_time;
    }
    rows.push_back({std::string(kReadSourceNames[index]),
                    format_size(sum.byte_count / boots.size()),
                    format_seconds(sum.wait_time / boots.size())});
  }
  fmt::print("\n");
  print_table(rows);
}

Task<Status> run_boot_list_command(CommandContext& context, const BootListArguments& arguments) {
  const auto run_directory = is_on_command_line(*arguments.run_directory_option)
                                 ? std::optional(arguments.run_directory)
                                 : std::nullopt;
  AgentReplies<BootRecord> replies = CO_TRY(
      co_await query_agents(context, run_directory, &ControlClient::list_boots, arguments.filter));
  keep_latest_boots(replies.items, arguments.filter.max_count);
  if (arguments.use_json) {
    print_json(replies.items);
  } else {
    print_boot_table(replies.items);
    std::erase_if(replies.items,
                  [](const BootRecord& boot) { return boot.state == BootRecordState::kFailed; });
    if (!replies.items.empty()) print_source_table(replies.items);
  }
  co_return replies.status;
}

}  // namespace

void add_boot_commands(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "boot list",
       .summary = "List the boots of all hosts, with the bytes and wait time of each source",
       .example = "--label B12 --since 07:50 --until 08:05",
       .details = "A boot lasts from the first open until it reads less than 4 MiB in 30 "
                  "seconds, and at most 15 minutes. Each agent keeps its last 2,000 boots. A TIME "
                  "is HH:MM for today, 'YYYY-MM-DD HH:MM', an RFC 3339 time, or an age such as 2h. "
                  "With --run-directory on the command line, only that agent is asked."},
      run_boot_list_command);
  BootFilter& filter = arguments.filter;
  command.add_option("label", kTextValue, filter.label, "Only desktops with this label")
      .restrict_to_command();
  command.add_option("desktop", kTextValue, filter.desktop, "Only the desktop with this ID")
      .restrict_to_command();
  command.add_option("since", kTimeValue, filter.since, "Only boots that ended after this time");
  command.add_option("until", kTimeValue, filter.until, "Only boots that started before this time");
  command
      .add_option("limit", kCountValue, filter.max_count,
                  "Show only this many of the most recent boots")
      .restrict_to_command();
  arguments.run_directory_option = &command.add_run_directory_option(arguments.run_directory);
  command.add_json_flag(arguments.use_json);
}

}  // namespace bootcache
