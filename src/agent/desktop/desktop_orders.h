#pragma once

#include <optional>

#include "agent/control/control_messages.h"

// How the catalog's orders change a desktop. See journal/labs.md.

namespace bootcache {

// How long an open or a command waits for the catalog before it acts without the latest orders.
inline constexpr Duration kOrderRefreshTimeout = 2s;

// Returns the settings after the reset, if an order for the label is pending. `boot_order_serial`
// is absent if the desktop has not booted.
std::optional<DesktopSettings> find_pending_order(const Catalog& catalog,
                                                  const DesktopSettings& settings,
                                                  std::optional<std::uint32_t> boot_order_serial);

}  // namespace bootcache
