#include <fmt/format.h>

#include <map>

#include "cli/commands/commands.h"
#include "common/text.h"

// The manual page and the shell completion come from the declarations, so they cannot be stale.

namespace bootcache {
namespace {

constexpr const char* kManualPageFormat = R"(.TH BOOTCACHE 1 "" "bootcache {}"
.SH NAME
bootcache \- cluster-wide block cache for virtual desktop boot storms
.SH SYNOPSIS
.B bootcache
.IR COMMAND " [" OPTION "...] [" ARGUMENT ...]
.SH DESCRIPTION
An agent on each hypervisor host serves the desktops' disks. Nodes cache the blocks of the golden
images, which are in a repository on the storage array.
.PP
Each option is also an environment variable and a key in the TOML configuration file:
\fB\-\-key\-file\fR is \fBBOOTCACHE_KEY_FILE\fR and \fBkey\-file\fR.
An option overrides a variable, which overrides the file.
Sizes are bytes or have a unit (512MiB, 32GB), and durations are seconds or have a unit (250ms, 2m).
.SH COMMON OPTIONS
{}.SH COMMANDS
{}.SH EXIT STATUS
0 for success, 1 for failure, and 2 for invalid usage or configuration.
.SH SEE ALSO
.I /usr/share/doc/bootcache/docs/operations.md
)";

constexpr const char* kBashCompletionFormat = R"(# shellcheck shell=bash
_complete_bootcache() {{
  local words
  case "${{COMP_WORDS[*]:1:COMP_CWORD-1}} " in
{}  esac
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}}
complete -o default -F _complete_bootcache bootcache
)";

std::string format_manual_options(const Command& command, bool is_common) {
  std::string text;
  for (const Option& option : command.options) {
    if (option.is_common != is_common) continue;
    text += fmt::format(".TP\n\\fB{}\\fI {}\\fR\n{}\n",
                        escape_roff(fmt::to_string(fmt::join(option.list_spellings(), ", "))),
                        option.kind == Option::Kind::kValue ? option.type_name : "",
                        escape_roff(option.format_help()));
  }
  return text;
}

Status run_man_page_command(CommandContext& /*context*/, const NoArguments& /*arguments*/) {
  const CommandSet commands = make_command_set();
  std::string sections;
  for (const Command& command : commands.get_commands()) {
    const CommandDescription& description = command.description;
    sections +=
        fmt::format(".SS {}\n{}. {}\n{}.PP\nExample:\n.B {}\n", escape_roff(description.name),
                    escape_roff(description.summary), escape_roff(description.details),
                    format_manual_options(command, /*is_common=*/false),
                    escape_roff(description.format_example()));
  }
  fmt::print(kManualPageFormat, BOOTCACHE_VERSION,
             format_manual_options(commands.get_commands().back(), /*is_common=*/true), sections);
  return {};
}

Status run_bash_completion_command(CommandContext& /*context*/, const NoArguments& /*arguments*/) {
  const CommandSet commands = make_command_set();
  std::map<std::string, std::string> subcommands_by_group;
  for (const CommandDescription& group : commands.get_groups())
    subcommands_by_group[" "] += " " + group.name;
  std::string cases;
  for (const Command& command : commands.get_commands()) {
    const std::string& name = command.description.name;
    const std::size_t word_offset = name.find(' ') + 1;
    subcommands_by_group[word_offset == 0 ? " " : name.substr(0, word_offset)] +=
        " " + name.substr(word_offset);
    std::string words = "--help";
    for (const Option& option : command.options) {
      if (option.kind != Option::Kind::kPositional)
        words += fmt::format(" {}", fmt::join(option.list_spellings(), " "));
    }
    cases += fmt::format("    '{} '*) [[ $2 != -* ]] || words='{}' ;;\n", name, words);
  }
  for (const auto& [group, words] : subcommands_by_group) {
    cases += fmt::format("    '{}') words='--help{}' ;;\n", group, words);
  }
  fmt::print(kBashCompletionFormat, cases);
  return {};
}

}  // namespace

void add_generate_commands(CommandSet& commands) {
  commands.add_group("generate", "Print the manual page or the shell completion");
  commands.add_command(
      {.name = "generate man-page", .summary = "Print the manual page", .example = "| man -l -"},
      run_man_page_command);
  commands.add_command({.name = "generate bash-completion",
                        .summary = "Print the completion script for Bash",
                        .example = "> bootcache.bash"},
                       run_bash_completion_command);
}

}  // namespace bootcache
