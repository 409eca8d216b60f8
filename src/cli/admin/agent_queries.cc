#include "cli/admin/agent_queries.h"

namespace bootcache {

bool is_on_command_line(const Option& option) { return option.source == "--" + option.name; }

ControlClient make_local_client(CommandContext& context, const std::string& run_directory) {
  return {context.get_loop(), context.get_local_network(), get_control_address(run_directory)};
}

}  // namespace bootcache
