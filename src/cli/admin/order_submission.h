#pragma once

#include "agent/control/control_client.h"
#include "cli/framework/command_context.h"

// Records the orders of `desktop reset` in the catalog.

namespace bootcache {

// Succeeds once the order is durable, and prints which desktops have yet to get it.
Task<Status> order_label_reset(CommandContext& context, std::string label,
                               std::optional<ImageReference> image);

// Assigns `image` to the desktops `ids` of `agent`, on whichever host their domains start.
// `previous_desktops` is their state before the reset, or empty. If they had `image` then, it does
// not repeat an equal assignment.
Task<Status> order_desktop_assignment(CommandContext& context, ControlClient& agent,
                                      std::vector<std::string> ids, ImageReference image,
                                      std::vector<DesktopInfo> previous_desktops);

}  // namespace bootcache
