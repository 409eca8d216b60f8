#pragma once

#include "agent/desktop/desktop_record.h"

// An image and a label belong to a domain, and a desktop's record holds those of one domain.
// These rules do no I/O. See journal/domain-settings.md.

namespace bootcache {

// Whether `record` has the settings of the domain whose XML has `configured`. A desktop that no
// domain has used or been configured for serves any domain.
bool has_settings_of_domain(const DesktopRecord& record, const DesktopSettings& configured);

// Returns the settings of that domain for the desktop `id`. Of two copies of them, the later choice
// of the image counts, and that of the label. What only `desktop create` chooses stays.
DesktopSettings select_domain_settings(const Catalog& catalog, const std::string& id,
                                       const DesktopRecord& record,
                                       const DesktopSettings& configured);

// Like Catalog::get_assignment, and includes one from a time when the desktop had no domain.
ImageAssignment find_assignment(const Catalog& catalog, const DesktopSettings& settings,
                                const std::string& id,
                                const std::optional<std::string>& domain_uuid);

// Returns `settings` unchanged if they supersede `assignment`.
DesktopSettings apply_assignment(DesktopSettings settings, const ImageAssignment& assignment);

// Applies the assignment to the desktop `id` of the domain of `settings`, but not that of a label.
DesktopSettings apply_own_assignment(const Catalog& catalog, const std::string& id,
                                     const DesktopSettings& settings);

}  // namespace bootcache
