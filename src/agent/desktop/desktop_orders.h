#pragma once

#include <optional>

#include "agent/control/control_messages.h"

// How the catalog's orders change a desktop. See journal/labs.md.

namespace bootcache {

// Returns the creation ID for XML that is made from a used desktop without an owner. Without
// `domain_uuid`, it returns the ID that an assignment to all such XML names.
std::uint32_t derive_takeover_id(std::string_view host, std::string_view desktop_id,
                                 std::uint32_t stored_id, const std::string& domain_uuid = "");

// Whether `desktop config` derives `configured_id` for `domain_uuid` from that desktop.
bool is_derived_from_desktop(std::uint32_t configured_id, std::string_view host,
                             std::string_view desktop_id, std::uint32_t stored_id,
                             const std::string& domain_uuid);

// Like Catalog::get_assignment, and includes one from a time when the desktop had no owner.
ImageAssignment find_assignment(const Catalog& catalog, const DesktopSettings& settings,
                                const std::string& id,
                                const std::optional<std::string>& domain_uuid);

// How long an open or a command waits for the catalog before it acts without the latest orders.
inline constexpr Duration kOrderRefreshTimeout = 2s;

// Returns `settings` unchanged if they supersede `assignment`.
DesktopSettings apply_assignment(DesktopSettings settings, const ImageAssignment& assignment);

// Returns the settings after the reset, if an order for the label is pending. `boot_order_serial`
// is absent if the desktop has not booted.
std::optional<DesktopSettings> find_pending_order(const Catalog& catalog,
                                                  const DesktopSettings& settings,
                                                  std::optional<std::uint32_t> boot_order_serial);

}  // namespace bootcache
