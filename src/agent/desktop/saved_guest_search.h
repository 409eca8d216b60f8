#pragma once

#include "agent/control/control_messages.h"
#include "cluster/rpc/rpc.h"

namespace bootcache {

// Asks every agent but `own_host`, and returns the desktops on which the domain of `event` is
// saved. A host that does not answer is left out, because it may be off, unless it is
// `event.saved_host`.
Task<Result<std::vector<DesktopInfo>>> search_saved_guests(EventLoop& loop, Network& network,
                                                           const Catalog& catalog,
                                                           std::string own_host, GuestEvent event);

}  // namespace bootcache
