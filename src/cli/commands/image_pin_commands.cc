#include <pwd.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>

#include "agent/control/control_json.h"
#include "cli/admin/catalog_sync.h"
#include "cli/admin/repository_access.h"
#include "cli/commands/commands.h"
#include "cluster/rpc/json_method.h"
#include "repository/pins.h"
#include "repository/removal.h"

namespace bootcache {
namespace {

struct PinArguments {
  std::string image;
  std::optional<std::string> holder;
  std::optional<std::string> host_name;
};

// Returns USER@HOST.
std::string get_default_holder() {
  const passwd* user = ::getpwuid(::getuid());  // NOLINT(concurrency-mt-unsafe): one caller.
  return fmt::format("{}@{}", user != nullptr ? user->pw_name : std::to_string(::getuid()),
                     boost::asio::ip::host_name());
}

Task<Status> run_image_pin_command(CommandContext& context, const PinArguments& arguments) {
  const ImageReference reference = CO_TRY(parse_image_reference(arguments.image));
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  const std::string holder = arguments.holder.value_or(get_default_holder());
  const ImageVersion version = CO_TRY(pin_version(writer, reference, holder));
  fmt::print("{} is pinned by '{}'\n", version.to_string(), holder);
  // `cluster restore` takes the pins that a backup lacks from the daemons.
  co_await inform_daemons(context, writer);
  co_return {};
}

// Returns the number of released pins.
Task<Result<std::size_t>> release_agent_pins(CommandContext& context, std::vector<Host> hosts,
                                             ReleasePinsRequest request) {
  if (hosts.empty()) co_return 0;
  Network* network = CO_TRY(context.get_network());
  const auto replies = co_await call_concurrently(context.get_loop(), hosts, [&](const Host& host) {
    return call_json_method<std::vector<std::string>>(
        context.get_loop(), *network, *host.agent_address, kReleasePinsMethod, request);
  });
  std::size_t pin_count = 0;
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto& pins = replies[index];
    // Agents up to release 0.4.0 lack the method, and have no pins.
    if (!pins && pins.error().code != ErrorCode::kUnsupported)
      failures.push_back(fmt::format("host {}: {}", hosts[index].name, pins.error().message));
    if (!pins) continue;
    for (const std::string& pin : *pins)
      fmt::print("Released the pin of {} on host {}\n", pin, hosts[index].name);
    pin_count += pins->size();
  }
  if (!failures.empty()) {
    fmt::print(stderr, "warning: these hosts keep their pins until you repeat the command:\n  {}\n",
               join_first_items(failures, "\n  "));
  }
  co_return pin_count;
}

Task<Status> run_image_unpin_command(CommandContext& context, const PinArguments& arguments) {
  ImageReference reference = CO_TRY(parse_image_reference(arguments.image));
  RepositoryWriter writer = CO_TRY(open_repository_writer(context));
  const Catalog& catalog = writer.get_catalog();
  const Result<ImageVersion> version = catalog.get_version(reference);
  // An agent can have the pin of a version that a restore has lost.
  if (!reference.version) reference = CO_TRY(version).get_reference();
  std::vector<Host> hosts = list_agent_hosts(catalog);
  for (const auto& [name, removed] : catalog.removed_hosts) {
    if (name == arguments.host_name && removed.host.agent_address) hosts.push_back(removed.host);
  }
  std::size_t pin_count = 0;
  if (arguments.host_name) {
    std::erase_if(hosts, [&](const Host& host) { return host.name != arguments.host_name; });
    if (hosts.empty()) CO_TRY(catalog.get_host(*arguments.host_name));
  } else if (version) {
    const auto holders = CO_TRY(unpin_version(writer, reference, arguments.holder));
    for (const std::string& holder : holders) fmt::print("Released the pin of '{}'\n", holder);
    pin_count = holders.size();
  }
  pin_count += CO_TRY(co_await release_agent_pins(context, hosts, {reference, arguments.holder}));
  if (pin_count > 0) co_return {};
  CO_TRY(version);
  fmt::print("Found no matching pin of {}\n", reference.to_string());
  co_return {};
}

void add_pin_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image pin",
       .summary = "Keep a version from being pruned or removed",
       .example = "win11@3 --holder 'spring exam'",
       .details = "It cancels a pending removal. Commands of release 0.4.0 cannot change a "
                  "repository that has had a pin."},
      run_image_pin_command);
  command.add_positional("IMAGE", arguments.image, "NAME@VERSION, or NAME for its current version");
  command
      .add_option("holder", kTextValue, arguments.holder,
                  "Who or what needs the version; by default USER@HOST")
      .restrict_to_command();
}

void add_unpin_command(CommandSet& commands) {
  auto [command, arguments] = commands.add_command(
      {.name = "image unpin",
       .summary = "Release a version's pins",
       .example = "win11@3",
       .details = "It releases the pins of `image pin`, and those that clones, links and opens of "
                  "the version's file have left on each host. A later prune then breaks every "
                  "overlay on that file."},
      run_image_unpin_command);
  command.add_positional("IMAGE", arguments.image, "NAME@VERSION, or NAME for its current version");
  command
      .add_option("holder", kTextValue, arguments.holder,
                  "Only the pin of this holder, or of the clone with this absolute path")
      .restrict_to_command();
  command.add_option("host", kTextValue, arguments.host_name, "Only the pins on this host")
      .restrict_to_command();
}

}  // namespace

void add_image_pin_commands(CommandSet& commands) {
  add_pin_command(commands);
  add_unpin_command(commands);
}

}  // namespace bootcache
