#pragma once

#include "cli/command.h"

namespace bootcache {

// Returns every command of the program.
CommandSet make_command_set();

// Repository administration.

// Desktops and their boots.

// Daemons and operations.

}  // namespace bootcache
