#include <fmt/format.h>

#include "cli/commands/commands.h"
#include "cli/framework/output.h"
#include "cli/framework/settings.h"
#include "common/json.h"

namespace bootcache {
namespace {

struct CheckArguments {
  const Command* command = nullptr;
  std::vector<std::string> command_words;
};

Status run_check_command(CommandContext& context, const CheckArguments& arguments) {
  const std::string selected_name = fmt::format("{}", fmt::join(arguments.command_words, " "));
  Json entries = Json::array();
  std::vector<TableRow> rows = {{"COMMAND", "OPTION", "VALUE", "SOURCE"}};
  CommandSet commands = make_command_set();
  for (Command& command : commands.get_commands()) {
    TRY(resolve_options_like(*arguments.command, command));
    const std::string& name = command.description.name;
    if (selected_name.empty() ? name != "node" && name != "agent" : name != selected_name) continue;
    for (const Option& option : command.options) {
      if (option.kind == Option::Kind::kPositional) continue;
      const std::string source = option.source.value_or("default");
      entries.push_back({{"command", name},
                         {"option", option.name},
                         {"value", option.format_value()},
                         {"source", source}});
      rows.push_back({name, option.name, option.format_value(), source});
    }
  }
  if (entries.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown command '{}'; see 'bootcache --help'",
                      selected_name);
  }
  context.print_result(entries, format_table(rows));
  return {};
}

}  // namespace

void add_config_check_command(CommandSet& commands) {
  commands.add_group("config", "Inspect the configuration");
  auto [command, arguments] = commands.add_command(
      {.name = "config check",
       .summary = "Validate the configuration, and print each value with its source",
       .example = "agent --config /etc/bootcache/bootcache.toml"},
      run_check_command);
  arguments.command = &command;
  command.add_positional("COMMAND", arguments.command_words, "The command whose options to print")
      .set_required(false)
      .default_description = "node and agent";
  command.add_json_flag();
}

}  // namespace bootcache
