#pragma once

#include <span>

#include "cli/framework/command.h"

namespace bootcache {

// Parses `arguments`, which start with the program name, runs the selected command, and prints any
// error. Returns the exit code: 0 for success, 1 for failure, 2 for invalid usage or configuration.
int run_command_line(CommandSet& commands, std::span<const char* const> arguments);

}  // namespace bootcache
