#include "cli/framework/command.h"

#include <sys/utsname.h>

#include "common/names.h"

namespace bootcache {

std::string Option::format_help() const {
  if (is_required) return kind == Kind::kPositional ? help : help + " (required)";
  const std::string value = default_description.value_or(format_value());
  if (value.empty() || (kind == Kind::kFlag && value == "false")) return help;
  return fmt::format("{} (default: {})", help, value);
}

std::vector<std::string> Option::list_spellings() const {
  if (kind == Kind::kPositional) return {name};
  if (kind == Kind::kFlag && format_value() == "true") return {"--" + name, "--no-" + name};
  return {"--" + name};
}

Option& Command::add_flag(const std::string& name, bool& target, const std::string& help) {
  Option& option = add_option(name, kBooleanValue, target, help);
  option.kind = Option::Kind::kFlag;
  return option;
}

Option& Command::add_json_flag() { return add_flag("json", common_options.use_json, "Print JSON"); }

Option& Command::add_run_directory_option() {
  return add_option("run-directory", kPathValue, common_options.run_directory,
                    "Directory of the agent's control socket and desktop sockets");
}

Option& Command::add_data_directory_option() {
  return add_option("data-directory", kPathValue, common_options.data_directory,
                    "Directory on a local disk, with a subdirectory for each daemon");
}

Option& Command::add_host_name_option(std::string& target) {
  if (utsname system{}; ::uname(&system) == 0) target = system.nodename;
  target = target.substr(0, target.find('.'));
  ValueType<std::string> type = kTextValue;
  type.parse_value = [](std::string_view text) -> Result<std::string> {
    TRY(validate_name("host name", text));
    return std::string(text);
  };
  Option& option = add_option("name", type, target, "This host's name, as given to 'host add'");
  option.default_description = "the machine's short host name";
  return option;
}

void CommandSet::add_group(std::string name, std::string summary) {
  groups_.push_back({.name = std::move(name), .summary = std::move(summary)});
}

Command& CommandSet::create_command(CommandDescription description) {
  Command& command = commands_.emplace_back(Command{.description = std::move(description)});
  CommonOptions& common = command.common_options;
  command.add_option("config", kPathValue, common.config_file, "TOML configuration file");
  command
      .add_option("repository", kPathValue, common.repository,
                  "Directory on the array or, for reading only, nbd://HOST:PORT")
      .type_name = "LOCATION";
  command.add_option("key-file", kPathValue, common.key_file, "File with the cluster key");
  for (Option& option : command.options) option.is_common = true;
  return command;
}

}  // namespace bootcache
