#pragma once

#include <string>
#include <vector>

#include "cli/framework/command.h"
#include "cli/framework/config_file.h"

// An option takes its value from the first of these sources that has one:
//
//   --memory 1GiB
//   BOOTCACHE_NODE_MEMORY
//   BOOTCACHE_MEMORY           unless restrict_to_command
//   memory in table [node]
//   memory at the top level    unless restrict_to_command

namespace bootcache {

// Returns the nonempty BOOTCACHE_* variables of this process.
Variables get_process_variables();

// Returns the names in `variables` that no command reads.
std::vector<std::string> find_unknown_variables(const CommandSet& commands,
                                                const Variables& variables);

// Sets the targets and sources of the options of `command`. `arguments`, keyed by option name, are
// from the command line. A key of the configuration file that no command reads is an Error.
Status resolve_options(const CommandSet& commands, Command& command, const Settings& arguments,
                       const Variables& variables);

// Resolves `command` with the variables, configuration file and common options of
// `resolved_command`.
Status resolve_options_like(const Command& resolved_command, Command& command);

// Call it after resolve_options.
Status check_required_options(const Command& command);

}  // namespace bootcache
