#include "bench/commands/manual_page.h"

#include <boost/algorithm/string/replace.hpp>

#include "common/text.h"

namespace bootcache::bench {
namespace {

constexpr const char* kManualPageFormat = R"(.TH BOOTCACHE\-BENCH 1 "" "bootcache {}"
.SH NAME
bootcache\-bench \- measure boot storms and verify every byte
.SH SYNOPSIS
.B bootcache\-bench
.IR COMMAND " [" OPTION "...] [" ARGUMENT ...]
.SH DESCRIPTION
Replays desktop boots against a throttled storage array, through bootcache or another system, and
reports boot times and array reads.
.SH COMMANDS
{}.SH EXIT STATUS
0 for success, 1 for failure or a wrong byte, and 2 for invalid usage.
.SH SEE ALSO
.BR bootcache (1),
.I /usr/share/doc/bootcache/docs/benchmarking.md
)";

// CLI11 represents an option group as a subcommand without a name.
bool is_option_group(const CLI::App* app) { return app->get_name().empty(); }

std::string format_manual_options(const CLI::App& app) {
  const CLI::Formatter formatter;
  std::string text;
  for (const CLI::Option* option : app.get_options()) {
    if (option == app.get_help_ptr()) continue;
    // A long list of choices needs spaces for line breaks.
    const std::string type = boost::replace_all_copy(formatter.make_option_opts(option), ",", ", ");
    text += fmt::format(".TP\n\\fB{}\\fI{}\\fR\n{}\n", escape_roff(option->get_name()),
                        escape_roff(type), escape_roff(option->get_description()));
  }
  for (const CLI::App* group : app.get_subcommands(is_option_group))
    text += format_manual_options(*group);
  return text;
}

std::string format_manual_commands(const CLI::App& parent, const std::string& name_prefix) {
  std::string text;
  for (const CLI::App* command : parent.get_subcommands(std::not_fn(is_option_group))) {
    const std::string name = name_prefix + command->get_name();
    if (command->get_require_subcommand_min() > 0) {
      text += format_manual_commands(*command, name + " ");
      continue;
    }
    text += fmt::format(".SS {}\n{}.\n{}.PP\n{}\n", escape_roff(name),
                        escape_roff(command->get_description()), format_manual_options(*command),
                        escape_roff(command->get_footer()));
  }
  return text;
}

}  // namespace

std::string format_manual_page(const CLI::App& app) {
  return fmt::format(kManualPageFormat, BOOTCACHE_VERSION, format_manual_commands(app, ""));
}

}  // namespace bootcache::bench
