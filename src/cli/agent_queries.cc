#include "cli/agent_queries.h"

namespace bootcache {

bool is_on_command_line(const Option& option) { return option.source == "--" + option.name; }

Result<ControlClient> make_local_client(CommandContext& context, const std::string& run_directory) {
  Network* network = TRY(context.get_local_network());
  return ControlClient(context.get_loop(), *network, get_control_address(run_directory));
}

}  // namespace bootcache
