#include "cli/admin/agent_queries.h"

namespace bootcache {

bool is_on_command_line(const Option& option) { return option.source == "--" + option.name; }

ControlClient make_local_client(CommandContext& context) {
  return {context.get_loop(), context.get_local_network(),
          get_control_address(context.get_options().run_directory)};
}

Task<std::optional<std::uint64_t>> read_sector_size(ControlClient& agent, ImageReference image) {
  const auto result = co_await agent.read_sector_size(image);
  if (!result) {
    fmt::print(stderr, "Warning: the image's sector size was not checked: {}\n",
               result.error().message);
  }
  co_return result.value_or(std::nullopt);
}

}  // namespace bootcache
