#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace bootcache::bench {

// Returns the roff source of a manual page with every subcommand and option of `app`.
std::string format_manual_page(const CLI::App& app);

}  // namespace bootcache::bench
