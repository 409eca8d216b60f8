#include "cli/command.h"

namespace bootcache {

Option& Command::add_flag(std::string name, bool& target, std::string help) {
  Option& option = add_option(std::move(name), kBooleanValue, target, std::move(help));
  option.kind = Option::Kind::kFlag;
  return option;
}

Option& Command::add_json_flag(bool& target) { return add_flag("json", target, "Print JSON"); }

Option& Command::add_run_directory_option(std::string& target) {
  target = "/run/bootcache";
  return add_option("run-directory", kPathValue, target,
                    "Directory of the agent's control socket and desktop sockets");
}

Option& Command::add_data_directory_option(std::string& target) {
  target = "/var/lib/bootcache";
  return add_option("data-directory", kPathValue, target,
                    "Directory on a local disk, with a subdirectory for each daemon");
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
  return command;
}

}  // namespace bootcache
