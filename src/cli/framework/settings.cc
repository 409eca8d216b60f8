#include "cli/framework/settings.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <set>

#include "common/os/path.h"

namespace bootcache {
namespace {

constexpr std::string_view kVariablePrefix = "BOOTCACHE_";

// Returns the configuration keys of `option`, in order of precedence.
std::vector<std::string> list_keys(const Command& command, const Option& option) {
  if (option.kind == Option::Kind::kPositional) return {};
  std::string table = command.table_name.value_or(command.description.name);
  std::ranges::replace(table, ' ', '.');
  std::vector<std::string> keys = {table + "." + option.name};
  if (option.is_shared) keys.push_back(option.name);
  return keys;
}

std::set<std::string> list_all_keys(const CommandSet& commands) {
  std::set<std::string> keys;
  for (const Command& command : commands.get_commands()) {
    for (const Option& option : command.options) {
      for (std::string& key : list_keys(command, option)) keys.insert(std::move(key));
    }
  }
  return keys;
}

std::string make_variable_name(std::string_view key) {
  std::string name(kVariablePrefix);
  for (const unsigned char byte : key) name += std::isalnum(byte) != 0 ? std::toupper(byte) : '_';
  return name;
}

// Returns the table with its trailing dot, and the option name.
std::pair<std::string_view, std::string_view> split_key(std::string_view key) {
  const std::size_t name_offset = key.rfind('.') + 1;
  return {key.substr(0, name_offset), key.substr(name_offset)};
}

// Prefers the same name in other tables, and otherwise lists the other names in the same table.
std::string suggest_keys(std::string_view unknown_key, const std::set<std::string>& known_keys) {
  const auto [table, name] = split_key(unknown_key);
  std::vector<std::string_view> same_name_keys;
  std::vector<std::string_view> same_table_names;
  for (const std::string& key : known_keys) {
    if (split_key(key).second == name) same_name_keys.push_back(key);
    if (split_key(key).first == table) same_table_names.push_back(split_key(key).second);
  }
  const auto& suggestions = same_name_keys.empty() ? same_table_names : same_name_keys;
  if (suggestions.empty()) return "a table must name a command, such as [node] or [image.warm]";
  return fmt::format("expected one of: {}", fmt::join(suggestions, ", "));
}

Status check_keys(const CommandSet& commands, const Settings& file_settings) {
  std::set<std::string> known_keys = list_all_keys(commands);
  std::erase_if(known_keys,
                [](const std::string& key) { return split_key(key).second == "config"; });
  for (const auto& [key, setting] : file_settings) {
    if (!known_keys.contains(key)) {
      return make_error(ErrorCode::kInvalidArgument, "{}: unknown key; {}", setting.source,
                        suggest_keys(key, known_keys));
    }
  }
  return {};
}

std::optional<Setting> find_setting(const Command& command, const Option& option) {
  const OptionSources& sources = command.sources;
  if (sources.arguments.contains(option.name)) return sources.arguments.at(option.name);
  const std::vector<std::string> keys = list_keys(command, option);
  for (const std::string& key : keys) {
    const std::string name = make_variable_name(key);
    if (sources.variables.contains(name)) return Setting{{sources.variables.at(name)}, name};
  }
  for (const std::string& key : keys) {
    if (sources.file_settings.contains(key)) return sources.file_settings.at(key);
  }
  return std::nullopt;
}

Status resolve_option(const Command& command, Option& option) {
  const std::optional<Setting> setting = find_setting(command, option);
  if (!setting) return {};
  if (!option.is_repeatable && setting->values.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "{}: expected one value, found {}",
                      setting->source, setting->values.size());
  }
  const bool use_decimal = option.is_numeric && setting->decimal_values;
  for (const std::string& value : use_decimal ? *setting->decimal_values : setting->values) {
    if (const Status status = option.store_value(value); !status) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", setting->source,
                        status.error().message);
    }
  }
  option.source = setting->source;
  return {};
}

}  // namespace

Variables get_process_variables() {
  Variables variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::size_t separator = text.find('=');
    if (text.starts_with(kVariablePrefix) && separator < text.size() - 1) {
      variables.emplace(text.substr(0, separator), text.substr(separator + 1));
    }
  }
  return variables;
}

std::vector<std::string> find_unknown_variables(const CommandSet& commands,
                                                const Variables& variables) {
  Variables unknown_variables = variables;
  for (const std::string& key : list_all_keys(commands))
    unknown_variables.erase(make_variable_name(key));
  std::vector<std::string> names;
  for (const auto& [name, value] : unknown_variables) names.push_back(name);
  return names;
}

Status resolve_options(const CommandSet& commands, Command& command, const Settings& arguments,
                       const Variables& variables) {
  command.sources = {.arguments = arguments, .variables = variables};
  Option& config_option = *std::ranges::find(command.options, "config", &Option::name);
  TRY(resolve_option(command, config_option));
  if (Result<Settings> settings = load_config_file(command.common_options.config_file)) {
    command.sources.file_settings = settings.take_value();
  } else if (config_option.source || settings.error().code != ErrorCode::kNotFound) {
    return make_error(classify_config_error(command.common_options.config_file, settings.error()),
                      "{}", settings.error().message);
  } else if (std::error_code error;
             std::filesystem::is_symlink(command.common_options.config_file, error)) {
    // Not a usage error, so that systemd restarts a daemon until the link's target is mounted.
    return make_error(ErrorCode::kIoError,
                      "configuration file '{}' is a symbolic link whose target does not exist",
                      command.common_options.config_file);
  }
  TRY(check_keys(commands, command.sources.file_settings));
  for (Option& option : command.options) TRY(resolve_option(command, option));
  return {};
}

Status resolve_options_like(const Command& resolved_command, Command& command) {
  command.sources = resolved_command.sources;
  for (Option& option : command.options) {
    if (!option.is_common) command.sources.arguments.erase(option.name);
    TRY(resolve_option(command, option));
  }
  return {};
}

Status check_required_options(const Command& command) {
  for (const Option& option : command.options) {
    if (option.is_required && !option.source) {
      return make_error(ErrorCode::kInvalidArgument, "{}{} is required; for example: {}",
                        option.kind == Option::Kind::kPositional ? "" : "--", option.name,
                        command.description.format_example());
    }
  }
  return {};
}

}  // namespace bootcache
