#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cli/framework/command_context.h"
#include "cli/framework/config_file.h"
#include "cli/framework/option_value.h"

// Declares commands. A command file has one function, listed in commands.h and commands.cc:
//
//   Task<Status> run_warm_command(CommandContext& context, const WarmArguments& arguments);
//
//   void add_image_commands(CommandSet& commands) {
//     auto [command, arguments] = commands.add_command(
//         {.name = "image warm", .summary = "Cache a version", .example = "win11@3"},
//         run_warm_command);
//     command.add_positional("IMAGE", arguments.image, "NAME or NAME@VERSION");
//     command.add_option("timeout", kDurationValue, arguments.timeout, "Limit for each node");
//     command.add_json_flag();
//   }
//
// The default of an option is the initial value of its target. settings.h derives its variables and
// configuration keys.

namespace bootcache {

struct Option {
  enum class Kind { kValue, kFlag, kPositional };

  // Makes the command fail unless some source supplies a value.
  Option& set_required(bool value = true) {
    is_required = value;
    return *this;
  }

  // Ignores BOOTCACHE_OPTION and the top-level key, leaving BOOTCACHE_COMMAND_OPTION and the
  // command's table. Use it where a value that was meant for another command would do harm, such
  // as for --force.
  Option& restrict_to_command() {
    is_shared = false;
    return *this;
  }

  // Call these while the target has its default value. A second spelling turns a flag off.
  [[nodiscard]] std::string format_help() const;
  [[nodiscard]] std::vector<std::string> list_spellings() const;

  Kind kind = Kind::kValue;
  std::string name;  // Without leading dashes.
  std::string type_name;
  std::string help;
  std::optional<std::string> default_description;  // For a default that depends on the machine.
  bool is_repeatable = false;
  bool is_numeric = false;
  bool is_required = false;
  bool is_shared = true;
  bool is_common = false;  // Every command has it.
  Function<Status(std::string_view text) const> store_value;
  Function<std::string() const> format_value;  // Empty if there is no value.
  std::optional<std::string> source;           // Absent while the target has its default.
};

struct CommandDescription {
  std::string name;     // Such as "status" or "image publish".
  std::string summary;  // One line without a period.
  std::string example;  // The arguments that follow "bootcache NAME".
  std::string details;  // Optional paragraphs for --help and the manual page.

  [[nodiscard]] std::string format_example() const {
    return "bootcache " + name + (example.empty() ? "" : " ") + example;
  }
};

using Variables = std::map<std::string, std::string>;

struct OptionSources {
  Settings arguments;  // From the command line, keyed by option name.
  Variables variables;
  Settings file_settings;
};

// A `target` is a member of the command's arguments, of type T, optional<T> or vector<T>.
struct Command {
  template <typename T, typename Target>
  Option& add_option(const std::string& name, const ValueType<T>& type, Target& target,
                     const std::string& help) {
    constexpr bool kIsVector = std::is_same_v<Target, std::vector<T>>;
    Option& option = options.emplace_back(
        Option{.name = name, .type_name = type.name, .help = help, .is_repeatable = kIsVector});
    option.is_numeric = std::is_arithmetic_v<T> || std::is_same_v<T, Duration>;
    option.store_value = [type, &target](std::string_view text) -> Status {
      T value = TRY(type.parse_value(text));
      if constexpr (kIsVector) {
        target.push_back(std::move(value));
      } else {
        target = std::move(value);
      }
      return {};
    };
    option.format_value = [type, &target] {
      std::string text;
      if constexpr (kIsVector) {
        for (const T& value : target) text += (text.empty() ? "" : " ") + type.format_value(value);
      } else if (const std::optional<T> value = target) {
        text = type.format_value(*value);
      }
      return text;
    };
    return option;
  }

  // A flag whose default is true is turned off by --NAME=false or --no-NAME.
  Option& add_flag(const std::string& name, bool& target, const std::string& help);

  // A positional is text, is required by default, and never comes from a variable or the file.
  template <typename Target>
  Option& add_positional(const std::string& name, Target& target, const std::string& help) {
    Option& option = add_option(name, kTextValue, target, help);
    option.kind = Option::Kind::kPositional;
    return option.set_required();
  }

  // The targets of these three are in `common_options`.
  Option& add_json_flag();
  Option& add_run_directory_option();
  Option& add_data_directory_option();

  // Sets `target` to this machine's host name, without its domain.
  Option& add_host_name_option(std::string& target);

  CommandDescription description;
  std::optional<std::string> table_name;  // Another command, whose settings this one reads.
  std::deque<Option> options;
  CommonOptions common_options;
  OptionSources sources;
  Function<Status(CommandContext&) const> handler;
};

struct NoArguments {};

class CommandSet {
 public:
  // Declares the first word of two-word command names.
  void add_group(std::string name, std::string summary);

  // `handler` returns Status, or Task<Status> to run on the context's loop. kInvalidArgument gives
  // exit code 2, and any other Error gives 1. Every command has --config, --repository and
  // --key-file.
  template <typename Return, typename Arguments>
  std::pair<Command&, Arguments&> add_command(CommandDescription description,
                                              Return (*handler)(CommandContext&,
                                                                const Arguments&)) {
    auto owner = std::make_unique<Arguments>();
    Arguments& arguments = *owner;
    Command& command = create_command(std::move(description));
    command.handler = [handler, owner = std::move(owner)](CommandContext& context) {
      if constexpr (std::is_same_v<Return, Status>) {
        return handler(context, *owner);
      } else {
        return context.run_task(handler(context, *owner));
      }
    };
    return {command, arguments};
  }

  [[nodiscard]] const std::vector<CommandDescription>& get_groups() const { return groups_; }
  [[nodiscard]] std::deque<Command>& get_commands() { return commands_; }
  [[nodiscard]] const std::deque<Command>& get_commands() const { return commands_; }

 private:
  Command& create_command(CommandDescription description);

  std::vector<CommandDescription> groups_;
  std::deque<Command> commands_;
};

}  // namespace bootcache
