#pragma once

#include "agent/control/control_client.h"
#include "cli/admin/catalog_sync.h"

// Records the orders of `desktop reset` in the catalog.

namespace bootcache {

// Succeeds once the order is durable and has any majority that it needs, and prints which desktops
// have yet to get it.
Task<Status> order_label_reset(CommandContext& context, std::string label,
                               std::optional<ImageReference> image);

// Assigns the image of `request` to its desktops, on whichever host their domains start.
// `previous_desktops` is the host's state before the reset. If they had that image then, it does
// not repeat an equal assignment. Without `has_reset_all`, it omits those whose reset has failed.
Task<Result<ChangeReport>> order_desktop_assignment(CommandContext& context, ControlClient& agent,
                                                    ResetDesktopsRequest request,
                                                    std::vector<DesktopInfo> previous_desktops,
                                                    bool has_reset_all);

}  // namespace bootcache
