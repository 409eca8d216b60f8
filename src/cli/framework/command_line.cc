#include "cli/framework/command_line.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "cli/framework/settings.h"
#include "common/log_output.h"

namespace bootcache {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

// A file that got the number of a closed standard stream would receive the command's messages.
void open_closed_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", O_RDWR);
  }
}

std::string get_parser_name(const Option& option) { return option.list_spellings().front(); }

// CLI11 only splits the arguments and prints help. Values are checked in settings.cc, in the same
// way for every source.
void declare_option(CLI::App& parser, const Option& option) {
  if (option.kind == Option::Kind::kFlag) {
    parser.add_flag(fmt::format("{}", fmt::join(option.list_spellings(), ",!")))
        ->description(option.format_help());
    return;
  }
  CLI::Option* declared =
      parser.add_option(get_parser_name(option))->description(option.format_help());
  if (option.kind == Option::Kind::kPositional) {
    declared->required(option.is_required);
    if (option.is_repeatable) declared->expected(1, -1)->allow_extra_args();
  } else {
    declared->type_name(option.type_name)->take_all();
  }
}

CLI::App* declare_command(CLI::App& root, const Command& command) {
  const CommandDescription& description = command.description;
  const std::size_t space = description.name.find(' ');
  CLI::App* parent =
      space == std::string::npos ? &root : root.get_subcommand(description.name.substr(0, space));
  CLI::App* parser =
      parent->add_subcommand(description.name.substr(space + 1), description.summary);
  parser->footer(fmt::format("{}{}Example:\n  {}", description.details,
                             description.details.empty() ? "" : "\n\n",
                             description.format_example()));
  for (const Option& option : command.options) declare_option(*parser, option);
  return parser;
}

Settings collect_arguments(const CLI::App& parser, const Command& command) {
  Settings arguments;
  for (const Option& option : command.options) {
    std::vector<std::string> values = parser.get_option(get_parser_name(option))->results();
    if (values.empty()) continue;
    if (!option.is_repeatable) values.erase(values.begin(), values.end() - 1);
    arguments[option.name] = {std::move(values), get_parser_name(option)};
  }
  return arguments;
}

Status run_parsed_command(const CommandSet& commands, Command& command, const CLI::App& parser) {
  const Variables variables = get_process_variables();
  for (const std::string& name : find_unknown_variables(commands, variables)) {
    fmt::print(stderr, "bootcache: warning: variable {} matches no option and is ignored\n", name);
  }
  TRY(resolve_options(commands, command, collect_arguments(parser, command), variables));
  TRY(check_required_options(command));
  CommandContext context(command.common_options);
  Status status = command.handler(context);
  if (std::fflush(stdout) != 0 && status) return make_errno_error("cannot write to stdout");
  return status;
}

}  // namespace

int run_command_line(CommandSet& commands, std::span<const char* const> arguments) {
  open_closed_standard_streams();
  CLI::App root("A cluster-wide block cache for virtual desktop boot storms", "bootcache");
  root.set_version_flag("--version", "bootcache " BOOTCACHE_VERSION);
  root.get_formatter()->column_width(34);
  root.require_subcommand(0, 1);
  for (const CommandDescription& group : commands.get_groups()) {
    root.add_subcommand(group.name, group.summary);
  }
  std::map<const CLI::App*, Command*> commands_by_parser;
  for (Command& command : commands.get_commands()) {
    CLI::App* parser = declare_command(root, command);
    commands_by_parser[parser] = &command;
    for (CLI::App* group = parser->get_parent(); group != nullptr; group = group->get_parent()) {
      if (group->get_footer().empty())
        group->footer("Example:\n  " + command.description.format_example());
    }
  }

  try {
    root.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::ParseError& error) {
    return root.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  const CLI::App* parser = &root;
  while (!parser->get_subcommands().empty()) parser = parser->get_subcommands().front();
  if (!commands_by_parser.contains(parser)) {
    fmt::print(stderr, "{}", root.help());
    return kUsageExitCode;
  }

  const Status status = run_parsed_command(commands, *commands_by_parser.at(parser), *parser);
  if (status) {
    flush_log();
    return 0;
  }
  write_fatal_message(fmt::format("bootcache: {}\n", status.error().message));
  return status.error().code == ErrorCode::kInvalidArgument ? kUsageExitCode : kFailureExitCode;
}

}  // namespace bootcache
